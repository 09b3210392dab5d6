package driver

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/testnet/report"
)

// watch is one key that a peer watches until it stops.
type watch struct {
	operation *operation
	// latest is the last answer that the watch delivered, or nil.
	latest *Reply
	// failedAt is the time of the first error after that answer, or zero.
	failedAt time.Duration
}

// startWatches makes p watch distinct keys of each kind, which are chosen uniformly, like contacts.
func (d *driver) startWatches(p *process) {
	for kind := range d.catalogs {
		var ranks []int
		keyCount := d.catalogs[kind].size()
		for len(ranks) < min(d.scenario.Records.Kinds[kind].WatchesPerPeer, keyCount) {
			if rank := d.random.IntN(keyCount); !slices.Contains(ranks, rank) {
				ranks = append(ranks, rank)
				d.startWatch(p, d.getKey(kind, rank))
			}
		}
	}
}

// startWatch records each delivery as a lookup that began with the watch.
func (d *driver) startWatch(p *process, k *key) {
	o := &operation{client: p, keys: []*key{k}, start: d.backend.Now()}
	w := &watch{operation: o}
	o.onDelivery = func(reply *Reply) {
		d.recordLookup(o, reply, false)
		if !reply.isAnswer() {
			w.failedAt = cmp.Or(w.failedAt, d.backend.Now())
			d.measured.CountError(false, "watch: "+reply.Error)
			return
		}
		if isUpdate := w.latest != nil && reply.hasRecord() && !slices.Equal(reply.Versions, w.latest.Versions); isUpdate && reply.Versions[0] == k.lastSent {
			d.measured.Operations = append(d.measured.Operations, report.Operation{
				Start: k.lastWriteStart - d.origin, Latency: d.backend.Now() - k.lastWriteStart, Succeeded: true,
				Tags: report.TagWatch | d.getKeyTags(k),
			})
		}
		w.latest, w.failedAt = reply, 0
	}
	d.registerOperation(o)
	o.clientName, p.watches = fmt.Sprintf("%s/watch%d", o.clientName, len(p.watches)), append(p.watches, w)
	d.backend.Send(p.spec.ID, Request{ID: o.id, Action: ActionWatch, Key: k.position})
}

// auditWatches records the state of each watch as a lookup that began expect.max_watch_delay_s ago.
// A watch that has reported an error claims no state, and is unanswered if that is as long ago.
func (d *driver) auditWatches() {
	if d.scenario.Expect.MaxWatchDelay == 0 {
		return
	}
	start := d.backend.Now() - d.scenario.Expect.MaxWatchDelay
	for _, p := range d.clients {
		for _, w := range p.watches {
			lookup := *w.operation
			lookup.start = start
			switch {
			case max(w.operation.start, w.failedAt) > start:
			case w.failedAt > 0:
				d.recordLookup(&lookup, nil, false)
			default:
				d.recordLookup(&lookup, w.latest, false)
			}
		}
	}
}
