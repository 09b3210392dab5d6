package supervisor

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pollen.example/pollen/internal/daemon"
	"pollen.example/pollen/internal/fileio"
	"pollen.example/pollen/internal/keyfile"
	"pollen.example/pollen/internal/netfile"
)

// nextKeyFileName holds the key between PrepareKey and ActivateKey.
const nextKeyFileName = "supervisor.next.key"

// PrepareKey is the first step of a key replacement. It generates the next key in dataDirectory
// and makes networkFile accept its signatures. Distribute that file before [ActivateKey].
func PrepareKey(dataDirectory, networkFile string) error {
	dataDirectory, err := fileio.ResolvePath(dataDirectory)
	if err != nil {
		return err
	}
	return editNetworkFile(networkFile, func(s *netfile.Supervisor) error {
		next, err := keyfile.LoadOrCreate(filepath.Join(dataDirectory, nextKeyFileName))
		if err == nil {
			s.PreviousKeys = append(removeKey(s.PreviousKeys, next.ID().String()), next.ID().String())
		}
		return err
	})
}

// ActivateKey makes the prepared key the supervisor's key from its next start on. Signatures of
// the old key stay valid. Peers register again only once they have the new networkFile.
func ActivateKey(dataDirectory, networkFile string) error {
	dataDirectory, err := fileio.ResolvePath(dataDirectory)
	if err != nil {
		return err
	}
	nextPath := filepath.Join(dataDirectory, nextKeyFileName)
	next, err := keyfile.Load(nextPath)
	if err != nil {
		return fmt.Errorf("no prepared key: %w", err)
	}
	err = editNetworkFile(networkFile, func(s *netfile.Supervisor) error {
		nextID := next.ID().String()
		s.PreviousKeys, s.Key = removeKey(append(s.PreviousKeys, s.Key), nextID), nextID
		return nil
	})
	if err != nil {
		return err
	}
	if err := fileio.Replace(filepath.Join(dataDirectory, daemon.SupervisorKeyFileName), keyfile.Format(next), fileio.PrivateMode); err != nil {
		return err
	}
	return os.Remove(nextPath)
}

// RetireKeys is the last step of a key replacement. It makes networkFile accept only the
// current key.
func RetireKeys(networkFile string) error {
	return editNetworkFile(networkFile, func(s *netfile.Supervisor) error {
		s.PreviousKeys = nil
		return nil
	})
}

func removeKey(keys []string, removed string) []string {
	return slices.DeleteFunc(keys, func(key string) bool { return strings.EqualFold(key, removed) })
}

func editNetworkFile(path string, edit func(*netfile.Supervisor) error) error {
	file, err := netfile.Read(path)
	if err != nil {
		return err
	}
	if err := edit(&file.Supervisor); err != nil {
		return err
	}
	return file.Write(path)
}
