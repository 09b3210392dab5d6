package transport

import (
	"net/netip"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	maxPendingDiscoveries = 256
	// For failedDiscoveryLifetime after a timeout, a discovery of that address is not retransmitted.
	failedDiscoveryLifetime = time.Minute
)

// discovery is a pending question for the ID at an address.
type discovery struct {
	exchange     packet.Exchange
	address      netip.AddrPort
	deadline     time.Duration
	attemptCount int
	onResult     func(identity.ID, error)
	stopTimer    env.Cancel
}

// Discover implements rpc.Transport.
func (t *Endpoint) Discover(address netip.AddrPort, timeout time.Duration, onResult func(identity.ID, error)) env.Cancel {
	if len(t.discoveries) >= maxPendingDiscoveries {
		return t.env.After(0, func() { onResult(identity.ID{}, rpc.ErrOverloaded) })
	}
	d := &discovery{exchange: t.newExchange(), address: unmapAddress(address), deadline: t.env.Now() + timeout, onResult: onResult}
	t.discoveries[d.exchange] = d
	t.transmitDiscovery(d)
	return func() { t.finishDiscovery(d) }
}

func (t *Endpoint) transmitDiscovery(d *discovery) {
	h := packet.Header{Form: packet.FormDiscover, Exchange: d.exchange}
	t.queueDatagram(label{nameDiscovery, overload.Flow{Class: overload.ClassOwn, IsLocal: true}}, d.address, h.AppendTo(nil))
	delay := min(new(rttEstimate).getTimeout(d.attemptCount), max(0, d.deadline-t.env.Now()))
	if t.isDiscoveryFailing(d.address) {
		delay = max(0, d.deadline-t.env.Now())
	}
	d.attemptCount++
	d.stopTimer = t.env.After(overload.ExtendTimeout(t, delay, overload.Reply), func() {
		if t.env.Now() < d.deadline {
			t.transmitDiscovery(d)
			return
		}
		t.finishDiscovery(d)
		t.openAddressUse(d.address).discoveryFailedAt = t.env.Now()
		d.onResult(identity.ID{}, rpc.ErrTimeout)
	})
}

// isDiscoveryFailing reports whether address has been silent since a recent timeout, while other peers have answered.
func (t *Endpoint) isDiscoveryFailing(address netip.AddrPort) bool {
	use, found := t.addressUses.Peek(address)
	return found && env.IsRecent(use.discoveryFailedAt, t.env.Now(), failedDiscoveryLifetime) &&
		use.receivedAt < use.discoveryFailedAt && t.lastReceivedAt > use.discoveryFailedAt
}

func (t *Endpoint) finishDiscovery(d *discovery) {
	d.stopTimer.Stop()
	delete(t.discoveries, d.exchange)
}

func (t *Endpoint) handleIdentity(from netip.AddrPort, h *packet.Header) {
	d := t.discoveries[h.Exchange]
	if d == nil || d.address != from {
		return
	}
	t.finishDiscovery(d)
	t.openAddressUse(from).discoveryFailedAt = 0
	if h.Form == packet.FormIdentity {
		d.onResult(h.Sender, nil)
		return
	}
	err := &packet.VersionError{Address: from, Version: h.Form.GetVersion()}
	t.recordVersionError(err)
	d.onResult(identity.ID{}, err)
}
