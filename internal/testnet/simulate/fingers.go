package simulate

import (
	"slices"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/routing"
)

// seedFingers gives each running peer the routes that its first finger searches would find. It
// does nothing and returns false until the supervisor has created the ring.
func (b *Backend) seedFingers() (isDone bool) {
	depth, proofs := b.setup.Network.GenesisDepth, b.supervisor.Proofs()
	if len(proofs) < 1<<depth {
		return false
	}
	byPrefix, ownPrefixes := map[keyspace.Prefix]*ring.Proof{}, map[identity.ID][]keyspace.Prefix{}
	for _, proof := range proofs {
		byPrefix[proof.Base.Prefix] = proof
		for _, member := range proof.Base.Members {
			ownPrefixes[member.ID] = append(ownPrefixes[member.ID], proof.Base.Prefix)
		}
	}
	b.forEachProcess(func(p *process) {
		if p.peer == nil {
			return
		}
		p.host.After(0, func() {
			own := ownPrefixes[p.peer.ID()]
			// A peer searches as one without a slot until its groups are active.
			for _, key := range append(routing.ListFingerKeys(p.peer.ID(), nil), routing.ListFingerKeys(p.peer.ID(), own)...) {
				if prefix := key.Prefix(depth); !slices.Contains(own, prefix) {
					// The copy is for sharedData, which writes to a peer's configurations.
					p.peer.Node.Router.Add(&ring.Proof{Base: new(*byPrefix[prefix].Base), Signature: byPrefix[prefix].Signature})
				}
			}
		})
	})
	return true
}
