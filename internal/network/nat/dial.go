package nat

import (
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	maxDialers = 6
	// conclusiveCount is the number of dialers that confirm or refute an address.
	conclusiveCount = 2
	// dialBackDelay is how much later than its DialReply a DialBack may arrive.
	dialBackDelay = 400 * time.Millisecond
	// minSeedDelay is the least time that the first seed peers get to arrive.
	minSeedDelay = 20 * time.Millisecond
	// maxMappingLifetime is above the longest common NAT timeout.
	maxMappingLifetime = 6 * time.Minute
)

// dialing is the part of a check that tests an address.
type dialing struct {
	dialerCandidates []ring.Contact
	// dialers is empty unless dial-backs are awaited.
	dialers []*dialer
	nonce   uint64
	// requiredCount is the number of confirmers that suffices: one if the peer knows no second dialer.
	requiredCount int
}

// dialer is a seed peer to which no NAT mapping can exist.
type dialer struct {
	ring.Contact
	hasDialed, hasArrived bool
}

// isMappingPossible reports whether a NAT may still hold the mapping of a datagram at eventTime.
func isMappingPossible(e env.Env, eventTime time.Duration) bool {
	return env.IsRecent(eventTime, e.Now(), maxMappingLifetime)
}

// isUnmapped reports whether the process has sent nothing recently to the ID or the address of peer.
func (m *Monitor) isUnmapped(peer ring.Contact) bool {
	sentAt, _ := m.transport.GetAddressUse(peer.Address)
	return !m.isBootstrapAddress(peer.Address) && !isMappingPossible(m.env, max(sentAt, m.transport.GetLink(peer.ID).LastSent))
}

// testAddress asks for dial-backs to address, which observers have reported, unless it is declared or recently tested.
func (c *check) testAddress(address netip.AddrPort, observers []observation) {
	if c.isBootstrapAddress(address) || c.options.DeclaresLoopback && address.Addr().IsLoopback() {
		c.isStable = true
		c.acceptAddress(address, true)
		return
	}
	if address != c.evidence.Address {
		c.testedAt, c.isDisputed, c.confirmers = 0, false, nil
		c.setEvidence(Evidence{Address: address})
	}
	if !env.IsRecent(c.testedAt, c.env.Now(), stableCheckInterval/2) {
		c.selectDialers()
	}
	if len(c.dialers) == 0 {
		c.applyEvidence()
		return
	}
	c.nonce = c.env.Random().Uint64()
	pendingCount := len(c.dialers)
	for index, d := range c.dialers {
		request := &message.DialRequest{Dialer: d.ToMember(), Port: address.Port(), Nonce: c.nonce}
		observer := observers[index%len(observers)].seedPeer
		rpc.Call(c.transport, observer, request, rpc.CallOptions{Timeout: callTimeout}, func(reply *message.DialReply, err error) {
			d.hasDialed = err == nil && reply.Dialed
			pendingCount--
			if pendingCount == 0 {
				overload.StartTimer(c.env, c.transport, dialBackDelay, overload.Reply, c.evaluateDialBacks)
			}
		})
	}
}

// selectDialers takes independent hosts. Many filters pass every port of a contacted host, and a router may not filter its own.
func (c *check) selectDialers() {
	excluded, dialerCount := append([]netip.Addr{c.evidence.Address.Addr()}, c.confirmers...), maxDialers
	for _, seedPeer := range c.seedPeers {
		if seedPeer.IsUnconfirmed {
			// The network is small, and a dial-back keeps its receiver from testing its sender.
			dialerCount = conclusiveCount
		}
		if !c.isUnmapped(seedPeer) {
			excluded = append(excluded, seedPeer.Address.Addr())
		}
	}
	for _, candidate := range c.dialerCandidates {
		if len(c.dialers) < dialerCount && !slices.Contains(excluded, candidate.Address.Addr()) {
			c.dialers, excluded = append(c.dialers, &dialer{Contact: candidate}), append(excluded, candidate.Address.Addr())
		}
	}
	c.requiredCount = min(len(c.dialers)+len(c.confirmers), conclusiveCount)
}

func (m *Monitor) handleDialBack(request *rpc.Request, dialBack *message.DialBack) {
	c := m.check
	if c == nil || dialBack.Nonce != c.nonce {
		return
	}
	// The router may still hold the mappings of the previous process.
	mayPredateRestart := m.evidence.Address == m.options.Evidence.Address && m.env.Now()-m.startedAt < maxMappingLifetime
	for _, d := range c.dialers {
		if d.ID != request.From || d.hasArrived {
			continue
		}
		d.hasArrived = true
		if request.Address == d.Address && m.isUnmapped(d.Contact) && !mayPredateRestart {
			m.confirmers = append(m.confirmers, d.Address.Addr())
		}
	}
	if len(m.confirmers) >= c.requiredCount {
		c.evaluateDialBacks()
	}
}

func (c *check) countDialers(condition func(*dialer) bool) (dialerCount int) {
	for _, d := range c.dialers {
		if condition(d) {
			dialerCount++
		}
	}
	return dialerCount
}

// evaluateDialBacks updates the evidence. Without a conclusive result, the earlier one stands.
func (c *check) evaluateDialBacks() {
	if len(c.dialers) == 0 {
		return
	}
	lostCount := c.countDialers(func(d *dialer) bool { return d.hasDialed && !d.hasArrived })
	arrivedCount := c.countDialers(func(d *dialer) bool { return d.hasArrived })
	isRefuted := lostCount >= conclusiveCount && arrivedCount == 0
	c.dialers = nil
	switch {
	case isRefuted && c.evidence.IsConfirmed && !c.isDisputed:
		// Faulty dialers can spoil one check.
		c.isDisputed, c.confirmers = true, nil
	case isRefuted || len(c.confirmers) >= c.requiredCount:
		c.testedAt, c.isDisputed, c.confirmers = c.env.Now(), false, nil
		c.setEvidence(Evidence{Address: c.evidence.Address, IsConfirmed: !isRefuted, IsRefuted: isRefuted})
	}
	c.applyEvidence()
}

func (c *check) applyEvidence() {
	c.isStable = env.IsRecent(c.testedAt, c.env.Now(), stableCheckInterval/2)
	switch {
	case c.evidence.IsRefuted:
		c.selectRelays()
	case !c.evidence.IsConfirmed && !c.isDetermined && c.checkInterval == 0:
		// The first check usually precedes the seed peers, and a second one spares the group a change of the contact.
		// It follows their arrival at once, before lookups have contacted the few dialers of a small network.
		c.endCheck(maxCheckInterval)
		c.scheduleCheck(min(2*(c.env.Now()-c.beganAt)+minSeedDelay, minCheckInterval))
	default:
		c.acceptAddress(c.evidence.Address, c.evidence.IsConfirmed)
	}
}
