//go:build !windows

package fileio

import "os"

// restrictAccess does nothing where the mode of a file controls the access to it.
func restrictAccess(*os.File, os.FileMode) error { return nil }
