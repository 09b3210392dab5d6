// Package nat finds out, from other peers only, whether the local peer accepts unsolicited
// datagrams, and keeps its published contact valid.
//
// A check takes the address that most seed peers observe, and asks other peers through them to dial
// it back. A dial-back counts only between peers without recent contact, so that no NAT mapping
// explains it. Without such peers, the observers dial an address of a local interface from new ports.
// A peer that is not reachable publishes relays instead. If nobody can dial back and there is no previous
// result, a peer claims an address of its own interfaces, because a new network would otherwise have no relays.
//
// A filter that ignores remote ports passes new ports too. So a peer that has needed relays makes only a provisional
// claim on that evidence: after an outage of all relays, and until one accepts it whose own claim is not provisional.
//
// A reachable address that is on no local interface is flagged as translated. Its router holds a
// mapping for each remote peer, so clients avoid it, and it rarely relays.
package nat

import (
	"net/netip"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	// A check that is inconclusive, or finds too few relays, is repeated with backoff.
	minCheckInterval = time.Second
	maxCheckInterval = 5 * time.Minute
	// maxOfflineInterval limits the backoff while no seed peer answers or relays.
	maxOfflineInterval = 15 * time.Second
	// settledCheckInterval separates the checks of a peer whose situation is known.
	settledCheckInterval = 30 * time.Minute
)

// Options configure a Monitor.
type Options struct {
	// PublicAddress, if set, declares the peer reachable there and disables all checks.
	PublicAddress netip.AddrPort
	// FindSeedPeers returns up to count peers that are believed to be reachable.
	FindSeedPeers func(count int) []ring.Contact
	// IsBootstrapAddress, if set, names the peers that never dial back: a discovery opens a NAT mapping
	// to them, of which neither transport keeps a record.
	IsBootstrapAddress func(address netip.AddrPort) bool
	// NeedsRelays, if set, reports that the peer cannot answer callers at an address of its own.
	NeedsRelays func() bool
	// IsLocalAddress, if set, reports whether an interface of the host has address. Any other
	// address is published as translated.
	IsLocalAddress func(address netip.Addr) bool
	// WasRelayed says that the peer had no address before its restart. It then claims none without a dial-back.
	WasRelayed bool
	// WasProvisional says that the peer had a provisional claim before its restart, which it resumes if new ports still pass.
	WasProvisional bool
	// OnChange, if set, runs after each check that changes the contact or IsProvisional.
	OnChange func(ring.Contact)
}

// Monitor maintains the contact of the local peer, and helps other peers to maintain theirs.
type Monitor struct {
	env       env.Env
	transport rpc.Transport
	options   Options

	contact    ring.Contact
	determined bool
	// settled reports whether the reachability of the contact rests on enough evidence.
	settled bool
	// confirmedAt is the time of the latest dial-backs that have settled the address.
	confirmedAt time.Duration
	// restartedAt is the start of a Monitor with Options.WasRelayed, or zero. Any mapping may date from then.
	restartedAt time.Duration
	mappedPort  uint16
	// wasDialed is set once any check has had a dialer, or from the start with Options.WasRelayed.
	wasDialed, hasLostAddress bool
	// blocksNewPorts is set while the latest dial-backs from new ports have not arrived.
	blocksNewPorts bool
	// relayedAt is the start of the Monitor, the end of the latest check that began with relays, or the latest reply of a full relay.
	relayedAt time.Duration
	// formerRelays are those of the latest contact that had any.
	formerRelays []ring.Contact
	// isProvisional is set while the peer claims its address only because it has found no relay.
	isProvisional bool
	// hasMetRelay is set once any peer has answered as a relay, which shows that the network is not new.
	hasMetRelay bool
	// partners are the relays of a peer behind NAT, or the observers of a reachable one.
	partners []observation

	// check is nil between checks.
	check         *check
	checkInterval time.Duration
	stopTimer     env.Cancel

	keepaliveCount int
	keepaliveTime  time.Time
	clients        relayClients
}

// observation is the local address as one seed peer sees it.
type observation struct {
	seedPeer ring.Contact
	address  netip.AddrPort
}

// New starts a Monitor. It calls neither callback of options before it returns.
func New(e env.Env, t rpc.Transport, mux *rpc.Mux, options Options) *Monitor {
	m := &Monitor{
		env: e, transport: t, options: options,
		contact:       ring.Contact{ID: t.Self(), Address: options.PublicAddress},
		isProvisional: options.WasProvisional && !options.PublicAddress.IsValid(),
		determined:    options.PublicAddress.IsValid(),
		wasDialed:     options.WasRelayed,
		relayedAt:     e.Now(),
	}
	if options.WasRelayed {
		m.restartedAt = e.Now()
	}
	ServeDialBacks(e, t, mux)
	rpc.Handle(mux, m.handleRelayRequest)
	if !m.determined {
		rpc.Handle(mux, func(request *rpc.Request, _ *message.DialBack) {
			if m.check != nil {
				m.check.handleDialBack(request)
			}
		})
		m.scheduleCheck(0)
		m.keepaliveTime = e.WallTime()
		env.Repeat(e, keepaliveInterval, m.sendKeepalives)
	}
	return m
}

// Contact returns the contact to publish, and false until the first seed peer has answered.
func (m *Monitor) Contact() (contact ring.Contact, determined bool) { return m.contact, m.determined }

// IsProvisional reports whether the address of the contact is withdrawn once a relay answers.
func (m *Monitor) IsProvisional() bool { return m.isProvisional }

// SetMappedPort reports the external port that the router forwards, or zero. A new mapping repeats
// the check, and so does the first renewal after the peer has lost its reachability.
func (m *Monitor) SetMappedPort(port uint16) {
	if port != m.mappedPort || port != 0 && m.hasLostAddress {
		m.mappedPort, m.hasLostAddress, m.blocksNewPorts = port, false, false
		m.repeatCheck()
	}
}

func (m *Monitor) repeatCheck() {
	switch {
	case m.options.PublicAddress.IsValid():
	case m.check != nil:
		m.env.After(callTimeout, m.repeatCheck)
	default:
		m.confirmedAt = 0
		m.requestCheck()
	}
}

func (m *Monitor) isTranslated(address netip.AddrPort) bool {
	return m.options.IsLocalAddress != nil && !m.options.IsLocalAddress(address.Addr())
}

func (m *Monitor) needsRelays() bool { return m.options.NeedsRelays != nil && m.options.NeedsRelays() }

func (m *Monitor) scheduleCheck(delay time.Duration) {
	m.stopTimer.Stop()
	m.stopTimer = m.env.After(delay, m.startCheck)
}

// requestCheck starts a check at once, unless one is running.
func (m *Monitor) requestCheck() {
	if m.check == nil {
		m.checkInterval = 0
		m.scheduleCheck(0)
	}
}

// retryCheck schedules the next check with exponential backoff up to maxInterval.
func (m *Monitor) retryCheck(maxInterval time.Duration) {
	m.check = nil
	m.checkInterval = min(max(minCheckInterval, m.checkInterval*3/2), maxInterval)
	m.scheduleCheck(env.AddJitter(m.env, m.checkInterval))
}

// finishCheck publishes address, or else the partners as relays.
func (m *Monitor) finishCheck(address netip.AddrPort, partners []observation, settled, isProvisional bool) {
	contact := ring.Contact{ID: m.contact.ID, Address: address}
	if !contact.IsReachable() {
		contact.Relays = listSeedPeers(partners)
		m.hasLostAddress = m.hasLostAddress || m.contact.IsReachable()
	} else {
		contact.IsTranslated = m.isTranslated(address)
	}
	switch {
	case settled && (contact.IsReachable() || len(contact.Relays) == ring.MaxRelays):
		m.check, m.checkInterval = nil, 0
		m.scheduleCheck(env.AddJitter(m.env, settledCheckInterval))
	case isProvisional || !contact.IsReachable() && len(contact.Relays) == 0:
		m.retryCheck(maxOfflineInterval)
	default:
		m.retryCheck(maxCheckInterval)
	}
	if len(m.contact.Relays) > 0 {
		m.relayedAt, m.formerRelays = m.env.Now(), m.contact.Relays
	}
	hasChanged := !m.determined || !contact.Equal(m.contact) || isProvisional != m.isProvisional
	m.contact, m.determined, m.partners, m.settled, m.isProvisional = contact, true, partners, settled, isProvisional
	if !hasChanged {
		return
	}
	m.env.Logger().Info("contact changed", "reachable", contact.IsReachable(), "relay_count", len(contact.Relays), "settled", settled, "provisional", isProvisional)
	if m.options.OnChange != nil {
		m.options.OnChange(contact)
	}
}

func listSeedPeers(observations []observation) (seedPeers []ring.Contact) {
	for _, o := range observations {
		seedPeers = append(seedPeers, o.seedPeer)
	}
	return seedPeers
}
