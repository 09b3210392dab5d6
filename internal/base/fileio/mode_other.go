//go:build !windows

package fileio

import "os"

func createPrivateFile(path string) (*os.File, error) {
	return os.OpenFile(path, createFlags, PrivateMode)
}
