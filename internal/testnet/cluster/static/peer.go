package static

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/serving/replica"
	"pollen.example/pollen/internal/serving/rounds"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/roundsplit"
	"pollen.example/pollen/internal/testnet/virtual"
)

// Peer is a member or a client. It implements replica.Authority.
type Peer struct {
	*virtual.Host
	Endpoint *transport.Endpoint
	Mux      *rpc.Mux
	Router   *routing.Router
	Client   *lookup.Client
	Store    *store.Store
	Disk     *store.MemoryDisk
	Voter    *replica.Replica
	rounds   *rounds.Server
	key      *identity.Key

	Memberships []replica.Membership
	Configs     []*ring.Config
	// Intercept, if set, sees each request first, and returns true to consume it.
	Intercept func(*rpc.Request) bool
	// Transport, if set, is the one with which StartVoter serves rounds.
	Transport rpc.Transport
	// InterceptRound, if set, may alter each round before Intercept sees its reads.
	InterceptRound func(*message.Round)
	// Delay is this peer's share of the one-way delay.
	Delay time.Duration
	// Utilization is that of the processor, as the peer reports it.
	Utilization float64
	// NATMappings is nil for a reachable peer.
	NATMappings map[netip.AddrPort]bool
}

// GetProcessorUtilization implements env.Env.
func (p *Peer) GetProcessorUtilization() float64 { return p.Utilization }

// StartVoter registers the member's side of reads and writes in Mux.
func (p *Peer) StartVoter(networkID [32]byte) {
	p.Voter = replica.New(p, p.Endpoint, p.Mux, networkID, p.Store, p)
	p.rounds = rounds.Serve(p, cmp.Or(p.Transport, rpc.Transport(p.Endpoint)), p.Mux, networkID, p.key, p.Voter)
}

// handleRequest lets Intercept see each read of a round by itself.
func (p *Peer) handleRequest(request *rpc.Request) {
	round, isRound := request.Message.(*message.Round)
	if isRound && p.InterceptRound != nil {
		p.InterceptRound(round)
	}
	if isRound && p.Intercept != nil && p.rounds != nil {
		roundsplit.Answer(p.rounds, request, round, p.handleRequest)
	} else if p.Intercept == nil || !p.Intercept(request) {
		p.Mux.Dispatch(request)
	}
}

// SelectMembership implements replica.Authority.
func (p *Peer) SelectMembership(key keyspace.Key, preferred ring.Ref) (best replica.Membership, found bool) {
	for _, membership := range p.Memberships {
		switch {
		case !membership.Config.Prefix.Contains(key):
		case membership.Config.Ref == preferred:
			return membership, true
		case !found || membership.Config.Compare(best.Config.Ref) > 0:
			best, found = membership, true
		}
	}
	return best, found
}

// FindConfig implements replica.Authority.
func (p *Peer) FindConfig(ref ring.Ref) *ring.Config {
	if index := slices.IndexFunc(p.Configs, func(config *ring.Config) bool { return config.Ref == ref }); index >= 0 {
		return p.Configs[index]
	}
	return nil
}

// PutBehindNAT makes peers receive only from addresses to which they have sent.
func PutBehindNAT(peers ...*Peer) {
	for _, p := range peers {
		p.NATMappings = map[netip.AddrPort]bool{}
	}
}

// KillPeers stops peers permanently.
func KillPeers(peers []*Peer) {
	for _, p := range peers {
		p.Kill()
	}
}

// CountHolders returns how many of members store the version of r.
func CountHolders(members []*Peer, r *record.Record) (count int) {
	for _, p := range members {
		if entry, _ := p.Store.Lookup(r.Key()); entry.Version == r.Version() {
			count++
		}
	}
	return count
}

// CountSent returns how many datagrams peers have sent for the message type with name.
func CountSent(peers []*Peer, name string) (datagramCount uint64) {
	for _, p := range peers {
		datagramCount += p.Endpoint.Stats().Sent[name].Datagrams
	}
	return datagramCount
}

// CountDatagrams returns how many datagrams all peers have sent, except heartbeats.
func CountDatagrams(c *Cluster) (count uint64) {
	for _, p := range c.Peers {
		stats := p.Endpoint.Stats()
		count += stats.TotalSent().Datagrams - stats.Sent["heartbeat"].Datagrams
	}
	return count
}
