package store

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"pollen.example/pollen/internal/format/wire"
)

const (
	// lazyCommitDelay is how long a change stays in memory if no Sync asks for it.
	lazyCommitDelay = 10 * time.Second
	// eagerCommitSize is the number of pending bytes that start a commit without a Sync.
	eagerCommitSize = 256 << 10
	// backloggedSize is the number of unsynced bytes at which bulk writers should pause.
	backloggedSize = 1 << 20
	// maxBacklogSize and maxWaiterCount are the unsynced bytes and the waiting Sync callbacks
	// at which Put fails.
	maxBacklogSize = 4 << 20
	maxWaiterCount = 4096
	retryDelay     = time.Second
)

// commitBuffers holds the buffers of finished commits, until the garbage collector finds them idle.
var commitBuffers = sync.Pool{New: func() any { return new([]byte) }}

// writer batches changes into atomic commits, of which one runs at a time.
type writer struct {
	// logStart is the offset of the first frame in use.
	logStart int64
	// pending holds the frames of the next commit, from pendingOffset on.
	pending       []byte
	pendingOffset int64
	// waiters are the Sync callbacks of the next commit.
	waiters []func()
	running *runningCommit
	// needsHeader is set until a new disk has a header. The header precedes all data, so data
	// without a header always means damage.
	needsHeader bool
	// isHeaderUnsynced is set until the first commit starts. Open may have read a header whose sync had failed, which
	// only another write makes durable.
	isHeaderUnsynced                   bool
	isLazyCommitSet, isUrgentCommitSet bool
	commitErr                          error
}

type runningCommit struct {
	Commit
	waiters []func()
}

// Sync calls onDurable once all earlier changes are durable, and never from inside the call to
// Sync. Callbacks run in order. They wait while the disk fails, and never run after ErrCorrupt.
func (s *Store) Sync(onDurable func()) {
	switch {
	case s.permanentErr != nil:
	case s.running != nil && !s.hasChanges() && len(s.waiters) == 0:
		s.running.waiters = append(s.running.waiters, onDurable)
	default:
		s.waiters = append(s.waiters, onDurable)
		s.scheduleCommit()
	}
}

// IsBacklogged reports whether a bulk writer should wait for a Sync, which leaves the rest of
// the backlog to other writers.
func (s *Store) IsBacklogged() bool { return s.measureBacklog() >= backloggedSize }

func (s *Store) measureBacklog() int {
	if s.running == nil {
		return len(s.pending)
	}
	return len(s.pending) + len(s.running.Data)
}

func (s *Store) checkWritable() error {
	waiterCount := len(s.waiters)
	if s.running != nil {
		waiterCount += len(s.running.waiters)
	}
	if s.permanentErr == nil && (s.measureBacklog() >= maxBacklogSize || waiterCount >= maxWaiterCount) {
		return errors.Join(ErrBacklogFull, s.commitErr)
	}
	return s.permanentErr
}

func (s *Store) hasChanges() bool {
	return len(s.pending) > 0 || len(s.changedStates) > 0 || s.isHeaderUnsynced
}

func (s *Store) appendPending(kind frameKind, payload wire.Value) (at location) {
	if s.pending == nil {
		s.pending = (*commitBuffers.Get().(*[]byte))[:0]
	}
	s.pending, at = appendFrame(s.pending, s.pendingOffset, kind, payload)
	return at
}

func (s *Store) appendChange(kind frameKind, payload wire.Value) location {
	defer s.scheduleCommit()
	return s.appendPending(kind, payload)
}

// scheduleCommit arranges the next commit. It never starts one at once, so the changes of one
// callback share a commit.
func (s *Store) scheduleCommit() {
	switch {
	case s.running != nil:
	case len(s.waiters) > 0 || len(s.pending) >= eagerCommitSize || s.compaction != nil:
		s.setTimer(&s.isUrgentCommitSet, 0, (*Store).startCommit)
	case s.hasChanges():
		s.setTimer(&s.isLazyCommitSet, lazyCommitDelay, (*Store).startCommit)
	}
}

// setTimer runs callback after delay, unless *isSet shows that an earlier call will.
func (s *Store) setTimer(isSet *bool, delay time.Duration, callback func(*Store)) {
	if !*isSet {
		*isSet = true
		s.disk.After(delay, func() {
			*isSet = false
			callback(s)
		})
	}
}

func (s *Store) startCommit() {
	if s.running != nil || s.permanentErr != nil {
		return
	}
	if !s.hasChanges() && s.compaction == nil {
		waiters := s.waiters
		s.waiters = nil
		runAll(waiters)
		return
	}
	next := &runningCommit{Commit: Commit{Offset: s.pendingOffset}}
	if !s.needsHeader {
		if s.continueCompaction() != nil {
			return
		}
		s.logChangedStates()
		s.appendPending(frameCommit, nil)
		next.Data, next.waiters = s.pending, s.waiters
		s.pending, s.waiters, s.pendingOffset = nil, nil, s.pendingOffset+int64(len(next.Data))
	}
	next.Start, next.Header = s.logStart, header{s.logStart, s.pendingOffset}.encode()
	s.running, s.isHeaderUnsynced = next, false
	s.submitCommit()
}

func (s *Store) submitCommit() { s.disk.Commit(s.running.Commit, s.finishCommit) }

func (s *Store) finishCommit(err error) {
	if s.permanentErr != nil {
		return
	}
	if errors.Is(err, ErrCorrupt) {
		s.permanentErr = err
		return
	}
	if err != nil {
		s.commitErr = fmt.Errorf("commit %d bytes to the store: %w", len(s.running.Data), err)
		s.disk.After(retryDelay, s.submitCommit)
		return
	}
	waiters := s.running.waiters
	commitBuffers.Put(new(s.running.Data))
	s.running, s.commitErr, s.needsHeader = nil, nil, false
	s.startCompactionIfNeeded()
	s.scheduleCommit()
	runAll(waiters)
}

func runAll(callbacks []func()) {
	for _, callback := range callbacks {
		callback()
	}
}

// readFrame returns the frame at a location. The result may alias a write buffer.
func (s *Store) readFrame(at location) (frame, error) {
	if at.offset >= s.pendingOffset {
		return s.pending[at.offset-s.pendingOffset:][:at.frameSize()], nil
	}
	if s.running != nil && at.offset >= s.running.Offset {
		return s.running.Data[at.offset-s.running.Offset:][:at.frameSize()], nil
	}
	f := make(frame, at.frameSize())
	if err := s.disk.Read(f, at.offset); err != nil {
		return nil, s.fail(err)
	}
	if !f.isValidAt(at.offset) {
		return nil, s.fail(fmt.Errorf("checksum mismatch at log offset %d", at.offset))
	}
	return f, nil
}

func (s *Store) readValue(at location, value wire.Value) error {
	f, err := s.readFrame(at)
	if err != nil {
		return err
	}
	if err := wire.Decode(f.payload(), value); err != nil {
		return s.fail(err)
	}
	return nil
}

// fail makes the Store permanently unusable and returns the resulting error.
func (s *Store) fail(cause error) error {
	if s.permanentErr == nil {
		s.permanentErr = fmt.Errorf("%w: %w", ErrCorrupt, cause)
	}
	return s.permanentErr
}
