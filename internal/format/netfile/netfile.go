// Package netfile reads and writes network.toml, the public description of a network.
package netfile

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"pollen.example/pollen/internal/base/fileio"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
)

// The versions of the format. A file has rootVersion exactly if it has a [root] table.
const (
	firstVersion = 1
	rootVersion  = 2
)

// File is the content of a network file. Its host names are not resolved.
type File struct {
	Version          int               `toml:"version" comment:"A Pollen network. This file is public: give it to every peer and client."`
	ID               string            `toml:"id"`
	GroupSize        int               `toml:"group_size" comment:"Genesis parameters. They must be the same in every copy."`
	GenesisPeers     int               `toml:"genesis_peers"`
	GenesisDepth     int               `toml:"genesis_depth"`
	MinGroupSize     *int              `toml:"min_group_size,omitempty"`
	Bootstrap        []string          `toml:"bootstrap,multiline" comment:"Peers that a new client asks first, as \"host:port\" or \"id@host:port\"."`
	Supervisor       Supervisor        `toml:"supervisor"`
	ExtraSupervisors []ExtraSupervisor `toml:"extra_supervisors,omitempty"`
	Timing           Timing            `toml:"timing"`
	Root             *Root             `toml:"root,omitempty" comment:"Signs bootstrap and the supervisors. After you edit those, run \"pollen network update\"."`
	Resets           *Resets           `toml:"resets,omitempty" comment:"Signed by \"pollen ring reset\". Never edit or remove this table."`
}

// Supervisor is the [supervisor] table.
type Supervisor struct {
	Address      string   `toml:"address"`
	Key          string   `toml:"key"`
	PreviousKeys []string `toml:"previous_keys,omitempty"`
}

// ExtraSupervisor is an [[extra_supervisors]] table.
type ExtraSupervisor struct {
	Address string `toml:"address"`
	Key     string `toml:"key"`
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
	if file.Version > rootVersion {
		return nil, fmt.Errorf("version is %d, but this program reads version %d: upgrade Pollen", file.Version, rootVersion)
	}
	if err != nil {
		return nil, err
	}
	return file, file.Validate()
}

// Describe returns the file of network, without a root key.
func Describe(network *ring.Network) *File {
	file := &File{
		Version: firstVersion, ID: hex.EncodeToString(network.ID[:]),
		GroupSize: network.GroupSize, GenesisPeers: network.GenesisPeers, GenesisDepth: int(network.GenesisDepth),
		Supervisor: Supervisor{Address: network.Supervisor.Address.String(), Key: network.Supervisor.ID.String()},
		Timing:     describeTiming(network.Timing),
	}
	if network.MinGroupSize != 0 {
		file.MinGroupSize = new(network.MinGroupSize)
	}
	for _, key := range network.PreviousSupervisorKeys {
		file.Supervisor.PreviousKeys = append(file.Supervisor.PreviousKeys, key.String())
	}
	for _, contact := range network.ExtraSupervisors {
		file.ExtraSupervisors = append(file.ExtraSupervisors, ExtraSupervisor{contact.Address.String(), contact.ID.String()})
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

// ParseNetwork returns the network without its addresses, so it resolves no host name.
func (f *File) ParseNetwork() (*ring.Network, error) {
	network, _, err := f.convert()
	return network, err
}

// convert returns the network without its addresses, and their endpoints.
func (f *File) convert() (*ring.Network, Endpoints, error) {
	expectedVersion := firstVersion
	if f.Root != nil {
		expectedVersion = rootVersion
	}
	if f.Version != expectedVersion {
		return nil, nil, fmt.Errorf("version is %d or absent, expected version = %d", f.Version, expectedVersion)
	}
	var v validator
	v.checkRange("group_size", f.GroupSize, 1, ring.MaxGroupSize)
	v.checkRange("genesis_peers", f.GenesisPeers, 1, 1<<24)
	v.checkRange("genesis_depth", f.GenesisDepth, 0, ring.MaxDepth)
	v.checkRange("number of bootstrap entries", len(f.Bootstrap), 0, ring.MaxBootstrapEntries)
	v.checkRange("number of supervisor.previous_keys", len(f.Supervisor.PreviousKeys), 0, ring.MaxPreviousKeys)
	network := &ring.Network{
		ID: parseField(&v, "id", f.ID, parseNetworkID), Timing: f.Timing.convert(&v),
		GroupSize: f.GroupSize, GenesisPeers: f.GenesisPeers, GenesisDepth: uint8(f.GenesisDepth),
	}
	if f.MinGroupSize != nil {
		network.MinGroupSize = *f.MinGroupSize
		v.checkRange("min_group_size", network.MinGroupSize, 1, f.GroupSize)
	}
	for _, key := range f.Supervisor.PreviousKeys {
		network.PreviousSupervisorKeys = append(network.PreviousSupervisorKeys, parseField(&v, "supervisor.previous_keys", key, identity.ParseID))
	}
	network.Supervisor.ID = parseField(&v, "supervisor.key", f.Supervisor.Key, identity.ParseID)
	extra := f.convertExtraSupervisors(&v, network)
	endpoints := parseEndpoints(&v, f.Supervisor.Address, extra, f.Bootstrap)
	f.convertRoot(&v, network)
	f.convertResets(&v, network)
	return network, endpoints, v.err
}

// convertExtraSupervisors adds the keys to network, which has that of the first supervisor.
func (f *File) convertExtraSupervisors(v *validator, network *ring.Network) (listed []ring.ListedSupervisor) {
	v.checkRange("number of supervisors", 1+len(f.ExtraSupervisors), 1, ring.MaxSupervisors)
	addresses := []string{f.Supervisor.Address}
	for _, extra := range f.ExtraSupervisors[:min(len(f.ExtraSupervisors), ring.MaxSupervisors-1)] {
		key := parseField(v, "extra_supervisors.key", extra.Key, identity.ParseID)
		if network.IsSupervisor(key) || slices.Contains(addresses, extra.Address) {
			err := fmt.Errorf("extra_supervisors: key %.80q or address %.80q is that of another supervisor", extra.Key, extra.Address)
			v.err = errors.Join(v.err, err)
		}
		addresses = append(addresses, extra.Address)
		network.ExtraSupervisors = append(network.ExtraSupervisors, ring.Contact{ID: key})
		listed = append(listed, ring.ListedSupervisor{Key: key, Address: extra.Address})
	}
	return listed
}

func parseNetworkID(text string) (id [32]byte, err error) {
	err = decodeHex(text, id[:])
	return id, err
}

func decodeHex(text string, target []byte) error {
	data, err := hex.DecodeString(text)
	if err != nil || len(data) != len(target) {
		return fmt.Errorf("%.80q is not %d hexadecimal digits", text, 2*len(target))
	}
	copy(target, data)
	return nil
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
