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

// maxInconclusivePings limits the pings of one probe if the peer sends other datagrams meanwhile,
// or the local process was paused.
const maxInconclusivePings = 3

// detector decides which members have failed. A member is a suspect only after a local probe has
// failed, or after it announced its departure.
type detector struct {
	env       env.Env
	transport rpc.Transport
	timing    timing
	load      *loadMonitor
	// onChange runs when a suspicion changes, and onOverdue when a probe becomes overdue.
	onChange, onOverdue func()
	peers               map[identity.ID]*health
}

type health struct {
	// The peer was last watched in slot of config.
	config *ring.Config
	slot   int
	// hasDeparted is set once the peer has announced a departure.
	hasDeparted bool
	// overdue is set while a probe that could start a suspicion takes longer than usual.
	suspect, probing, overdue bool
	cancelOverdue             env.Cancel
	// probedAt and checkedAt are the start and the end of the latest probe.
	probedAt, checkedAt time.Duration
	// The peer has been watched without a gap from watchedSince to watchedAt.
	watchedSince, watchedAt time.Duration
}

// sendHeartbeats contacts each monitor of config that has had no other recent datagram.
func (d *detector) sendHeartbeats(config *ring.Config) {
	for slot := range config.Monitors().All() {
		id := config.Members[slot].ID
		lastSent := d.transport.GetLink(id).LastSent
		if id != d.transport.Self() && (lastSent == 0 || d.env.Now()-lastSent > d.timing.heartbeat-d.timing.tick) {
			d.transport.Send(config.Contact(slot), &message.Heartbeat{})
		}
	}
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
	peer.config, peer.slot, peer.watchedAt = config, slot, now
	lastReceived := d.transport.GetLink(id).LastReceived
	sinceCheck := now - peer.checkedAt
	hasReturned := peer.suspect && lastReceived > peer.checkedAt && sinceCheck > d.timing.debounce
	isSilent := now-max(lastReceived, peer.watchedSince) > maxSilence
	if hasReturned && d.load.isOverloaded() {
		// The answer to another probe would be late too.
		d.setSuspect(peer, false)
	} else if hasReturned || (isSilent || peer.suspect || isAccused) && sinceCheck >= d.timing.heartbeat {
		d.probe(config.Contact(slot))
	}
}

// probe pings a watched peer and updates its suspicion.
func (d *detector) probe(contact ring.Contact) {
	peer := d.peers[contact.ID]
	if peer == nil || peer.probing {
		return
	}
	peer.probing, peer.probedAt = true, d.env.Now()
	if !peer.suspect {
		peer.cancelOverdue = d.load.startTimer(d.timing.overdue, func() {
			peer.overdue = true
			d.onOverdue()
		})
	}
	d.sendPing(contact, peer, 1)
}

func (d *detector) sendPing(contact ring.Contact, peer *health, pingCount int) {
	deadline := d.env.Now() + d.timing.probe
	// Only a new suspicion is worth retransmissions.
	d.transport.Call(contact, &message.Ping{}, rpc.CallOptions{Timeout: d.timing.probe, Once: peer.suspect}, func(_ message.Message, err error) {
		isHeard := err == nil || d.transport.GetLink(contact.ID).LastReceived > peer.probedAt
		if isHeard {
			d.load.recordReply(contact.ID, d.env.Now()-peer.probedAt)
		}
		maxPingCount := d.load.getSlowdown()
		if wasPaused := d.env.Now() > deadline+d.timing.overdue; isHeard || wasPaused {
			maxPingCount = max(maxPingCount, maxInconclusivePings)
		}
		isAlive := err == nil || isHeard && d.load.isOverloaded()
		if !isAlive && !peer.suspect && pingCount < maxPingCount {
			d.sendPing(contact, peer, pingCount+1)
			return
		}
		peer.cancelOverdue.Stop()
		peer.probing, peer.overdue = false, false
		d.setSuspect(peer, !isAlive)
	})
}

func (d *detector) setSuspect(peer *health, suspect bool) {
	peer.checkedAt = d.env.Now()
	if peer.suspect != suspect {
		peer.suspect = suspect
		d.onChange()
	}
}

// handleDeparture probes the sender, which refutes a replay before it is reported. Only the first
// departure is a suspicion by itself, or repeated replays would sustain one.
func (d *detector) handleDeparture(request *rpc.Request, _ *message.Departure) {
	peer := d.peers[request.From]
	if peer == nil {
		return
	}
	if !peer.hasDeparted {
		peer.hasDeparted = true
		d.setSuspect(peer, true)
	}
	d.probe(peer.config.Contact(peer.slot))
}

// filterSlots returns the watched members of config that satisfy condition.
func (d *detector) filterSlots(config *ring.Config, condition func(*health) bool) (slots ring.Slots) {
	for slot, member := range config.Members {
		if peer := d.peers[member.ID]; peer != nil && condition(peer) {
			slots = slots.With(slot)
		}
	}
	return slots
}

func (d *detector) ListSuspects(config *ring.Config) ring.Slots {
	return d.filterSlots(config, func(peer *health) bool { return peer.suspect })
}

func (d *detector) listOverdue(config *ring.Config) ring.Slots {
	return d.filterSlots(config, func(peer *health) bool { return peer.overdue })
}

func (d *detector) forgetUnwatched() {
	maps.DeleteFunc(d.peers, func(_ identity.ID, peer *health) bool {
		return d.env.Now()-peer.watchedAt > d.timing.maintenance
	})
}
