// Package netfile reads and writes network.toml, the public description of a network.
package netfile

import (
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/pelletier/go-toml/v2"

	"pollen.example/pollen/internal/fileio"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/ring"
)

const (
	formatVersion = 1
	// maxBootstrapCount limits the name resolutions that one file can cause.
	maxBootstrapCount = 256
)

// File is the content of a network file. Its host names are not resolved.
type File struct {
	Version      int        `toml:"version" comment:"A Pollen network. This file is public: give it to every peer and client."`
	ID           string     `toml:"id"`
	GroupSize    int        `toml:"group_size" comment:"Genesis parameters. They must be the same in every copy."`
	GenesisPeers int        `toml:"genesis_peers"`
	GenesisDepth int        `toml:"genesis_depth"`
	Bootstrap    []string   `toml:"bootstrap,multiline" comment:"Peers that a new client asks first, as \"host:port\" or \"id@host:port\"."`
	Supervisor   Supervisor `toml:"supervisor"`
	Timing       Timing     `toml:"timing"`
}

// Supervisor is the [supervisor] table.
type Supervisor struct {
	Address      string   `toml:"address"`
	Key          string   `toml:"key"`
	PreviousKeys []string `toml:"previous_keys,omitempty"`
}

// Save writes network to path, replacing any file there.
func Save(path string, network *ring.Network) error { return Describe(network).Write(path) }

// Read reads and validates the network file at path.
func Read(path string) (*File, error) {
	data, err := fileio.Read(path)
	if err != nil {
		return nil, fmt.Errorf("read network file: %w", err)
	}
	file, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

// Parse decodes and validates the content of a network file. Absent intervals have their defaults.
func Parse(data []byte) (*File, error) {
	file := &File{Timing: describeTiming(ring.DefaultTiming())}
	err := fileio.DecodeTOML(data, file)
	if file.Version > formatVersion {
		return nil, fmt.Errorf("version is %d, but this program reads version %d: upgrade Pollen", file.Version, formatVersion)
	}
	if err != nil {
		return nil, err
	}
	return file, file.Validate()
}

// Describe returns the file of network.
func Describe(network *ring.Network) *File {
	file := &File{
		Version: formatVersion, ID: hex.EncodeToString(network.ID[:]),
		GroupSize: network.GroupSize, GenesisPeers: network.GenesisPeers, GenesisDepth: int(network.GenesisDepth),
		Supervisor: Supervisor{Address: network.Supervisor.Address.String(), Key: network.Supervisor.ID.String()},
		Timing:     describeTiming(network.Timing),
	}
	for _, key := range network.PreviousSupervisorKeys {
		file.Supervisor.PreviousKeys = append(file.Supervisor.PreviousKeys, key.String())
	}
	for _, contact := range network.Bootstrap {
		file.Bootstrap = append(file.Bootstrap, FormatContact(contact))
	}
	return file
}

// Encode validates f and returns its text.
func (f *File) Encode() ([]byte, error) {
	if err := f.Validate(); err != nil {
		return nil, err
	}
	return toml.Marshal(f)
}

// Write validates f and writes it to path, replacing any file there.
func (f *File) Write(path string) error {
	data, err := f.Encode()
	if err == nil {
		err = fileio.Replace(path, data, fileio.PublicMode)
	}
	if err != nil {
		return fmt.Errorf("write network file: %w", err)
	}
	return nil
}

// Validate names every key of f that has an invalid value.
func (f *File) Validate() error {
	_, _, err := f.convert()
	return err
}

// convert returns the network without its contacts, and their endpoints, the supervisor's first.
func (f *File) convert() (*ring.Network, []endpoint, error) {
	if f.Version != formatVersion {
		return nil, nil, fmt.Errorf("version is %d or absent, expected version = %d", f.Version, formatVersion)
	}
	var v validator
	v.checkRange("group_size", f.GroupSize, 1, ring.MaxGroupSize)
	v.checkRange("genesis_peers", f.GenesisPeers, 1, 1<<24)
	v.checkRange("genesis_depth", f.GenesisDepth, 0, ring.MaxDepth)
	v.checkRange("number of bootstrap entries", len(f.Bootstrap), 0, maxBootstrapCount)
	network := &ring.Network{
		ID: parseField(&v, "id", f.ID, parseNetworkID), Timing: f.Timing.convert(&v),
		GroupSize: f.GroupSize, GenesisPeers: f.GenesisPeers, GenesisDepth: uint8(f.GenesisDepth),
	}
	for _, key := range f.Supervisor.PreviousKeys {
		network.PreviousSupervisorKeys = append(network.PreviousSupervisorKeys, parseField(&v, "supervisor.previous_keys", key, identity.ParseID))
	}
	endpoints := []endpoint{parseField(&v, "supervisor.address", f.Supervisor.Address, parseAddress)}
	endpoints[0].id = parseField(&v, "supervisor.key", f.Supervisor.Key, identity.ParseID)
	for _, entry := range f.Bootstrap {
		endpoints = append(endpoints, parseField(&v, "bootstrap", entry, parseEndpoint))
	}
	return network, endpoints, v.err
}

func parseNetworkID(text string) (id [32]byte, err error) {
	data, err := hex.DecodeString(text)
	if err != nil || len(data) != len(id) {
		return id, fmt.Errorf("%.80q is not 64 hexadecimal digits", text)
	}
	return [32]byte(data), nil
}

// validator collects the errors of all keys.
type validator struct{ err error }

func (v *validator) checkRange(key string, value, minimum, maximum int) {
	if value < minimum || value > maximum {
		v.err = errors.Join(v.err, fmt.Errorf("%s is %d, expected %d to %d", key, value, minimum, maximum))
	}
}

func parseField[T any](v *validator, key, text string, parse func(string) (T, error)) T {
	value, err := parse(text)
	if err != nil {
		v.err = errors.Join(v.err, fmt.Errorf("%s: %w", key, err))
	}
	return value
}
