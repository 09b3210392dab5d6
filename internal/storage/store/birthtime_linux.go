package store

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// readBirthTime returns the zero Time if the kernel or the file system does not report one.
func readBirthTime(file *os.File) time.Time {
	var status unix.Statx_t
	if unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 || status.Btime.Sec == 0 {
		return time.Time{}
	}
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec))
}

// hasTransientInodes reports whether file is on FAT or exFAT, whose drivers number the files as they load them.
func hasTransientInodes(file *os.File) bool {
	var status unix.Statfs_t
	return unix.Fstatfs(int(file.Fd()), &status) == nil && (status.Type == unix.MSDOS_SUPER_MAGIC || status.Type == unix.EXFAT_SUPER_MAGIC)
}
