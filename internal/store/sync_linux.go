package store

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// syncData makes the contents and the size of file durable, but not its timestamps. For bytes that
// replace others, that saves a commit of the file system's journal.
func syncData(file *os.File) (syncErr error) {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	err = raw.Control(func(descriptor uintptr) {
		for syncErr = unix.EINTR; errors.Is(syncErr, unix.EINTR); {
			syncErr = unix.Fdatasync(int(descriptor))
		}
	})
	return errors.Join(err, os.NewSyscallError("fdatasync", syncErr))
}
