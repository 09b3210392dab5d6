package simulate

import (
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/testnet/footprint"
	"pollen.example/pollen/internal/testnet/world"
)

// stateSampleCount is about the number of peers whose state is measured.
const stateSampleCount = 250

// Send implements world.Backend.
func (b *Backend) Send(id world.ProcessID, request world.Request) {
	b.withProcess(id, func(p *process) {
		observe := b.observeRequest(request)
		deliver := func(reply world.Reply) {
			p.lane.post(b.driver, p.lane.Now(), func() {
				observe(reply)
				b.listener.OnReply(id, reply)
			})
		}
		p.host.After(0, func() {
			if p.agent == nil { // The supervisor answers only status requests.
				deliver(world.Reply{ID: request.ID, Status: &world.Status{Link: p.link.Stats()}})
				return
			}
			p.agent.Handle(request, func(reply world.Reply) {
				if reply.Status != nil {
					isSampled := int(id)%max(1, b.setup.Scenario.PeerCount()/stateSampleCount) == 0
					p.completeStatus(reply.Status, request.MeasureResources && isSampled)
				}
				deliver(reply)
			})
		})
	})
}

func (p *process) completeStatus(status *world.Status, measureState bool) {
	status.Link = p.link.Stats()
	if measureState {
		status.State = footprint.Measure(p.peer.Node)
	}
	if p.peer.Colluder != nil {
		status.AttackActions = p.peer.Colluder.Counts()
	}
}

// observeRequest returns the function that passes the replies to request to the monitor.
func (b *Backend) observeRequest(request world.Request) func(world.Reply) {
	switch request.Action {
	case world.ActionGet:
		checkResult := b.monitor.BeginRead(request.Key)
		return func(reply world.Reply) {
			switch reply.Outcome {
			case world.OutcomeNotFound:
				checkResult(record.Version{})
			case world.OutcomeOK:
				checkResult(convertVersion(reply.Versions[0]))
			default:
			}
		}
	case world.ActionPut, world.ActionPreload:
		return b.observeWrite(request.Drafts)
	default:
		return func(world.Reply) {}
	}
}

func (b *Backend) observeWrite(drafts []world.Draft) func(world.Reply) {
	var attempted []world.Version
	return func(reply world.Reply) {
		if len(reply.Versions) > 0 {
			attempted = reply.Versions
		}
		if reply.Outcome != world.OutcomeOK {
			return
		}
		for index, version := range attempted {
			draft := drafts[index]
			b.monitor.RecordSaved(record.DeriveKey(b.getOwnerID(draft.Owner), draft.Name), convertVersion(version))
		}
	}
}

func (b *Backend) getOwnerID(owner int) identity.ID {
	if _, isKnown := b.ownerIDs[owner]; !isKnown {
		b.ownerIDs[owner] = world.DeriveOwnerKey(b.setup.Scenario.Seed, owner).ID()
	}
	return b.ownerIDs[owner]
}

func convertVersion(version world.Version) record.Version {
	return record.Version{Sequence: version.Sequence, Hash: [16]byte(version.Hash[:16])}
}
