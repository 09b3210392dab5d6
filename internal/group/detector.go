package group

import (
	"maps"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// stormSuspectCount is the number of recent failures that suggest more.
const stormSuspectCount = 2

// detector decides which members have failed. Anchors notice silence, because every member
// sends them heartbeats; the others probe a member once enough reports accuse it. A member is
// a suspect only after a local probe has failed, or after it announced its departure.
type detector struct {
	env       env.Env
	transport rpc.Transport
	timing    timing
	onChange  func()
	peers     map[identity.ID]*health
}

type health struct {
	suspect, probing bool
	// checkedAt is the end of the latest probe.
	checkedAt, suspectedAt time.Duration
	// The peer has been watched without a gap from watchedSince to watchedAt.
	watchedSince, watchedAt time.Duration
}

func newDetector(e env.Env, transport rpc.Transport, timing timing, onChange func()) *detector {
	return &detector{env: e, transport: transport, timing: timing, onChange: onChange, peers: map[identity.ID]*health{}}
}

// sendHeartbeats contacts each anchor of config that has had no other recent datagram.
func (d *detector) sendHeartbeats(config *ring.Config) {
	for slot := range config.Anchors().All() {
		id := config.Members[slot].ID
		lastSent := d.transport.GetLink(id).LastSent
		if id != d.transport.Self() && (lastSent == 0 || d.env.Now()-lastSent > d.timing.heartbeat-d.timing.tick) {
			d.transport.Send(config.Contact(slot), &message.Heartbeat{})
		}
	}
}

// isStorm reports whether several members of config have become suspects within a heartbeat.
func (d *detector) isStorm(config *ring.Config) bool {
	recentCount := 0
	for slot := range d.listSuspects(config).All() {
		if d.env.Now()-d.peers[config.Members[slot].ID].suspectedAt < d.timing.heartbeat {
			recentCount++
		}
	}
	return recentCount >= stormSuspectCount
}

// watch probes the member in slot if it is accused, has been silent for maxSilence, or is a
// suspect that may have returned.
func (d *detector) watch(config *ring.Config, slot int, maxSilence time.Duration, isAccused bool) {
	now, id := d.env.Now(), config.Members[slot].ID
	peer := d.peers[id]
	if peer == nil {
		peer = &health{}
		d.peers[id] = peer
	}
	if peer.watchedAt == 0 || now-peer.watchedAt > d.timing.heartbeat {
		// The watch starts, or resumes after the local process was suspended.
		peer.watchedSince, peer.checkedAt = now, now-d.timing.heartbeat
	}
	peer.watchedAt = now
	lastReceived := d.transport.GetLink(id).LastReceived
	sinceCheck := now - peer.checkedAt
	hasReturned := peer.suspect && lastReceived > peer.checkedAt && sinceCheck > d.timing.debounce
	isSilent := now-max(lastReceived, peer.watchedSince) > maxSilence
	if hasReturned || (isSilent || peer.suspect || isAccused) && sinceCheck >= d.timing.heartbeat {
		d.probe(config.Contact(slot))
	}
}

// probe pings a watched peer and updates its suspicion.
func (d *detector) probe(contact ring.Contact) {
	peer := d.peers[contact.ID]
	if peer == nil || peer.probing {
		return
	}
	peer.probing = true
	// Only a new suspicion is worth retransmissions.
	d.transport.Call(contact, &message.Ping{}, rpc.CallOptions{Timeout: d.timing.probe, Once: peer.suspect}, func(_ message.Message, err error) {
		peer.probing = false
		d.setSuspect(peer, err != nil)
	})
}

func (d *detector) setSuspect(peer *health, suspect bool) {
	peer.checkedAt = d.env.Now()
	if peer.suspect != suspect {
		peer.suspect, peer.suspectedAt = suspect, d.env.Now()
		d.onChange()
	}
}

// handleDeparture suspects the sender. A replayed departure is undone by the next probe.
func (d *detector) handleDeparture(request *rpc.Request, _ *message.Departure) {
	if peer := d.peers[request.From]; peer != nil {
		d.setSuspect(peer, true)
	}
}

func (d *detector) listSuspects(config *ring.Config) (suspects ring.Slots) {
	for slot, member := range config.Members {
		if peer := d.peers[member.ID]; peer != nil && peer.suspect {
			suspects = suspects.With(slot)
		}
	}
	return suspects
}

func (d *detector) forgetUnwatched() {
	maps.DeleteFunc(d.peers, func(_ identity.ID, peer *health) bool {
		return d.env.Now()-peer.watchedAt > d.timing.maintenance
	})
}
