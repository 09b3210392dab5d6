package supervisor

import (
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/base/fileio"
	"pollen.example/pollen/internal/format/keyfile"
	"pollen.example/pollen/internal/format/netfile"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/daemon"
)

// The defaults of Genesis.
const (
	DefaultGroupSize    = ring.MaxGroupSize
	DefaultGenesisPeers = 4
)

// Genesis holds the parameters of a new network. Only Address is required.
type Genesis struct {
	// ID is the network id. The default is a new one from GenerateNetworkID.
	ID string
	// Address is the "host:port" at which peers reach the supervisor over UDP.
	Address string
	// Bootstrap lists reachable peers as "host:port" or "id@host:port". Without any, a client
	// that has no cached routes needs the supervisor.
	Bootstrap []string
	// GroupSize is the number of slots in a full group. Only the default has the documented
	// tolerance to colluders.
	GroupSize int
	// GenesisPeers is the number of registered peers at which the ring is created.
	GenesisPeers int
	// GenesisDepth is the prefix length of the first groups.
	GenesisDepth int
	// LocalTiming selects intervals of seconds, for a network on one machine.
	LocalTiming bool
	// RootKeyFile holds the key that signs updates of the network file, and is created if it does not
	// exist. Keep it offline. The default is RootKeyFileName in the data directory.
	RootKeyFile string
}

// GenerateNetworkID returns 64 random hexadecimal digits.
func GenerateNetworkID() string {
	var id [32]byte
	_, _ = rand.Read(id[:]) // It never returns an error.
	return hex.EncodeToString(id[:])
}

// CreateNetwork writes the supervisor's key and state to dataDirectory, and the public
// description of a new network to networkFile. If either exists, the error matches fs.ErrExist.
func CreateNetwork(dataDirectory, networkFile string, genesis Genesis) (*pollen.Network, error) {
	if _, err := os.Lstat(networkFile); err == nil {
		return nil, fmt.Errorf("create network: %s: %w", networkFile, fs.ErrExist)
	}
	dataDirectory, err := fileio.ResolvePath(dataDirectory)
	if err != nil {
		return nil, fmt.Errorf("create network: %w", err)
	}
	key := keyfile.Generate()
	network := &ring.Network{
		Supervisor: ring.Contact{ID: key.ID()}, Timing: ring.DefaultTiming(),
		GroupSize: cmp.Or(genesis.GroupSize, DefaultGroupSize), GenesisPeers: cmp.Or(genesis.GenesisPeers, DefaultGenesisPeers),
	}
	if genesis.LocalTiming {
		network.Timing = netfile.LocalTiming()
	}
	file := netfile.Describe(network)
	file.ID = cmp.Or(genesis.ID, GenerateNetworkID())
	file.Supervisor.Address, file.Bootstrap, file.GenesisDepth = genesis.Address, genesis.Bootstrap, genesis.GenesisDepth
	if err := file.Validate(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidGenesis, err)
	}
	resolved, err := signFirstRevision(file, cmp.Or(genesis.RootKeyFile, filepath.Join(dataDirectory, RootKeyFileName)))
	if err == nil {
		err = file.Write(networkFile)
	}
	if err != nil {
		return nil, fmt.Errorf("create network: %w", err)
	}
	if err := daemon.InitNetwork(dataDirectory, resolved.Network().ID, key); err != nil {
		return nil, errors.Join(fmt.Errorf("create network: %w", err), os.Remove(networkFile))
	}
	return (*pollen.Network)(resolved), nil
}

func signFirstRevision(file *netfile.File, rootKeyFile string) (*netfile.Resolved, error) {
	rootKey, err := keyfile.LoadOrCreate(rootKeyFile)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(file.SetRootKey(rootKey.ID(), nil), file.Sign(rootKey, time.Now())); err != nil {
		return nil, err
	}
	return file.Resolve()
}
