package lookup

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/watch"
)

// GetCached returns the newest record of key that the client has read or saved, or nil. It may be outdated.
func (c *Client) GetCached(key keyspace.Key) *record.Record { return c.cache.getRecord(key) }

// WriteInbox saves control and records, which belong to one inbox and need no promises. Each query includes control, so
// that no member judges by an older one. If the members' control record excludes a record, the error wraps record.ErrInvalid.
func (c *Client) WriteInbox(control *record.Record, records []*record.Record, timeout time.Duration, onDone func(error)) env.Cancel {
	deadline := c.computeDeadline(timeout)
	var cancelStep env.Cancel
	var releaseWindow func(succeeded bool)
	var writeBatch func(remaining []*record.Record)
	isSent := false
	writeBatch = func(remaining []*record.Record) {
		batch := slices.Concat([]*record.Record{control}, remaining[:min(len(remaining), message.MaxBatchRecords)])
		count, size := countFitting(batch, keyspace.Prefix{})
		r := &round{client: c, onSend: func() { isSent = true }}
		r.write = message.Write{Records: batch[:count], WriteTerms: message.WriteTerms{AllowsNewer: true}}
		r.onDone = func(result roundResult) {
			cancelStep()
			releaseWindow(result.err == nil)
			switch {
			case errors.Is(result.err, errEarlierEra):
				onDone(fmt.Errorf("%w: range %s has begun a new era", record.ErrInvalid, result.config.Prefix))
			case result.err != nil:
				onDone(addOutcome(result.err, isSent))
			case count <= len(remaining):
				writeBatch(remaining[count-1:])
			default:
				c.rememberSaved(control)
				if route := c.router.FindRoute(control.Key()); route != nil && len(records) > 0 {
					watch.AnnounceStored(c.transport, route, control, 0)
				}
				onDone(nil)
			}
		}
		cancelStep = c.env.After(deadline-c.env.Now(), func() { r.onDone(roundResult{err: newQueueTimeoutError(control.Key())}) })
		releaseWindow = c.writes.Enqueue(control, control.Key(), size, deadline, func(err error) {
			if err != nil {
				r.onDone(roundResult{err: err})
				return
			}
			cancelStep()
			r.start(deadline)
			cancelStep = r.stop
		})
	}
	writeBatch(records)
	return func() {
		cancelStep()
		releaseWindow(false)
	}
}
