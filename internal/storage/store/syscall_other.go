//go:build !linux

package store

import (
	"os"

	"pollen.example/pollen/internal/base/fileio"
)

func syncData(file *os.File) error { return file.Sync() }

func syncDirectory(directory string) error { return fileio.SyncDirectory(directory) }

func disableAccessTimes(*os.File) {}

func readCached(*os.File, []byte, int64) bool { return false }

func renameFile(source, target string) error { return os.Rename(source, target) }
