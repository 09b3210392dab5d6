package routing

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/directory"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// batchInterval separates the batches of a burst, whose searches start one by one.
	batchInterval = 2 * time.Millisecond
	// burstEntryCount is the size of the rows for several keys.
	burstEntryCount = 4
	// rowUploadTime is what one such row takes at the default upload limit.
	rowUploadTime = 1500 * time.Microsecond
	// maxPaddedBatches limits the requests that spend upload to save a round trip.
	maxPaddedBatches = 2
)

// referralBatch is one message.ReferralRequest, with a callback for each target.
type referralBatch struct {
	to      hop
	request message.ReferralRequest
	onRows  []func(message.Row, error)
}

// referralQueue lets the searches of a burst share their requests to one referrer.
type referralQueue struct {
	router *Router
	// waiting holds the batches that have not left, and sentAt is when the previous ones did.
	waiting []*referralBatch
	sentAt  time.Duration
	// backlogs counts the rows that each referrer has yet to send.
	backlogs map[identity.ID]int
}

// requestRow passes the row of to that is closest to target, which may have no entries, to onRow. held is as in the request.
func (q *referralQueue) requestRow(to hop, target keyspace.Prefix, held *ring.Ref, onRow func(message.Row, error)) {
	e := q.router.env
	if len(q.waiting) == 0 {
		e.After(max(q.sentAt+batchInterval-e.Now(), 0), q.sendBatches)
	}
	index := slices.IndexFunc(q.waiting, func(b *referralBatch) bool {
		return b.to.ToMember() == to.ToMember() && len(b.onRows) < message.MaxReferralTargets && b.request.Held == nil && held == nil
	})
	if index < 0 {
		index, q.waiting = len(q.waiting), append(q.waiting, &referralBatch{to: to, request: message.ReferralRequest{Held: held}})
	}
	b := q.waiting[index]
	b.request.Targets, b.onRows = append(b.request.Targets, target), append(b.onRows, onRow)
	q.backlogs[to.ID]++
}

// estimateTimeout returns the time after which a row that is requested from the referrer now is overdue.
func (q *referralQueue) estimateTimeout(referrer ring.Contact) time.Duration {
	// A faulty peer can inflate its own round-trip time.
	delay := min(q.router.EstimateRTT(referrer), overload.MaxQueueDelay)
	if backlog := q.backlogs[referrer.ID]; backlog > 0 {
		// The reply waits for a challenge, and for the earlier ones.
		delay += delay + time.Duration(backlog)*rowUploadTime
	}
	return rpc.AddTimeoutMargin(delay) + 2*q.router.transport.GetQueueDelay()
}

func (q *referralQueue) sendBatches() {
	waiting := q.waiting
	q.waiting, q.sentAt = nil, q.router.env.Now()
	for _, b := range waiting {
		q.sendBatch(b, len(waiting) <= maxPaddedBatches && q.backlogs[b.to.ID] <= message.MaxReferralTargets)
	}
}

func (q *referralQueue) sendBatch(b *referralBatch, isPadded bool) {
	r, m := q.router, &b.request
	m.EntryCount = rowEntryCount
	if len(m.Targets) > message.MaxReferralTargets/2 {
		m.EntryCount = burstEntryCount
	}
	// The distances of a near referrer are better than incomplete ones.
	if r.location != 0 || r.EstimateRTT(b.to.Contact) > directory.DistanceStep {
		m.Distances = r.ranker.Distances
	}
	// Without cached routes there may be no other first peer, so a single request is retransmitted.
	isFirstChoice := b.to.index == 0 && isPadded
	options := rpc.CallOptions{Timeout: routeTimeout, Once: !isFirstChoice || len(r.table.routes) > 0, IsNamedByRequester: !isFirstChoice, SharesDatagram: !isPadded}
	if isPadded {
		options.ReplySize = len(m.Targets) * int(m.EntryCount) * entrySize
	}
	recordOutcome := r.chargeRequest(b.to.Contact)
	rpc.Call(r.transport, b.to.Contact, m, options, func(reply *message.Referral, err error) {
		recordOutcome(err == nil)
		r.ranker.AddOutcome(b.to.ID, err == nil)
		q.backlogs[b.to.ID] -= len(m.Targets)
		if q.backlogs[b.to.ID] == 0 {
			delete(q.backlogs, b.to.ID)
		}
		if err != nil {
			r.forgetBootstrapID(b.to.Contact)
			reply = new(message.Referral)
		}
		for index, target := range m.Targets {
			b.onRows[index](selectRow(reply.Rows, target, b.to.Contact), err)
		}
	})
}

// selectRow returns a copy of the row that is closest to target, without the entries that sender may not name.
func selectRow(rows []message.Row, target keyspace.Prefix, sender ring.Contact) message.Row {
	if len(rows) == 0 {
		return message.Row{}
	}
	row := slices.MaxFunc(rows, func(a, b message.Row) int {
		return cmp.Compare(directory.RankPrefix(a.Prefix, target), directory.RankPrefix(b.Prefix, target))
	})
	row.Entries = slices.DeleteFunc(slices.Clone(row.Entries), func(entry ring.Contact) bool { return !rpc.IsContactInScope(sender, entry) })
	return row
}
