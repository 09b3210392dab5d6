package store

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// readBirthTime returns the zero Time if the file system does not report one.
func readBirthTime(file *os.File) time.Time {
	var status unix.Stat_t
	if unix.Fstat(int(file.Fd()), &status) != nil || status.Btim.Sec <= 0 {
		return time.Time{}
	}
	return time.Unix(status.Btim.Unix())
}

func hasTransientInodes(*os.File) bool { return false }
