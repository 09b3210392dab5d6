package collection

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/tracing"
)

// requestSupplies asks for the route and the records while the round runs: first the entry that has answered first, and then
// two at a time. Such an entry has verified the address of the client, so the requests need no padding.
func (d *delegation) requestSupplies() {
	if d.supplyWait.IsPending() {
		return
	}
	for _, e := range d.entries {
		e.hasWithheld = e.supplyCount > 0 && e.isMember && d.needsRoute(e) && d.collector.router.FindRoute(d.request.Keys[0]) == nil
	}
	sources := slices.DeleteFunc(slices.Clone(d.entries), func(e *entryExchange) bool {
		// An entry that has delivered since may have lost the first request.
		mayAsk := e.supplyCount == 0 || e.supplyCount == 1 && e.unverified != nil
		return !e.isMember || !mayAsk || !d.needsRoute(e) && !d.needsRecords(e)
	})
	slices.SortStableFunc(sources, func(a, b *entryExchange) int {
		return cmp.Or(cmp.Compare(a.supplyCount, b.supplyCount), cmp.Compare(a.answeredAt, b.answeredAt))
	})
	count := 2
	if d.supplyWait == nil || d.isHeld() || d.collector.transport.GetLoadDelay() > rpc.TimeoutMargin {
		count = 1
	}
	sources = sources[:min(count, len(sources))]
	if len(sources) == 0 {
		return
	}
	d.supplyWait = d.hedger.Add(d.estimateReplyTime(sources[len(sources)-1]))
	for _, e := range sources {
		if e.supplyCount++; d.needsRoute(e) {
			d.requestRoute(e, new(e.ref))
		}
		if d.needsRecords(e) {
			d.askEntry(e, true)
		}
	}
}

// isHeld reports whether the read probably waits for its round, which leaves the time to ask two entries in turn.
func (d *delegation) isHeld() bool {
	withheldCount := 0
	for _, e := range d.entries {
		if e.resultCount > 0 {
			return false
		}
		if e.hasWithheld {
			withheldCount++
		}
	}
	return d.findLowestHold() > 0 && withheldCount < 2
}

func (d *delegation) findLowestHold() time.Duration {
	lowest := message.MaxHold
	for _, e := range d.entries {
		if e.isMember {
			lowest = min(lowest, e.hold)
		}
	}
	return lowest
}

// needsRoute reports whether e has named a configuration that is worth fetching.
func (d *delegation) needsRoute(e *entryExchange) bool {
	router := d.collector.router
	cached := router.FindRoute(d.request.Keys[0])
	return router.FindRef(e.ref) == nil && (cached == nil || e.unverified != nil || e.ref.Compare(cached.Config.Ref) > 0)
}

func (d *delegation) mayRequestRecords() bool {
	first := d.calls[0]
	return first.buildRead().NeedsValue && (first.target == nil || !first.postponesValue())
}

// needsRecords reports whether e offers records, and no entry has sent a valid one. If that is outdated, the votes will show it.
func (d *delegation) needsRecords(e *entryExchange) bool {
	if !e.hasNewer || e.supplyCount > 1 || !d.mayRequestRecords() || d.verified != 0 {
		return false
	}
	for index, call := range d.calls {
		if call.IsDone() || len(call.delegate.records) > 0 || call.buildRead().Known != d.request.Known[index] {
			return false
		}
	}
	return true
}

func (d *delegation) requestRoute(e *entryExchange, exact *ring.Ref) {
	d.calls[0].Trace.Emit(tracing.Route, e.ID, "request the configuration")
	wait := d.supplyWait
	d.collector.router.Fetch(e.Contact, d.request.Keys[0], exact, func(found *routing.Route, _ error) {
		if found == nil || !d.needsRecords(e) {
			wait.End()
		}
		d.advance()
	})
}

// addRecords passes the unverified records of an acknowledgement to the calls.
func (d *delegation) addRecords(e *entryExchange, ack *message.ReadAck) {
	for index, attached := range ack.Records[:min(len(ack.Records), len(d.calls))] {
		if call := d.calls[index]; attached != nil && !call.IsDone() {
			call.addRecord(e.ID, attached)
		}
	}
}
