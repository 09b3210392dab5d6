package lookup_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/scenario"
)

const (
	benchmarkBootstrapCount = 12
	fingerBits              = 6
	// staleMemberCount members have left a group since its fingers were refreshed, half of them by a crash.
	staleMemberCount = 6
)

// modelRing is a ring in which only the groups of records and one finger for each first digit run.
type modelRing struct {
	*modelCluster
	records []*record.Record
	fingers []*ring.Proof
	// outdated holds, by first digit, the routes that the members with that digit hand out.
	outdated map[keyspace.Prefix][]*ring.Proof
}

func startModelRing(m *modelCluster, depth uint8, recordCount int) *modelRing {
	r := &modelRing{modelCluster: m, outdated: map[keyspace.Prefix][]*ring.Proof{}}
	m.Parameters.GenesisDepth = depth
	groups, routers := map[keyspace.Prefix][]*static.Peer{}, map[keyspace.Prefix][]*static.Peer{}
	var active [][]*static.Peer
	for index := range recordCount {
		saved := m.Sign(record.Record{Name: fmt.Sprint("contact", index), Sequence: 1 << 48, Value: make([]byte, 700)})
		prefix, digit := saved.Key().Prefix(depth), saved.Key().Prefix(min(depth, fingerBits))
		if groups[prefix] == nil {
			groups[prefix] = m.addModelMembers()
			active = append(active, groups[prefix])
			proof := m.Certify(prefix.String(), 2, groups[prefix])
			static.AddMemberships(proof, groups[prefix], true)
			r.addRoute(routers, digit, groups[prefix], proof)
		}
		m.StoreRecord(saved, groups[prefix])
		r.records = append(r.records, saved)
	}
	for prefix, members := range groups {
		addRoutes(members, slices.Concat(r.fingers, r.outdated[prefix.Truncate(min(depth, fingerBits))]))
	}
	for _, finger := range r.fingers {
		digit := finger.Config().Prefix.Truncate(min(depth, fingerBits))
		addRoutes(routers[digit], slices.Concat(r.fingers, r.outdated[digit]))
		for _, p := range routers[digit] {
			if p.NATMappings == nil && p.Intercept == nil && len(m.Parameters.Bootstrap) < benchmarkBootstrapCount {
				m.Parameters.Bootstrap = append(m.Parameters.Bootstrap, ring.Contact{Address: p.Address()})
			}
		}
	}
	m.warmUpGroups(active...)
	return r
}

func addRoutes(peers []*static.Peer, routes []*ring.Proof) {
	for _, p := range peers {
		for _, proof := range routes {
			if p.NATMappings == nil {
				p.Router.Add(proof)
			}
		}
	}
}

// addRoute certifies an outdated configuration of a new group, and the finger of its first digit.
func (r *modelRing) addRoute(routers map[keyspace.Prefix][]*static.Peer, digit keyspace.Prefix, members []*static.Peer, proof *ring.Proof) {
	prefix := proof.Config().Prefix
	if prefix == digit {
		routers[digit], r.fingers = members, append(r.fingers, proof)
		return
	}
	if routers[digit] == nil {
		routers[digit] = r.addModelMembers()
		// No record lies in the finger, because its prefix is longer.
		r.fingers = append(r.fingers, r.Certify(digit.FirstKey().Prefix(ring.MaxDepth).String(), 3, routers[digit]))
	}
	previous := slices.Clone(members)
	for _, slot := range r.Random().Perm(len(members))[:staleMemberCount] {
		previous[slot] = r.AddReader(proof)
		r.connect(previous[slot], false)
		if r.Random().IntN(2) == 0 {
			previous[slot].Kill()
		}
	}
	r.outdated[digit] = append(r.outdated[digit], r.Certify(prefix.String(), 1, previous))
}

// certifyObsoleteRoutes returns routes to all records that have no member in common with the current ones.
func (r *modelRing) certifyObsoleteRoutes() (routes []*ring.Proof) {
	former := r.addModelMembers()
	static.KillPeers(former[:len(former)/2])
	addRoutes(former, r.fingers)
	for _, saved := range r.records {
		routes = append(routes, r.Certify(saved.Key().Prefix(r.Parameters.GenesisDepth).String(), 0, former))
	}
	return routes
}

func (r *modelRing) addClients(count int, routes ...*ring.Proof) (clients []*static.Peer) {
	for range count {
		p := r.AddReader(routes...)
		r.connect(p, false)
		r.destinations[p.Address()] = map[netip.AddrPort]bool{}
		clients = append(clients, p)
	}
	return clients
}

// measureReads makes each client start readCount reads, one every readInterval. The clients start
// clientInterval apart. It reports the reads under name.
func (r *modelRing) measureReads(b *testing.B, name string, clients []*static.Peer, readCount int, clientInterval, readInterval time.Duration) {
	var reads samples
	before := r.sumTraffic()
	for clientIndex, p := range clients {
		p.Client.ClearCache()
		for index := range readCount {
			saved := r.records[(7*clientIndex+index)%len(r.records)]
			r.After(time.Duration(clientIndex)*clientInterval+time.Duration(index)*readInterval, func() {
				start := r.Now()
				p.Client.Get(saved.Key(), lookup.GetOptions{Timeout: time.Minute}, func(result lookup.GetResult) {
					require.NoError(b, result.Err)
					require.Equal(b, saved, result.Record)
					reads.latencies = append(reads.latencies, r.Now()-start)
				})
			})
		}
	}
	require.True(b, r.RunUntil(static.TestTimeout, func() bool { return len(reads.latencies) == readCount*len(clients) }))
	r.RunFor(2 * time.Second)
	reads.addTraffic(before, r.sumTraffic())
	reads.report(b, name)
}

// measureLogins reports simultaneous reads of each client.
func (r *modelRing) measureLogins(b *testing.B, kind string, clients []*static.Peer, readCount int) {
	name, mappingCount := fmt.Sprint(kind, readCount), 0
	r.measureReads(b, name, clients, readCount, time.Second+time.Duration(readCount)*10*time.Millisecond, 0)
	for _, p := range clients {
		mappingCount = max(mappingCount, len(r.destinations[p.Address()]))
	}
	b.ReportMetric(float64(mappingCount), name+"-max-mappings")
}

// BenchmarkRing reports the virtual latency and the total traffic of reads, routing included: of
// peers that have only their fingers ("miss") and then the route ("hit"), of new clients ("cold"),
// of logins, and of logins whose saved routes are obsolete ("return").
// Run it with -benchtime 1x.
func BenchmarkRing(b *testing.B) {
	for _, c := range []struct {
		scenario    string
		depth       uint8
		recordCount int
	}{{"reference", 12, 100}, {"open_network", 12, 100}, {"login", 12, 200}, {"login", 5, 200}, {"login", 0, 200}} {
		b.Run(fmt.Sprintf("%s/groups=%d", c.scenario, 1<<c.depth), func(b *testing.B) {
			s, err := scenario.Load("../../../scenarios/" + c.scenario + ".toml")
			require.NoError(b, err)
			r := startModelRing(newModelCluster(b, s, 1), c.depth, c.recordCount)
			if c.scenario == "login" {
				r.measureLogins(b, "login", r.addClients(10), c.recordCount)
				return
			}
			peers := r.addClients(100)
			for _, p := range peers {
				for _, finger := range r.fingers {
					p.Router.Add(finger)
				}
			}
			r.measureReads(b, "miss", peers, 25, 10*time.Millisecond, time.Second)
			r.measureReads(b, "hit", peers, 25, 10*time.Millisecond, time.Second)
			r.measureReads(b, "cold", r.addClients(600), 1, 30*time.Millisecond, 0)
			r.measureLogins(b, "login", r.addClients(25), 30)
			r.measureLogins(b, "login", r.addClients(12), c.recordCount)
			r.measureLogins(b, "return", r.addClients(12, r.certifyObsoleteRoutes()...), 30)
		})
	}
}
