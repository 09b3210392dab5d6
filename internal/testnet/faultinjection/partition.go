package faultinjection

import (
	"slices"

	"pollen.example/pollen/internal/format/ring"
)

// shrinkDelay is the longest time from the failed invitations of a group to its smaller configuration.
const shrinkDelay = 5 * heartbeat

// maxBridgeCount is the number of honest peers that can reach both sides of a divided group.
const maxBridgeCount = 2

// divideGroup cuts a group about in half, for long enough that each side plans a recovery. The cut may be
// one-way, and colluders and a few honest peers may reach both sides.
func (r *run) divideGroup() bool {
	configs := r.monitor.ListCurrent()
	if len(configs) == 0 {
		return false
	}
	config, inside := pickRandom(r.random, configs...), endpointSet(r.random.Uint64())
	members, bridges := r.pickHonestMembers(config, config.Size()), r.listColluderEndpoints()&endpointSet(r.random.Uint64())
	bridgeCount := r.random.IntN(maxBridgeCount + 1)
	for rank, m := range members {
		inside = inside.Without(m.index)
		if rank < bridgeCount {
			bridges = bridges.With(m.index)
		} else if rank%2 == 0 {
			inside = inside.With(m.index)
		}
	}
	r.repairAfter(maxFaultLength+r.drawDuration(maxFaultLength), r.addPartition(inside, bridges))
	return true
}

// partitionNetwork cuts random endpoints off. Colluders may bridge.
func (r *run) partitionNetwork() bool {
	inside := endpointSet(r.random.Uint64() & pickRandom(r.random, r.random.Uint64(), uint64(allEndpoints)))
	r.repairLater(r.addPartition(inside, pickRandom(r.random, 0, r.listColluderEndpoints())))
	return true
}

// addPartition cuts inside off in one direction or both, except for bridges, until repair is called.
func (r *run) addPartition(inside, bridges endpointSet) (repair func()) {
	inside, outside := inside&^bridges, ^inside&^bridges
	outbound, inbound := &partition{inside, outside}, &partition{outside, inside}
	cuts := pickRandom(r.random, []*partition{outbound}, []*partition{inbound}, []*partition{outbound, inbound}, []*partition{outbound, inbound})
	r.partitions = append(r.partitions, cuts...)
	return func() {
		r.partitions = slices.DeleteFunc(r.partitions, func(p *partition) bool { return slices.Contains(cuts, p) })
		for _, p := range cuts {
			r.healedAt[p] = r.network.Now()
		}
	}
}

// wereSeparated reports whether a partition has dropped the datagrams between two endpoints, in either direction, within shrinkDelay.
func (r *run) wereSeparated(a, b int) bool {
	recent := slices.Clone(r.partitions)
	for p, healedAt := range r.healedAt {
		if r.network.Now()-healedAt <= shrinkDelay {
			recent = append(recent, p)
		}
	}
	return slices.ContainsFunc(recent, func(p *partition) bool { return p.drops(a, b) || p.drops(b, a) })
}

// areOtherPeersCutOff reports whether partitions separate every settled peer outside config from the product's supervisor,
// and from at least half of the honest members. Neither can tell such peers from departed ones.
func (r *run) areOtherPeersCutOff(config *ring.Config) bool {
	isMember := func(m *machine) bool { return config.FindSlot(m.id) >= 0 }
	members := slices.DeleteFunc(slices.Clone(r.machines), func(m *machine) bool { return !isMember(m) || m.isColluder })
	others := slices.DeleteFunc(r.listStable(), isMember)
	isReachable := func(other *machine) bool {
		reaching := slices.DeleteFunc(slices.Clone(members), func(m *machine) bool { return r.wereSeparated(m.index, other.index) })
		isSeparated := func(p *productSupervisor) bool { return r.wereSeparated(p.index, other.index) }
		return !slices.ContainsFunc(r.products, isSeparated) || 2*len(reaching) > len(members)
	}
	return r.hasProductSupervisor && len(others) > 0 && !slices.ContainsFunc(others, isReachable)
}

func (r *run) listColluderEndpoints() (colluders endpointSet) {
	for _, m := range r.machines {
		if m.isColluder {
			colluders = colluders.With(m.index)
		}
	}
	return colluders
}
