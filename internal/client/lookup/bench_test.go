package lookup_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/voteauth"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/virtual"
)

const (
	benchmarkGroupCount = 24
	// benchmarkClientCount clients of each group make two reads and one write each.
	benchmarkClientCount = 60
	deadMemberShare      = 0.01
)

// modelCluster is a cluster on the links of a scenario, without churn.
type modelCluster struct {
	*static.Cluster
	scenario *scenario.Scenario
	topology *link.Topology
	links    map[netip.AddrPort]*link.Link
	// destinations holds the addresses to which each measured client has sent.
	destinations map[netip.AddrPort]map[netip.AddrPort]bool
}

func newModelCluster(b *testing.B, s *scenario.Scenario, seed uint64) *modelCluster {
	m := &modelCluster{Cluster: static.New(b), scenario: s, links: map[netip.AddrPort]*link.Link{}}
	m.Network, m.destinations = virtual.New(seed), map[netip.AddrPort]map[netip.AddrPort]bool{}
	var shares []float64
	for _, name := range s.Network.Regions.Names() {
		shares = append(shares, s.Network.Regions[name])
	}
	m.topology = link.NewTopology(seed, shares, func(probability float64) time.Duration {
		return time.Duration(s.Network.RTTMilliseconds.Quantile(probability) * float64(time.Millisecond))
	})
	m.SetLink(func(sender *virtual.Host, sent virtual.Packet) {
		if destinations := m.destinations[sender.Address()]; destinations != nil {
			destinations[sent.To] = true
		}
		packet, isSent := m.links[sender.Address()].Send(m.Now(), sent.To, len(sent.Payload))
		if site, _ := link.FindSite(sent.To); isSent && m.links[site.Address(0)] != nil {
			m.After(packet.ArrivesAt-m.Now(), func() {
				if receiver := m.Peers[site.Address(0)]; m.links[site.Address(0)].Receive(packet) && receiver.IsRunning() {
					receiver.Receive(packet.From, sent.Payload)
				}
			})
		}
	})
	return m
}

// connect draws a home link for p, or gives it a perfect one.
func (m *modelCluster) connect(p *static.Peer, isPerfect bool) {
	var profile link.Profile
	if network, random := m.scenario.Network, m.Random(); !isPerfect {
		profile = link.Profile{
			Jitter: time.Duration(network.JitterMilliseconds.Draw(random) * float64(time.Millisecond)), LossShare: network.LossPercent.Draw(random) / 100,
			UplinkRate: network.UplinkKbit.Draw(random) * 125, UplinkQueue: time.Duration(network.UplinkQueueMilliseconds) * time.Millisecond,
		}
		if nat := link.NATType(network.NAT.Choose(random.Float64())); nat != "" && nat != link.Public && nat != link.FullCone {
			profile.NAT.Type = link.PortRestricted
			static.PutBehindNAT(p)
		}
	}
	profile.Site, _ = link.FindSite(p.Address())
	m.links[p.Address()] = link.New(m.topology, profile, m.Random().Uint64())
}

// addModelMembers starts 64 members. Each colluder drops requests, or votes correctly but does not
// forward, or votes for a version that does not exist.
func (m *modelCluster) addModelMembers() []*static.Peer {
	members := m.AddMembers(64)
	for _, p := range members {
		isColluder := m.Random().Float64() < m.scenario.Attack.Share
		m.connect(p, isColluder)
		switch strategy := m.Random().IntN(3); {
		case !isColluder:
		case strategy == 0:
			p.Intercept = func(*rpc.Request) bool { return true }
		case strategy == 1:
			static.WithholdBatches(p)
		default:
			static.Corrupt([]*static.Peer{p}, func(query message.Query) (message.Vote, *record.Record) {
				return message.Vote{Status: message.VoteVersion, Ref: query.Header().Ref, Version: record.Version{Sequence: 99}}, nil
			})
		}
	}
	return members
}

// warmUpGroups gives the monitors of groups the traffic of a running network, and then kills some members.
func (m *modelCluster) warmUpGroups(groups ...[]*static.Peer) {
	client := m.AddReader()
	m.connect(client, true)
	client.Endpoint.SetUploadLimit(1 << 30)
	for range 2 {
		m.RunFor(2 * time.Second)
		for _, members := range groups {
			config := members[0].Memberships[0].Config
			for slot := range config.Monitors().All() {
				subject := message.ReadSubject{Challenge: voteauth.NewReader(m.Parameters.ID, m.Random()).Challenge, Keys: []keyspace.Key{config.Prefix.FirstKey()}}
				m.After(time.Duration(slot)*10*time.Millisecond, func() {
					client.Endpoint.Call(config.Contact(slot), &message.SharedRead{ReadSubject: subject, Known: make([]record.Version, 1)}, rpc.CallOptions{}, func(message.Message, error) {})
				})
			}
		}
	}
	m.RunFor(3 * time.Second)
	for _, p := range slices.Concat(groups...) {
		if m.Random().Float64() < deadMemberShare {
			p.Kill()
		}
	}
}

// samples are the latencies and the traffic of one kind of operation.
type samples struct {
	latencies []time.Duration
	traffic   transport.Traffic
}

func (m *modelCluster) sumTraffic() (total transport.Traffic) {
	for _, p := range m.Peers {
		for name, traffic := range p.Endpoint.Stats().Sent {
			if name != "heartbeat" {
				total.Bytes, total.Datagrams = total.Bytes+traffic.Bytes, total.Datagrams+traffic.Datagrams
			}
		}
	}
	return total
}

// measure adds one operation of each client to s.
func (m *modelCluster) measure(s *samples, clients []*static.Peer, operate func(index int, p *static.Peer)) {
	before := m.sumTraffic()
	for index, p := range clients {
		start := m.Now()
		operate(index, p)
		s.latencies = append(s.latencies, m.Now()-start)
		m.RunFor(2500 * time.Millisecond)
	}
	s.addTraffic(before, m.sumTraffic())
}

func (s *samples) addTraffic(before, after transport.Traffic) {
	s.traffic.Bytes += after.Bytes - before.Bytes
	s.traffic.Datagrams += after.Datagrams - before.Datagrams
}

func (s *samples) report(b *testing.B, name string) {
	slices.Sort(s.latencies)
	count := len(s.latencies)
	b.ReportMetric(float64(s.latencies[count/2].Milliseconds()), name+"-p50-ms")
	b.ReportMetric(float64(s.latencies[count*9/10].Milliseconds()), name+"-p90-ms")
	b.ReportMetric(float64(s.latencies[count*99/100].Milliseconds()), name+"-p99-ms")
	b.ReportMetric(float64(s.traffic.Bytes/uint64(count)), name+"-bytes")
	b.ReportMetric(float64(s.traffic.Datagrams/uint64(count)), name+"-datagrams")
}

// BenchmarkCall reports the virtual latency and the total traffic of a client's first read of a
// group, its second read and its write, with the route cached. Run it with -benchtime 1x.
func BenchmarkCall(b *testing.B) {
	for _, name := range []string{"open_network", "reference"} {
		b.Run(name, func(b *testing.B) {
			s, err := scenario.Load("../../../scenarios/" + name + ".toml")
			require.NoError(b, err)
			var first, second, writes samples
			for seed := range uint64(benchmarkGroupCount) {
				m := newModelCluster(b, s, seed)
				members := m.addModelMembers()
				proof := m.StartGroup("*", 1, members)
				m.warmUpGroups(members)
				clients := make([]*static.Peer, benchmarkClientCount)
				for index := range clients {
					clients[index] = m.AddReader(proof)
					m.connect(clients[index], false)
				}
				signDraft := func(name string) *record.Record {
					return m.Sign(record.Record{Name: name, Sequence: 1, Value: make([]byte, 900)})
				}
				for index, reads := range []*samples{&first, &second} {
					saved := signDraft(fmt.Sprint("read", index))
					m.StoreRecord(saved, members)
					m.measure(reads, clients, func(_ int, p *static.Peer) { m.RequireRecord(p, saved) })
				}
				m.measure(&writes, clients, func(index int, p *static.Peer) { require.NoError(b, m.Write(p, signDraft(fmt.Sprint("write", index)))) })
			}
			first.report(b, "first")
			second.report(b, "second")
			writes.report(b, "write")
		})
	}
}
