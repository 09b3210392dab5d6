package scale

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/driver"
	"pollen.example/pollen/internal/testnet/footprint"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/report"
	"pollen.example/pollen/internal/testnet/scenario"
)

const (
	// sampleInterval separates two readings of the members' traffic counters.
	sampleInterval    = 10 * time.Second
	assignmentTimeout = 10 * time.Second
)

// GroupResult describes the members of one group that runs complete nodes in the modelled ring.
type GroupResult struct {
	Options
	Reconfigurations uint64 `json:"reconfigurations"`
	// ActiveCount is the number of members that are active at the end, and State describes them.
	ActiveCount int                         `json:"active_members"`
	State       map[string]report.Quantiles `json:"state"`
	// Upload is in bytes per second for each member, by message type.
	Upload map[string]report.Number `json:"upload_bytes_s"`
}

// liveGroup is the group of complete nodes, and the stub that acts as its supervisor.
type liveGroup struct {
	*history
	list      *ring.CandidateList
	peersByID map[identity.ID]*peer
}

// MeasureGroup runs one group through options.Warmup and options.Duration, without lookups.
func MeasureGroup(ctx context.Context, loaded *scenario.Scenario, options Options) (*GroupResult, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	s := newStudy(ctx, loaded, options)
	g := s.startLiveGroup()
	s.clock.RunFor(options.Warmup)
	result, firstEpoch := &GroupResult{Options: options, Upload: map[string]report.Number{}}, g.getProof(0).Config().Epoch
	memberSeconds := options.Duration.Seconds() * float64(s.network.GroupSize)
	for remaining := options.Duration; remaining > 0 && ctx.Err() == nil; remaining -= sampleInterval {
		for name, traffic := range g.measureUpload(min(remaining, sampleInterval)) {
			result.Upload[name] += report.Number(float64(traffic.Bytes) / memberSeconds)
		}
	}
	var state report.Samples
	for _, p := range g.members {
		if p.node != nil && len(p.node.Groups.Proofs()) > 0 {
			result.ActiveCount++
			state.Add(footprint.Measure(p.node))
		}
	}
	config := g.getProof(0).Config()
	result.State, result.Reconfigurations = state.Summarize(), config.Epoch-firstEpoch
	if result.ActiveCount < config.Quorum() {
		s.err = fmt.Errorf("%d members of %s are active, expected at least %d", result.ActiveCount, config.Ref, config.Quorum())
	}
	return result, cmp.Or(s.err, ctx.Err())
}

// measureUpload runs for duration, and returns what the members sent.
func (g *liveGroup) measureUpload(duration time.Duration) trafficByType {
	before, after, nodes := trafficByType{}, trafficByType{}, []*node.Node{}
	for _, p := range g.members {
		if p.node != nil {
			nodes = append(nodes, p.node)
			before.addMessages(p.node)
		}
	}
	g.study.clock.RunFor(duration)
	for _, n := range nodes {
		after.addMessages(n)
	}
	return after.subtract(before)
}

func (s *study) startLiveGroup() *liveGroup {
	prefix := keyspace.Key(s.supervisorKey.ID()).Prefix(s.network.GenesisDepth)
	g := &liveGroup{history: s.getGroup(prefix.FirstKey()), peersByID: map[identity.ID]*peer{}}
	g.isLive = true
	rpc.Handle(&s.supervisor.mux, g.handleAnnouncement)

	config := &ring.Config{Ref: ring.Ref{Prefix: prefix, Epoch: uint64(len(g.epochs))}, NetworkID: s.network.ID}
	for range s.network.GroupSize {
		config.Members = append(config.Members, g.addCandidate().ToMember())
	}
	g.signList()
	config.ListNumber = g.list.Number
	g.adoptConfig(config)
	s.charge(new(report.Traffic), func() {
		g.sendAssignments()
		env.Repeat(s.supervisor.env, s.network.Timing.ListInterval, func() {
			g.signList()
			g.sendAssignments()
		})
	})
	return g
}

// addCandidate adds a peer with a public address, which starts at its first datagram.
func (g *liveGroup) addCandidate() ring.Contact {
	profile := driver.DrawHomeProfile(&g.study.scenario.Network, g.study.random)
	profile.NAT = link.NAT{}
	p := g.study.addPeer(profile)
	p.isLive, g.peersByID[p.ID] = true, p
	p.drawDeparture(g.study.clock.Now())
	return ring.Contact{ID: p.ID, Address: p.Address}
}

func (g *liveGroup) signList() {
	s := g.study
	g.list = &ring.CandidateList{Prefix: g.prefix, Number: uint64(s.clock.WallTime().UnixMilli()), Size: uint8(s.network.GroupSize)}
	for range admission.CountListSamples(s.network.GroupSize) {
		g.list.Candidates = append(g.list.Candidates, g.addCandidate())
	}
	g.list.Sign(s.network.ID, s.supervisorKey)
}

func (g *liveGroup) adoptConfig(config *ring.Config) {
	g.epochs, g.members = append(g.epochs, epoch{g.study.clock.Now(), ring.Countersign(g.study.supervisorKey, config)}), nil
	for _, member := range config.Members {
		g.members = append(g.members, g.peersByID[member.ID])
	}
}

func (g *liveGroup) sendAssignments() {
	assignment := &message.Assignment{Proof: g.getProof(0), List: g.list}
	for slot := range g.members {
		g.study.supervisor.Call(assignment.Proof.Config().Contact(slot), assignment, rpc.CallOptions{Timeout: assignmentTimeout}, func(message.Message, error) {})
	}
}

func (g *liveGroup) handleAnnouncement(request *rpc.Request, announcement *message.Announcement) {
	if config := announcement.Proof.Config(); config.Supersedes(g.getProof(0).Config().Ref) {
		g.adoptConfig(config)
	}
	assignment := &message.Assignment{Proof: g.getProof(0)}
	if announcement.ListNumber < g.list.Number {
		assignment.List = g.list
	}
	request.Reply(assignment)
}

// startCompleteNode starts the product's node, which crashes at leavesAt.
func (p *peer) startCompleteNode() {
	s := p.study
	p.host = s.clock.AddHost("member", p.Address)
	e := chargingEnv{p.host, p}
	p.store, _ = store.Open(store.NewMemoryDisk(e)) // An empty disk always opens.
	started, err := node.New(node.Options{Env: e, Network: s.network, Key: p.key, Store: p.store, PublicAddress: p.Address})
	if err != nil {
		s.err = err
		return
	}
	p.node = started
	p.host.SetReceiver(started.Receive)
	if p.leavesAt < math.MaxInt64 {
		s.clock.After(p.leavesAt-s.clock.Now(), p.stop)
	}
}
