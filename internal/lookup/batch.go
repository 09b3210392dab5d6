package lookup

import (
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lookup/collection"
	"pollen.example/pollen/internal/lookup/writequeue"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/quorum"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/routing"
	"pollen.example/pollen/internal/transport"
	"pollen.example/pollen/internal/watch"
)

const (
	// recordOverhead bounds the encoded size of a record without its name and value.
	recordOverhead = 128
	// minWriteLatency covers a member's fsync.
	minWriteLatency = 30 * time.Millisecond
	// A member's latency includes a multiple of the recent duration of whole writes, which grows with
	// the size of the query. The hedge of a full query costs as much as the query, and so would prolong
	// the overload that delays it.
	minLatencyFactor, maxLatencyFactor = 0.25, 2.0
)

// batch is the operation that writes records of one range.
type batch struct {
	client  *Client
	call    *collection.Call
	job     *writeJob
	entries []entry
	// write holds the records once a route has shown that they fit into one query.
	write    message.Write
	solver   solver
	lifetime lifetimeCheck
	// hasNewerVersion is set once a member has proven a newer version of the only record.
	hasNewerVersion bool
	// isLogging is set while the batch waits for the SequenceLog.
	isLogging bool
	// expectedLatency is Client.writeLatency at the creation of the batch.
	expectedLatency time.Duration

	releaseWindow func(succeeded bool)
	cancelRead    env.Cancel
}

func (j *writeJob) startBatch(entries []entry) {
	c := j.client
	b := &batch{client: c, job: j, entries: entries, expectedLatency: c.writeLatency, releaseWindow: func(bool) {}}
	b.call = c.collector.NewCall(b, entries[0].key, j.deadline, nil)
	j.batches = append(j.batches, b)
	b.call.FailAtDeadline(b.fail)
	if j.isPut {
		// A Put has held its part of the window since before its read.
		b.call.StartNamed()
		return
	}
	var prefix keyspace.Prefix
	if cached := c.router.FindRoute(b.call.Key); cached != nil {
		prefix = cached.Config.Prefix
	}
	_, size := countFitting(entries, prefix)
	b.releaseWindow = c.writes.Enqueue(entries[0].record, entries[0].key, size, j.deadline, func(err error) {
		if err != nil {
			b.fail(err)
		} else {
			b.call.StartNamed()
		}
	})
}

// cancel ends the call and the read of b, and frees its part of the window.
func (b *batch) cancel() {
	b.call.Stop()
	b.cancelRead.Stop()
	b.lifetime.cancelQuery.Stop()
	b.releaseWindow(false)
}

func estimateSize(r *record.Record) int { return recordOverhead + len(r.Name) + len(r.Value) }

// countFitting returns how many leading entries lie in prefix and fit into one query, and their size.
func countFitting(entries []entry, prefix keyspace.Prefix) (count, size int) {
	for _, e := range entries[:min(len(entries), message.MaxBatchRecords)] {
		recordSize := estimateSize(e.record)
		if !prefix.Contains(e.key) || size+recordSize > message.MaxBatchSize {
			break
		}
		count, size = count+1, size+recordSize
	}
	return count, size
}

func (b *batch) AcceptRoute(target *routing.Route) {
	count, size := countFitting(b.entries, target.Config.Prefix)
	if count < len(b.entries) {
		b.job.replaceBatch(b, nil, b.entries[:count], b.entries[count:])
		return
	}
	for index, e := range b.entries {
		if !e.record.IsFinal() && e.record.Era() < target.Config.Era {
			b.dropEntry(index, fmt.Errorf("%w: range %s was reopened, so record %q needs a sequence of at least %d",
				ErrSuperseded, target.Config.Prefix, e.record.Name, uint64(target.Config.Era)<<record.EraShift))
			return
		}
	}
	b.call.UseBroadcast(b.estimateLatency(size))
	if b.write.Records != nil {
		return
	}
	for _, e := range b.entries {
		b.write.Records = append(b.write.Records, e.record)
	}
	if b.write.RequiresLive = b.job.requiresLive(b.entries[0].record); b.write.RequiresLive {
		b.job.expiring = b.entries[0].record
	}
	b.isLogging = !b.job.isBallot && !b.client.sent.add(b.entries, b.handleLogged)
}

func (b *batch) handleLogged(err error) {
	if b.isLogging = false; err != nil && !b.call.IsDone() {
		b.fail(fmt.Errorf("%w: %w: %w", ErrUnavailable, ErrSequenceNotSaved, err))
	}
	b.call.Advance()
}

// markAttempted runs before the call may send the records.
func (b *batch) markAttempted() {
	for index := range b.entries {
		e := &b.entries[index]
		if e.isAttempted {
			continue
		}
		e.isAttempted = true
		b.job.effectCount++
		if onAttempt := b.job.options.OnAttempt; onAttempt != nil {
			onAttempt(e.record)
		}
	}
}

// estimateLatency returns the time that a member needs for a query of size bytes, besides the round trip.
func (b *batch) estimateLatency(size int) time.Duration {
	factor := minLatencyFactor + (maxLatencyFactor-minLatencyFactor)*float64(size)/message.MaxBatchSize
	return minWriteLatency + time.Duration(size*collection.ForwarderFanout)*time.Second/transport.DefaultUploadLimit + time.Duration(factor*float64(b.client.writeLatency))
}

// dropEntry fails one record with err and writes the others in a new batch.
func (b *batch) dropEntry(index int, err error) {
	b.job.replaceBatch(b, err, slices.Concat(b.entries[:index], b.entries[index+1:]))
}

func (b *batch) BuildQuery(header message.QueryHeader, _ bool) message.Query {
	return b.write.CopyWithHeader(header)
}

// AddRecord believes a conflict only with the owner's record as proof. A member refuses a whole
// query for one such record, so that record continues in a batch of its own.
func (b *batch) AddRecord(_ identity.ID, stored *record.Record) {
	if stored == nil || b.hasNewerVersion {
		return
	}
	switch index := b.write.FindSuperseded(stored); {
	case index < 0 || stored.Verify(b.client.network.ID) != nil:
	case stored.Sequence == b.entries[index].record.Sequence:
		// At most one record of a sequence is saved, although the other may win by its hash.
		b.dropEntry(index, b.noteTie(stored))
	case len(b.entries) == 1:
		b.hasNewerVersion = true
	default:
		b.job.replaceBatch(b, nil, []entry{b.entries[index]}, slices.Concat(b.entries[:index], b.entries[index+1:]))
	}
}

func (b *batch) Evaluate() bool {
	if b.isLogging {
		return true
	}
	for _, t := range b.call.ListTallies() {
		if outcome := t.DecideWrite(); outcome == quorum.WriteSaved || outcome == quorum.WriteCovered && b.hasNewerVersion {
			b.call.Succeed(t)
			b.handleQuorum(t, outcome)
			return false
		}
	}
	switch t := b.call.GetTarget(); t.DecideWrite() {
	case quorum.WriteFull:
		b.fail(fmt.Errorf("%w: range %s is at its storage cap", ErrQuota, t.Config().Prefix))
	case quorum.WriteInvalid:
		b.fail(fmt.Errorf("%w: the members of %s, in era %d, refuse it", record.ErrInvalid, t.Config().Ref, t.Config().Era))
	case quorum.WriteContested:
		b.handleContest()
	default:
		if b.reviewLifetime() {
			return true
		}
		b.markAttempted()
		b.reviewWork()
	}
	return false
}

// handleContest fails a record whose rival the members have replaced by it, and so cannot attach.
func (b *batch) handleContest() {
	if half := len(b.entries) / 2; half > 0 {
		b.job.replaceBatch(b, nil, b.entries[:half], b.entries[half:])
	} else {
		b.fail(b.noteTie(b.entries[0].record))
	}
}

// noteTie returns the error of a record whose sequence another one has too, and avoids further ties.
func (b *batch) noteTie(sent *record.Record) error {
	b.client.residueSalt = 0
	return fmt.Errorf("%w: record %q has another version with sequence %d", ErrSuperseded, sent.Name, sent.Sequence)
}

func (b *batch) ListUseful(t *collection.Tally) ring.Slots {
	if b.hasNewerVersion {
		return t.ListCovering()
	}
	return t.ListSaving()
}

func (b *batch) fail(err error) {
	if b.isLogging {
		err = fmt.Errorf("%w: timeout while the disk saves the sequence number in the data or cache directory", ErrUnavailable)
	}
	b.job.replaceBatch(b, err)
}

// handleQuorum runs when a quorum of t holds the records of b, or newer versions.
func (b *batch) handleQuorum(t *collection.Tally, outcome quorum.WriteOutcome) {
	b.releaseWindow(true)
	if b.job.isBallot {
		b.finishBallot(outcome)
		return
	}
	for _, e := range b.entries {
		b.client.markCovered(e)
	}
	b.client.writeLatency = writequeue.UpdateDuration(b.client.writeLatency, b.expectedLatency, b.call.GetDuration())
	// The watchers of a bulk write make a quorum read instead.
	if first := b.entries[0].record; outcome == quorum.WriteSaved && len(b.entries) == 1 && first.Kind != record.KindBlob {
		watch.AnnounceStored(b.client.transport, t.Route, first)
	}
	// A Put has found no revocation since it began, so any newer version is concurrent.
	if outcome == quorum.WriteSaved || b.job.isPut {
		b.finish()
		return
	}
	// The newer version may have been saved before this write began, or be a failed write at one member.
	sent := b.entries[0].record
	b.cancelRead = b.client.readQuorum(b.call.Key, GetOptions{Timeout: b.client.getRemainingTime(b.job.deadline)}, func(seen observation) {
		switch newer := seen.Record; {
		case seen.Err != nil:
			b.fail(seen.Err)
		case getVersion(newer).Compare(sent.Version()) <= 0, b.job.options.IsReserved && newer.Kind != record.KindRevocation:
			b.finish()
		case t.IsWriteReplaced():
			b.failWithoutEffect(newSupersededError(sent, newer))
		case seen.isConfirmed && !newer.Pruned:
			b.storeNewerVersion(newer)
		default:
			b.fail(newSupersededError(sent, newer))
		}
	})
}

// storeNewerVersion settles the outcome of a record that some members have accepted: it writes newer,
// which every read finds already, to a quorum.
func (b *batch) storeNewerVersion(newer *record.Record) {
	err := newSupersededError(b.entries[0].record, newer)
	job := &writeJob{client: b.client, deadline: b.job.deadline, onDone: func(writeErr error) {
		if writeErr == nil {
			b.failWithoutEffect(err)
		} else {
			b.fail(err)
		}
	}}
	b.cancelRead = job.stop
	job.startBatch([]entry{{record: newer, key: b.call.Key}})
}

func (b *batch) failWithoutEffect(err error) {
	b.job.effectCount--
	b.fail(err)
}

func newSupersededError(sent, newer *record.Record) error {
	if newer.Kind == record.KindRevocation {
		return errWriteRevoked
	}
	return fmt.Errorf("%w: record %q has sequence %d, and a newer version has %d", ErrSuperseded, sent.Name, sent.Sequence, newer.Sequence)
}

func (b *batch) finish() {
	for _, e := range b.entries {
		b.client.cache.remember(observation{GetResult: GetResult{Record: e.record}, isConfirmed: true})
	}
	b.job.replaceBatch(b, nil)
}
