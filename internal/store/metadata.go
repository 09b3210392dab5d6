package store

import (
	"errors"
	"fmt"
	"os"
	"time"

	"pollen.example/pollen/internal/fileio"
)

// maxTimestampSkew is the most by which one write sets the two times of a file apart. FAT rounds to 2 s.
const maxTimestampSkew = 2 * time.Second

// fileMetadata identifies a file. A copy can preserve modifiedAt, but neither inode nor changedAt.
type fileMetadata struct {
	inode                 uint64
	modifiedAt, changedAt time.Time
}

// readFingerprint implements the fields of Contents that reveal a copy. A tool that writes all
// files changes the lock file, which the store never writes. One that skips equal files either
// replaces the header file, or overwrites it and sets its modification time back.
func readFingerprint(headerFile *os.File, lockPath string) (fingerprint []byte, isBackdated bool, err error) {
	lockFile, err := os.Open(lockPath)
	if err != nil {
		return nil, false, err
	}
	defer lockFile.Close()
	lock, lockErr := readMetadata(lockFile)
	header, headerErr := readMetadata(headerFile)
	fingerprint = fmt.Appendf(nil, "%d %d", header.inode, lock.changedAt.UnixNano())
	return fingerprint, header.changedAt.Sub(header.modifiedAt) > maxTimestampSkew, errors.Join(lockErr, headerErr)
}

// trackedFile is an open file that can tell whether another program has removed its contents.
type trackedFile struct {
	*os.File
	opened os.FileInfo
	// minSize is the size up to which the file is known to have been written.
	minSize int64
}

// openTrackedFile opens the file at path, and creates it if necessary.
func openTrackedFile(path string) (*trackedFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, fileio.PrivateMode)
	if err != nil {
		return nil, err
	}
	opened, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &trackedFile{file, opened, opened.Size()}, nil
}

func (f *trackedFile) writeDurably(data []byte, offset int64) error {
	if _, err := f.WriteAt(data, offset); err != nil {
		return err
	}
	if err := syncData(f.File); err != nil {
		return err
	}
	f.minSize = max(f.minSize, offset+int64(len(data)))
	return nil
}

func (f *trackedFile) truncateDurably(size int64) error {
	f.minSize = min(f.minSize, size)
	return errors.Join(f.Truncate(f.minSize), f.Sync())
}

// verify returns an error that wraps ErrCorrupt if the next Open would not find what was written.
func (f *trackedFile) verify() error {
	current, err := os.Stat(f.Name())
	if errors.Is(err, os.ErrNotExist) || err == nil && (!os.SameFile(current, f.opened) || current.Size() < f.minSize) {
		return fmt.Errorf("%w: %s was deleted, replaced or truncated while in use", ErrCorrupt, f.Name())
	}
	return err
}
