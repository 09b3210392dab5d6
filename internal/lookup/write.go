package lookup

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/record"
)

// WriteOptions control one Write or Put.
type WriteOptions struct {
	// Timeout is the time after which the outcome is unknown. Zero selects DefaultTimeout.
	Timeout time.Duration
	// OnAttempt, if set, runs before each signed record is first sent.
	OnAttempt func(*record.Record)
}

// entry is a record to write.
type entry struct {
	record      *record.Record
	key         keyspace.Key
	isAttempted bool
}

// writeJob is one Write. It divides its records into batches as their routes become known.
type writeJob struct {
	*Client
	deadline  time.Duration
	onAttempt func(*record.Record)
	onDone    func(error)
	batches   []*batch
	err       error
}

// Write saves records, which are signed, and passes the first failure or nil to onDone. A failure
// does not stop the other records. Of several records of one key, only the newest is sent.
func (c *Client) Write(records []*record.Record, options WriteOptions, onDone func(error)) env.Cancel {
	entries, err := c.prepareEntries(records)
	if err != nil || len(entries) == 0 {
		return c.env.After(0, func() { onDone(err) })
	}
	// Writers start at different ranges, so that a bulk load spreads over all groups.
	offset := c.env.Random().IntN(len(entries))
	return c.startWrite(slices.Concat(entries[offset:], entries[:offset]), c.computeDeadline(options.Timeout), options.OnAttempt, onDone)
}

// prepareEntries verifies records and returns the newest of each key, in key order.
func (c *Client) prepareEntries(records []*record.Record) ([]entry, error) {
	entries := make([]entry, len(records))
	for index, r := range records {
		if r.Pruned {
			return nil, fmt.Errorf("record %d: %w: it is pruned", index, record.ErrInvalid)
		}
		if err := r.Verify(c.network.ID); err != nil {
			return nil, fmt.Errorf("record %d: %w", index, err)
		}
		entries[index] = entry{record: r, key: r.Key()}
	}
	slices.SortFunc(entries, func(a, b entry) int {
		if order := bytes.Compare(a.key[:], b.key[:]); order != 0 {
			return order
		}
		return b.record.Version().Compare(a.record.Version())
	})
	return slices.CompactFunc(entries, func(a, b entry) bool { return a.key == b.key }), nil
}

func (c *Client) startWrite(entries []entry, deadline time.Duration, onAttempt func(*record.Record), onDone func(error)) env.Cancel {
	job := &writeJob{Client: c, deadline: deadline, onAttempt: onAttempt, onDone: onDone}
	job.startBatch(entries)
	return func() {
		for _, b := range job.batches {
			b.stop()
		}
	}
}

// replaceBatch ends b with err, which may be nil, and starts a batch for each part.
func (j *writeJob) replaceBatch(b *batch, err error, parts ...[]entry) {
	b.stop()
	j.err = cmp.Or(j.err, err)
	j.batches = slices.DeleteFunc(j.batches, func(other *batch) bool { return other == b })
	for _, part := range parts {
		if len(part) > 0 {
			j.startBatch(part)
		}
	}
	if len(j.batches) == 0 {
		j.onDone(j.err)
	}
}
