//go:build unix

package store

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

func readMetadata(file *os.File) (fileMetadata, error) {
	var status unix.Stat_t
	err := unix.Fstat(int(file.Fd()), &status)
	metadata := fileMetadata{status.Ino, readBirthTime(file), time.Unix(status.Mtim.Unix()), time.Unix(status.Ctim.Unix())}
	if !metadata.createdAt.IsZero() && hasTransientInodes(file) {
		metadata.inode = 0
	}
	return metadata, err
}
