package transport

import (
	"net/netip"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/format/ring"
)

const (
	// bypassLifetime is how long a caller starts at a relay after one has delivered a reply.
	bypassLifetime = 2 * time.Minute
	// The challenges to an address that does not answer are minPunchInterval apart, which doubles maxHintBackoff times.
	maxHintBackoff = 5
	// maxCopiedChallenges is the number of unanswered challenges after which an unconfirmed address gets no more copies.
	maxCopiedChallenges = 3
)

// hintState limits the datagrams to the addresses of one peer that have not answered.
type hintState struct {
	challengedAt   time.Duration
	challengeCount uint8
}

// isBypassed reports whether a relay has recently delivered a reply, and no datagram has come directly since.
func (l *link) isBypassed(now time.Duration) bool {
	return l.bypassedAt > l.addressSeenAt && env.IsRecent(l.bypassedAt, now, bypassLifetime)
}

// listAddresses returns the addresses at which contact may be, the newest first.
func listAddresses(contact ring.Contact) (addresses []netip.AddrPort) {
	for _, relay := range contact.Relays {
		if relay.ID == contact.ID && relay.Address.IsValid() {
			addresses = append(addresses, unmapAddress(relay.Address))
		}
	}
	if contact.Address.IsValid() {
		addresses = append(addresses, unmapAddress(contact.Address))
	}
	return addresses
}

// tryAddresses accompanies the first transmission of x, which took the fallback path via. It challenges the addresses of
// contact, so that one that answers becomes the path. An unconfirmed one also gets a copy, because the relay may be gone.
func (t *Endpoint) tryAddresses(peer *link, contact ring.Contact, via path, x *transfer) (isCopied bool) {
	addresses := listAddresses(contact)
	if len(addresses) == 0 || len(contact.Relays) == 0 {
		return false
	}
	if contact.IsReachable() && len(addresses) == 1 && t.isSilent(peer, path{address: addresses[0]}) {
		// The trials test that address.
		return false
	}
	now, state := t.env.Now(), &peer.hint
	if peer.addressSeenAt > state.challengedAt {
		state.challengeCount = 0
	}
	isDue := !t.isCutOff() && (state.challengeCount == 0 || now-state.challengedAt >= minPunchInterval<<(state.challengeCount-1))
	if isDue {
		state.challengedAt, state.challengeCount = now, min(state.challengeCount+1, maxHintBackoff+1)
	}
	needsCopy := !contact.IsReachable() && state.challengeCount <= maxCopiedChallenges
	for _, address := range addresses {
		if isDue {
			t.queueChallenge(peer, address, packet.FormLong)
		}
		if direct := (path{address: address}); needsCopy && address != via.address {
			isCopied = t.sendTransfer(peer, direct, x, x.selectLastFragment(t.applyMTU(peer, direct))) || isCopied
		}
	}
	return isCopied
}
