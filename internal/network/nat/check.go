package nat

import (
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	maxSeedPeers = 24
	maxObservers = 5
	callTimeout  = 1500 * time.Millisecond
)

// check is one run of the procedure: observe the address, request dial-backs, select relays.
type check struct {
	*Monitor
	dialing
	beganAt time.Duration
	// seedPeers have no relays. The current keepalive targets come first, and the others in random order.
	seedPeers    []ring.Contact
	observations []observation
	// endpoint is the result so far, and isStable says that another check would probably not change it.
	endpoint ring.Endpoint
	isStable bool
	// isOutdated is set if the local network has changed during the check.
	isOutdated bool
}

// observation is the local address as one seed peer sees it.
type observation struct {
	seedPeer ring.Contact
	address  netip.AddrPort
}

func (m *Monitor) startCheck() {
	c := &check{Monitor: m, beganAt: m.env.Now()}
	m.check = c
	var found []ring.Contact
	if m.options.FindSeedPeers != nil {
		found = slices.Clone(m.options.FindSeedPeers(maxSeedPeers))
	}
	m.env.Random().Shuffle(len(found), func(i, j int) { found[i], found[j] = found[j], found[i] })
	for _, seedPeer := range append(listSeedPeers(m.keepaliveTargets), found...) {
		isDuplicate := func(other ring.Contact) bool { return other.ID == seedPeer.ID || other.Address == seedPeer.Address }
		if seedPeer.Address.IsValid() && seedPeer.ID != m.contact.ID && !slices.ContainsFunc(c.seedPeers, isDuplicate) {
			c.seedPeers = append(c.seedPeers, seedPeer.ToMember().ToContact())
		}
	}
	m.isAddressWithheld = m.cannotAnswerCallers()
	if m.options.PublicAddress.IsValid() {
		c.endpoint, c.isStable = ring.Endpoint{Address: m.options.PublicAddress}, true
		c.selectRelays()
		return
	}
	collectObservations(m, c.assignRoles(), &message.Ping{}, getObservedAddress, c.evaluateObservations)
}

// assignRoles picks the dialers and returns the observers. Seed peers without a NAT mapping are
// scarce in a small network, so at most half of the reachable ones are spent as observers.
func (c *check) assignRoles() (observers []ring.Contact) {
	var unmapped, unconfirmed, suspected []ring.Contact
	for _, seedPeer := range c.seedPeers {
		switch isUnmapped := c.isUnmapped(seedPeer); {
		case isUnmapped && seedPeer.IsReachable():
			unmapped = append(unmapped, seedPeer)
		case isUnmapped:
			unconfirmed = append(unconfirmed, seedPeer)
		case c.transport.GetLink(seedPeer.ID).FailureCount > 0 || !seedPeer.IsReachable():
			suspected = append(suspected, seedPeer)
		default:
			observers = append(observers, seedPeer)
		}
	}
	observerCount := min(maxObservers, (len(observers)+len(unmapped)+1)/2)
	if len(unconfirmed) > 0 {
		observerCount = min(observerCount, conclusiveCount+1)
	}
	usedCount := max(0, observerCount-len(observers))
	observers = slices.Concat(observers, unmapped[:usedCount], suspected)
	c.dialerCandidates = slices.Concat(unmapped[usedCount:], unconfirmed)
	return observers[:min(len(observers), maxObservers)]
}

// collectObservations calls all seed peers, and reports in their order those whose reply has an address.
func collectObservations[R message.Message](
	m *Monitor, seedPeers []ring.Contact, request message.Message, getAddress func(R) netip.AddrPort, onDone func([]observation),
) {
	observations, pendingCount := make([]observation, len(seedPeers)), len(seedPeers)
	if pendingCount == 0 {
		onDone(nil)
	}
	// In a slow network, chance decides which replies arrive. A new contact would only add to the load.
	keepsContact := len(m.contact.Relays) > 0 && overload.ExtendTimeout(m.transport, 0, overload.Reply) > callTimeout
	options := rpc.CallOptions{Timeout: callTimeout, Once: keepsContact || m.failedProbeCount > 1}
	for index, seedPeer := range seedPeers {
		rpc.Call(m.transport, seedPeer, request, options, func(reply R, err error) {
			if err == nil && !keepsContact {
				observations[index] = observation{seedPeer, getAddress(reply)}
			}
			pendingCount--
			if pendingCount == 0 {
				onDone(slices.DeleteFunc(observations, func(o observation) bool { return !o.address.IsValid() }))
			}
		})
	}
}

func getObservedAddress(pong *message.Pong) netip.AddrPort { return pong.Observed }

func listSeedPeers(observations []observation) (seedPeers []ring.Contact) {
	for _, o := range observations {
		seedPeers = append(seedPeers, o.seedPeer)
	}
	return seedPeers
}

// evaluateObservations continues with the address that most observers report. Without a majority,
// the NAT probably maps each destination to another port.
func (c *check) evaluateObservations(observations []observation) {
	if len(observations) == 0 {
		c.abandonCheck()
		return
	}
	c.selectFamily(observations)
	c.isStable = c.isAddressWithheld || len(c.observations) > conclusiveCount
	for _, o := range c.observations {
		address := c.getExternalAddress(o)
		agreeing := slices.DeleteFunc(slices.Clone(c.observations), func(o observation) bool { return c.getExternalAddress(o) != address })
		if 2*len(agreeing) > len(c.observations) && !c.isAddressWithheld {
			c.testAddress(address, agreeing)
			return
		}
	}
	c.selectRelays()
}

// abandonCheck keeps the contact, because no seed peer has answered. The probes of its relays start the next check.
func (c *check) abandonCheck() {
	if len(c.contact.Relays) > 0 {
		c.endCheck(0)
	} else {
		c.endCheck(maxOfflineInterval)
	}
}

// selectFamily limits the check to IPv4, which more peers can reach, or to IPv6 if no IPv4 observer has answered.
func (c *check) selectFamily(observations []observation) {
	isIPv4 := slices.ContainsFunc(observations, func(o observation) bool { return o.seedPeer.Address.Addr().Is4() })
	isOtherFamily := func(seedPeer ring.Contact) bool { return seedPeer.Address.Addr().Is4() != isIPv4 }
	c.seedPeers = slices.DeleteFunc(c.seedPeers, isOtherFamily)
	c.dialerCandidates = slices.DeleteFunc(c.dialerCandidates, isOtherFamily)
	c.observations = slices.DeleteFunc(observations, func(o observation) bool { return isOtherFamily(o.seedPeer) })
}

// getExternalAddress returns the address at which o suggests that the peer is reachable. A bootstrap
// entry with its ID may name a forwarded port, which its own datagrams do not show.
func (c *check) getExternalAddress(o observation) netip.AddrPort {
	for _, entry := range c.listBootstrapPeers() {
		if entry.Address == o.address || entry.ID == c.contact.ID && entry.Address.Addr() == o.address.Addr() {
			return entry.Address
		}
	}
	if c.mappedPort != 0 && o.address.Addr().Is4() {
		return netip.AddrPortFrom(o.address.Addr(), c.mappedPort)
	}
	return o.address
}

func (m *Monitor) listBootstrapPeers() []ring.Contact {
	if m.options.ListBootstrapPeers == nil {
		return nil
	}
	return m.options.ListBootstrapPeers()
}

func (m *Monitor) isBootstrapAddress(address netip.AddrPort) bool {
	return slices.ContainsFunc(m.listBootstrapPeers(), func(entry ring.Contact) bool { return entry.Address == address })
}

// acceptAddress publishes address, and selects the relays.
func (c *check) acceptAddress(address netip.AddrPort, isConfirmed bool) {
	isTranslated := c.options.IsLocalAddress != nil && !c.options.IsLocalAddress(address.Addr())
	c.endpoint = ring.Endpoint{Address: address, IsTranslated: isTranslated, IsUnconfirmed: !isConfirmed}
	c.selectRelays()
}

// finishCheck publishes the endpoint with relays.
func (c *check) finishCheck(relays []observation) {
	if len(relays)+len(c.observations) == 0 && len(c.contact.Relays) > 0 {
		c.abandonCheck()
		return
	}
	c.failedProbeCount = 0
	contact := ring.NewMember(c.contact.ID, c.endpoint).ToContact()
	contact.Relays, c.keepaliveTargets = listSeedPeers(relays), relays
	if len(relays) == 0 {
		c.keepaliveTargets = c.observations[:min(len(c.observations), 1)]
	}
	switch {
	case c.isStable && len(relays) == c.getRelayCount():
		c.endCheck(0)
	case len(relays) == 0 && !contact.IsReachable():
		c.endCheck(maxOfflineInterval)
	default:
		c.endCheck(maxCheckInterval)
	}
	c.publishContact(contact)
	lacksSeedPeers := !contact.IsReachable() && (contact.IsUnconfirmed || len(relays) == 0)
	if lacksSeedPeers && c.checkInterval <= maxSeedRequestInterval && c.options.RequestSeedPeers != nil {
		// Peers that start together have registered by then, and the answer precedes the next check.
		c.env.After(c.checkInterval/2, c.options.RequestSeedPeers)
	}
}
