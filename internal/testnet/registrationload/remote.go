package registrationload

import (
	"math/bits"
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// With Options.EmulatesOthers, only the first supervisor is a process. The others send it what real ones would: polls,
// the proofs of all their ranges, and requests for its part of each of their lists. They register nobody.

const (
	pollsPerHeartbeat = 20
	remoteCallTimeout = 12 * time.Second
)

// remoteSupervisor is an emulated supervisor.
type remoteSupervisor struct {
	*peer
	index int
	// mirrored is the latest status of the process. The registries of all supervisors are taken to fill as its own does.
	mirrored message.SupervisorStatus
}

func (s *shard) addRemoteSupervisor(index int, key *identity.Key) ring.Contact {
	address := s.addPort(netip.AddrFrom4([4]byte{127, 0, 0, byte(1 + index)}))
	r := &remoteSupervisor{peer: &peer{Host: s.host, shard: s, key: key, address: address, isRelay: true, mux: new(rpc.Mux)}, index: index}
	s.peersByAddress[address], s.remotes = r.peer, append(s.remotes, r)
	rpc.Handle(r.mux, r.handleStatusRequest)
	rpc.Handle(r.mux, r.handleSampleRequest)
	return r.getContact()
}

func (r *remoteSupervisor) startPolling() {
	env.Repeat(r, r.shard.network.Timing.Heartbeat/pollsPerHeartbeat, func() {
		callProcess(r, &message.SupervisorStatusRequest{}, func(status *message.SupervisorStatus) { r.mirrored = *status })
	})
}

func callProcess[R message.Message](r *remoteSupervisor, request message.Message, onReply func(R)) {
	options := rpc.CallOptions{Timeout: remoteCallTimeout}
	rpc.Call(r.openEndpoint(), r.shard.network.Supervisor, request, options, func(reply R, err error) {
		if err == nil {
			onReply(reply)
		}
	})
}

// listShards returns all shards with their counts. One without the process has those of a shard with it.
func (r *remoteSupervisor) listShards() (shards []admission.ShardCounts) {
	known := slices.DeleteFunc(slices.Clone(r.mirrored.Shards), func(c admission.ShardCounts) bool { return !c.Shard.Has(0) })
	network := r.shard.network
	shards = slices.Clone(known)
	for mask := uint(0); len(known) > 0 && mask < 1<<network.CountSupervisors(); mask += 2 {
		if bits.OnesCount(mask) == network.GetShardSize() {
			shards = append(shards, admission.ShardCounts{Shard: ring.Shard(mask), PeerCounts: known[len(shards)%len(known)].PeerCounts})
		}
	}
	return shards
}

func (r *remoteSupervisor) handleStatusRequest(request *rpc.Request, _ *message.SupervisorStatusRequest) {
	status := r.mirrored
	status.Store = ring.StoreID{byte(r.index)}
	status.IsRefilling = status.IsRefilling || len(status.Shards) == 0
	status.Shards = slices.DeleteFunc(r.listShards(), func(c admission.ShardCounts) bool { return !c.Shard.Has(r.index) })
	request.Reply(&status)
}

func (r *remoteSupervisor) handleSampleRequest(request *rpc.Request, m *message.SampleRequest) {
	var weight float64
	for _, counts := range r.listShards() {
		if slices.Contains(m.Shards, counts.Shard) {
			weight += counts.Weight
		}
	}
	reply, random, online := &message.SampleReply{Horizon: m.Horizon}, r.Random(), r.shard.online
	for arrival := random.ExpFloat64() / weight; arrival < m.Horizon && len(reply.Peers) < ring.MaxCandidates; {
		reply.Peers = append(reply.Peers, message.SampledPeer{Contact: new(online[random.IntN(len(online))].getContact()), Time: arrival})
		arrival += random.ExpFloat64() / weight
	}
	reply.DrawnCount = uint16(len(reply.Peers))
	request.Reply(reply)
}

// drawList asks the process for its part of a list, and runs onSupplied if that arrives. A signer takes its own shards from
// its registry, and divides each other one among the supervisors of that shard.
func (r *remoteSupervisor) drawList(onSupplied func()) {
	request := &message.SampleRequest{ID: r.Random().Uint64(), Layout: r.mirrored.Layout}
	var totalWeight float64
	for _, counts := range r.listShards() {
		totalWeight += counts.Weight
		if counts.Shard.Has(0) && !counts.Shard.Has(r.index) && r.Random().IntN(r.shard.network.GetShardSize()) == 0 {
			request.Shards = append(request.Shards, counts.Shard)
		}
	}
	// The signer draws a sixteenth more than it needs.
	request.Horizon = float64(admission.CountListSamples(ring.MaxGroupSize)) * 17 / 16 / totalWeight
	callProcess(r, request, func(reply *message.SampleReply) {
		if !reply.IsRefused {
			onSupplied()
		}
	})
}

// hasRemoteSigner reports whether an emulated supervisor signs for g.
func (g *group) hasRemoteSigner() bool {
	if len(g.shard.remotes) == 0 {
		return false
	}
	signers := g.shard.network.RankSigners(g.proof.Config().Prefix)
	signers = slices.DeleteFunc(signers, func(signer ring.Contact) bool { return signer.ID == g.shard.lostSupervisor })
	return signers[0].ID != g.shard.network.Supervisor.ID
}

// checkRemotely does what the signer of g would do. The process cannot tell which supervisor that is, so the shard's first does.
func (g *group) checkRemotely() {
	r, interval := g.shard.remotes[0], g.shard.network.Timing.ListInterval
	if g.isChangeDue() {
		g.proof = ring.Countersign(r.key, g.draftSuccessor())
		callProcess(r, &message.Assignment{Proof: g.proof}, func(*message.Ack) {})
	}
	if r.mirrored.CanSign && g.nextListAt == 0 {
		g.nextListAt = r.Now() + g.shard.drawDelay(interval/2)
	}
	if g.nextListAt != 0 && r.Now() >= g.nextListAt {
		r.drawList(func() {
			g.nextListAt += interval
			g.recordList(uint64(time.Now().UnixMilli()))
		})
	}
}
