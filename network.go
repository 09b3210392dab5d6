package pollen

import (
	"encoding/hex"

	"pollen.example/pollen/internal/format/netfile"
)

// Network identifies a network and the hosts through which a client enters it. It is opaque and
// immutable. A client contacts only those hosts and the peers that they name.
type Network netfile.Resolved

// LoadNetwork reads a network.toml file and resolves its host names.
func LoadNetwork(path string) (*Network, error) { return resolveNetwork(netfile.Read(path)) }

// ParseNetwork is LoadNetwork for the content of the file, such as one embedded in a program.
func ParseNetwork(data []byte) (*Network, error) { return resolveNetwork(netfile.Parse(data)) }

func resolveNetwork(file *netfile.File, err error) (*Network, error) {
	if err != nil {
		return nil, err
	}
	resolved, err := file.Resolve()
	return (*Network)(resolved), err
}

// ID returns the network id as 64 hexadecimal digits. Signatures are valid in one network only.
func (n *Network) ID() string {
	id := n.getRawID()
	return hex.EncodeToString(id[:])
}

func (n *Network) getRawID() [32]byte { return (*netfile.Resolved)(n).Network().ID }
