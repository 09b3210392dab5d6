package faultinjection

import "slices"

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
		if inside = inside.Without(m.index); rank < bridgeCount {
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
	}
}

func (r *run) listColluderEndpoints() (colluders endpointSet) {
	for _, m := range r.machines {
		if m.isColluder {
			colluders = colluders.With(m.index)
		}
	}
	return colluders
}
