package lookup

import (
	"time"

	"pollen.example/pollen/internal/client/collection"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
)

// quorumProbe is a read that needs any votes of a quorum, and no value. It precedes the prepares to a range in which
// reads fail or are paused. The members then admit no larger share of the writes than of the reads, and a write that
// they refuse stores nothing.
type quorumProbe struct {
	call   *collection.Call
	onDone func(error)
}

// probeQuorum passes nil to onDone once a quorum has answered a read of key.
func (c *Client) probeQuorum(key keyspace.Key, deadline time.Duration, onDone func(error)) *collection.Call {
	p := &quorumProbe{onDone: onDone}
	p.call = c.collector.NewCall(p, key, deadline, nil)
	p.call.FailAtDeadline(onDone)
	p.call.StartBehindReads()
	return p.call
}

func (*quorumProbe) AcceptRoute(*routing.Route) {}

// BuildQuery asks for the clock, because members never refer such a read of a hot key to an aggregator.
func (p *quorumProbe) BuildQuery(header message.QueryHeader, _ bool) message.Query {
	return &message.Read{QueryHeader: header, Key: p.call.Key, Deadline: message.DeadlineNow}
}

func (*quorumProbe) AddRecord(identity.ID, *record.Record) {}

func (p *quorumProbe) Evaluate() bool {
	for _, t := range p.call.ListTallies() {
		if t.IsQuorum(t.Voted()) {
			p.call.Succeed(t)
			p.onDone(nil)
			break
		}
	}
	return false
}

func (*quorumProbe) ListUseful(t *collection.Tally) ring.Slots { return t.Voted() }
