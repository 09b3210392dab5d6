package store

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"pollen.example/pollen/internal/fileio"
)

const (
	lockFileName   = "store.lock"
	headerFileName = "store.header"
	// maxHeaderFileSize is one sector, the most that a disk writes atomically.
	maxHeaderFileSize    = 512
	fileGarbageAllowance = 2 * segmentSize
)

// ErrLocked is wrapped by the error of OpenFileDisk for a directory that is in use.
var ErrLocked = errors.New("in use by another process")

// FileDisk is a Disk in a directory. Commits run on a background goroutine, and nothing reaches
// the kernel before its commit, so killing the process loses unsynced changes.
type FileDisk struct {
	post     func(func())
	lock     *flock.Flock
	header   *os.File
	log      *segmentSet
	commits  sync.WaitGroup
	isClosed atomic.Bool
	// isTailRemoved and hasCommitted record the progress of the first commit.
	isTailRemoved, hasCommitted bool
}

// OpenFileDisk creates directory if necessary and locks it. post must queue its argument for
// the thread of the Store, without blocking; it is called from that thread and from others.
func OpenFileDisk(directory string, post func(func())) (*FileDisk, error) {
	d := &FileDisk{
		post: post,
		lock: flock.New(filepath.Join(directory, lockFileName), flock.SetPermissions(fileio.PrivateMode)),
		log:  &segmentSet{directory: directory, files: map[int64]*os.File{}},
	}
	if err := d.openFiles(directory); err != nil {
		return nil, errors.Join(fmt.Errorf("open store directory %s: %w", directory, err), d.Close())
	}
	return d, nil
}

func (d *FileDisk) openFiles(directory string) error {
	if err := createDirectory(directory); err != nil {
		return err
	}
	isLocked, err := d.lock.TryLock()
	if err != nil {
		return err
	}
	if !isLocked {
		return ErrLocked
	}
	if d.header, err = os.OpenFile(filepath.Join(directory, headerFileName), os.O_RDWR|os.O_CREATE, fileio.PrivateMode); err != nil {
		return err
	}
	return d.log.openExisting()
}

// Load implements Disk. It syncs the log, which a killed process may have left in the page cache.
func (d *FileDisk) Load() (contents Contents, err error) {
	if contents.Header, err = io.ReadAll(io.NewSectionReader(d.header, 0, maxHeaderFileSize)); err != nil {
		return Contents{}, err
	}
	contents.Start, contents.End, err = d.log.findBounds()
	return contents, errors.Join(err, d.log.syncAll())
}

// Read implements Disk.
func (d *FileDisk) Read(buffer []byte, offset int64) error { return d.log.read(buffer, offset) }

// Commit implements Disk.
func (d *FileDisk) Commit(commit Commit, onDone func(error)) {
	d.commits.Go(func() {
		err := d.writeCommit(commit)
		d.postUnlessClosed(func() { onDone(err) })
	})
}

// writeCommit needs one fsync in the usual case: an outdated header only weakens the detection
// of damage, so it is left to the kernel's write-back unless segments depend on it.
func (d *FileDisk) writeCommit(commit Commit) error {
	if !d.isTailRemoved {
		if err := d.log.truncate(commit.Offset); err != nil {
			return err
		}
		d.isTailRemoved = true
	}
	if err := d.log.write(commit.Data, commit.Offset); err != nil {
		return err
	}
	if _, err := d.header.WriteAt(commit.Header, 0); err != nil {
		return err
	}
	obsolete := d.log.listBefore(commit.Start)
	if !d.hasCommitted || len(obsolete) > 0 {
		if err := errors.Join(d.header.Truncate(int64(len(commit.Header))), d.header.Sync()); err != nil {
			return err
		}
		d.hasCommitted = true
	}
	return d.log.remove(obsolete)
}

// After implements Disk.
func (d *FileDisk) After(delay time.Duration, callback func()) {
	if delay == 0 {
		d.postUnlessClosed(callback)
	} else {
		time.AfterFunc(delay, func() { d.postUnlessClosed(callback) })
	}
}

func (d *FileDisk) postUnlessClosed(callback func()) {
	if d.isClosed.Load() {
		return
	}
	d.post(func() {
		if !d.isClosed.Load() {
			callback()
		}
	})
}

// GarbageAllowance implements Disk.
func (d *FileDisk) GarbageAllowance() int64 { return fileGarbageAllowance }

// Close waits for the running commit and unlocks the directory. Call it on the thread of the
// Store, or after that thread has stopped. Changes after the last completed Sync may be lost.
func (d *FileDisk) Close() (err error) {
	if d.isClosed.Swap(true) {
		return nil
	}
	d.commits.Wait()
	if d.header != nil {
		err = d.header.Close()
	}
	return errors.Join(err, d.log.closeAll(), d.lock.Close())
}

// createDirectory durably creates directory and its missing parents.
func createDirectory(directory string) error {
	parent := filepath.Dir(filepath.Clean(directory))
	if _, err := os.Stat(directory); !errors.Is(err, os.ErrNotExist) || parent == directory {
		return err
	}
	if err := createDirectory(parent); err != nil {
		return err
	}
	if err := os.MkdirAll(directory, fileio.DirectoryMode); err != nil {
		return err
	}
	return fileio.SyncDirectory(parent)
}
