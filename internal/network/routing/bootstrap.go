package routing

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/fanout"
)

const (
	// raceWidth is the number of bootstrap peers that a process discovers at once, to find a near one.
	raceWidth = 8
	// raceTimeout is the time after which it discovers further ones.
	raceTimeout = 300 * time.Millisecond
	// maxBootstrapPeers limits the addresses that host names add during the life of a process.
	maxBootstrapPeers = 1024
)

// bootstrapPeer has a zero ID until that is discovered, unless the network file names it.
type bootstrapPeer struct {
	ring.Contact
	// rtt is the shortest time that a discovery has taken, or zero.
	rtt time.Duration
}

// bootstrapSet is Network.Bootstrap with the IDs that were discovered.
type bootstrapSet struct {
	peers []bootstrapPeer
	// discoveries holds the callbacks that wait for the ID of a peer, by its index.
	discoveries map[int][]func(error)
	// racedAt is when the latest race began. The waiters run after the next ID, or the end of the last discovery.
	racedAt time.Duration
	waiters []func(isFound bool)
}

func (r *Router) listBootstrapContacts() []ring.Contact {
	contacts := make([]ring.Contact, len(r.bootstrap.peers))
	for index, peer := range r.bootstrap.peers {
		contacts[index] = peer.Contact
	}
	return contacts
}

// findBootstrapPeer returns the bootstrap peer with a known ID, outside excluded, that will probably answer first.
func (r *Router) findBootstrapPeer(excluded map[identity.ID]bool) (best ring.Contact, isFound bool) {
	var lowestCost time.Duration
	for _, index := range r.env.Random().Perm(len(r.bootstrap.peers)) {
		contact := r.bootstrap.peers[index].Contact
		if !hasID(contact) || excluded[contact.ID] {
			continue
		}
		cost := r.referrals.estimateTimeout(contact)
		if r.ranker.HasFailedRecently(contact.ID) {
			cost += fanout.Penalty
		}
		if !isFound || cost < lowestCost {
			best, lowestCost, isFound = contact, cost, true
		}
	}
	return best, isFound
}

// isRacing reports whether the ID of a further bootstrap peer will probably arrive soon.
func (r *Router) isRacing() bool {
	return len(r.bootstrap.discoveries) > 0 && env.IsRecent(r.bootstrap.racedAt, r.env.Now(), raceTimeout)
}

// startRace discovers random bootstrap peers whose IDs are unknown, unless isRacing is true already, and returns isRacing.
func (r *Router) startRace(isBackground bool) bool {
	b, startedCount := &r.bootstrap, 0
	if r.isRacing() {
		return true
	}
	for _, index := range r.env.Random().Perm(len(b.peers)) {
		if startedCount < raceWidth && !hasID(b.peers[index].Contact) && b.discoveries[index] == nil && r.hasBudget(true, isBackground) {
			startedCount++
			r.discoverBootstrapID(index, func(error) {})
		}
	}
	return r.isRacing()
}

// discoverBootstrapID runs onDone when the bootstrap peer with index has sent its ID. Concurrent callers share one discovery.
func (r *Router) discoverBootstrapID(index int, onDone func(error)) {
	b := &r.bootstrap
	b.discoveries[index] = append(b.discoveries[index], onDone)
	if len(b.discoveries[index]) > 1 {
		return
	}
	startedAt, recordOutcome := r.env.Now(), r.chargeRequest(b.peers[index].Contact)
	b.racedAt = max(startedAt, 1)
	r.transport.Discover(b.peers[index].Address, routeTimeout, func(id identity.ID, err error) {
		recordOutcome(err == nil)
		callbacks, waiters := b.discoveries[index], b.waiters
		delete(b.discoveries, index)
		if err == nil {
			peer, rtt := &b.peers[index], max(r.env.Now()-startedAt, 1)
			peer.ID, peer.rtt = id, min(cmp.Or(peer.rtt, rtt), rtt)
			r.ranker.AssumeRTT(id, peer.rtt)
		}
		for _, onDone := range callbacks {
			onDone(err)
		}
		if err == nil || len(b.discoveries) == 0 {
			b.waiters = nil
			for _, wake := range waiters {
				wake(err == nil)
			}
		}
	})
}

// forgetBootstrapID repeats the discovery of silent if that is a bootstrap peer, because it has a new
// ID after losing its disk. One that has sent anything recently is only overloaded.
func (r *Router) forgetBootstrapID(silent ring.Contact) {
	if env.IsRecent(r.transport.GetLink(silent.ID).LastReceived, r.env.Now(), searchTimeout) {
		return
	}
	for index, peer := range r.bootstrap.peers {
		if peer.ID == silent.ID && peer.Address == silent.Address {
			r.bootstrap.peers[index] = bootstrapPeer{Contact: ring.Contact{Address: peer.Address}}
		}
	}
}

// AddBootstrapPeers adds those of contacts whose addresses are new.
func (r *Router) AddBootstrapPeers(contacts []ring.Contact) {
	b := &r.bootstrap
	for _, contact := range contacts {
		switch {
		case slices.ContainsFunc(b.peers, func(known bootstrapPeer) bool { return known.Address == contact.Address }):
		case len(b.peers) < maxBootstrapPeers:
			b.peers = append(b.peers, bootstrapPeer{Contact: contact})
		default:
			b.peers[r.env.Random().IntN(len(b.peers))] = bootstrapPeer{Contact: contact}
		}
	}
}
