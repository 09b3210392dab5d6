package store

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"
)

// generationFileSystems have handles that outlast a remount, and differ for a file that reuses an inode number.
var generationFileSystems = []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.F2FS_SUPER_MAGIC, unix.TMPFS_MAGIC}

// readFileHandle returns what identifies the file at path for its whole life, or "" if the file system has no such handle.
func readFileHandle(path string) string {
	var status unix.Statfs_t
	if unix.Statfs(path, &status) != nil || !slices.Contains(generationFileSystems, uint32(status.Type)) {
		return ""
	}
	handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, path, 0)
	if err != nil {
		return ""
	}
	return fmt.Sprintf("%d:%x", handle.Type(), handle.Bytes())
}
