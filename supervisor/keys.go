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

	"pollen.example/pollen/internal/base/fileio"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyfile"
	"pollen.example/pollen/internal/format/netfile"
	"pollen.example/pollen/internal/host/daemon"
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
	lock, err := netfile.Lock(e.NetworkFile)
	if err != nil {
		return err
	}
	defer lock.Close()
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

// UpdateHosts sets the first supervisor's address unless that is empty, and the bootstrap list unless that
// is nil. It also signs the changes that were made with a text editor.
func (e NetworkEditor) UpdateHosts(supervisorAddress string, bootstrap []string) error {
	lock, err := netfile.Lock(e.NetworkFile)
	if err != nil {
		return err
	}
	defer lock.Close()
	file, err := e.openWithRootKey()
	if err != nil {
		return err
	}
	file.Supervisor.Address = cmp.Or(supervisorAddress, file.Supervisor.Address)
	if bootstrap != nil {
		file.Bootstrap = bootstrap
	}
	return e.save(file)
}

// PrepareKey is the first step of a key replacement. It generates the next key in DataDirectory
// and makes the file accept its signatures. It discards a key that was prepared earlier, which may be stolen too.
func (e NetworkEditor) PrepareKey() error {
	lock, err := netfile.Lock(e.NetworkFile)
	if err != nil {
		return err
	}
	defer lock.Close()
	file, pending, err := e.openReplacement()
	if err != nil {
		return err
	}
	if err := e.checkFirstSupervisor(file); err != nil {
		return err
	}
	s, next := &file.Supervisor, keyfile.Generate()
	if pending != nil {
		s.PreviousKeys = removeKey(s.PreviousKeys, pending.ID().String())
	}
	s.PreviousKeys = append(s.PreviousKeys, next.ID().String())
	if err := e.sign(file); err != nil {
		return err
	}
	if err := e.writeKey(nextKeyFileName, next); err != nil {
		return err
	}
	return e.write(file)
}

// ActivateKey makes the prepared key the supervisor's key from its next start on. Signatures of
// the old key stay valid.
func (e NetworkEditor) ActivateKey() error {
	lock, err := netfile.Lock(e.NetworkFile)
	if err != nil {
		return err
	}
	defer lock.Close()
	file, err := e.openWithKeys()
	if err != nil {
		return err
	}
	if err := e.checkFirstSupervisor(file); err != nil {
		return err
	}
	next, err := keyfile.Load(filepath.Join(e.DataDirectory, nextKeyFileName))
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotPrepared, err)
	}
	s, nextID := &file.Supervisor, next.ID().String()
	if !isKeyListed(file, next) {
		return fmt.Errorf("%w: %s does not list the key %s of %s", ErrNotPrepared, e.NetworkFile, nextID, nextKeyFileName)
	}
	s.PreviousKeys, s.Key = removeKey(append(s.PreviousKeys, s.Key), nextID), nextID
	if err := e.save(file); err != nil {
		return err
	}
	return e.installKey(next)
}

// RetireKeys is the last step of a key replacement. It revokes all keys but the current ones. It fails while a
// prepared key awaits ActivateKey, because the key to be replaced would stay in use.
func (e NetworkEditor) RetireKeys() error {
	lock, err := netfile.Lock(e.NetworkFile)
	if err != nil {
		return err
	}
	defer lock.Close()
	file, pending, err := e.openReplacement()
	if err != nil {
		return err
	}
	if pending != nil {
		return fmt.Errorf("the prepared key %s is not active: activate it, or delete %s to keep the current key", pending.ID(), filepath.Join(e.DataDirectory, nextKeyFileName))
	}
	file.Supervisor.PreviousKeys = nil
	return e.save(file)
}

func isKeyListed(file *netfile.File, key *identity.Key) bool {
	isSame := func(listed string) bool { return strings.EqualFold(listed, key.ID().String()) }
	return findSupervisor(file, key.ID().String()) >= 0 || slices.ContainsFunc(file.Supervisor.PreviousKeys, isSame)
}

// openWithKeys is open, and fails unless the file lists the key in DataDirectory, if there is one. Otherwise a step would
// overwrite the keys of another network, or sign an outdated copy of the file, and with it a revoked key.
func (e *NetworkEditor) openWithKeys() (*netfile.File, error) {
	file, err := e.open()
	if err != nil {
		return nil, err
	}
	path := filepath.Join(e.DataDirectory, daemon.SupervisorKeyFileName)
	switch current, err := keyfile.Load(path); {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return nil, err
	case err == nil && !isKeyListed(file, current):
		return nil, fmt.Errorf("%s holds key %s, which %s does not list: use the current file and data directory of one network, or move an obsolete key away", path, current.ID(), e.NetworkFile)
	}
	return file, nil
}

// openWithRootKey is openWithKeys for a file that has a root key.
func (e *NetworkEditor) openWithRootKey() (*netfile.File, error) {
	file, err := e.openWithKeys()
	if err == nil && file.Root == nil {
		return nil, fmt.Errorf("%w in %s", ErrNoRootKey, e.NetworkFile)
	}
	return file, err
}

// checkFirstSupervisor fails if DataDirectory is that of another supervisor, whose key a replacement would overwrite.
func (e *NetworkEditor) checkFirstSupervisor(file *netfile.File) error {
	current, err := keyfile.Load(filepath.Join(e.DataDirectory, daemon.SupervisorKeyFileName))
	if err == nil && findSupervisor(file, current.ID().String()) > 0 {
		return fmt.Errorf("%s is not the directory of the first supervisor: remove this supervisor, and add it with a new key", e.DataDirectory)
	}
	return nil
}

// openReplacement is openWithKeys, and also returns the key that awaits ActivateKey, or nil. It completes an ActivateKey
// that was interrupted after it had written the network file.
func (e *NetworkEditor) openReplacement() (file *netfile.File, pending *identity.Key, err error) {
	file, err = e.openWithKeys()
	if err != nil {
		return nil, nil, err
	}
	pending, err = keyfile.Load(filepath.Join(e.DataDirectory, nextKeyFileName))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return file, nil, nil
	case err == nil && strings.EqualFold(pending.ID().String(), file.Supervisor.Key):
		return file, nil, e.installKey(pending)
	}
	return file, pending, err
}

// installKey makes the prepared key next the one with which the supervisor starts.
func (e *NetworkEditor) installKey(next *identity.Key) error {
	if err := e.writeKey(daemon.SupervisorKeyFileName, next); err != nil {
		return err
	}
	return os.Remove(filepath.Join(e.DataDirectory, nextKeyFileName))
}

func (e *NetworkEditor) writeKey(fileName string, key *identity.Key) error {
	return fileio.Replace(filepath.Join(e.DataDirectory, fileName), keyfile.Format(key), fileio.PrivateMode)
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
	lock, err := netfile.Lock(networkFile)
	if err != nil {
		return err
	}
	defer lock.Close()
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
