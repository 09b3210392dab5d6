package daemon

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"pollen.example/pollen/internal/base/fileio"
	"pollen.example/pollen/internal/storage/store"
)

// InspectDirectory passes the store in the data directory of a stopped daemon to read. It changes no file. Of a damaged
// store it passes the records that are still valid.
func InspectDirectory(directory string, networkID [32]byte, read func(*store.Store) error) error {
	directory, err := fileio.ResolvePath(directory)
	if err != nil {
		return err
	}
	err = store.Inspect(filepath.Join(directory, storeDirectoryName), func(s *store.Store) error {
		if saved := s.State(networkStateName); saved != nil && !bytes.Equal(saved, networkID[:]) {
			return fmt.Errorf("it belongs to network %x, expected %x", saved, networkID)
		}
		if s.IsDamaged() {
			err := s.VerifyRecords(networkID)
			if err != nil {
				return err
			}
		}
		return read(s)
	})
	switch {
	case errors.Is(err, store.ErrLocked):
		err = ErrLocked
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%s is not a data directory: %w", directory, err)
	case err == nil:
		return nil
	}
	return fmt.Errorf("data directory %s: %w", directory, err)
}
