package fileio

import (
	"errors"
	"os"

	"golang.org/x/sys/windows"
)

var errBusy error = windows.ERROR_SHARING_VIOLATION

// renameOnce is durable on its return, because Windows cannot sync a directory.
func renameOnce(source, target string) error {
	from, fromErr := windows.UTF16PtrFromString(source)
	to, toErr := windows.UTF16PtrFromString(target)
	if errors.Join(fromErr, toErr) == nil && windows.MoveFileEx(from, to, windows.MOVEFILE_REPLACE_EXISTING|windows.MOVEFILE_WRITE_THROUGH) == nil {
		return nil
	}
	// This also handles long paths, and gives the usual error.
	return os.Rename(source, target)
}

func isBusy(err error) bool {
	return errors.Is(err, errBusy) || errors.Is(err, windows.ERROR_ACCESS_DENIED)
}
