package routing_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/adversary"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
)

const (
	churnDepth, churnMonitorCount = 7, 8
	// churnStep is the interval of the departures, and evictionSteps the mean number of them between two epochs of a group.
	churnStep, evictionSteps = 30 * time.Second, 15
	// The shares of the honest peers that leave in a step: 15% an hour, and 20% more in a storm of ten minutes.
	calmLeaveShare, stormLeaveShare = 0.15 / 120, 0.15/120 + 0.2/20
)

// churningRing has two pages and no supervisor. Its groups hold only their monitors, and its peers only route. One in six
// colludes and never leaves: it falsifies its pages, and lists no route.
type churningRing struct {
	*static.Cluster
	running   []*static.Peer
	groups    [][]*static.Peer
	proofs    []*ring.Proof
	slots     map[*static.Peer][]keyspace.Prefix
	isRunning map[identity.ID]bool
}

func startChurningRing(t testing.TB, peerCount int) *churningRing {
	r := &churningRing{
		Cluster: static.New(t), groups: make([][]*static.Peer, 1<<churnDepth), proofs: make([]*ring.Proof, 1<<churnDepth),
		slots: map[*static.Peer][]keyspace.Prefix{}, isRunning: map[identity.ID]bool{},
	}
	r.Parameters.GenesisDepth = churnDepth
	for range peerCount {
		r.addPeer()
	}
	for _, p := range r.running[:4] {
		r.Parameters.Bootstrap = append(r.Parameters.Bootstrap, ring.Contact{Address: p.Address()})
	}
	for index, p := range r.running {
		p.Router.AddBootstrapPeers(r.Parameters.Bootstrap)
		if index%6 == 5 {
			p.Intercept = falsifyRouting
		}
	}
	for index := range r.groups {
		r.reconfigure(index)
	}
	return r
}

func falsifyRouting(request *rpc.Request) bool {
	if m, isPageRequest := request.Message.(*message.PageRequest); isPageRequest {
		reply := request.Reply
		request.Reply = func(honest message.Message) {
			reply(adversary.FalsifyPage(m, honest.(*message.PageReply), request.Address.Addr(), 1))
		}
	}
	return slices.Contains([]string{"route_list_request", "route_request"}, message.GetType(request.Message).Name)
}

func (r *churningRing) drawPeer() *static.Peer { return r.running[r.Random().IntN(len(r.running))] }

func (r *churningRing) addPeer() {
	var p *static.Peer
	var seedPeers []ring.Contact
	p = r.AddClient(routing.Options{IsPeer: true, OwnPrefixes: func() []keyspace.Prefix { return r.slots[p] }, ListSeedPeers: func() []ring.Contact {
		for len(seedPeers) < message.MaxSeedPeers {
			seed := r.drawPeer()
			seedPeers = append(seedPeers, ring.Contact{ID: seed.Endpoint.Self(), Address: seed.Address()})
		}
		return seedPeers
	}})
	r.running, r.isRunning[p.Endpoint.Self()] = append(r.running, p), true
}

// reconfigure starts an epoch in the group with index, and replaces its monitors that have left.
func (r *churningRing) reconfigure(index int) {
	prefix, epoch := keyspace.Prefix{}.Extend(uint64(index), churnDepth), uint64(0)
	if r.proofs[index] != nil {
		epoch = r.proofs[index].Config().Epoch + 1
	}
	members := slices.DeleteFunc(r.groups[index], func(p *static.Peer) bool { return !r.isRunning[p.Endpoint.Self()] })
	for len(members) < churnMonitorCount {
		if p := r.drawPeer(); !slices.Contains(members, p) {
			members, r.slots[p] = append(members, p), append(r.slots[p], prefix)
		}
	}
	r.groups[index], r.proofs[index] = members, r.Certify(prefix.String(), epoch, members)
	for _, p := range members {
		p.Router.Add(r.proofs[index])
	}
}

// runChurn replaces leaveShare of the honest peers in each step, except the bootstrap peers.
func (r *churningRing) runChurn(duration time.Duration, leaveShare float64) {
	for range duration / churnStep {
		for _, p := range slices.Clone(r.running[len(r.Parameters.Bootstrap):]) {
			if p.Intercept == nil && r.Random().Float64() < leaveShare {
				p.Kill()
				r.running, r.isRunning[p.Endpoint.Self()] = slices.DeleteFunc(r.running, func(other *static.Peer) bool { return other == p }), false
				r.addPeer()
			}
		}
		for index := range r.groups {
			if r.Random().IntN(evictionSteps) == 0 {
				r.After(time.Duration(r.Random().Int64N(int64(churnStep))), func() { r.reconfigure(index) })
			}
		}
		r.RunFor(churnStep)
	}
}

// rowQuality holds shares of the rows of the first honest peers.
type rowQuality struct {
	// running is the share of the first four entries that are running members.
	running float64
	// A useless row has no such entry, and an unconfirmed one makes a lookup ask for a referral.
	useless, unconfirmed float64
}

func (r *churningRing) measureRows() (quality rowQuality) {
	observers := slices.DeleteFunc(slices.Clone(r.running[:200]), func(p *static.Peer) bool { return p.Intercept != nil })
	weight := 1 / float64(len(observers)*len(r.proofs))
	for _, p := range observers {
		for _, proof := range r.proofs {
			entries, runningCount := p.Router.ListEntries(proof.Config().Prefix.FirstKey()), 0
			for _, entry := range entries[:min(len(entries), 4)] {
				if r.isRunning[entry.ID] && proof.Config().FindSlot(entry.ID) >= 0 {
					runningCount++
				}
			}
			quality.running += weight * float64(runningCount) / 4
			if runningCount == 0 {
				quality.useless += weight
			}
			if !p.Router.HasConfirmedRow(proof.Config().Prefix.FirstKey()) {
				quality.unconfirmed += weight
			}
		}
	}
	return quality
}

func TestDirectoryOfANewRingIsCompleteWithinMinutes(t *testing.T) {
	slowtest.Skip(t)
	r := startChurningRing(t, 400)
	r.RunFor(3 * time.Minute)
	quality := r.measureRows()
	require.Less(t, quality.unconfirmed, 0.05)
	require.Less(t, quality.useless, 0.02)
}

func TestDirectoryOutlastsAStormAndFourHoursWithoutSupervisor(t *testing.T) {
	slowtest.Skip(t)
	r := startChurningRing(t, 200)
	r.runChurn(20*time.Minute, calmLeaveShare)
	r.runChurn(10*time.Minute, stormLeaveShare)
	require.Less(t, r.measureRows().useless, 0.02)
	r.runChurn(4*time.Hour, calmLeaveShare)
	quality := r.measureRows()
	require.Greater(t, quality.running, 0.9)
	require.Less(t, quality.useless, 0.01)
}

// BenchmarkDirectoryUpkeep prints the datagrams of all routing but lookups, and the quality of the rows after each phase.
func BenchmarkDirectoryUpkeep(b *testing.B) {
	for b.Loop() {
		r, previousCount := startChurningRing(b, 1500), uint64(0)
		for _, phase := range []struct {
			name       string
			duration   time.Duration
			leaveShare float64
		}{
			{"start", 3 * time.Minute, calmLeaveShare}, {"settling", 7 * time.Minute, calmLeaveShare}, {"calm", 30 * time.Minute, calmLeaveShare},
			{"storm", 10 * time.Minute, stormLeaveShare}, {"after the storm", 20 * time.Minute, calmLeaveShare}, {"until the fourth hour", 170 * time.Minute, calmLeaveShare},
		} {
			r.runChurn(phase.duration, phase.leaveShare)
			count := static.CountDatagrams(r.Cluster)
			b.Logf("%s: %.3f datagrams per peer-second, rows %+.4f", phase.name, float64(count-previousCount)/phase.duration.Seconds()/float64(len(r.running)), r.measureRows())
			previousCount = count
		}
	}
}
