package netfile

import (
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
)

// Root is the [root] table: the key that signs updates, and its signature on this file.
type Root struct {
	Key         string `toml:"key"`
	Endorsement string `toml:"endorsement,omitempty"`
	Revision    uint64 `toml:"revision"`
	Signature   string `toml:"signature,omitempty"`
}

// SetRootKey gives f a root key, without a signature. A supervisorKey that is not nil endorses it
// to the processes that have a copy of f without one.
func (f *File) SetRootKey(rootKey identity.ID, supervisorKey *identity.Key) error {
	network, _, err := f.convert()
	if err != nil {
		return err
	}
	f.Version, f.Root = rootVersion, &Root{Key: rootKey.String()}
	if supervisorKey == nil {
		return nil
	}
	if !network.IsSupervisor(supervisorKey.ID()) {
		return fmt.Errorf("the supervisor's key is %s, but supervisor.key in the network file is %s", supervisorKey.ID(), network.Supervisor.ID)
	}
	endorsement := ring.EndorseRootKey(network.ID, supervisorKey, rootKey)
	f.Root.Endorsement = hex.EncodeToString(endorsement[:])
	return nil
}

// Sign makes the content of f its next revision. That is at least the Unix time of now, so that an
// update of a file from an old backup outranks the updates since then.
func (f *File) Sign(rootKey *identity.Key, now time.Time) error {
	network, _, err := f.convert()
	if err != nil {
		return err
	}
	if rootKey.ID() != network.RootKey {
		return fmt.Errorf("the root key is %s, but root.key in the network file is %s", rootKey.ID(), network.RootKey)
	}
	f.Root.Revision = max(f.Root.Revision+1, uint64(max(0, now.Unix())))
	update := f.buildUpdate(new(validator), network)
	update.Sign(network.ID, rootKey)
	f.Root.Signature = hex.EncodeToString(update.Signature[:])
	return nil
}

// AdoptUpdate gives f the hosts, the keys and the revision of update. The caller must then Sign it.
func (f *File) AdoptUpdate(update *ring.NetworkUpdate) {
	f.Root.Revision, f.Bootstrap = update.Revision, slices.Clone(update.Bootstrap)
	f.Supervisor.Address, f.Supervisor.Key = update.SupervisorAddress, update.SupervisorKey.String()
	f.Supervisor.PreviousKeys, f.ExtraSupervisors = nil, nil
	for _, key := range update.PreviousSupervisorKeys {
		f.Supervisor.PreviousKeys = append(f.Supervisor.PreviousKeys, key.String())
	}
	for _, listed := range update.ListExtraSupervisors() {
		f.ExtraSupervisors = append(f.ExtraSupervisors, ExtraSupervisor{Address: listed.Address, Key: listed.Key.String()})
	}
}

// convertRoot completes network. The local file is trusted even if it was edited after it was
// signed, but it is then not passed on.
func (f *File) convertRoot(v *validator, network *ring.Network) {
	if f.Root == nil {
		return
	}
	update := f.buildUpdate(v, network)
	network.RootKey, network.Revision = update.RootKey, update.Revision
	if update.Verify(network) == nil {
		network.Update = update
	}
}

func (f *File) buildUpdate(v *validator, network *ring.Network) *ring.NetworkUpdate {
	update := &ring.NetworkUpdate{
		Revision: f.Root.Revision, RootKey: parseField(v, "root.key", f.Root.Key, identity.ParseID),
		SupervisorKey: network.Supervisor.ID, PreviousSupervisorKeys: network.PreviousSupervisorKeys,
		SupervisorAddress: f.Supervisor.Address, Bootstrap: f.Bootstrap,
	}
	var extra []ring.ListedSupervisor
	for index, contact := range network.ExtraSupervisors {
		extra = append(extra, ring.ListedSupervisor{Key: contact.ID, Address: f.ExtraSupervisors[index].Address})
	}
	update.SetExtraSupervisors(extra)
	if f.Root.Endorsement != "" {
		update.Endorsement = new(parseField(v, "root.endorsement", f.Root.Endorsement, parseSignature))
	}
	if f.Root.Signature != "" {
		update.Signature = parseField(v, "root.signature", f.Root.Signature, parseSignature)
	}
	return update
}

func parseSignature(text string) (signature identity.Signature, err error) {
	err = decodeHex(text, signature[:])
	return signature, err
}
