package lookup

import (
	"cmp"
	"errors"
	"slices"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/network/transport"
)

// recordOverhead bounds the encoded size of a record without its name and value. A promise has promiseOverhead more.
const recordOverhead, promiseOverhead, certificateSize = 128, 64, 133

// maxQuerySize limits the records of one query to about the largest single record. At the default upload limit, a leader
// cannot pass message.MaxBatchSize on to its group before the client replaces it.
const maxQuerySize = record.MaxValueSize + record.MaxNameSize + recordOverhead

// selectQueryLimit returns the size limit for the queries of j to the range of prefix. Each query costs every member a commit.
// The default upload limit says nothing about the uplink, so only a writer with a raised one sends large queries.
func (j *writeJob) selectQueryLimit(prefix keyspace.Prefix) int {
	if j.hasFastQuorum[prefix] && j.client.transport.GetUploadRate() > transport.DefaultUploadLimit {
		return message.MaxBatchSize
	}
	return maxQuerySize
}

// batch prepares and sends records of a writeJob. It splits until they lie in one range and their promises fit into one
// query, and after the prepare until the records do.
type batch struct {
	job     *writeJob
	records []*record.Record
	// isPrepared says that a quorum has accepted the promises of records.
	isPrepared bool

	releaseWindow func(succeeded bool)
	cancelRound   env.Cancel
}

func (j *writeJob) startBatch(records []*record.Record, isPrepared bool) {
	c, key := j.client, records[0].Key()
	b := &batch{job: j, records: records, isPrepared: isPrepared}
	j.batches = append(j.batches, b)
	var prefix keyspace.Prefix
	if cached := c.router.FindRoute(key); cached != nil {
		prefix = cached.Config.Prefix
	}
	_, size := countFitting(records, prefix, j.selectQueryLimit(prefix), estimateSize)
	deadline := j.deadline.at
	// A batch that has not started queues again if the progress of the others has extended the deadline.
	failOrRequeue := func(err error) {
		if j.deadline.at > deadline {
			j.replaceBatch(b, nil, records)
		} else {
			j.replaceBatch(b, err)
		}
	}
	b.cancelRound = c.env.After(deadline-c.env.Now(), func() { failOrRequeue(newQueueTimeoutError(key)) })
	b.releaseWindow = c.writes.Enqueue(records[0], key, size, deadline, func(err error) {
		b.cancelRound()
		if err != nil {
			failOrRequeue(err)
		} else {
			b.awaitRoute()
		}
	})
}

// cancel ends the round of b, and frees its part of the window.
func (b *batch) cancel() {
	b.cancelRound()
	b.releaseWindow(false)
}

// estimateSize bounds the encodings of r and of its promise.
func estimateSize(r *record.Record) int {
	size := recordOverhead + len(r.Name) + max(len(r.Value), promiseOverhead)
	if r.Certificate != nil {
		size += certificateSize
	}
	return size
}

// estimateFirstQuerySize is estimateSize for the first query that holds r or its promise.
func estimateFirstQuerySize(r *record.Record) int {
	if r.IsFinal() {
		return estimateSize(r)
	}
	return estimateSize(r) - max(len(r.Value)-promiseOverhead, 0)
}

// countFitting returns how many leading records lie in prefix and fit into one query of sizeLimit bytes, and their size.
func countFitting(records []*record.Record, prefix keyspace.Prefix, sizeLimit int, estimate func(*record.Record) int) (count, size int) {
	for _, r := range records[:min(len(records), message.MaxBatchRecords)] {
		if !prefix.Contains(r.Key()) || count > 0 && size+estimate(r) > sizeLimit {
			break
		}
		count, size = count+1, size+estimate(r)
	}
	return count, size
}

// splitIntoQueries divides records into parts that fit into maxQuerySize.
func splitIntoQueries(records []*record.Record) (parts [][]*record.Record) {
	for len(records) > 0 {
		count, _ := countFitting(records, keyspace.Prefix{}, maxQuerySize, estimateSize)
		parts, records = append(parts, records[:count]), records[count:]
	}
	return parts
}

// awaitRoute keeps the records that fit, so that no promise is built in vain.
func (b *batch) awaitRoute() {
	j, key := b.job, b.records[0].Key()
	b.cancelRound = j.client.awaitRoute(key, j.deadline.at, func(prefix keyspace.Prefix, err error) {
		if err != nil {
			j.replaceBatch(b, err)
			return
		}
		if b.isPrepared {
			b.splitToFit(prefix, estimateSize)
		} else {
			b.splitToFit(prefix, estimateFirstQuerySize)
		}
		b.prepare()
	})
}

// splitToFit keeps the records that countFitting counts. The others continue in another batch.
func (b *batch) splitToFit(prefix keyspace.Prefix, estimate func(*record.Record) int) {
	if count, _ := countFitting(b.records, prefix, b.job.selectQueryLimit(prefix), estimate); count < len(b.records) {
		b.job.startBatch(b.records[count:], b.isPrepared)
		b.records = b.records[:count]
	}
}

func (b *batch) prepare() {
	j := b.job
	named := slices.DeleteFunc(slices.Clone(b.records), (*record.Record).IsFinal)
	if b.isPrepared || len(named) == 0 {
		b.send()
		return
	}
	r := b.newRound(j.needsTime(named), func(result roundResult) {
		switch index := slices.IndexFunc(named, func(r *record.Record) bool { return j.checkExpiry(r, result.time) != nil }); {
		case result.err != nil:
			b.handleFailure(named[result.index], result)
		case index >= 0:
			b.dropRecord(named[index], j.checkExpiry(named[index], result.time))
		case result.isLatest && len(named) == len(b.records):
			j.markAttempted(b.records)
			b.finish()
		default:
			b.isPrepared, j.time = true, cmp.Or(result.time, j.time)
			b.splitToFit(result.config.Prefix, estimateSize)
			b.send()
		}
	})
	// The sequence may have been used through another client. A tie that arises after the prepare is a concurrent write.
	r.write.RejectsTie = j.options.isFresh
	for _, signed := range named {
		r.write.Records = append(r.write.Records, j.client.buildPromise(signed, record.RolePromise))
	}
	b.startRound(r)
}

func (b *batch) send() {
	j := b.job
	if err := j.options.checkCancelled(); err != nil {
		j.replaceBatch(b, err)
		return
	}
	r := b.newRound(j.options.RequiresLive && j.needsTime(b.records), func(result roundResult) {
		if result.err != nil {
			b.handleFailure(b.records[result.index], result)
			return
		}
		for _, sent := range b.records {
			j.err = cmp.Or(j.err, j.checkExpiry(sent, result.time))
		}
		b.finish()
	})
	if j.options.RequiresLive {
		r.liveTime = j.time
	}
	r.write.Records, r.onSend = b.records, func() { j.markAttempted(b.records) }
	b.startRound(r)
}

func (b *batch) newRound(needsTime bool, onDone func(roundResult)) *round {
	terms := message.WriteTerms{AllowsNewer: b.job.options.isFresh, NeedsTime: needsTime}
	r := &round{client: b.job.client, write: message.Write{WriteTerms: terms}}
	r.onDone = func(result roundResult) {
		if result.err == nil && len(r.write.Records) > 1 {
			b.job.hasFastQuorum[result.config.Prefix] = result.hasFastQuorum
		}
		onDone(result)
	}
	return r
}

func (b *batch) startRound(r *round) {
	r.start(b.job.deadline.at)
	b.cancelRound = r.stop
}

// handleFailure splits b if the round has failed because of culprit, or else fails all its records.
func (b *batch) handleFailure(rejected *record.Record, result roundResult) {
	j, index := b.job, slices.Index(b.records, rejected)
	if errors.Is(result.err, errContested) && len(j.batches) > 1 {
		// The votes have ended one record or split it off, so the others are closer to their turn.
		j.deadline.noteProgress()
	}
	switch {
	case errors.Is(result.err, errSeveralQueries):
		j.replaceBatch(b, nil, b.records[:index], b.records[index:])
	case errors.Is(result.err, errContested) && len(b.records) > 1:
		// A vote names only one contested record, so each further one in a batch costs another round.
		others := splitIntoQueries(slices.Concat(b.records[:index], b.records[index+1:]))
		j.replaceBatch(b, nil, slices.Insert(others, 0, b.records[index:index+1])...)
	case errors.Is(result.err, errEarlierEra):
		b.dropRecord(rejected, result.explainError(rejected, j.options.isFresh, b.isPrepared))
	default:
		j.replaceBatch(b, result.explainError(rejected, j.options.isFresh, b.isPrepared))
	}
}

// dropRecord fails one record with err and writes the others in a new batch.
func (b *batch) dropRecord(dropped *record.Record, err error) {
	b.job.replaceBatch(b, err, slices.DeleteFunc(slices.Clone(b.records), func(r *record.Record) bool { return r == dropped }))
}

func (b *batch) finish() {
	b.job.deadline.noteProgress()
	b.releaseWindow(true)
	for _, saved := range b.records {
		b.job.client.rememberSaved(saved)
	}
	b.job.replaceBatch(b, nil)
}
