// Package nat maintains the contact of the local peer: the address that other peers observe, and its relays.
//
// Every peer keeps relays, so its address is only a hint. It is reachable, and relays for others, only at an address
// that is declared or confirmed. Two dial-backs, or that of the only dialer, confirm an address if they come from hosts
// without recent contact, so that no NAT mapping explains them.
// Two that do not arrive refute it, and the peer then publishes none. Without
// such evidence, the address is published as unconfirmed. Evidence belongs to one address, and outlasts a restart.
//
// An address that is on no local interface is flagged as translated. Its router holds a
// mapping for each remote peer, so clients avoid it, and it rarely relays.
package nat

import (
	"net/netip"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// A check that is inconclusive, or finds too few relays, is repeated with backoff.
	minCheckInterval = time.Second
	maxCheckInterval = 5 * time.Minute
	// maxOfflineInterval limits the backoff while the peer has neither a relay nor a reachable address.
	maxOfflineInterval = 15 * time.Second
	// stableCheckInterval separates the checks of a peer whose situation is known.
	stableCheckInterval = 30 * time.Minute
	// maxSeedRequestInterval is the backoff up to which an inconclusive check asks for new seed peers.
	maxSeedRequestInterval = 4 * time.Second
)

// Evidence is what dial-backs have shown about one address.
type Evidence struct {
	Address                netip.AddrPort
	IsConfirmed, IsRefuted bool
}

// Code implements wire.Value.
func (e *Evidence) Code(c *wire.Codec) {
	c.Address(&e.Address)
	c.Flags(&e.IsConfirmed, &e.IsRefuted)
}

// Options configure a Monitor. All callbacks are optional.
type Options struct {
	// PublicAddress, if set, declares the peer reachable there.
	PublicAddress netip.AddrPort
	// DeclaresLoopback declares a loopback address, which only peers on the same host observe.
	DeclaresLoopback bool
	// ListBootstrapPeers returns the entries of the network file. One that names the peer declares its address. The others
	// never dial back: a discovery opens a NAT mapping to them, of which neither transport keeps a record.
	ListBootstrapPeers func() []ring.Contact
	// FindSeedPeers returns up to count random peers that have an address.
	FindSeedPeers func(count int) []ring.Contact
	// RequestSeedPeers runs when the known seed peers were too few for a check.
	RequestSeedPeers func()
	// CannotAnswerCallers reports that the peer must publish no address at present.
	CannotAnswerCallers func() bool
	// IsLocalAddress reports whether an interface of the host has address. Any other is published as translated.
	IsLocalAddress func(address netip.Addr) bool
	// Evidence is the last argument of OnEvidence before the restart of the peer.
	Evidence   Evidence
	OnEvidence func(Evidence)
	// OnChange runs after each check that changes the contact.
	OnChange func()
}

// Monitor maintains the contact of the local peer, and helps other peers to maintain theirs.
type Monitor struct {
	env       env.Env
	transport rpc.Transport
	options   Options
	startedAt time.Duration

	contact      ring.Contact
	isDetermined bool
	evidence     Evidence
	// testedAt is the time of the dial-backs behind evidence, or zero if they are due again.
	testedAt time.Duration
	// confirmers are the hosts whose dial-backs have passed since then. No NAT mapping explains them.
	confirmers []netip.Addr
	// isDisputed is set if the latest check has failed to reach the confirmed address.
	isDisputed bool
	mappedPort uint16
	// isAddressWithheld is the result of Options.CannotAnswerCallers in the latest check.
	isAddressWithheld bool
	// keepaliveTargets show a change of the address. They are the relays, or else one observer.
	keepaliveTargets []observation

	// check is nil between checks.
	check         *check
	checkInterval time.Duration
	stopTimer     env.Cancel

	// failedProbeCount counts the consecutive probes of keepalive targets without a timely answer.
	failedProbeCount int
	skipsProbe       bool
	keepaliveCount   int
	pauses           env.PauseDetector
	clients          relayClients
	// sharedMappings and sourceMappings limit the NAT mappings for the dial requests and orders of other peers.
	sharedMappings ratelimit.Bucket
	sourceMappings ratelimit.SourceLimiter
}

// New starts a Monitor. It calls no callback of options before it returns.
func New(e env.Env, t rpc.Transport, mux *rpc.Mux, options Options) *Monitor {
	m := &Monitor{
		env: e, transport: t, options: options, startedAt: e.Now(), evidence: options.Evidence,
		contact:      ring.Contact{ID: t.Self(), Address: options.PublicAddress},
		isDetermined: options.PublicAddress.IsValid(),
	}
	m.pauses.Mark(e)
	startDialServer(e, t, mux, m.reserveDialMapping)
	rpc.Handle(mux, m.handleRelayRequest)
	rpc.Handle(mux, m.handleDialBack)
	m.scheduleCheck(0)
	env.Repeat(e, keepaliveInterval, m.sendKeepalives)
	return m
}

// Contact returns the contact to publish, and false until the first seed peer has answered.
func (m *Monitor) Contact() (contact ring.Contact, isDetermined bool) {
	return m.contact, m.isDetermined
}

// SetMappedPort reports the external port that the router claims to forward, or zero. A new mapping
// is tested, and so is each renewal of a refuted one.
func (m *Monitor) SetMappedPort(port uint16) {
	if port != m.mappedPort || port != 0 && m.evidence.IsRefuted {
		m.mappedPort = port
		m.RepeatCheck()
	}
}

// RepeatCheck tests the address again, because the local network has changed.
func (m *Monitor) RepeatCheck() {
	if m.check != nil {
		m.check.isOutdated = true
		return
	}
	m.testedAt, m.confirmers = 0, nil
	m.requestCheck()
}

func (m *Monitor) cannotAnswerCallers() bool {
	return m.options.CannotAnswerCallers != nil && m.options.CannotAnswerCallers()
}

func (m *Monitor) setEvidence(evidence Evidence) {
	if evidence == m.evidence {
		return
	}
	m.evidence = evidence
	if m.options.OnEvidence != nil {
		m.options.OnEvidence(evidence)
	}
}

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

// endCheck schedules the next check: with exponential backoff up to maxInterval, or after stableCheckInterval if that is zero.
func (m *Monitor) endCheck(maxInterval time.Duration) {
	isOutdated := m.check.isOutdated
	m.check = nil
	switch {
	case isOutdated:
		m.RepeatCheck()
	case maxInterval == 0:
		m.checkInterval = 0
		m.scheduleCheck(env.AddJitter(m.env, stableCheckInterval))
	default:
		m.checkInterval = min(max(minCheckInterval, m.checkInterval*3/2), maxInterval)
		m.scheduleCheck(env.AddJitter(m.env, m.checkInterval))
	}
}

func (m *Monitor) publishContact(contact ring.Contact) {
	if m.isDetermined && contact.Equal(m.contact) {
		return
	}
	m.contact, m.isDetermined = contact, true
	m.env.Logger().Info("contact changed", "reachable", contact.IsReachable(), "address", contact.Address, "relay_count", len(contact.Relays))
	if m.options.OnChange != nil {
		m.options.OnChange()
	}
}
