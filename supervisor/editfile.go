package supervisor

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"pollen.example/pollen/internal/base/fileio"
	"pollen.example/pollen/internal/format/keyfile"
	"pollen.example/pollen/internal/format/netfile"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/daemon"
)

// open completes the paths of e and reads the network file, with the newer update and resets that the supervisor has received,
// or the update that the root key has signed. Each machine has its own copy of the file, and signing an outdated one would bring revoked keys back.
func (e *NetworkEditor) open() (_ *netfile.File, err error) {
	e.DataDirectory, err = fileio.ResolvePath(e.DataDirectory)
	if err != nil {
		return nil, err
	}
	e.RootKeyFile = cmp.Or(e.RootKeyFile, filepath.Join(e.DataDirectory, RootKeyFileName))
	file, err := netfile.Read(e.NetworkFile)
	if err != nil || file.Root == nil {
		return file, err
	}
	network, err := file.ParseNetwork()
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", e.NetworkFile, err)
	}
	saved := daemon.ReadSavedNetwork(e.DataDirectory, network)
	if err := e.applySignedCopy(saved); err != nil {
		return nil, err
	}
	if saved.Resets != nil {
		file.SetResets(saved.Resets)
	}
	if saved.Revision == network.Revision {
		return file, nil
	}
	if network.Update == nil {
		return nil, fmt.Errorf(`%s is an edit of revision %d, but the network has revision %d: undo the edit, run "pollen network update", and edit the result`,
			e.NetworkFile, network.Revision, saved.Revision)
	}
	file.AdoptUpdate(saved.Update)
	return file, nil
}

// save signs file and writes it.
func (e *NetworkEditor) save(file *netfile.File) error {
	if err := e.sign(file); err != nil {
		return err
	}
	return e.write(file)
}

// write writes the signed file, and its copy beside the root key, which may be the only source of it on an offline machine.
func (e *NetworkEditor) write(file *netfile.File) error {
	err := file.Write(e.NetworkFile)
	if err != nil || file.Root == nil {
		return err
	}
	network, err := file.ParseNetwork()
	if err != nil {
		return err
	}
	signedCopy := *file
	if _, signed, _ := netfile.ReadSignedCopy(e.RootKeyFile, network.ID); signed != nil && !network.Resets.Includes(signed.Resets) {
		signedCopy.SetResets(signed.Resets)
	}
	signedCopy.WriteSignedCopy(e.RootKeyFile)
	return nil
}

// applySignedCopy updates network from the copy beside the root key, if that is newer. It leaves out the resets,
// which may be those of a rehearsal, and would seal ranges that serve.
func (e *NetworkEditor) applySignedCopy(network *ring.Network) error {
	_, signed, err := netfile.ReadSignedCopy(e.RootKeyFile, network.ID)
	if signed != nil {
		network.ApplyUpdate(signed.Update)
	}
	return err
}

// sign signs file if it has a root key.
func (e *NetworkEditor) sign(file *netfile.File) error {
	if file.Root == nil {
		return nil
	}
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
	return nil
}
