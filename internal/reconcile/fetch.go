package reconcile

import (
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/rpc"
)

const (
	// maxMissingCount is the number of queued records at which the descent pauses.
	maxMissingCount = 32
	// defaultMaxRecordCount is the default of Session.MaxRecordCount.
	defaultMaxRecordCount = 1 << 16
	// maxUnsuppliedCount limits the advertised records that the supplier of a session may lack.
	maxUnsuppliedCount = 128
	// A session waits once for records that other sessions have requested: for 1.5 round trips to
	// its own source within these bounds, or for bulkHedgeDelay.
	minHedgeDelay  = 20 * time.Millisecond
	maxHedgeDelay  = 300 * time.Millisecond
	bulkHedgeDelay = 500 * time.Millisecond
)

// fetcher is the part of a session that obtains the advertised records.
type fetcher struct {
	// missing holds advertised records that are newer than the stored ones.
	missing []message.EntrySummary
	// deferred holds missing records that another session had requested.
	deferred         []message.EntrySummary
	cancelHedgeTimer env.Cancel
	// isHedging is set once the session has stopped waiting for other sessions.
	isHedging bool
	// requestedCount counts the requested records, and skippedCount the advertised ones that the
	// session has given up.
	requestedCount, skippedCount int
}

func (s *Service) isStored(advertised message.EntrySummary) bool {
	entry, _ := s.store.Lookup(advertised.Key)
	return entry.Version.Compare(advertised.Version) >= 0
}

func (s *Service) countRequests(entries []message.EntrySummary, delta int) {
	for _, entry := range entries {
		if s.requestCounts[entry.Key] += delta; s.requestCounts[entry.Key] == 0 {
			delete(s.requestCounts, entry.Key)
		}
	}
}

// fetchRecords starts a session that only fetches entries, which the source has advertised before.
func (s *Service) fetchRecords(options Session, entries []message.EntrySummary, onDone func(Result)) env.Cancel {
	p := s.addSession(options, onDone)
	p.missing = entries
	cancelStart := s.env.After(0, p.advance)
	return func() {
		cancelStart()
		p.stop()
	}
}

// requestNextBatch reports whether it found records to request.
func (p *session) requestNextBatch() bool {
	if len(p.missing) > 0 && p.store.IsBacklogged() {
		p.awaitDisk()
		return false
	}
	batch, batchSize := p.takeBatch(&p.missing, 0)
	if len(batch) == 0 && p.canDescend() {
		// The queue held only stored or deferred records, so the descent can resume.
		return true
	}
	if len(batch) == 0 && (len(p.calls) == 0 || p.isHedging) {
		batch, batchSize = p.takeDeferredBatch()
	}
	if len(batch) > 0 {
		p.requestBatch(batch, batchSize)
	}
	return len(batch) > 0
}

// takeBatch removes the records of one request from queue. It drops stored records, and defers
// those with more than maxRequestCount running requests.
func (p *session) takeBatch(queue *[]message.EntrySummary, maxRequestCount int) (batch []message.EntrySummary, batchSize int) {
	for ; len(*queue) > 0 && len(batch) < message.MaxKeyCount; *queue = (*queue)[1:] {
		switch entry := (*queue)[0]; {
		case p.isStored(entry):
		case p.requestCounts[entry.Key] > maxRequestCount:
			p.deferred = append(p.deferred, entry)
		case len(batch) > 0 && batchSize+int(entry.Size) > maxBatchSize:
			return batch, batchSize
		default:
			batch, batchSize = append(batch, entry), min(batchSize+int(entry.Size), maxBatchSize)
		}
	}
	return batch, batchSize
}

// takeDeferredBatch returns deferred records that nobody requests any more or, when hedging,
// those with the fewest running requests.
func (p *session) takeDeferredBatch() (batch []message.EntrySummary, batchSize int) {
	queue := slices.DeleteFunc(p.deferred, p.isStored)
	maxRequestCount := 0
	if p.isHedging {
		maxRequestCount = len(p.sessions)
		for _, entry := range queue {
			maxRequestCount = min(maxRequestCount, p.requestCounts[entry.Key])
		}
	}
	// takeBatch appends to deferred no faster than it consumes queue, so they can share memory.
	p.deferred = queue[:0]
	batch, batchSize = p.takeBatch(&queue, maxRequestCount)
	p.deferred = append(p.deferred, queue...)
	return batch, batchSize
}

func (p *session) startHedgeTimer() {
	if p.cancelHedgeTimer != nil {
		return
	}
	delay := bulkHedgeDelay
	if !p.isBulk {
		delay = min(max(p.transport.GetLink(p.Source.ID).RTT*3/2, minHedgeDelay), maxHedgeDelay)
	}
	p.cancelHedgeTimer = p.env.After(env.AddJitter(p.env, delay), func() {
		p.isHedging = true
		p.advance()
	})
}

func (s *Service) awaitDisk() {
	if !s.isAwaitingDisk {
		s.isAwaitingDisk = true
		s.store.Sync(func() {
			s.isAwaitingDisk = false
			s.advanceIdleSessions()
		})
	}
}

func (p *session) requestBatch(batch []message.EntrySummary, batchSize int) {
	request := &message.RecordBatchRequest{Bulk: p.chooseBulk(batchSize)}
	p.requestedCount += len(batch)
	for _, entry := range batch {
		request.Keys = append(request.Keys, entry.Key)
	}
	p.send(&call{entries: batch}, request, batchSize, func(reply message.Message) error {
		supplied, err := unwrapBatch(reply)
		if err != nil {
			return err
		}
		return p.storeBatch(batch, supplied.Records)
	})
}

func unwrapBatch(reply message.Message) (*message.RecordBatch, error) {
	switch reply := reply.(type) {
	case *message.RecordBatch:
		return reply, nil
	case *message.BulkRecordBatch:
		return &reply.RecordBatch, nil
	}
	return nil, rpc.ErrUnexpectedReply
}

// storeBatch requeues the keys after the last record of the reply, since records can grow after
// they are advertised.
func (p *session) storeBatch(requested []message.EntrySummary, records []*record.Record) error {
	if len(records) == 0 {
		return p.skipRecords(len(requested))
	}
	var newer []*record.Record
	skippedCount := 0
	for _, r := range records {
		supplied := message.EntrySummary{Key: r.Key(), Version: r.Version()}
		index := slices.IndexFunc(requested, func(entry message.EntrySummary) bool { return entry.Key == supplied.Key })
		switch {
		case index < 0:
			return fmt.Errorf("%w: key %s is out of order or was not requested", ErrInvalidReply, supplied.Key)
		case supplied.Version.Compare(requested[index].Version) < 0:
			skippedCount++
		case !p.isStored(supplied):
			newer = append(newer, r)
		}
		skippedCount, requested = skippedCount+index, requested[index+1:]
	}
	if err := p.skipRecords(skippedCount); err != nil {
		return err
	}
	p.missing = append(p.missing, requested...)
	return p.storeRecords(newer)
}

// skipRecords handles requested records that were absent or older, which only a supplier may cause.
func (p *session) skipRecords(count int) error {
	if count > 0 && p.Supplier == nil {
		return fmt.Errorf("%w: %d advertised records are absent or older", ErrInvalidReply, count)
	}
	p.skippedCount += count
	return nil
}

func (p *session) storeRecords(records []*record.Record) error {
	if err := record.VerifyAll(records, p.networkID); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidReply, err)
	}
	for _, r := range records {
		if !p.host.AcceptRecord(r) {
			return fmt.Errorf("%w: key %s", ErrRejected, r.Key())
		}
		if _, err := p.store.Put(r); err != nil {
			return err
		}
		p.result.FetchedCount++
	}
	return nil
}

func (p *session) checkSkippedCount() error {
	limit := maxUnconfirmedCount
	if p.Supplier != nil {
		limit = maxUnsuppliedCount
	}
	if p.skippedCount > limit {
		return fmt.Errorf("%w: %d, limit is %d", ErrUnconfirmed, p.skippedCount, limit)
	}
	return nil
}
