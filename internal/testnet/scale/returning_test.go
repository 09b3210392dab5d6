package scale

import (
	"fmt"
	"math"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/network/nat"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/driver"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/report"
	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// returnStudy starts complete peers with the route cache of a run long ago.
type returnStudy struct{ *study }

func newReturnStudy(t *testing.T) returnStudy {
	loaded, err := scenario.Load("../../../scenarios/reference.toml")
	require.NoError(t, err)
	loaded.Attack.Share = 0
	s := returnStudy{newStudy(t.Context(), loaded, Options{Groups: 64})}
	s.network.Bootstrap = s.network.Bootstrap[:3]
	nat.ServeDialBacks(s.supervisor.env, s.supervisor, &s.supervisor.mux)
	rpc.Handle(&s.supervisor.mux, func(request *rpc.Request, _ *message.PuzzleRequest) {
		reply := new(message.PuzzleReply)
		for reply.Puzzle.Work = 16; len(reply.SeedPeers) < message.MaxSeedPeers; {
			if p := s.drawGroup().members[s.random.IntN(ring.MaxGroupSize)]; p.Address.IsValid() && !p.IsTranslated {
				reply.SeedPeers = append(reply.SeedPeers, ring.Contact{ID: p.ID, Address: p.Address})
			}
		}
		request.Reply(reply)
	})
	rpc.Handle(&s.supervisor.mux, func(request *rpc.Request, _ *message.Registration) {
		request.Reply(&message.RegistrationReply{Accepted: true, Source: request.Address})
	})
	return s
}

func (s returnStudy) drawGroup() *history {
	return s.getGroup(keyspace.Prefix{Bits: s.random.Uint64()}.FirstKey())
}

// buildOldRoutes returns retired routes for a quarter of the ring. onlineShare of their members still run, in other groups.
func (s returnStudy) buildOldRoutes(onlineShare float64) (routes []*ring.Proof) {
	for _, index := range s.random.Perm(s.Groups)[:s.Groups/4] {
		config := &ring.Config{
			Ref: ring.Ref{Prefix: keyspace.Prefix{}.Extend(uint64(index), s.network.GenesisDepth)}, NetworkID: s.network.ID,
			ListNumber: uint64(s.clock.WallTime().Add(-4 * time.Hour).UnixMilli()),
		}
		for range ring.MaxGroupSize {
			p := s.addHomePeer()
			p.leavesAt = 0
			if p.Address.IsValid() && s.random.Float64() < onlineShare {
				p.leavesAt, p.group = math.MaxInt64, s.drawGroup()
			}
			config.Members = append(config.Members, p.Member)
		}
		routes = append(routes, ring.Countersign(s.supervisorKey, config))
	}
	return routes
}

// startPeer starts a peer behind a port-restricted NAT.
func (s returnStudy) startPeer(t *testing.T, routes []*ring.Proof) (started *node.Node) {
	profile := driver.DrawHomeProfile(&s.scenario.Network, s.random)
	profile.NAT = link.NAT{Type: link.PortRestricted, Timeout: 2 * time.Minute}
	p := s.addPeer(profile)
	p.host = s.clock.AddHost("returning", p.link.Address())
	options := node.Options{
		Env: chargingEnv{p.host, p}, Network: s.network, Key: p.key, Routes: routes, IsLocalAddress: profile.NAT.IsLocalAddress,
		WrapTransport: func(inner rpc.Transport) rpc.Transport { return monitorStarter{inner, s.study} },
	}
	// Links lose only the datagrams that have an account.
	s.charge(new(report.Traffic), func() {
		var err error
		options.Store, err = store.Open(store.NewMemoryDisk(options.Env))
		require.NoError(t, err)
		started, err = node.New(options)
		require.NoError(t, err)
	})
	p.host.SetReceiver(started.Receive)
	return started
}

// monitorStarter starts the members that a request involves with a nat.Monitor, which relays and dials back.
type monitorStarter struct {
	rpc.Transport
	study *study
}

func (m monitorStarter) Call(to ring.Contact, request message.Message, options rpc.CallOptions, onReply func(message.Message, error)) env.Cancel {
	m.startMember(to.Address)
	if dial, isDial := request.(*message.DialRequest); isDial {
		m.startMember(dial.Dialer.Address)
	}
	return m.Transport.Call(to, request, options, onReply)
}

func (m monitorStarter) startMember(address netip.AddrPort) {
	site, found := link.FindSite(address)
	if !found {
		return
	}
	if p := m.study.peers[site.Host]; p.host == nil && p.Address.IsValid() && m.study.clock.Now() < p.leavesAt {
		wrappedTransport, mux := p.start(routing.Options{})
		nat.New(chargingEnv{p.host, p}, wrappedTransport, mux, nat.Options{PublicAddress: p.Address})
	}
}

func TestPeerWithAnOldRouteCacheRegistersAValidContact(t *testing.T) {
	slowtest.Skip(t)
	const peerCount, observedSeconds = 40, 900
	for _, onlineShare := range []float64{0.55, 0.15, 0.05} {
		t.Run(fmt.Sprint(onlineShare), func(t *testing.T) {
			s := newReturnStudy(t)
			routes, invalidSeconds, falseClaimants := s.buildOldRoutes(onlineShare), make([]int, peerCount), map[int]bool{}
			for index := range peerCount {
				returned := s.startPeer(t, routes)
				for second := range observedSeconds {
					s.clock.After(time.Duration(second+1)*time.Second, func() {
						status := returned.Status()
						if status.Contact.IsReachable() {
							falseClaimants[index] = true
						}
						if !status.Registered || len(status.Contact.Relays) == 0 {
							invalidSeconds[index]++
						}
					})
				}
			}
			s.clock.RunFor((observedSeconds + 1) * time.Second)
			slices.Sort(invalidSeconds)
			assert.Empty(t, falseClaimants, "peers behind NAT that claim to be reachable")
			assert.LessOrEqual(t, invalidSeconds[peerCount*9/10], 8, "p90 of the seconds without a valid registration")
		})
	}
}
