package nat

import (
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/overload"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	maxSeedPeers       = 24
	maxObservers       = 5
	maxDialers         = 6
	maxRelayCandidates = 8
	// conclusiveCount is the number of dialers that settle the reachability either way.
	conclusiveCount = 2

	callTimeout = 1500 * time.Millisecond
	// dialBackDelay is how much later than its DialReply a DialBack may arrive.
	dialBackDelay = 400 * time.Millisecond

	// maxRelayOutage is the time without any relay after which a peer that passes new ports makes a provisional claim.
	// Wrong claims let a group replace its stopped public members, so they must not follow a short outage.
	maxRelayOutage = 5 * time.Minute

	// One in untestedDivisor first checks without a dial-back publishes its address, and all do
	// once the backoff has reached maxUntestedInterval, which takes three retries.
	untestedDivisor     = 8
	maxUntestedInterval = 2 * minCheckInterval
)

// check is one run of the procedure: observe the address, request dial-backs, select relays.
type check struct {
	*Monitor
	// seedPeers are all known seed peers, starting with the current partners.
	seedPeers    []ring.Contact
	dialers      []dialer
	observations []observation
	address      netip.AddrPort
	// isDialing is true while dial-backs are awaited.
	isDialing bool
	// usesNewPorts is true once the observers are the dialers.
	usesNewPorts bool
	// passesNewPorts is true if their dial-backs have arrived, or nothing has refuted a provisional claim.
	passesNewPorts bool
	// isLastResort publishes address if the network seems to have no relay.
	isLastResort bool
}

// dialer is a seed peer to which no NAT mapping can exist.
type dialer struct {
	ring.Contact
	dialed, confirmed bool
	// inconclusive marks a dial-back that arrived, but possibly through a NAT mapping.
	inconclusive bool
}

func (m *Monitor) startCheck() {
	m.check = &check{Monitor: m}
	c := m.check
	found := slices.Clone(m.options.FindSeedPeers(maxSeedPeers))
	m.env.Random().Shuffle(len(found), func(i, j int) { found[i], found[j] = found[j], found[i] })
	if m.isProvisional {
		// Provisional claims can displace them from the seed peers.
		found = append(found, m.formerRelays...)
	}
	for _, seedPeer := range append(listSeedPeers(m.partners), found...) {
		isDuplicate := func(other ring.Contact) bool { return other.ID == seedPeer.ID || other.Address == seedPeer.Address }
		if seedPeer.IsReachable() && seedPeer.ID != m.contact.ID && !slices.ContainsFunc(c.seedPeers, isDuplicate) {
			c.seedPeers = append(c.seedPeers, seedPeer)
		}
	}
	collectObservations(m, c.assignRoles(), &message.Ping{}, getObservedAddress, c.evaluateAddress)
}

// assignRoles picks the dialers and returns the observers. Seed peers without a NAT mapping are
// scarce in a small network, so at most half of all seed peers are spent as observers.
func (c *check) assignRoles() (observers []ring.Contact) {
	var unmapped, failed []ring.Contact
	for _, seedPeer := range c.seedPeers {
		switch link := c.transport.GetLink(seedPeer.ID); {
		case !c.isBootstrapAddress(seedPeer.Address) && !isMappingPossible(c.env, c.getLastSent(seedPeer)):
			unmapped = append(unmapped, seedPeer)
		case link.FailureCount > 0:
			failed = append(failed, seedPeer)
		default:
			observers = append(observers, seedPeer)
		}
	}
	observerCount := min(maxObservers, (len(observers)+len(unmapped)+1)/2)
	for _, seedPeer := range unmapped {
		if len(observers) < observerCount {
			observers = append(observers, seedPeer)
		} else if len(c.dialers) < maxDialers {
			c.dialers = append(c.dialers, dialer{Contact: seedPeer})
		}
	}
	observers = append(observers, failed...)
	return observers[:min(len(observers), maxObservers)]
}

// getLastSent returns the time of the latest datagram to the ID or the address of peer.
func (c *check) getLastSent(peer ring.Contact) time.Duration {
	sentAt, _ := c.transport.GetAddressUse(peer.Address)
	return max(sentAt, c.transport.GetLink(peer.ID).LastSent)
}

func (c *check) isBootstrapAddress(address netip.AddrPort) bool {
	return c.options.IsBootstrapAddress != nil && c.options.IsBootstrapAddress(address)
}

// collectObservations calls all seed peers, and reports in their order those whose reply has an address.
func collectObservations[R message.Message](m *Monitor, seedPeers []ring.Contact, request message.Message, getAddress func(R) netip.AddrPort, onDone func([]observation)) {
	observations, pendingCount := make([]observation, len(seedPeers)), len(seedPeers)
	if pendingCount == 0 {
		onDone(nil)
	}
	for index, seedPeer := range seedPeers {
		rpc.Call(m.transport, seedPeer, request, rpc.CallOptions{Timeout: callTimeout}, func(reply R, err error) {
			if err == nil {
				observations[index] = observation{seedPeer, getAddress(reply)}
			}
			if pendingCount--; pendingCount == 0 {
				onDone(slices.DeleteFunc(observations, func(o observation) bool { return !o.address.IsValid() }))
			}
		})
	}
}

// getExternalAddress returns the address at which o suggests that the peer is reachable.
func (c *check) getExternalAddress(o observation) netip.AddrPort {
	if c.mappedPort != 0 && o.address.Addr().Is4() {
		return netip.AddrPortFrom(o.address.Addr(), c.mappedPort)
	}
	return o.address
}

func (c *check) filterByAddress(address netip.AddrPort) []observation {
	return slices.DeleteFunc(slices.Clone(c.observations), func(o observation) bool { return c.getExternalAddress(o) != address })
}

// evaluateAddress continues with the address that most observers report. Without a majority,
// the NAT probably maps each destination to another port.
func (c *check) evaluateAddress(observations []observation) {
	if len(observations) == 0 {
		c.retryCheck(maxOfflineInterval)
		return
	}
	observations = c.selectFamily(observations)
	c.observations = observations
	if c.needsRelays() {
		c.selectRelays(true)
		return
	}
	for _, o := range observations {
		if agreeing := c.filterByAddress(c.getExternalAddress(o)); 2*len(agreeing) > len(observations) {
			c.address = c.getExternalAddress(o)
			c.requestDialBacks(agreeing)
			return
		}
	}
	c.selectRelays(len(observations) > conclusiveCount)
}

// selectFamily limits the check to IPv4, which more peers can reach, or to IPv6 if no IPv4
// observer has answered. It returns the observations of that family.
func (c *check) selectFamily(observations []observation) []observation {
	isIPv4 := slices.ContainsFunc(observations, func(o observation) bool { return o.seedPeer.Address.Addr().Is4() })
	isOtherFamily := func(seedPeer ring.Contact) bool { return seedPeer.Address.Addr().Is4() != isIPv4 }
	c.seedPeers = slices.DeleteFunc(c.seedPeers, isOtherFamily)
	c.dialers = slices.DeleteFunc(c.dialers, func(d dialer) bool { return isOtherFamily(d.Contact) })
	return slices.DeleteFunc(observations, func(o observation) bool { return isOtherFamily(o.seedPeer) })
}

func (c *check) requestDialBacks(observers []observation) {
	pendingCount := len(c.dialers)
	c.isDialing = true
	isConfirmed := c.address == c.contact.Address && env.IsRecent(c.confirmedAt, c.env.Now(), settledCheckInterval/2)
	if pendingCount == 0 || isConfirmed {
		c.evaluateDialBacks()
		return
	}
	for index := range c.dialers {
		d := &c.dialers[index]
		request := &message.DialRequest{Dialer: ring.Member{ID: d.ID, Address: d.Address}}
		if c.mappedPort != 0 {
			request.Port = c.address.Port()
		}
		rpc.Call(c.transport, observers[index%len(observers)].seedPeer, request, rpc.CallOptions{Timeout: callTimeout}, func(reply *message.DialReply, err error) {
			d.dialed = err == nil && reply.Dialed
			if pendingCount--; pendingCount == 0 {
				overload.StartTimer(c.env, c.transport, dialBackDelay, overload.Reply, c.evaluateDialBacks)
			}
		})
	}
}

// handleDialBack counts a datagram that no NAT mapping can have let in.
func (c *check) handleDialBack(request *rpc.Request) {
	index := slices.IndexFunc(c.dialers, func(d dialer) bool { return d.ID == request.From })
	if index < 0 {
		return
	}
	d := &c.dialers[index]
	if !c.isUnsolicited(d, request.Address) {
		d.inconclusive = true
		return
	}
	d.confirmed = true
	if _, confirmedCount := c.countDialers(); confirmedCount >= conclusiveCount {
		c.evaluateDialBacks()
	}
}

// isUnsolicited reports whether no NAT mapping can exist for source, the address from which d has dialed.
func (c *check) isUnsolicited(d *dialer, source netip.AddrPort) bool {
	if c.usesNewPorts {
		return source.Addr() == d.Address.Addr() && !slices.ContainsFunc(c.seedPeers, func(seedPeer ring.Contact) bool { return seedPeer.Address == source })
	}
	return source == d.Address && !isMappingPossible(c.env, max(c.getLastSent(d.Contact), c.restartedAt))
}

// requestDialBacksFromNewPorts makes each observer dial back itself. In a small network, mappings to all other peers
// may exist. Most firewalls have one for each remote port, but many NATs pass all ports of a contacted host. So a translated
// address is tested only if the network file names it, or to refute a claim that no dial-back has tested.
func (c *check) requestDialBacksFromNewPorts() {
	observers := c.filterByAddress(c.address)
	c.usesNewPorts, c.dialers = true, nil
	for _, o := range observers {
		c.dialers = append(c.dialers, dialer{Contact: o.seedPeer})
	}
	c.requestDialBacks(observers)
}

func (c *check) countDialers() (dialedCount, confirmedCount int) {
	for _, d := range c.dialers {
		if d.confirmed || d.dialed && !d.inconclusive {
			dialedCount++
		}
		if d.confirmed {
			confirmedCount++
		}
	}
	return dialedCount, confirmedCount
}

// evaluateDialBacks decides the reachability. Without evidence the result of earlier dial-backs
// stands. If there were none, the decision is postponed or follows from the kind of address.
func (c *check) evaluateDialBacks() {
	if !c.isDialing {
		return
	}
	c.isDialing = false
	dialedCount, confirmedCount := c.countDialers()
	hasAddress := c.contact.IsReachable() && !c.isProvisional
	isTestable := !c.isTranslated(c.address) || c.isBootstrapAddress(c.address) || hasAddress && !c.wasDialed
	if dialedCount == 0 && !c.usesNewPorts && c.mappedPort == 0 && isTestable {
		c.requestDialBacksFromNewPorts()
		return
	}
	isReachable := confirmedCount >= conclusiveCount || confirmedCount > 0 && dialedCount <= conclusiveCount
	settled := confirmedCount >= conclusiveCount || confirmedCount == 0 && dialedCount >= conclusiveCount
	if c.recordNewPortResult(dialedCount, isReachable); c.passesNewPorts && !c.isBootstrapAddress(c.address) {
		// A firewall that filters only by remote host passes them too, so they refute no earlier result.
		dialedCount = 0
	}
	// Most NATs filter, so a translated address that was never dialed is the last resort.
	isDoubtful := !c.wasDialed && !hasAddress && c.mappedPort == 0 && c.isTranslated(c.address)
	if dialedCount == 0 && !c.determined && !c.shouldPublishUntested(isDoubtful) {
		c.retryCheck(maxCheckInterval)
		return
	}
	switch {
	case dialedCount == 0:
		isReachable = hasAddress || !c.wasDialed && !c.blocksNewPorts && !isDoubtful
		settled = c.settled && isReachable == c.contact.IsReachable() && (!isReachable || c.address == c.contact.Address)
		c.isLastResort = isDoubtful && !c.blocksNewPorts
	case isReachable && settled:
		c.confirmedAt = c.env.Now()
	case !isReachable && c.settled && c.address == c.contact.Address:
		// Faulty dialers can spoil one check, and a withdrawn address costs each group an epoch.
		isReachable, settled = true, false
	}
	c.wasDialed = c.wasDialed || dialedCount > 0 && !c.usesNewPorts
	if isReachable {
		c.finishCheck(c.address, c.filterByAddress(c.address), settled, false)
	} else {
		c.selectRelays(settled)
	}
}

// recordNewPortResult sets passesNewPorts and blocksNewPorts from the dial-backs of the check.
func (c *check) recordNewPortResult(dialedCount int, isReachable bool) {
	if dialedCount == 0 {
		c.passesNewPorts = c.isProvisional && c.address == c.contact.Address
	} else if c.usesNewPorts {
		c.passesNewPorts, c.blocksNewPorts = isReachable, !isReachable
	}
}

// shouldPublishUntested reports whether a peer that nobody could dial claims to be reachable. A new
// network has no dialers or relays otherwise, but a wrong claim costs each of its groups an epoch.
// A doubtful address is never early, because the first checks may know no seed peer that can relay.
func (c *check) shouldPublishUntested(isDoubtful bool) bool {
	return c.checkInterval >= maxUntestedInterval || !isDoubtful && c.env.Random().IntN(untestedDivisor) == 0
}

// mayClaimProvisionally reports whether the peer has a provisional claim, or has lacked relays for maxRelayOutage.
func (m *Monitor) mayClaimProvisionally() bool {
	hasContact := m.contact.IsReachable() || len(m.contact.Relays) > 0
	return m.isProvisional || !hasContact && m.env.Now()-m.relayedAt > maxRelayOutage
}

// selectRelays prefers the observers that answered, which start with the current relays. A peer with a provisional
// claim asks all seed peers, because most of them may have one too. It ignores those, or else all would withdraw at once.
func (c *check) selectRelays(settled bool) {
	candidates := listSeedPeers(c.observations)
	for _, seedPeer := range c.seedPeers {
		isSeedPeer := func(other ring.Contact) bool { return other.ID == seedPeer.ID }
		// A dialer stays unmapped for the next check while the result is open and others can relay.
		isSpared := !settled && len(c.observations) > conclusiveCount
		if (c.isProvisional || len(candidates) < maxRelayCandidates && !isSpared) && !slices.ContainsFunc(candidates, isSeedPeer) {
			candidates = append(candidates, seedPeer)
		}
	}
	getAddress := func(reply *message.RelayReply) netip.AddrPort {
		if reply.IsProvisional && c.isProvisional && c.passesNewPorts {
			return netip.AddrPort{}
		}
		return c.getAcceptedAddress(reply)
	}
	collectObservations(c.Monitor, candidates, &message.RelayRequest{}, getAddress, func(relays []observation) {
		isProvisional := c.passesNewPorts && c.mayClaimProvisionally()
		if len(relays) == 0 && (c.isLastResort && !c.hasMetRelay || isProvisional) {
			c.finishCheck(c.address, c.filterByAddress(c.address), false, isProvisional)
		} else {
			c.finishCheck(netip.AddrPort{}, relays[:min(len(relays), ring.MaxRelays)], settled, false)
		}
	})
}

func (m *Monitor) getAcceptedAddress(reply *message.RelayReply) netip.AddrPort {
	if reply.IsFull && !reply.IsProvisional {
		m.relayedAt = m.env.Now()
	}
	if m.hasMetRelay = m.hasMetRelay || reply.Accepted || reply.IsFull; !reply.Accepted {
		return netip.AddrPort{}
	}
	return reply.Observed
}

// isMappingPossible reports whether a NAT may still hold the mapping of a datagram at eventTime.
func isMappingPossible(e env.Env, eventTime time.Duration) bool {
	return env.IsRecent(eventTime, e.Now(), maxMappingLifetime)
}
