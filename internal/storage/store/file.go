package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"pollen.example/pollen/internal/base/fileio"
)

const (
	lockFileName   = "store.lock"
	headerFileName = "store.header"
	// maxHeaderFileSize is one sector, the most that a disk writes atomically.
	maxHeaderFileSize    = 512
	fileGarbageAllowance = 2 * segmentSize
)

// CommitTimeout is the time after which a disk that neither completes nor fails a commit counts as failed.
const CommitTimeout = time.Minute

// ErrLocked is wrapped by the error of OpenFileDisk for a directory that is in use.
var ErrLocked = errors.New("in use by another process")

// FileDisk is a Disk in a directory. Commits run on a background goroutine, and nothing reaches
// the kernel before its commit, so killing the process loses unsynced changes.
type FileDisk struct {
	post func(func())
	// headerLock keeps a second process out after lock's file has been deleted.
	lock, headerLock *flock.Flock
	header           *trackedFile
	marker           *marker
	log              *segmentSet
	commits          sync.WaitGroup
	// commitMutex is held while the files change.
	commitMutex sync.Mutex
	// commitStartedAt is nil unless a commit is running.
	commitStartedAt atomic.Pointer[time.Time]
	// isVerifyPending makes the next commit check all files, and not only those that it continues.
	isVerifyPending atomic.Bool
	// lifetime ends with Close.
	lifetime context.Context
	cancel   context.CancelFunc
	// isTailRemoved is set once the files end where the first commit starts.
	isTailRemoved bool
}

// OpenFileDisk creates directory if necessary and locks it. post must queue its argument for
// the thread of the Store, without blocking; it is called from that thread and from others.
func OpenFileDisk(directory string, post func(func())) (*FileDisk, error) {
	directory, err := filepath.Abs(directory) // The program may change its working directory.
	if err != nil {
		return nil, err
	}
	d := &FileDisk{
		post:       post,
		lock:       flock.New(filepath.Join(directory, lockFileName), flock.SetPermissions(fileio.PrivateMode)),
		headerLock: flock.New(filepath.Join(directory, headerFileName), flock.SetFlag(os.O_RDWR)),
		log:        &segmentSet{directory: directory, files: map[int64]*trackedFile{}},
	}
	d.lifetime, d.cancel = context.WithCancel(context.Background())
	if err := d.openFiles(directory); err != nil {
		return nil, errors.Join(fmt.Errorf("open store directory %s: %w", directory, err), d.Close())
	}
	return d, nil
}

func (d *FileDisk) openFiles(directory string) error {
	if err := createDirectory(directory); err != nil {
		return err
	}
	err := acquireLock(d.lock)
	if err != nil {
		return err
	}
	d.header, err = openTrackedFile(filepath.Join(directory, headerFileName))
	if err != nil {
		return err
	}
	// On Windows, the lock would block the writes of d.header, and an open file cannot be deleted.
	if runtime.GOOS != "windows" {
		if err := acquireLock(d.headerLock); err != nil {
			return err
		}
	}
	d.marker, err = openMarker(directory)
	if err != nil {
		return err
	}
	return d.log.openExisting()
}

func acquireLock(lock *flock.Flock) error {
	isLocked, err := lock.TryLock()
	if err == nil && !isLocked {
		return ErrLocked
	}
	return err
}

// Load implements Disk. It syncs the files, which a killed process may have left in the page cache.
func (d *FileDisk) Load() (contents Contents, err error) {
	contents.Header, err = io.ReadAll(io.NewSectionReader(d.header, 0, maxHeaderFileSize))
	if err != nil {
		// An unreadable header is lost. Its block must be released before it can be written again.
		if truncateErr := d.header.truncateDurably(0); truncateErr != nil {
			return Contents{}, errors.Join(err, truncateErr)
		}
		contents.Header = nil
	}
	contents.Start, contents.End = d.log.findBounds()
	contents.Evidence, err = d.readEvidence()
	return contents, errors.Join(err, d.log.syncAll(), d.header.Sync())
}

// Read implements Disk.
func (d *FileDisk) Read(buffer []byte, offset int64) error { return d.log.read(buffer, offset) }

// Commit implements Disk.
func (d *FileDisk) Commit(commit Commit, onDone func(error)) {
	d.commitStartedAt.Store(new(time.Now()))
	d.commits.Go(func() {
		err := d.writeCommit(commit)
		d.commitStartedAt.Store(nil)
		d.postUnlessClosed(func() { onDone(err) })
	})
}

// CheckProgress returns an error if the running commit has taken longer than CommitTimeout.
func (d *FileDisk) CheckProgress() error {
	if startedAt := d.commitStartedAt.Load(); startedAt != nil && time.Since(*startedAt) > CommitTimeout {
		return fmt.Errorf("the disk has not completed a write in %s", time.Since(*startedAt).Round(time.Second))
	}
	return nil
}

// writeCommit syncs the header too. Otherwise damage to the last acknowledged commit could not be
// told from a commit that a power loss has torn.
func (d *FileDisk) writeCommit(commit Commit) error {
	d.commitMutex.Lock()
	defer d.commitMutex.Unlock()
	d.log.start = commit.Start
	// A check of all segments would cost more than the rest of a small commit.
	verifiedOffset := commit.Offset - 1
	if d.isVerifyPending.Swap(false) {
		verifiedOffset = 0
	}
	if err := d.verifyFiles(verifiedOffset); err != nil {
		return err
	}
	if !d.isTailRemoved {
		if err := d.log.truncate(commit.Offset); err != nil {
			return err
		}
		d.isTailRemoved = true
	}
	if err := d.log.write(commit.Data, commit.Offset); err != nil {
		return err
	}
	if err := d.writeHeader(commit.Header); err != nil {
		return err
	}
	d.log.eraseBefore(commit.Start)
	return d.marker.setOffset(commit.Offset + int64(len(commit.Data)))
}

func (d *FileDisk) writeHeader(header []byte) error {
	if err := d.header.writeDurably(header, 0); err != nil || d.header.minSize == int64(len(header)) {
		return err
	}
	return d.header.truncateDurably(int64(len(header)))
}

// Verify returns an error that wraps ErrCorrupt if another program has deleted, replaced or
// truncated a file. During a commit it returns nil, and leaves the check to the next one.
func (d *FileDisk) Verify() error {
	if !d.commitMutex.TryLock() {
		d.isVerifyPending.Store(true)
		return nil
	}
	defer d.commitMutex.Unlock()
	return d.verifyFiles(0)
}

func (d *FileDisk) verifyFiles(offset int64) error {
	return cmp.Or(d.header.verify(), d.log.verify(offset))
}

// After implements Disk.
func (d *FileDisk) After(delay time.Duration, callback func()) {
	if delay == 0 {
		d.postUnlessClosed(callback)
		return
	}
	// Close ends the timer, which would otherwise keep the Store in memory for hours.
	timer, cancel := context.WithTimeout(d.lifetime, delay)
	context.AfterFunc(timer, func() {
		cancel()
		d.postUnlessClosed(callback)
	})
}

func (d *FileDisk) isClosed() bool { return d.lifetime.Err() != nil }

func (d *FileDisk) postUnlessClosed(callback func()) {
	if d.isClosed() {
		return
	}
	d.post(func() {
		if !d.isClosed() {
			callback()
		}
	})
}

// GarbageAllowance implements Disk.
func (d *FileDisk) GarbageAllowance() int64 { return fileGarbageAllowance }

// Close waits for the running commit and unlocks the directory. Call it on the thread of the
// Store, or after that thread has stopped. Changes after the last completed Sync may be lost.
func (d *FileDisk) Close() (err error) {
	if d.isClosed() {
		return nil
	}
	d.cancel()
	d.commits.Wait()
	if d.header != nil {
		err = d.header.Close()
	}
	return errors.Join(err, d.log.closeAll(), d.headerLock.Close(), d.lock.Close())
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
