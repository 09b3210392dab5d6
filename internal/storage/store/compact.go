package store

import (
	"maps"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/wire"
)

const (
	// compactionStepSize is the number of bytes that a compaction adds to one commit. It bounds
	// the time for which the compaction blocks the thread.
	compactionStepSize = 128 << 10
	// liveToGarbageRatio is the least number of live bytes per obsolete byte of the log.
	liveToGarbageRatio = 2
	// passDivisor limits one pass of a compaction to this fraction of the log, and so the free space that it needs.
	passDivisor = 8
	// MaxErasureDelay is the time from the replacement, pruning or deletion of a record until a
	// compaction starts to remove its value from the disk.
	MaxErasureDelay = 6 * time.Hour
	// startupErasureDelay applies to what an earlier process left, since sessions can be short.
	startupErasureDelay = 10 * time.Minute
)

// compaction moves the start of the log to end, in passes. A pass copies the live frames before cutoff
// to the end of the log, a few with each commit, and then releases that part. A copy changes nothing
// when it is replayed, so a crash can interrupt a compaction at any point.
type compaction struct {
	end, cutoff int64
	// nextStart is the offset of the first live frame from cutoff on, as far as the pass has seen.
	nextStart int64
	// remaining is a stack of the prefixes whose records have not been copied.
	remaining []keyspace.Prefix
}

// erasure forces a compaction where the amount of garbage would not start one in time.
type erasure struct {
	isTimerSet bool
	// dueOffset is the offset that the start of the log must reach.
	dueOffset int64
}

// scheduleErasure starts the removal of all frames that are obsolete now within delay.
func (s *Store) scheduleErasure(delay time.Duration) {
	s.setTimer(&s.erasure.isTimerSet, delay, (*Store).startErasure)
}

func (s *Store) startErasure() {
	s.erasure.dueOffset = s.pendingOffset + int64(len(s.pending))
	s.startCompactionIfNeeded()
	s.scheduleCommit()
}

func (s *Store) startCompactionIfNeeded() {
	liveSize := int64(s.index.byteCount + s.index.recordCount*frameHeaderSize)
	for _, at := range s.loggedStates {
		liveSize += at.frameSize()
	}
	garbageSize := s.pendingOffset + int64(len(s.pending)) - s.logStart - liveSize
	isDue := s.logStart < s.erasure.dueOffset || garbageSize > max(liveSize/liveToGarbageRatio, s.disk.GarbageAllowance())
	if s.compaction == nil && isDue {
		s.startPass(s.pendingOffset)
	}
}

// startPass releases all gaps at once, since the checksum that acknowledges them covers the frames before them.
func (s *Store) startPass(end int64) {
	size := max((s.pendingOffset-s.logStart)/passDivisor, s.disk.GarbageAllowance()/2)
	s.compaction = &compaction{end: end, cutoff: min(max(s.logStart+size, s.gapEnd), end), nextStart: end, remaining: []keyspace.Prefix{{}}}
}

// continueCompaction adds one step of the running compaction, if any, to the pending frames.
func (s *Store) continueCompaction() error {
	c := s.compaction
	if c == nil {
		return nil
	}
	sizeLimit := len(s.pending) + compactionStepSize
	for len(c.remaining) > 0 && len(s.pending) < sizeLimit {
		s.copyNextPrefix(c)
	}
	if len(c.remaining) == 0 && s.copyStates(c, sizeLimit) && s.permanentErr == nil {
		s.logStart, s.compaction = c.nextStart, nil
		if s.logStart < c.end {
			s.startPass(c.end)
		}
	}
	return s.permanentErr
}

// copyNextPrefix copies the records of one remaining prefix, or splits it if it has many.
func (s *Store) copyNextPrefix(c *compaction) {
	prefix := c.remaining[len(c.remaining)-1]
	c.remaining = c.remaining[:len(c.remaining)-1]
	selected := s.index.selectRange(prefix)
	if !IsLeaf(prefix, selected.recordCount) {
		c.remaining = append(c.remaining, SplitPrefix(prefix)...)
		return
	}
	selected.walk(func(entry *Entry) bool {
		entry.offset = s.copyFrame(c, entry.location()).offset
		return true
	})
}

// copyStates reports whether all blobs were copied before the pending frames reached sizeLimit.
func (s *Store) copyStates(c *compaction, sizeLimit int) bool {
	for _, name := range slices.Sorted(maps.Keys(s.loggedStates)) {
		if len(s.pending) >= sizeLimit {
			return false
		}
		if _, isChanged := s.changedStates[name]; !isChanged {
			s.loggedStates[name] = s.copyFrame(c, s.loggedStates[name])
		}
	}
	return true
}

// copyFrame returns a location of the frame that survives c, unless the Store has failed.
func (s *Store) copyFrame(c *compaction, at location) location {
	if at.offset >= c.cutoff {
		c.nextStart = min(c.nextStart, at.offset)
		return at
	}
	f, err := s.readFrame(at)
	if err != nil {
		return at
	}
	return s.appendPending(f.kind(), wire.Func(func(codec *wire.Codec) { codec.Fixed(f.payload()) }))
}
