package simulate

import (
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/driver"
	"pollen.example/pollen/internal/testnet/footprint"
)

// stateSampleCount is about the number of peers whose state is measured.
const stateSampleCount = 250

// Send implements driver.Backend.
func (b *Backend) Send(id driver.ProcessID, request driver.Request) {
	b.withProcess(id, func(p *process) {
		observe := b.observeRequest(request)
		deliver := func(reply driver.Reply) {
			p.lane.post(b.driver, p.lane.Now(), func() {
				observe(reply)
				b.listener.OnReply(id, reply)
			})
		}
		p.host.After(0, func() {
			if p.agent == nil { // The supervisor answers only status requests.
				deliver(driver.Reply{ID: request.ID, Status: &driver.Status{Link: p.link.Stats()}})
				return
			}
			p.agent.Handle(request, func(reply driver.Reply) {
				if reply.Status != nil {
					isSampled := int(id)%max(1, b.setup.Scenario.PeerCount()/stateSampleCount) == 0
					p.completeStatus(reply.Status, request.MeasureResources && isSampled)
				}
				deliver(reply)
			})
		})
	})
}

func (p *process) completeStatus(status *driver.Status, measureState bool) {
	status.Link = p.link.Stats()
	if measureState {
		status.State = footprint.Measure(p.peer.Node)
	}
	if p.peer.Colluder != nil {
		status.AttackActions = p.peer.Colluder.Counts()
	}
}

// observeRequest returns the function that passes the replies to request to the monitor.
func (b *Backend) observeRequest(request driver.Request) func(driver.Reply) {
	switch request.Action {
	case driver.ActionGet:
		checkResult := b.monitor.BeginRead(request.Key)
		return func(reply driver.Reply) {
			switch reply.Outcome {
			case driver.OutcomeNotFound:
				checkResult(record.Version{})
			case driver.OutcomeOK, driver.OutcomeDeleted, driver.OutcomeExpired:
				checkResult(convertVersion(reply.Versions[0]))
			default:
			}
		}
	case driver.ActionPut, driver.ActionPreload:
		return b.observeWrite(request.Drafts)
	default:
		return func(driver.Reply) {}
	}
}

func (b *Backend) observeWrite(drafts []driver.Draft) func(driver.Reply) {
	var attempted []driver.Version
	return func(reply driver.Reply) {
		if len(reply.Versions) > 0 {
			attempted = reply.Versions
		}
		if reply.Outcome != driver.OutcomeOK {
			return
		}
		for index, version := range attempted {
			b.monitor.RecordSaved(drafts[index].Key, convertVersion(version))
		}
	}
}

func convertVersion(version driver.Version) record.Version {
	return record.Version{Sequence: version.Sequence, Hash: [16]byte(version.Hash[:16])}
}
