package lookup

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/watch"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
)

// GetCached returns the newest record of key that the client has read or saved, if any. It may be outdated.
func (c *Client) GetCached(key keyspace.Key) GetResult {
	era := max(c.findEra(key), c.cache.getEra(key))
	return GetResult{Record: c.cache.getRecord(key, era), Era: era}
}

// parallelBatchCount limits the batches of one WriteInbox in the write queue, where the owner's other writes wait behind them.
const parallelBatchCount = 6

// inboxWrite is the operation of WriteInbox.
type inboxWrite struct {
	client   *Client
	control  *record.Record
	era      uint16
	unsent   []*record.Record
	deadline transferDeadline
	onDone   func(error)
	running  []*inboxBatch
	isSent   bool
}

// inboxBatch is one query of an inboxWrite.
type inboxBatch struct {
	cancelStep    env.Cancel
	releaseWindow func(succeeded bool)
}

// WriteInbox saves control and records, which belong to one inbox. Without records, control may be an announcement.
// Each query includes control, so
// that no member judges by an older one. If the members' control record excludes a record, the error wraps record.ErrInvalid.
// So it does if the range has left era, in which the caller has read the inbox.
func (c *Client) WriteInbox(control *record.Record, era uint16, records []*record.Record, timeout time.Duration, onDone func(error)) env.Cancel {
	w := &inboxWrite{client: c, control: control, era: era, unsent: records, deadline: c.newTransferDeadline(timeout)}
	w.onDone = func(err error) {
		if err == nil {
			c.rememberSaved(control)
		}
		if route := c.router.FindRoute(control.Key()); err == nil && route != nil && len(records) > 0 {
			watch.AnnounceStored(c.transport, route, control, 0)
		}
		onDone(err)
	}
	w.startBatch()
	for len(w.unsent) > 0 && len(w.running) < parallelBatchCount {
		w.startBatch()
	}
	return w.stop
}

func (w *inboxWrite) stop() {
	for _, b := range w.running {
		b.cancelStep()
		b.releaseWindow(false)
	}
	w.running = nil
}

func (w *inboxWrite) startBatch() {
	c, key, b := w.client, w.control.Key(), new(inboxBatch)
	records := slices.Concat([]*record.Record{w.control}, w.unsent[:min(len(w.unsent), message.MaxBatchRecords)])
	count, size := countFitting(records, keyspace.Prefix{}, maxQuerySize, estimateSize)
	w.unsent, w.running = w.unsent[count-1:], append(w.running, b)
	r := &round{client: c, readEra: w.era, onSend: func() { w.isSent = true }, onDone: func(result roundResult) { w.finishBatch(b, result) }}
	r.write = message.Write{Records: records[:count], WriteTerms: message.WriteTerms{AllowsNewer: true}}
	b.cancelStep = c.env.After(w.deadline.at-c.env.Now(), func() { r.onDone(roundResult{err: newQueueTimeoutError(key)}) })
	b.releaseWindow = c.writes.Enqueue(w.control, key, size, w.deadline.at, func(err error) {
		if err != nil {
			r.onDone(roundResult{err: err})
			return
		}
		b.cancelStep()
		b.cancelStep = r.stop
		r.start(w.deadline.at)
	})
}

func (w *inboxWrite) finishBatch(b *inboxBatch, result roundResult) {
	b.cancelStep()
	b.releaseWindow(result.err == nil)
	w.running = slices.DeleteFunc(w.running, func(other *inboxBatch) bool { return other == b })
	switch {
	case errors.Is(result.err, errEarlierEra):
		w.stop()
		w.onDone(AddOutcome(fmt.Errorf("%w: range %s has begun a new era", record.ErrInvalid, result.config.Prefix), w.isSent))
	case result.err != nil:
		w.stop()
		w.onDone(AddOutcome(result.err, w.isSent))
	case len(w.unsent) > 0:
		w.deadline.noteProgress()
		w.startBatch()
	case len(w.running) == 0:
		w.onDone(nil)
	}
}
