package supervisor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pollen.example/pollen/internal/base/fileio"
	"pollen.example/pollen/internal/format/keyfile"
	"pollen.example/pollen/internal/format/netfile"
	"pollen.example/pollen/internal/host/daemon"
)

// ErrUnknownSupervisor means that the network file lists no supervisor with the given address or key.
var ErrUnknownSupervisor = errors.New("no such supervisor")

// CreateKey prepares the data directory of a further supervisor, and returns its public key for
// [NetworkEditor.AddSupervisor]. It keeps a key that the directory already has.
func CreateKey(dataDirectory string) (string, error) {
	dataDirectory, err := fileio.ResolvePath(dataDirectory)
	if err == nil {
		err = os.MkdirAll(dataDirectory, fileio.DirectoryMode)
	}
	if err != nil {
		return "", fmt.Errorf("create supervisor key: %w", err)
	}
	key, err := keyfile.LoadOrCreate(filepath.Join(dataDirectory, daemon.SupervisorKeyFileName))
	if err != nil {
		return "", fmt.Errorf("create supervisor key: %w", err)
	}
	return key.ID().String(), nil
}

// AddSupervisor lists a further supervisor, which has all rights of the first. If one has that key or address already,
// the error matches fs.ErrExist.
func (e NetworkEditor) AddSupervisor(address, key string) error {
	lock, err := netfile.Lock(e.NetworkFile)
	if err != nil {
		return err
	}
	defer lock.Close()
	file, err := e.openWithRootKey()
	if err != nil {
		return err
	}
	if findSupervisor(file, address) >= 0 || findSupervisor(file, key) >= 0 {
		return fmt.Errorf("%s lists a supervisor at %s or with key %s: %w", e.NetworkFile, address, key, fs.ErrExist)
	}
	file.ExtraSupervisors = append(file.ExtraSupervisors, netfile.ExtraSupervisor{Address: address, Key: key})
	file.Supervisor.PreviousKeys = removeKey(file.Supervisor.PreviousKeys, key)
	return e.save(file)
}

// RemoveSupervisor removes the supervisor that has addressOrKey, which must be stopped for good: no reset waits for it any
// more. What it has signed stays valid until RetireKeys.
func (e NetworkEditor) RemoveSupervisor(addressOrKey string) error {
	lock, err := netfile.Lock(e.NetworkFile)
	if err != nil {
		return err
	}
	defer lock.Close()
	file, err := e.openWithRootKey()
	if err != nil {
		return err
	}
	supervisors, index := listSupervisors(file), findSupervisor(file, addressOrKey)
	switch {
	case index < 0:
		return fmt.Errorf("%w as %.100q in %s, which lists %v", ErrUnknownSupervisor, addressOrKey, e.NetworkFile, supervisors)
	case len(supervisors) == 1:
		return fmt.Errorf("%s is the only supervisor in %s: add another first", addressOrKey, e.NetworkFile)
	}
	file.Supervisor.PreviousKeys = append(file.Supervisor.PreviousKeys, supervisors[index].Key)
	supervisors = slices.Delete(supervisors, index, index+1)
	file.Supervisor.Address, file.Supervisor.Key, file.ExtraSupervisors = supervisors[0].Address, supervisors[0].Key, supervisors[1:]
	return e.save(file)
}

func listSupervisors(file *netfile.File) []netfile.ExtraSupervisor {
	return append([]netfile.ExtraSupervisor{{Address: file.Supervisor.Address, Key: file.Supervisor.Key}}, file.ExtraSupervisors...)
}

// findSupervisor returns the index of addressOrKey in listSupervisors, or -1.
func findSupervisor(file *netfile.File, addressOrKey string) int {
	return slices.IndexFunc(listSupervisors(file), func(listed netfile.ExtraSupervisor) bool {
		return strings.EqualFold(listed.Address, addressOrKey) || strings.EqualFold(listed.Key, addressOrKey)
	})
}
