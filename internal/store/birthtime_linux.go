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
