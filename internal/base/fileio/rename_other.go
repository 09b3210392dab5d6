//go:build !windows

package fileio

import (
	"errors"
	"os"
	"syscall"
)

var errBusy error = syscall.EBUSY

func renameOnce(source, target string) error { return os.Rename(source, target) }

func isBusy(err error) bool { return errors.Is(err, errBusy) }
