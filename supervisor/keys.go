package supervisor

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pollen.example/pollen/internal/daemon"
	"pollen.example/pollen/internal/fileio"
	"pollen.example/pollen/internal/keyfile"
	"pollen.example/pollen/internal/netfile"
)

const (
	// nextKeyFileName holds the key between PrepareKey and ActivateKey.
	nextKeyFileName = "supervisor.next.key"
	// RootKeyFileName is the default file of the root key, in the supervisor's data directory.
	RootKeyFileName = "root.key"
)

// The errors of a NetworkEditor.
var (
	// ErrNoRootKey means that an edit needs a root key, and that the network or the key file has none.
	ErrNoRootKey = errors.New("no root key")
	// ErrNotPrepared means that ActivateKey was called before PrepareKey.
	ErrNotPrepared = errors.New("no prepared key")
)

// NetworkEditor changes a network file and signs it with the root key. A supervisor or peer that
// starts with the new file spreads the change to all peers and clients, which keep it.
//
// The steps of a key replacement also work on a file without a root key. That file must then be distributed.
type NetworkEditor struct {
	NetworkFile string
	// DataDirectory holds the supervisor's keys.
	DataDirectory string
	// RootKeyFile defaults to RootKeyFileName in DataDirectory.
	RootKeyFile string
}

// AddRootKey gives a root key to a network that was created without one, and generates the key if
// RootKeyFile does not exist. The supervisor's key endorses it, so copies of the old file stay usable.
func (e NetworkEditor) AddRootKey() error {
	file, err := e.open()
	if err != nil {
		return err
	}
	if file.Root != nil {
		return fmt.Errorf("%s has root key %s: %w", e.NetworkFile, file.Root.Key, fs.ErrExist)
	}
	supervisorKey, err := keyfile.Load(filepath.Join(e.DataDirectory, daemon.SupervisorKeyFileName))
	if err != nil {
		return err
	}
	rootKey, err := keyfile.LoadOrCreate(e.RootKeyFile)
	if err == nil {
		err = file.SetRootKey(rootKey.ID(), supervisorKey)
	}
	if err != nil {
		return err
	}
	return e.save(file)
}

// UpdateHosts sets the supervisor's address unless that is empty, and the bootstrap list unless that
// is nil. It also signs the changes that were made with a text editor.
func (e NetworkEditor) UpdateHosts(supervisorAddress string, bootstrap []string) error {
	file, err := e.open()
	if err != nil {
		return err
	}
	if file.Root == nil {
		return fmt.Errorf("%w in %s", ErrNoRootKey, e.NetworkFile)
	}
	if file.Supervisor.Address = cmp.Or(supervisorAddress, file.Supervisor.Address); bootstrap != nil {
		file.Bootstrap = bootstrap
	}
	return e.save(file)
}

// PrepareKey is the first step of a key replacement. It generates the next key in DataDirectory
// and makes the file accept its signatures.
func (e NetworkEditor) PrepareKey() error {
	file, err := e.open()
	if err != nil {
		return err
	}
	next, err := keyfile.LoadOrCreate(filepath.Join(e.DataDirectory, nextKeyFileName))
	if err != nil {
		return err
	}
	s, nextID := &file.Supervisor, next.ID().String()
	s.PreviousKeys = append(removeKey(s.PreviousKeys, nextID), nextID)
	return e.save(file)
}

// ActivateKey makes the prepared key the supervisor's key from its next start on. Signatures of
// the old key stay valid.
func (e NetworkEditor) ActivateKey() error {
	file, err := e.open()
	if err != nil {
		return err
	}
	nextPath := filepath.Join(e.DataDirectory, nextKeyFileName)
	next, err := keyfile.Load(nextPath)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotPrepared, err)
	}
	s, nextID := &file.Supervisor, next.ID().String()
	s.PreviousKeys, s.Key = removeKey(append(s.PreviousKeys, s.Key), nextID), nextID
	if err := e.save(file); err != nil {
		return err
	}
	if err := fileio.Replace(filepath.Join(e.DataDirectory, daemon.SupervisorKeyFileName), keyfile.Format(next), fileio.PrivateMode); err != nil {
		return err
	}
	return os.Remove(nextPath)
}

// RetireKeys is the last step of a key replacement. It revokes all keys but the current one.
func (e NetworkEditor) RetireKeys() error {
	file, err := e.open()
	if err != nil {
		return err
	}
	file.Supervisor.PreviousKeys = nil
	return e.save(file)
}

// PrepareKey is [NetworkEditor.PrepareKey] with the default RootKeyFile.
func PrepareKey(dataDirectory, networkFile string) error {
	return NetworkEditor{NetworkFile: networkFile, DataDirectory: dataDirectory}.PrepareKey()
}

// ActivateKey is [NetworkEditor.ActivateKey] with the default RootKeyFile.
func ActivateKey(dataDirectory, networkFile string) error {
	return NetworkEditor{NetworkFile: networkFile, DataDirectory: dataDirectory}.ActivateKey()
}

// RetireKeys is [NetworkEditor.RetireKeys] without a signature, so the file must be distributed.
func RetireKeys(networkFile string) error {
	file, err := netfile.Read(networkFile)
	if err != nil {
		return err
	}
	file.Supervisor.PreviousKeys = nil
	return file.Write(networkFile)
}

func removeKey(keys []string, removed string) []string {
	return slices.DeleteFunc(keys, func(key string) bool { return strings.EqualFold(key, removed) })
}

// open completes the paths of e and reads the network file.
func (e *NetworkEditor) open() (_ *netfile.File, err error) {
	if e.DataDirectory, err = fileio.ResolvePath(e.DataDirectory); err != nil {
		return nil, err
	}
	e.RootKeyFile = cmp.Or(e.RootKeyFile, filepath.Join(e.DataDirectory, RootKeyFileName))
	return netfile.Read(e.NetworkFile)
}

// save signs file if it has a root key, and writes it.
func (e *NetworkEditor) save(file *netfile.File) error {
	if file.Root != nil {
		rootKey, err := keyfile.Load(e.RootKeyFile)
		if errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("%w at %s", ErrNoRootKey, e.RootKeyFile)
		}
		if err == nil {
			err = file.Sign(rootKey, time.Now())
		}
		if err != nil {
			return fmt.Errorf("sign %s: %w", e.NetworkFile, err)
		}
	}
	return file.Write(e.NetworkFile)
}
