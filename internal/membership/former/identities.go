// Package former holds the memberships in which a peer never acts again, although no handoff has ended them: those that
// a reset has sealed, and those of the identity from before its store was copied. The peer keeps their records until
// other groups serve their ranges, because the loader of a reset or an export may need them.
package former

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/stored"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/retention"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/storage/store"
)

// Options are the dependencies of Sealed and Identities.
type Options struct {
	Env       env.Env
	Transport rpc.Transport
	Network   *ring.Network
	Store     *store.Store
	Dropped   *stored.Dropped
	// ID is the current identity of the peer.
	ID identity.ID
	// Resolve finds the current configuration of key.
	Resolve        func(key keyspace.Key, refresh bool, onDone func(*ring.Proof, error)) env.Cancel
	SendHeartbeats func(*ring.Config)
	IsResigning    func() bool
	Transfers      *statesync.Service
	// WriteRecord writes r like a client. A record that is neither saved nor refused may be written later.
	WriteRecord func(r *record.Record, onDone func(isSaved, isRefused bool))
	// Interval separates the heartbeats of Sealed and the checks of Identities.
	Interval time.Duration
}

// Identities holds the slots of the peer's former identities.
type Identities struct {
	options Options
	slots   []stored.Slot
}

// LoadIdentities reads the slots from the store, and deletes each once its range serves without it.
func LoadIdentities(options Options) (*Identities, error) {
	slots, err := stored.ListSlots(options.Store)
	i := &Identities{options, slices.DeleteFunc(slots, func(slot stored.Slot) bool { return !slot.HasRetiredKey() })}
	if i.HasSlots() {
		options.Env.After(0, i.checkSlots)
		options.Env.Logger().Warn("data directory is a copy or a restored backup: the peer has a new identity; "+
			"to restore a whole network, run pollen export on its directories, and then pollen ring reset",
			"former_slot_count", len(i.slots))
	}
	return i, err
}

// HasSlots reports whether a group may still count a former identity as a member.
func (i *Identities) HasSlots() bool { return len(i.slots) > 0 }

// ListPrefixes returns the ranges whose records must stay.
func (i *Identities) ListPrefixes() (prefixes []keyspace.Prefix) {
	for _, slot := range i.slots {
		prefixes = append(prefixes, slot.Config.Prefix)
	}
	return prefixes
}

func (i *Identities) checkSlots() {
	if !i.HasSlots() {
		return
	}
	i.options.Env.After(env.AddJitter(i.options.Env, i.options.Interval), i.checkSlots)
	for _, slot := range slices.Clone(i.slots) {
		i.options.Resolve(slot.Config.Prefix.FirstKey(), true, func(route *ring.Proof, err error) {
			if err == nil {
				i.deleteIfReplaced(slot, route.Config())
			}
		})
	}
}

// deleteIfReplaced deletes slot if config serves without it and has a vote to spare, because an operator who moves
// several peers then stops the next.
func (i *Identities) deleteIfReplaced(slot stored.Slot, config *ring.Config) {
	// A group that has shrunk to three members or fewer needs the new identity for that.
	isTooSmall := config.FaultLimit() == 0 && config.Size() < i.options.Network.GroupSize
	if config.FindSlot(slot.MemberID) >= 0 || isTooSmall && config.FindSlot(i.options.ID) < 0 && !i.options.IsResigning() {
		return
	}
	minCount := min(config.Quorum()+1, config.Size())
	retention.CheckMembersServing(i.options.Transport, config, config.AllSlots(), minCount, func() {
		i.options.Store.SetState(slot.StateName, nil)
		i.slots = slices.DeleteFunc(i.slots, func(other stored.Slot) bool { return other.StateName == slot.StateName })
	})
}
