package registrationload

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	announcerCount      = 2
	announcementTimeout = 2 * time.Second
	// heartbeatsPerEpoch is the time in which a group detects and batches failures.
	heartbeatsPerEpoch = 3
)

// group emulates what the supervisors see of a group: certified epochs and their announcements.
type group struct {
	shard   *shard
	proof   *ring.Proof
	members []*peer
	// listedAt is when the list with listNumber arrived.
	listNumber uint64
	listedAt   time.Time
	// nextListAt is zero until an emulated supervisor has scheduled a list.
	nextListAt time.Duration
}

func (s *shard) addGroup(prefix keyspace.Prefix, supervisorKey *identity.Key) {
	g := &group{shard: s, members: make([]*peer, ring.MaxGroupSize)}
	config := &ring.Config{Ref: ring.Ref{Prefix: prefix, Epoch: 2}, NetworkID: s.network.ID, Origin: ring.OriginChange, Predecessors: []ring.Hash{{}}}
	for slot := range g.members {
		config.Members = append(config.Members, g.fillSlot(slot))
	}
	g.proof, s.groups[prefix.Bits] = ring.Countersign(supervisorKey, config), g
	interval := heartbeatsPerEpoch * s.network.Timing.Heartbeat
	s.host.After(s.drawDelay(interval), func() { env.Repeat(s.host, interval, g.checkProgress) })
}

func (s *shard) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(s.host.Random().Int64N(int64(limit)))
}

func (g *group) fillSlot(slot int) ring.Member {
	for {
		if p := g.shard.online[g.shard.host.Random().IntN(len(g.shard.online))]; !slices.Contains(g.members, p) {
			g.members[slot], p.groups = p, append(p.groups, g)
			return p.getContact().ToMember()
		}
	}
}

func (g *group) isChangeDue() bool {
	return g.listNumber > g.proof.Config().ListNumber || slices.ContainsFunc(g.members, func(p *peer) bool { return p.hasCrashed })
}

func (g *group) checkProgress() {
	if g.hasRemoteSigner() {
		g.checkRemotely()
		return
	}
	if g.isChangeDue() {
		g.changeEpoch()
	}
	if len(g.proof.Steps) == 0 {
		return
	}
	for range announcerCount {
		supervisors := slices.DeleteFunc(g.shard.network.RankSigners(g.proof.Config().Prefix), g.shard.isEmulated)
		g.announce(g.members[g.shard.host.Random().IntN(len(g.members))], supervisors)
	}
}

// announce tries supervisors in turn, as a real member does.
func (g *group) announce(member *peer, supervisors []ring.Contact) {
	if len(supervisors) == 0 {
		return
	}
	announcement, options := &message.Announcement{Proof: g.proof, ListNumber: g.listNumber}, rpc.CallOptions{Timeout: announcementTimeout}
	rpc.Call(member.openEndpoint(), supervisors[0], announcement, options, func(assignment *message.Assignment, err error) {
		remaining := supervisors[1:]
		if err == nil {
			g.shard.acceptAssignment(assignment)
			remaining = slices.DeleteFunc(remaining, func(next ring.Contact) bool { return assignment.Signer == nil || next.ID != *assignment.Signer })
		}
		g.announce(member, remaining)
	})
}

// draftSuccessor returns a configuration with the latest list and without the members that have crashed or whose term has ended.
func (g *group) draftSuccessor() *ring.Config {
	previous := g.proof.Config()
	config, previousHash := *previous, previous.Hash()
	config.Epoch, config.Predecessors, config.Members = previous.Epoch+1, []ring.Hash{previousHash}, slices.Clone(previous.Members)
	hasNewList := g.listNumber > config.ListNumber
	if hasNewList {
		config.ListNumber, config.ReplacementCount = g.listNumber, 0
	}
	for slot, p := range slices.Clone(g.members) {
		if p.hasCrashed || hasNewList && g.shard.host.Random().IntN(ring.ListsPerTerm) == 0 {
			p.groups = slices.DeleteFunc(p.groups, func(other *group) bool { return other == g })
			config.Members[slot] = g.fillSlot(slot)
		}
		if p.hasCrashed {
			config.ReplacementCount++
		}
	}
	return &config
}

func (g *group) changeEpoch() {
	previous, signers := g.proof.Config(), slices.Clone(g.members)
	config, previousHash := g.draftSuccessor(), previous.Hash()
	decision := &ring.Certificate{Claim: ring.Claim{Kind: ring.ClaimPrecommit, Subject: config.Hash()}}
	for slot, p := range signers[:previous.Quorum()] {
		decision.Signers = decision.Signers.With(slot)
		decision.Signatures = append(decision.Signatures, ring.SignStatement(p.key, previousHash, slot, decision.Claim).Signature)
	}
	g.proof = g.proof.Extend(ring.Step{Config: config, Certificate: decision})
}

func (s *shard) acceptAssignment(assignment *message.Assignment) {
	g := s.groups[assignment.Proof.Base.Prefix.Bits]
	if assignment.Proof.Base.Ref == g.proof.Config().Ref {
		g.proof = assignment.Proof
	}
	if assignment.List != nil && assignment.List.Number > g.listNumber {
		g.recordList(assignment.List.Number)
	}
}

func (g *group) recordList(number uint64) {
	if !g.listedAt.IsZero() {
		g.shard.traffic.maxListGap = max(g.shard.traffic.maxListGap, time.Since(g.listedAt))
	}
	g.listNumber, g.listedAt = number, time.Now()
}
