package netfile

import (
	"errors"
	"io/fs"

	"pollen.example/pollen/internal/format/ring"
)

// Only the root key makes revisions and resets, so a copy of the network file beside it has the newest of both, whichever
// file the operator names.

// signedCopySuffix follows the path of the root key in that of the copy.
const signedCopySuffix = ".signed.toml"

// ReadSignedCopy returns the copy beside the key at rootKeyPath, and its content. Both are nil if the network with
// networkID has none.
func ReadSignedCopy(rootKeyPath string, networkID [32]byte) (*File, *ring.Network, error) {
	file, err := Read(rootKeyPath + signedCopySuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	}
	if err != nil {
		return nil, nil, err
	}
	network, err := file.ParseNetwork()
	if err != nil || network.ID != networkID {
		return nil, nil, err
	}
	return file, network, nil
}

// WriteSignedCopy saves f beside the key at rootKeyPath if it can. The key may be on a read-only medium, or come through a pipe.
func (f *File) WriteSignedCopy(rootKeyPath string) { _ = f.Write(rootKeyPath + signedCopySuffix) }
