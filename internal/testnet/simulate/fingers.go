package simulate

import (
	"pollen.example/pollen/internal/format/directory"
	"pollen.example/pollen/internal/format/ring"
)

// seedFingers gives each running peer of a ring with one page the routes that its first searches would find. Peers
// build the directory of a larger ring themselves. It returns false until the supervisor has created the ring.
func (b *Backend) seedFingers() (isDone bool) {
	depth, proofs := b.setup.Network.GenesisDepth, b.supervisor.Proofs()
	if len(proofs) < 1<<depth {
		return false
	}
	if !directory.Layout(depth).HasOnePage() {
		return true
	}
	b.forEachProcess(func(p *process) {
		if p.peer == nil {
			return
		}
		p.host.After(0, func() {
			for _, proof := range proofs {
				if proof.Base.FindSlot(p.peer.ID()) < 0 {
					// The copy is for sharedData, which writes to a peer's configurations.
					p.peer.Node.Router.Add(&ring.Proof{Base: new(*proof.Base), Signature: proof.Signature})
				}
			}
		})
	})
	return true
}
