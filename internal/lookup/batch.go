package lookup

import (
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/quorum"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/transport"
)

const (
	// recordOverhead bounds the encoded size of a record without its name and value.
	recordOverhead = 128
	// writeFanout is the number of members for each forwarder. The writer uploads 8 copies to a
	// full group, and two forwarders can fail without a retry.
	writeFanout = 8
	// writeBackoffStep keeps rounds 400 ms apart, so that a write resumes soon after a handoff.
	writeBackoffStep = 2
	// writeBudgetCopies is the byte budget of a batch, in copies of its query.
	writeBudgetCopies = 192
	// minWriteLatency covers a member's fsync.
	minWriteLatency = 30 * time.Millisecond
	// A member's latency includes a multiple of the recent duration of whole writes, which grows with
	// the size of the query. The hedge of a full query costs as much as the query, and so would prolong
	// the overload that delays it.
	minLatencyFactor, maxLatencyFactor = 0.25, 2.0
)

// conflictError is ErrSuperseded with its proof.
type conflictError struct {
	sent, stored *record.Record
}

func (e *conflictError) Error() string {
	return fmt.Sprintf("%v: record %q has sequence %d, the stored one has %d", ErrSuperseded, e.sent.Name, e.sent.Sequence, e.stored.Sequence)
}

func (e *conflictError) Unwrap() error { return ErrSuperseded }

// batch is the operation that writes records of one range.
type batch struct {
	call
	job     *writeJob
	entries []entry
	// write holds the records once a route has shown that they fit into one query.
	write  message.Write
	solver solver
}

func (j *writeJob) startBatch(entries []entry) {
	b := &batch{job: j, entries: entries}
	b.call = call{Client: j.Client, operation: b, key: entries[0].key}
	j.batches = append(j.batches, b)
	var prefix keyspace.Prefix
	if cached := j.router.findRoute(b.key); cached != nil {
		prefix = cached.config.Prefix
	}
	_, size := countFitting(entries, prefix)
	b.start(&j.writes, size)
	b.addCleanup(j.env.After(j.deadline-j.env.Now(), func() { b.abort("timeout") }))
}

// countFitting returns how many leading entries lie in prefix and fit into one query, and their size.
func countFitting(entries []entry, prefix keyspace.Prefix) (count, size int) {
	for _, e := range entries[:min(len(entries), message.MaxBatchRecords)] {
		recordSize := recordOverhead + len(e.record.Name) + len(e.record.Value)
		if !prefix.Contains(e.key) || size+recordSize > message.MaxBatchSize {
			break
		}
		count, size = count+1, size+recordSize
	}
	return count, size
}

func (b *batch) awaitTurn(_ *route, onReady func()) { onReady() }

func (b *batch) acceptRoute(target *route) {
	count, size := countFitting(b.entries, target.config.Prefix)
	if count < len(b.entries) {
		b.job.replaceBatch(b, nil, b.entries[:count], b.entries[count:])
		return
	}
	for index, e := range b.entries {
		if e.record.Kind != record.KindBlob && e.record.Era() < target.config.Era {
			b.dropEntry(index, fmt.Errorf("%w: range %s was reopened, so record %q needs a sequence of at least %d",
				ErrSuperseded, target.config.Prefix, e.record.Name, uint64(target.config.Era)<<record.EraShift))
			return
		}
	}
	b.policy = policy{
		querySize: readQuerySize + size, byteBudget: writeBudgetCopies * (readQuerySize + size),
		isBroadcast: true, savesUpload: true, fanout: writeFanout, maxBackoffStep: writeBackoffStep,
		latency: b.estimateLatency(size),
	}
	b.write.Records = nil
	for index := range b.entries {
		e := &b.entries[index]
		b.write.Records = append(b.write.Records, e.record)
		if !e.isAttempted && b.job.onAttempt != nil {
			b.job.onAttempt(e.record)
		}
		e.isAttempted = true
	}
}

// estimateLatency returns the time that a member needs for a query of size bytes, besides the round trip.
func (b *batch) estimateLatency(size int) time.Duration {
	factor := minLatencyFactor + (maxLatencyFactor-minLatencyFactor)*float64(size)/message.MaxBatchSize
	return minWriteLatency + time.Duration(size*writeFanout)*time.Second/transport.DefaultUploadLimit + time.Duration(factor*float64(b.writeLatency))
}

// dropEntry fails one record with err and writes the others in a new batch.
func (b *batch) dropEntry(index int, err error) {
	b.job.replaceBatch(b, err, slices.Concat(b.entries[:index], b.entries[index+1:]))
}

func (b *batch) buildQuery(header message.QueryHeader, _ time.Duration) message.Query {
	return b.write.CopyWithHeader(header)
}

// addRecord believes VoteSuperseded only with the owner's record as proof.
func (b *batch) addRecord(_ identity.ID, _ message.Query, stored *record.Record) {
	if stored == nil {
		return
	}
	if index := b.write.FindSuperseded(stored); index >= 0 && stored.Verify(b.network.ID) == nil {
		b.dropEntry(index, &conflictError{sent: b.write.Records[index], stored: stored})
	}
}

func (b *batch) evaluate() time.Duration {
	for _, t := range b.tallies {
		if t.DecideWrite() == quorum.WriteSaved {
			b.finish(t)
			return 0
		}
	}
	switch t := b.target; t.DecideWrite() {
	case quorum.WriteFull:
		b.fail(fmt.Errorf("%w: range %s is at its storage cap", ErrQuota, t.config.Prefix))
	case quorum.WriteInvalid:
		b.fail(fmt.Errorf("%w: the members of %s, in era %d, refuse it", record.ErrInvalid, t.config.Ref, t.config.Era))
	default:
		b.reviewWork()
	}
	return 0
}

func (b *batch) listUseful(t *tally) ring.Slots { return t.FilterStatus(message.VoteSaved) }

func (b *batch) fail(err error) { b.job.replaceBatch(b, err) }

func (b *batch) finish(t *tally) {
	b.succeed(t)
	b.writeLatency += (b.env.Now() - b.startedAt - b.writeLatency) / 4
	for _, r := range b.write.Records {
		b.cache.remember(r)
	}
	b.job.replaceBatch(b, nil)
}
