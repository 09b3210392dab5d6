package daemon

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"

	"pollen.example/pollen/internal/base/fileio"
	"pollen.example/pollen/internal/storage/store"
)

// The entries of a data directory.
const (
	// LockFileName is locked while a daemon runs.
	LockFileName       = "daemon.lock"
	storeDirectoryName = "store"
	portFileName       = "udp-port"

	networkStateName = "daemon/network/v1"
)

// ErrLocked means that another daemon uses the data directory.
var ErrLocked = errors.New("in use by another daemon")

// lockDirectory creates the data directory and holds its lock until the daemon stops.
func (h *host) lockDirectory(directory string) error {
	if err := os.MkdirAll(directory, fileio.DirectoryMode); err != nil {
		return fmt.Errorf("create data directory: %w", err)
	}
	lock := flock.New(filepath.Join(directory, LockFileName))
	locked, err := lock.TryLock()
	if err == nil && !locked {
		err = ErrLocked
	}
	if err != nil {
		return fmt.Errorf("data directory %s: %w", directory, err)
	}
	h.addRelease(lock.Close)
	return nil
}

// openStore opens the store of a locked directory and binds it to one network.
func (h *host) openStore(directory string, networkID [32]byte, post func(func())) error {
	disk, err := store.OpenFileDisk(filepath.Join(directory, storeDirectoryName), post)
	if errors.Is(err, store.ErrLocked) {
		return fmt.Errorf("data directory %s: %w", directory, ErrLocked)
	}
	if err != nil {
		return fmt.Errorf("open store: %w", err)
	}
	h.disk = disk
	h.addRelease(disk.Close)
	h.store, err = store.Open(disk)
	if err != nil {
		return fmt.Errorf("open store in %s: %w; if no newer release has written it, check the disk or remove %s/ to start without it", directory, err, storeDirectoryName)
	}
	if h.store.IsDamaged() {
		if err := h.store.VerifyRecords(networkID); err != nil {
			return fmt.Errorf("damaged data directory %s cannot serve network %x: %w; use another directory", directory, networkID, err)
		}
		h.logger.Warn("store was damaged; its state is discarded", "directory", directory)
	}
	switch saved := h.store.State(networkStateName); {
	case saved == nil:
		h.store.SetState(networkStateName, networkID[:])
	case !bytes.Equal(saved, networkID[:]):
		return fmt.Errorf("data directory %s belongs to network %x, not %x: use another directory", directory, saved, networkID)
	}
	return nil
}

// changeStore durably applies change to the store of a locked directory, without an event loop.
func (h *host) changeStore(directory string, networkID [32]byte, change func(*store.Store)) error {
	completions := make(chan func(), 16)
	if err := h.openStore(directory, networkID, func(completion func()) { completions <- completion }); err != nil {
		return err
	}
	if h.store.IsDamaged() {
		return fmt.Errorf("data directory %s: %w", directory, store.ErrCorrupt)
	}
	change(h.store)
	isDurable := false
	h.store.Sync(func() { isDurable = true })
	for !isDurable && h.store.Err() == nil {
		(<-completions)()
	}
	return h.store.Err()
}
