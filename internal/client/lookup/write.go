package lookup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/network/routing"
)

// WriteOptions control one Write or Put.
type WriteOptions struct {
	// Timeout limits the whole write. Zero selects DefaultTimeout, which counts from the latest saved or superseded record.
	Timeout time.Duration
	// Lifetime, if positive, makes the record of a Put expire that long after the network time.
	Lifetime time.Duration
	// AllowsNewer lets a Write succeed below a higher sequence, unless that is of a conditional write or a revocation. It applies
	// only to fresh results of GetNextSequence, above which every write is concurrent.
	AllowsNewer bool
	// RequiresLive says that the expiry stands for a lifetime. The write then fails instead of sending a record, or
	// reporting it as saved, after its expiry. Lifetime implies it.
	RequiresLive bool
	// MayExist makes the Put of a blob send its header first, and its value only if the members lack that.
	MayExist bool
	// CheckCancelled, if set, returns an error once the caller may have given up. It runs between the prepare and the
	// send: a promise from after the failure could outrank the caller's later writes.
	CheckCancelled func() error
	// Condition, if set, gets the version that the only record would replace, and returns an error to refuse the write. No
	// saved write comes between that version and the record. It may run several times. A blob ignores it, and a
	// revocation tests it without that guarantee.
	Condition func(current GetResult) error
	// RequiresAbsence says that Condition fails for every value. A reservation would then only delay the writer of that value.
	RequiresAbsence bool
	// BlobAliases has an entry for each deletion whose address looks like that of a blob. The write sends nothing and fails
	// if there is such a blob and no such name.
	BlobAliases []BlobAlias
	// OnAttempt, if set, runs once before each signed record leaves the client: to the members, or to the caller of a Put
	// that a later one has replaced.
	OnAttempt func(*record.Record)

	// isFresh says that AllowsNewer applies.
	isFresh bool
}

func (o *WriteOptions) checkCancelled() error {
	if o.CheckCancelled == nil {
		return nil
	}
	return o.CheckCancelled()
}

func (o *WriteOptions) reportAttempt(signed *record.Record) {
	if o.OnAttempt != nil {
		o.OnAttempt(signed)
	}
}

// writeJob is one Write without a condition. It divides its records into batches as their routes become known.
type writeJob struct {
	client   *Client
	options  WriteOptions
	deadline transferDeadline
	onDone   func(error)

	// time is the latest network time that the job has measured, or zero.
	time       timeSample
	cancelRead env.Cancel
	batches    []*batch
	// attempted holds the records that may be or become the latest version.
	attempted map[*record.Record]bool
	// hasFastQuorum holds the latest roundResult.hasFastQuorum of each range.
	hasFastQuorum map[keyspace.Prefix]bool
	err           error
}

// Write saves records, which are signed, and passes the first failure or nil to onDone. A failure
// does not stop the other records. Of several records of one key, only the newest is sent.
func (c *Client) Write(records []*record.Record, options WriteOptions, onDone func(error)) env.Cancel {
	newest, err := c.selectNewest(records)
	if options.Condition != nil && len(records) != 1 {
		err = fmt.Errorf("%w: a conditional write has %d records, expected 1", record.ErrInvalid, len(records))
	}
	if err == nil {
		options.isFresh, err = c.claimSequences(newest, options.AllowsNewer)
	}
	if err != nil || len(newest) == 0 {
		return c.env.After(0, func() { onDone(err) })
	}
	if options.Condition != nil {
		options.Lifetime = 0
		return c.enqueuePut(&put{draft: *newest[0], options: options, onDone: func(_ *record.Record, err error) { onDone(err) }})
	}
	job := &writeJob{
		client: c, options: options, deadline: c.newTransferDeadline(options.Timeout), onDone: onDone,
		attempted: map[*record.Record]bool{}, hasFastQuorum: map[keyspace.Prefix]bool{},
	}
	// Writers start at different ranges, so that a bulk load spreads over all groups.
	offset := c.env.Random().IntN(len(newest))
	job.startAfterChecks(slices.Concat(newest[offset:], newest[:offset]), options.BlobAliases)
	return job.stop
}

// startAfterChecks starts the write unless one of aliases is the address of a blob.
func (j *writeJob) startAfterChecks(records []*record.Record, aliases []BlobAlias) {
	if len(aliases) == 0 {
		j.start(records)
		return
	}
	j.cancelRead = j.client.checkNoBlob(aliases[0], j.deadline.at, func(err error) {
		if err != nil {
			j.onDone(err)
		} else {
			j.startAfterChecks(records, aliases[1:])
		}
	})
}

// start first asks for the time if a blob needs that, because a blob has no prepare.
func (j *writeJob) start(records []*record.Record) {
	index := slices.IndexFunc(records, func(r *record.Record) bool { return r.IsFinal() && j.client.needsExpiryCheck(r, j.options) })
	if index < 0 {
		j.startBatch(records, false)
		return
	}
	j.cancelRead = j.client.timeQueries.awaitSample(records[index].Key(), j.deadline.at, func(sample timeSample, err error) {
		for _, r := range records {
			err = cmp.Or(err, j.checkExpiry(r, sample))
		}
		j.time = sample
		if err != nil {
			j.onDone(err)
		} else {
			j.startBatch(records, false)
		}
	})
}

// selectNewest verifies records and returns the newest of each key, in key order.
func (c *Client) selectNewest(records []*record.Record) ([]*record.Record, error) {
	keys := make(map[*record.Record]keyspace.Key, len(records))
	for index, r := range records {
		if r.Pruned {
			return nil, fmt.Errorf("record %d: %w: it is pruned", index, record.ErrInvalid)
		}
		if err := r.VerifyAuthorship(c.network.ID); err != nil {
			return nil, fmt.Errorf("record %d: %w", index, err)
		}
		keys[r] = r.Key()
	}
	sorted := slices.SortedFunc(slices.Values(records), func(a, b *record.Record) int {
		if first, second := keys[a], keys[b]; first != second {
			return bytes.Compare(first[:], second[:])
		}
		return b.Version().Compare(a.Version())
	})
	return slices.CompactFunc(sorted, func(a, b *record.Record) bool { return keys[a] == keys[b] }), nil
}

func (j *writeJob) needsTime(records []*record.Record) bool {
	return slices.ContainsFunc(records, func(r *record.Record) bool { return j.client.needsExpiryCheck(r, j.options) })
}

func (j *writeJob) checkExpiry(r *record.Record, measured timeSample) error {
	return j.client.checkExpiry(r, j.options, measured)
}

func (j *writeJob) markAttempted(records []*record.Record) {
	for _, r := range records {
		if !j.attempted[r] {
			j.attempted[r] = true
			j.options.reportAttempt(r)
		}
	}
}

func (j *writeJob) stop() {
	j.cancelRead.Stop()
	for _, b := range j.batches {
		b.cancel()
	}
}

// replaceBatch ends b with err, which may be nil, and starts a batch for each part.
func (j *writeJob) replaceBatch(b *batch, err error, parts ...[]*record.Record) {
	b.cancel()
	j.err = cmp.Or(j.err, err)
	j.batches = slices.DeleteFunc(j.batches, func(other *batch) bool { return other == b })
	for _, part := range parts {
		if len(part) > 0 {
			j.startBatch(part, b.isPrepared)
		}
	}
	if len(j.batches) == 0 {
		j.onDone(AddOutcome(j.err, len(j.attempted) > 0))
	}
}

// AddOutcome adds ErrOutcomeUnknown to err, which may be nil, if the write has sent a record.
func AddOutcome(err error, isSent bool) error {
	isSent = isSent && !errors.Is(err, ErrOutcomeUnknown)
	if err == nil || !isSent {
		return err
	}
	return fmt.Errorf("%w; %w", err, ErrOutcomeUnknown)
}

func newQueueTimeoutError(key keyspace.Key) error {
	return fmt.Errorf("%w: key %.8s: timeout behind other writes", ErrUnavailable, key)
}

// awaitRoute passes the range of key to onDone, or ErrUnavailable at deadline.
func (c *Client) awaitRoute(key keyspace.Key, deadline time.Duration, onDone func(keyspace.Prefix, error)) env.Cancel {
	var cancelSearch env.Cancel
	cancelTimeout := c.env.After(deadline-c.env.Now(), func() {
		cancelSearch()
		onDone(keyspace.Prefix{}, fmt.Errorf("%w: key %.8s: timeout with no route", ErrUnavailable, key))
	})
	cancelSearch = c.router.Await(key, routing.SearchOptions{Width: routing.MaxWidth}, func(found *routing.Route) {
		cancelTimeout()
		onDone(found.Config.Prefix, nil)
	})
	return func() {
		cancelTimeout()
		cancelSearch()
	}
}

func (c *Client) rememberSaved(saved *record.Record) {
	c.cache.remember(observation{GetResult: GetResult{Record: saved}, isConfirmed: true})
}
