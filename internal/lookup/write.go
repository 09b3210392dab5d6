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
	// Timeout limits the whole write. Zero selects DefaultTimeout.
	Timeout time.Duration
	// Lifetime, if positive, makes the record of a Put expire that long after the network time.
	Lifetime time.Duration
	// IsReserved says that ReserveSequence chose the sequence. A higher one is then that of a
	// concurrent write, which replaces this one without an error unless it is a revocation.
	IsReserved bool
	// RequiresLive says that the expiry stands for a lifetime. The only record of the write then fails
	// instead of being sent, or reported as saved, after its expiry. Lifetime implies it.
	RequiresLive bool
	// RequiresNewest makes a Write fail unsent if the client has read or sent a newer version. A failed write
	// with one could replace it later.
	RequiresNewest bool
	// CheckCancelled, if set, returns an error once the caller may have given up. A Put calls it after it has
	// chosen its sequence: one from after the failure could outrank the caller's later writes.
	CheckCancelled func() error
	// Condition, if set, gets the version that a Put would replace, and returns an error to refuse the Put. No
	// other Put with a Condition comes between that version and the write. A blob or revocation ignores it.
	Condition func(current GetResult) error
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
	client   *Client
	options  WriteOptions
	deadline time.Duration
	// isPut says that the caller holds the write window.
	isPut bool
	// isBallot says that the only record is a ballot. It must be the newest one unless IsReserved is set, and only quorum reads need to find it.
	isBallot bool
	// confirm, if set, runs when a quorum has the records, which count as stored only if it succeeds.
	confirm func(onDone func(error)) env.Cancel
	onDone  func(error)

	// timeSample is set if a record needs an expiry check.
	timeSample timeSample
	// expiring is the record whose expiry stands for a lifetime, once it has a route.
	expiring *record.Record

	batches []*batch
	// cancelStep cancels the query for the network time, confirm, or the result.
	cancelStep env.Cancel
	// effectCount is the number of sent records that may be or become the latest version.
	effectCount int
	err         error
}

// Write saves records, which are signed, and passes the first failure or nil to onDone. A failure
// does not stop the other records. Of several records of one key, only the newest is sent.
func (c *Client) Write(records []*record.Record, options WriteOptions, onDone func(error)) env.Cancel {
	entries, err := c.prepareEntries(records)
	for index := 0; err == nil && options.RequiresNewest && index < len(entries); index++ {
		err = c.checkNewest(entries[index])
	}
	if err != nil || len(entries) == 0 {
		return c.env.After(0, func() { onDone(err) })
	}
	job := &writeJob{client: c, options: options, deadline: c.computeDeadline(options.Timeout), onDone: onDone}
	for _, e := range entries {
		c.markReserved(e.key, e.record.Sequence)
	}
	// Writers start at different ranges, so that a bulk load spreads over all groups.
	offset := c.env.Random().IntN(len(entries))
	job.checkExpiryAndStart(slices.Concat(entries[offset:], entries[:offset]))
	return job.stop
}

func (c *Client) checkNewest(e entry) error {
	attempted := c.sent.attempted[newKeyInEra(e.key, e.record.Sequence)]
	switch known := max(c.cache.getMinVersion(e.key).Sequence, attempted.Sequence); {
	case known <= e.record.Sequence && attempted.Compare(e.record.Version()) <= 0:
		return nil
	case known == record.RevocationSequence:
		return errWriteRevoked
	default:
		return fmt.Errorf("%w: record %q has sequence %d, and a stored or failed write has %d", ErrSuperseded, e.record.Name, e.record.Sequence, known)
	}
}

// prepareEntries verifies records and returns the newest of each key, in key order.
func (c *Client) prepareEntries(records []*record.Record) ([]entry, error) {
	entries := make([]entry, len(records))
	for index, r := range records {
		if r.Pruned {
			return nil, fmt.Errorf("record %d: %w: it is pruned", index, record.ErrInvalid)
		}
		if err := r.VerifyAuthorship(c.network.ID); err != nil {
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

// checkExpiryAndStart sends entries, unless checkExpiry refuses one of them.
func (j *writeJob) checkExpiryAndStart(entries []entry) {
	c := j.client
	index := slices.IndexFunc(entries, func(e entry) bool { return c.needsExpiryCheck(e.record, j.options) })
	if index < 0 {
		j.startBatch(entries)
		return
	}
	j.cancelStep = c.expiryTimeQueries.awaitSample(entries[index].key, j.deadline, func(sample timeSample, err error) {
		j.timeSample = sample
		for index := 0; err == nil && !j.options.RequiresLive && index < len(entries); index++ {
			err = c.checkExpiry(entries[index].record, sample.time)
		}
		if err != nil {
			j.onDone(err)
			return
		}
		j.startBatch(entries)
	})
}

func (j *writeJob) requiresLive(r *record.Record) bool {
	return j.options.RequiresLive && r.ExpiresAt != 0
}

// expiresWithin reports whether the write has a lifetime that ends within delay.
func (j *writeJob) expiresWithin(delay time.Duration) bool {
	return j.expiring != nil && !isLiveAt(j.expiring, j.timeSample.extrapolate(j.client.readClocks()).Add(delay))
}

// mayExpireWithin is expiresWithin, and also true if the votes of a slow time query are too old to tell.
func (j *writeJob) mayExpireWithin(delay time.Duration) bool {
	if duration := j.timeSample.endedAt.since(j.timeSample.startedAt); duration > maxTimeVoteAge {
		delay += duration
	}
	return j.expiresWithin(delay)
}

func (j *writeJob) stop() {
	j.cancelStep.Stop()
	for _, b := range j.batches {
		b.cancel()
	}
}

// replaceBatch ends b with err, which may be nil, and starts a batch for each part.
func (j *writeJob) replaceBatch(b *batch, err error, parts ...[]entry) {
	b.cancel()
	j.err = cmp.Or(j.err, err)
	j.batches = slices.DeleteFunc(j.batches, func(other *batch) bool { return other == b })
	for _, part := range parts {
		if len(part) > 0 {
			j.startBatch(part)
		}
	}
	switch {
	case len(j.batches) > 0:
	case j.err == nil && j.confirm != nil:
		j.cancelStep = j.confirm(func(err error) {
			j.err = err
			j.finish()
		})
	default:
		j.finish()
	}
}

// finish reports the result once no batch remains.
func (j *writeJob) finish() {
	if j.err == nil && j.mayExpireWithin(0) {
		j.err = fmt.Errorf("%w: the lifetime of record %q ended before a quorum had acknowledged it", ErrUnavailable, j.expiring.Name)
	}
	if j.err != nil && j.effectCount > 0 && !j.isBallot {
		j.err = fmt.Errorf("%w; %w", j.err, ErrOutcomeUnknown)
	}
	j.cancelStep = j.client.env.After(0, func() { j.onDone(j.err) })
}
