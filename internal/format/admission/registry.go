// Package admission decides who can be sampled for a slot, and with which probability. It holds
// the registry of online peers, the proof of work that guards it, and the sampling from which
// candidate lists are built. It does no I/O: callers supply time and randomness.
//
// A sample picks an address by weight, and then one of its entries. An abandoned entry keeps its part
// of the weight until its lease ends, so rejoining never adds weight. A full registry evicts an entry
// instead of refusing one, so a host cannot exclude its neighbours. Loopback and private addresses
// have no caps in the registry. Only a public network applies a Quota to its lists, so a closed one can run on one address.
// docs/membership.md gives the reasons.
package admission

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/capabilities"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
)

const (
	// MaxEntries limits the entries of a Registry, abandoned ones included.
	MaxEntries = 1_500_000
	// answerLifetime lets lists that are built at about the same time share one challenge.
	answerLifetime = 10 * time.Second
)

// ErrFull reports that the registry or the address has reached its entry limit.
var ErrFull = errors.New("entry limit reached")

// Entry is the registration of one peer at one address.
type Entry struct {
	// Contact is how the peer says that it can be reached. Lists share it, so it is replaced and never modified.
	Contact *ring.Contact
	// Source is the verified address from which it registered.
	Source netip.AddrPort

	address *address
	build   buildHandle
	// index and registryIndex are the positions in address.entries and Registry.entries.
	index, registryIndex              int32
	expiresAt, eligibleAt, answeredAt time.Duration
	// puzzleIssuedAt identifies the latest puzzle that was paid for this entry.
	puzzleIssuedAt uint64
	// isAbandoned is set once the peer has left or moved. The entry stays until its lease ends.
	isAbandoned bool
	// isSilent is set from a failed challenge until the next answer or renewal.
	isSilent bool
	// isRestored is set from RestoreLeases until the next renewal.
	isRestored bool
}

// IsLive reports whether the peer holds this lease and has not left.
func (e *Entry) IsLive(now time.Duration) bool { return !e.isAbandoned && now < e.expiresAt }

// HasFreshAnswer reports whether the peer answered a challenge within answerLifetime. A renewal
// is no answer: the peer chooses its time, and may have left the address since.
func (e *Entry) HasFreshAnswer(now time.Duration) bool {
	return e.answeredAt != 0 && now-e.answeredAt < answerLifetime && !e.isSilent && e.IsLive(now)
}

// Registry holds the leases of the online peers.
type Registry struct {
	publicAddressCount int

	timing            ring.Timing
	entriesByID       map[identity.ID]*Entry
	addresses         []*address
	addressesByPrefix map[prefixKey]*address
	usages            map[prefixKey]*usage
	entries           []*Entry
	seeds             seedSample
	capacity          int
	selectShard       func(key uint64) ring.Shard
}

// NewRegistry returns an empty registry that uses timing.Lease and timing.Probation.
func NewRegistry(timing ring.Timing) *Registry {
	return &Registry{
		timing:            timing,
		capacity:          MaxEntries,
		selectShard:       func(uint64) ring.Shard { return 1 },
		entriesByID:       map[identity.ID]*Entry{},
		addressesByPrefix: map[prefixKey]*address{},
		usages:            map[prefixKey]*usage{},
	}
}

// Find returns the latest entry of id, or nil.
func (r *Registry) Find(id identity.ID) *Entry { return r.entriesByID[id] }

// HasRegistered reports whether id has an entry that was not merely restored.
func (r *Registry) HasRegistered(id identity.ID) bool {
	entry := r.entriesByID[id]
	return entry != nil && !entry.isRestored
}

// findAt returns the latest entry of id if it shares its sampling weight with ip, or else nil.
func (r *Registry) findAt(id identity.ID, ip netip.Addr) *Entry {
	if entry := r.entriesByID[id]; entry != nil && IsSameAddress(ip, entry.Source.Addr()) {
		return entry
	}
	return nil
}

// Register starts or renews the lease of contact.ID. The caller has verified source. A peer that
// is new, has moved or has let its lease end starts on probation.
func (r *Registry) Register(contact ring.Contact, source netip.AddrPort, now time.Duration) (*Entry, error) {
	entry := r.findAt(contact.ID, source.Addr())
	if entry == nil {
		if !r.hasCapacity(source.Addr()) {
			return nil, ErrFull
		}
		r.Abandon(contact.ID)
		entry = r.addEntry(source.Addr())
		r.entriesByID[contact.ID] = entry
	}
	if !entry.IsLive(now) {
		entry.eligibleAt = now + r.timing.Probation
	}
	if entry.Contact == nil || !entry.Contact.Equal(contact) {
		entry.Contact = &contact
	}
	entry.Source, entry.expiresAt = source, now+r.timing.Lease
	entry.isAbandoned, entry.isSilent, entry.isRestored = false, false, false
	return entry, nil
}

func (r *Registry) addEntry(ip netip.Addr) *Entry {
	a := r.acquireAddress(ip)
	entry := &Entry{address: a, index: int32(len(a.entries)), registryIndex: int32(len(r.entries))}
	entry.SetBuild(capabilities.Build{})
	a.entries, r.entries = append(a.entries, entry), append(r.entries, entry)
	return entry
}

// Abandon ends the sampling of id. Its entry counts against its address until its lease ends.
func (r *Registry) Abandon(id identity.ID) {
	if entry := r.entriesByID[id]; entry != nil {
		entry.isAbandoned = true
	}
}

// RecordChallenge notes whether entry answered a challenge. A failure restarts its probation.
func (r *Registry) RecordChallenge(entry *Entry, isAnswered bool, now time.Duration) {
	entry.isSilent = !isAnswered
	if entry.isSilent {
		entry.eligibleAt = now + r.timing.Probation
	} else {
		entry.answeredAt = now
	}
}

// EndProbation makes every current entry eligible.
func (r *Registry) EndProbation() {
	for _, entry := range r.entries {
		entry.eligibleAt = 0
	}
}

// EndProbationOfRunningPeers is EndProbation without the entries that have failed a challenge since their last renewal.
// It reports whether any has become eligible.
func (r *Registry) EndProbationOfRunningPeers(now time.Duration) (hasChanged bool) {
	for _, entry := range r.entries {
		if entry.IsLive(now) && !entry.isSilent && now < entry.eligibleAt {
			entry.eligibleAt, hasChanged = now, true
		}
	}
	return hasChanged
}

// Remove deletes an entry. It must be called once per entry.
func (r *Registry) Remove(entry *Entry) {
	a := entry.address
	a.entries[len(a.entries)-1].index = entry.index
	a.entries = removeUnordered(a.entries, int(entry.index))
	r.entries[len(r.entries)-1].registryIndex = entry.registryIndex
	r.entries = removeUnordered(r.entries, int(entry.registryIndex))
	entry.isAbandoned = true
	if len(a.entries) == 0 {
		r.releaseAddress(a)
	}
	if r.entriesByID[entry.Contact.ID] == entry {
		delete(r.entriesByID, entry.Contact.ID)
	}
}

// RemoveExpired deletes every entry whose lease has ended.
func (r *Registry) RemoveExpired(now time.Duration) {
	// Removal moves the last element, which a backward iteration has already visited.
	for _, entry := range slices.Backward(r.entries) {
		if now >= entry.expiresAt {
			r.Remove(entry)
		}
	}
}
