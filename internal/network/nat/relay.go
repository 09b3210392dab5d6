package nat

import (
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// maxRelayClients spreads the peers behind NAT beyond the bootstrap peers.
	maxRelayClients = 128
	// spareRelayCount is the number of further peers that a check asks to relay.
	spareRelayCount = 3
	// relayClientLifetime is above the time between two probes of one relay.
	relayClientLifetime = 2 * ring.MaxRelays * keepaliveInterval
)

// relayClient is a peer that uses the local one as a relay.
type relayClient struct {
	id identity.ID
	// source is zero until the client has proved its address, so spoofed addresses count as one source.
	source      netip.Prefix
	requestedAt time.Duration
}

// relayClients is in the order of arrival.
type relayClients []relayClient

// admitClient adds or renews client. Any source can use the free slots, because many peers share an
// address behind carrier-grade NAT. A full relay takes a slot from the source that has the most.
func (c *relayClients) admitClient(client relayClient) bool {
	*c = slices.DeleteFunc(*c, func(other relayClient) bool { return client.requestedAt-other.requestedAt > relayClientLifetime })
	slotCounts, largestCount, evictedIndex := map[netip.Prefix]int{}, 0, 0
	for index, other := range *c {
		if other.id == client.id {
			if !client.source.IsValid() {
				client.source = other.source
			}
			(*c)[index] = client
			return true
		}
		slotCounts[other.source]++
		if slotCounts[other.source] > largestCount {
			largestCount, evictedIndex = slotCounts[other.source], index
		}
	}
	if len(*c) == maxRelayClients {
		if slotCounts[client.source]+1 >= largestCount {
			return false
		}
		*c = slices.Delete(*c, evictedIndex, evictedIndex+1)
	}
	*c = append(*c, client)
	return true
}

func (m *Monitor) handleRelayRequest(request *rpc.Request, _ *message.RelayRequest) {
	client := relayClient{id: request.From, requestedAt: m.env.Now()}
	if request.Verified {
		client.source = ratelimit.GetSource(request.Address)
	}
	isAccepted := m.contact.IsReachable() && m.clients.admitClient(client)
	request.Reply(&message.RelayReply{Accepted: isAccepted, Observed: request.Address})
}

// getRelayCount returns the number of relays to keep. The keepalives to one cost no more than watching the address does.
func (c *check) getRelayCount() int {
	if c.endpoint.IsReachable() {
		return 1
	}
	return ring.MaxRelays
}

// selectRelays takes the first reachable seed peers that accept: the current relays, the observers, and then others.
// The order of their answers has no effect, because colluders have the best links.
func (c *check) selectRelays() {
	// The dialers stay unmapped for the next check while the result is open and others can relay.
	skipsUnobserved := !c.isStable && len(c.observations) > conclusiveCount
	var candidates []ring.Contact
	for index, seedPeer := range append(listSeedPeers(c.observations), c.seedPeers...) {
		isListed := slices.ContainsFunc(candidates, func(other ring.Contact) bool { return other.ID == seedPeer.ID })
		if seedPeer.IsReachable() && !isListed && (index < len(c.observations) || !skipsUnobserved) && len(candidates) < c.getRelayCount()+spareRelayCount {
			candidates = append(candidates, seedPeer)
		}
	}
	collectObservations(c.Monitor, candidates, &message.RelayRequest{}, getAcceptedAddress, func(relays []observation) {
		c.finishCheck(relays[:min(len(relays), c.getRelayCount())])
	})
}

func getAcceptedAddress(reply *message.RelayReply) netip.AddrPort {
	if !reply.Accepted {
		return netip.AddrPort{}
	}
	return reply.Observed
}
