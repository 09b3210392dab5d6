package store

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
)

// readOnlyDisk is a Disk that runs no timer, and so never receives a commit.
type readOnlyDisk struct {
	segmentSet
}

// Inspect passes the store in directory to read. It changes no file, and keeps a daemon out until read returns.
// The error for a directory without a store wraps fs.ErrNotExist, and that for one in use ErrLocked.
func Inspect(directory string, read func(*Store) error) (err error) {
	lock := flock.New(filepath.Join(directory, lockFileName), flock.SetFlag(os.O_RDONLY))
	defer func() { err = errors.Join(err, lock.Close()) }()
	isLocked, err := lock.TryRLock()
	if err == nil && !isLocked {
		err = ErrLocked
	}
	// A backup tool may leave out the empty lock file.
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("open store directory %s: %w", directory, err)
	}
	disk := &readOnlyDisk{segmentSet{directory: directory, files: map[int64]*trackedFile{}}}
	defer func() { err = errors.Join(err, disk.closeAll()) }()
	s, err := Open(disk)
	if err != nil {
		return err
	}
	return read(s)
}

func (d *readOnlyDisk) Load() (contents Contents, err error) {
	indexes, err := listFileNumbers(d.directory, segmentNameFormat)
	if err != nil {
		return Contents{}, err
	}
	for _, index := range indexes {
		file, err := openTrackedFileWithFlags(d.buildPath(index), os.O_RDONLY)
		if err != nil {
			return Contents{}, err
		}
		d.files[index] = file
	}
	contents.Start, contents.End = d.findBounds()
	contents.Header, err = os.ReadFile(filepath.Join(d.directory, headerFileName))
	if errors.Is(err, fs.ErrNotExist) && len(indexes) > 0 {
		return contents, nil // Open treats a lost header as damage.
	}
	return contents, err
}

func (d *readOnlyDisk) Read(buffer []byte, offset int64) error { return d.read(buffer, offset) }
func (*readOnlyDisk) Commit(Commit, func(error))               {}
func (*readOnlyDisk) After(time.Duration, func())              {}
func (*readOnlyDisk) GarbageAllowance() int64                  { return fileGarbageAllowance }
