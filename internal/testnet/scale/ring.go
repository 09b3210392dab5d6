package scale

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// heartbeatValidity is how long one round of heartbeats keeps the paths of a group open.
const heartbeatValidity = 15 * time.Second

// history holds the configurations of one group. It is generated when it is needed.
type history struct {
	study   *study
	prefix  keyspace.Prefix
	members []*peer
	// epochs is indexed by Config.Epoch.
	epochs           []epoch
	nextListAt       time.Duration
	rotationCursor   int
	heartbeatsSentAt time.Duration
	// isLive means that the members run the membership protocol, which adds the epochs.
	isLive bool
}

type epoch struct {
	startedAt time.Duration
	proof     *ring.Proof
}

// getGroup returns the group of key, brought up to date.
func (s *study) getGroup(key keyspace.Key) *history {
	prefix := key.Prefix(s.network.GenesisDepth)
	g := s.groups[prefix]
	if g == nil {
		g = &history{study: s, prefix: prefix, heartbeatsSentAt: -heartbeatValidity}
		g.nextListAt = s.drawDuration(s.network.Timing.ListInterval) - maxRouteAge
		s.groups[prefix] = g
		for range s.network.GroupSize {
			g.members = append(g.members, s.addMember(g, -maxRouteAge))
		}
		g.addEpoch(-maxRouteAge)
	}
	g.advance()
	return g
}

// advance replaces the members that have left and those whose term has ended.
func (g *history) advance() {
	for !g.isLive {
		first := slices.MinFunc(g.members, func(a, b *peer) int { return cmp.Compare(a.leavesAt, b.leavesAt) })
		at := min(first.leavesAt, g.nextListAt)
		switch {
		case at > g.study.clock.Now():
			return
		case at == first.leavesAt:
			g.members[slices.Index(g.members, first)] = g.study.addMember(g, at)
		default:
			g.nextListAt += g.study.network.Timing.ListInterval
			for range max(1, len(g.members)/ring.ListsPerTerm) {
				g.members[g.rotationCursor] = g.study.addMember(g, at)
				g.rotationCursor = (g.rotationCursor + 1) % len(g.members)
			}
		}
		g.addEpoch(at)
	}
}

func (g *history) addEpoch(at time.Duration) {
	config := &ring.Config{Ref: ring.Ref{Prefix: g.prefix, Epoch: uint64(len(g.epochs))}, NetworkID: g.study.network.ID}
	config.RotationCursor = uint8(g.rotationCursor)
	config.ListNumber = uint64(g.study.clock.WallTime().Add(at - g.study.clock.Now()).UnixMilli())
	if len(g.epochs) > 0 {
		config.Origin, config.Predecessors = ring.OriginChange, []ring.Hash{g.getProof(0).Config().Hash()}
	}
	for _, p := range g.members {
		config.Members = append(config.Members, p.Member)
	}
	g.epochs = append(g.epochs, epoch{at, ring.Countersign(g.study.supervisorKey, config)})
}

// getProof returns the route that was current age ago. age is at most maxRouteAge.
func (g *history) getProof(age time.Duration) *ring.Proof {
	index := len(g.epochs) - 1
	for g.epochs[index].startedAt > g.study.clock.Now()-age {
		index--
	}
	return g.epochs[index].proof
}

// sendHeartbeats creates the links and NAT mappings that regular heartbeats would have kept.
func (g *history) sendHeartbeats() {
	s := g.study
	if s.clock.Now()-g.heartbeatsSentAt < heartbeatValidity {
		return
	}
	g.heartbeatsSentAt = s.clock.Now()
	for _, p := range g.members {
		g.sendMemberHeartbeats(p)
	}
}

func (g *history) sendMemberHeartbeats(p *peer) {
	config := g.getProof(0).Config()
	g.study.charge(nil, func() {
		p.ensureRunning()
		for slot := range config.Monitors().All() {
			if g.members[slot] != p {
				p.node.Transport.Send(config.Contact(slot), &message.Heartbeat{})
			}
		}
	})
}
