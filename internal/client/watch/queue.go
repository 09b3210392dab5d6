package watch

import (
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
)

const (
	// A Set runs maxRunningReads at once. The others wait in the Set, where their timeouts have not started.
	maxRunningReads = 192
	// After failingReadCount consecutive failures, a range has one read at a time.
	failingReadCount = 4
	// silentReadInterval separates the reads while nothing answers. They find the network if all known peers have left.
	silentReadInterval = 2 * time.Minute
)

// readQueue holds the watches that wait for a read. The ranges take turns.
type readQueue struct {
	byPrefix map[keyspace.Prefix]*rangeReads
	// ready holds the ranges that may be able to start a read.
	ready        []*rangeReads
	runningCount int
	silentReadAt time.Duration
}

type rangeReads struct {
	prefix keyspace.Prefix
	// due may contain watches that have stopped.
	due                        []*watch
	runningCount, failureCount int
	isReady                    bool
}

func (s *Set) enqueueRead(w *watch) {
	prefix := s.estimatePrefix(w.key)
	r := s.reads.byPrefix[prefix]
	if r == nil {
		r = &rangeReads{prefix: prefix}
		s.reads.byPrefix[prefix] = r
	}
	r.due = append(r.due, w)
	s.reads.checkRange(r)
}

// checkRange gives r a turn if it has waiting reads, and deletes it if it has none at all.
func (q *readQueue) checkRange(r *rangeReads) {
	switch {
	case r.isReady:
	case len(r.due) > 0:
		r.isReady, q.ready = true, append(q.ready, r)
	case r.runningCount == 0:
		delete(q.byPrefix, r.prefix)
	}
}

// startDueReads starts reads while the limits allow. A range at its limit gets its next turn when one of its reads ends.
func (s *Set) startDueReads() {
	q := &s.reads
	for len(q.ready) > 0 && q.runningCount < maxRunningReads {
		if s.isSilent() && !env.TryStartInterval(s.env, &q.silentReadAt, silentReadInterval) {
			return
		}
		r := q.ready[0]
		q.ready, r.isReady = q.ready[1:], false
		switch w := r.due[0]; {
		case !w.isDue:
		case s.estimatePrefix(w.key) != r.prefix:
			s.enqueueRead(w)
		case r.runningCount >= s.computeRangeLimit(r, w.key):
			continue
		default:
			w.isDue, w.readRange = false, r
			r.runningCount++
			q.runningCount++
			w.startRead()
		}
		r.due[0], r.due = nil, r.due[1:]
		q.checkRange(r)
	}
}

// computeRangeLimit leaves a quarter of the reader's window to the lookups of the application. The reads of an unavailable range
// hold their slots until they time out, so no range gets all those of the Set.
func (s *Set) computeRangeLimit(r *rangeReads, key keyspace.Key) int {
	if r.failureCount >= failingReadCount {
		return 1
	}
	return max(min(s.reader.GetReadWindow(key), maxRunningReads)*3/4, 1)
}

func (s *Set) countOutcome(r *rangeReads, succeeded bool) {
	if succeeded {
		r.failureCount = 0
		s.noteAnswer()
	} else {
		r.failureCount++
	}
}

func (s *Set) endRead(w *watch) {
	w.cancelRead = nil
	w.readRange.runningCount--
	s.reads.runningCount--
	s.reads.checkRange(w.readRange)
	s.startDueReads()
}
