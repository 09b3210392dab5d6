package store

import (
	"errors"
	"fmt"
	"os"
	"time"

	"pollen.example/pollen/internal/base/fileio"
)

const (
	// maxTimestampSkew is the most by which one write sets the two times of a file apart. FAT rounds to 2 s.
	maxTimestampSkew = 2 * time.Second
	// maxCopyDuration is the time from the creation of a small file until a copying tool has written it.
	maxCopyDuration = 100 * time.Millisecond
)

// fileMetadata identifies a file. A copy can preserve modifiedAt, and on macOS and Windows createdAt, but neither inode nor changedAt.
type fileMetadata struct {
	// inode is zero if it changes with each mount.
	inode uint64
	// createdAt is zero if the file system does not record it.
	createdAt, modifiedAt, changedAt time.Time
}

func readPathMetadata(path string) (fileMetadata, error) {
	file, err := os.Open(path)
	if err != nil {
		return fileMetadata{}, err
	}
	defer file.Close()
	return readMetadata(file)
}

// readEvidence pairs inode numbers, which are reused, with a time. The birth times of the marker and the header survive
// a change of owner or mode. The change time of the lock file, which the store never writes, exists on every file system.
func (d *FileDisk) readEvidence() (Evidence, error) {
	lock, lockErr := readPathMetadata(d.lock.Path())
	marker, markerErr := readPathMetadata(d.marker.getPath())
	header, headerErr := readMetadata(d.header.File)
	evidence := Evidence{
		Fingerprints:  Fingerprints{Files: fmt.Sprintf("%d %d", header.inode, lock.changedAt.UnixNano())},
		MarkerOffset:  d.marker.getOffset(),
		IsBackdated:   header.changedAt.Sub(header.modifiedAt) > maxTimestampSkew,
		IsWrittenOnce: header.modifiedAt.Sub(header.createdAt) < maxCopyDuration,
	}
	if marker.createdAt.IsZero() {
		evidence.Fingerprints.Marker = d.readHandleFingerprint()
	} else {
		evidence.Fingerprints.Marker = fmt.Sprintf("%d %d %d", marker.inode, marker.createdAt.UnixNano(), header.createdAt.UnixNano())
	}
	return evidence, errors.Join(lockErr, markerErr, headerErr)
}

// readHandleFingerprint returns the handles of the marker and the header, which stand in for their birth times, or "".
func (d *FileDisk) readHandleFingerprint() string {
	marker, header := readFileHandle(d.marker.getPath()), readFileHandle(d.header.Name())
	if marker == "" || header == "" {
		return ""
	}
	return handleFingerprintPrefix + marker + " " + header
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
	return openTrackedFileWithFlags(path, os.O_RDWR|os.O_CREATE)
}

func openTrackedFileWithFlags(path string, flags int) (*trackedFile, error) {
	file, err := os.OpenFile(path, flags, fileio.PrivateMode)
	if err != nil {
		return nil, err
	}
	opened, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	disableAccessTimes(file)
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
