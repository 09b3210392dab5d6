package store

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/wire"
)

const (
	// readAheadSize is the least number of bytes that Open reads at a time.
	readAheadSize = 64 << 10
	// blockSize is the unit in which a disk becomes unreadable.
	blockSize = 4 << 10
)

// Open replays the log on disk. It writes nothing itself: the first commit migrates an older format. It fails for a
// disk that cannot be loaded and for data of a newer release; for corrupt, unreadable or missing data, see IsDamaged.
func Open(disk Disk) (*Store, error) {
	s := &Store{disk: disk, suspectOffsets: map[int64]bool{}, stateTable: stateTable{map[string]location{}, map[string][]byte{}}}
	contents, err := disk.Load()
	if err == nil {
		s.fingerprints = contents.Fingerprints
		err = s.load(contents)
	}
	if err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	return s, nil
}

func (s *Store) load(contents Contents) error {
	if len(contents.Header) == 0 && contents.End == 0 {
		s.isNew, s.needsHeader = true, true
		return nil
	}
	h, version, err := decodeHeader(contents.Header)
	if errors.Is(err, ErrUnknownVersion) {
		return err
	}
	isHeaderLost := errors.Is(err, ErrCorrupt)
	if isHeaderLost {
		h = header{contents.Start, contents.End}
	}
	// What follows the header's end was never acknowledged, and after a failed sync only the page cache holds it.
	log := &scanner{disk: s.disk, end: h.synced, isFormat1: version == oldestFormatVersion}
	// If the marker is ahead, a backup has overwritten the files, and any that follow its end are from after it.
	if log.isFormat1 && contents.MarkerOffset <= h.synced {
		log.end = max(contents.End, h.synced)
		log.end = log.findCommittedEnd(h.synced)
	}
	s.logStart, s.pendingOffset, s.isHeaderUnsynced = h.start, log.end, true
	checksum, err := s.replay(log)
	if err != nil {
		return err
	}
	s.isDamaged = s.isDamaged || isHeaderLost || contents.End < h.synced
	switch {
	case s.isDamaged:
		if log.hasUnreadableBlock {
			// The log continues in a new file, since a block that cannot be read cannot be appended to.
			s.pendingOffset += segmentSize - s.pendingOffset%segmentSize
			s.gapEnd = s.pendingOffset
		}
		s.resetStates(checksum)
	case log.isFormat1 && s.gapEnd > 0:
		// Format 2 needs the checksum that the reset of format 1 lacks.
		for _, name := range s.StateNames("") {
			s.SetState(name, s.State(name))
		}
		s.resetStates(checksum)
	}
	s.isRestored = !s.isDamaged && s.detectRestore(contents.Evidence, h.synced)
	if s.isRestored && (contents.MarkerOffset > h.synced || s.State(fingerprintStateName) != nil) {
		// The next commit can remove the evidence.
		s.MarkRestored()
	}
	if !isHeaderLost && version < formatVersion {
		s.migrate()
	}
	s.scheduleErasure(startupErasureDelay)
	return nil
}

// migrate schedules the commit that gives the header formatVersion. That commit overwrites the times from which
// detectRestore has judged a store without a marker, so it also holds the result. A crash before it changes nothing.
func (s *Store) migrate() {
	if s.isRestored {
		s.MarkRestored()
	} else {
		s.writeFingerprints(s.fingerprints)
	}
}

// resetStates discards the logged state blobs, and acknowledges the gaps between the frames that have checksum.
func (s *Store) resetStates(checksum []byte) {
	s.discardedStates = slices.Collect(maps.Values(s.loggedStates))
	clear(s.loggedStates)
	s.appendPending(frameReset, wire.Func(func(c *wire.Codec) { c.Fixed(checksum) }))
}

// replay applies every valid frame, and returns the checksum of those frames. All of the log was
// committed, so a byte that belongs to no valid frame is damage.
func (s *Store) replay(log *scanner) ([]byte, error) {
	checksum := crc32.New(checksumTable)
	for offset := s.logStart; offset < log.end; {
		f := log.readFrame(offset)
		if f == nil {
			offset++
			s.isDamaged, s.gapEnd = true, offset
			continue
		}
		// After damage, the bytes of a record's value can pass for a frame.
		if s.isDamaged && offset < s.gapEnd+record.MaxValueSize {
			s.suspectOffsets[offset] = true
		}
		if err := s.applyFrame(f, offset); err != nil && !s.isDamaged {
			return nil, fmt.Errorf("%w: frame at log offset %d: %w", ErrUnknownVersion, offset, err)
		}
		if f.kind() == frameReset && (bytes.Equal(f.payload(), checksum.Sum(nil)) || log.isFormat1 && len(f.payload()) == 0) {
			s.isDamaged = false
		}
		checksum.Write(f[:frameHeaderSize])
		offset += int64(len(f))
	}
	return checksum.Sum(nil), nil
}

// obsoleteStatePrefix starts the names under which releases up to fa62737 kept the losers of ties.
const obsoleteStatePrefix = "rival/"

// applyFrame skips what only earlier releases used, so that the first compaction removes it.
func (s *Store) applyFrame(f frame, offset int64) (err error) {
	at := location{offset, f.payloadSize()}
	switch f.kind() {
	case frameRecord:
		var r record.Record
		err = wire.Decode(f.payload(), &r)
		if err == nil && !r.IsObsoleteBallot() {
			s.indexRecord(describeRecord(&r), at)
		}
	case frameState:
		var state stateChange
		err = wire.Decode(f.payload(), &state)
		if err == nil && !strings.HasPrefix(state.name, obsoleteStatePrefix) {
			s.indexState(&state, at)
		}
	case frameDeleteOutside:
		var keep prefixList
		err = wire.Decode(f.payload(), &keep)
		if err == nil {
			s.index.deleteOutside(keep, keyspace.Prefix{})
		}
	case frameReset:
		clear(s.loggedStates)
	case frameCommit:
		s.lastCommit = [2]int64{s.lastCommit[1], offset + frameHeaderSize}
	default:
		err = fmt.Errorf("unknown kind %d", f.kind())
	}
	return err
}

// scanner reads frames from the log before end, through a read-ahead buffer.
type scanner struct {
	disk                          Disk
	end                           int64
	buffer                        []byte
	bufferOffset                  int64
	isFormat1, hasUnreadableBlock bool
}

// findCommittedEnd returns the end of the last commit after offset in a log of format 1, which acknowledged commits
// beyond the header. A commit with a gap counts if a later one was started. What follows the result is a torn tail,
// whose values may embed frames.
func (s *scanner) findCommittedEnd(offset int64) int64 {
	committedEnd, hasGap := offset, false
	for offset < s.end {
		f := s.readFrame(offset)
		if f == nil {
			hasGap = true
			offset++
			continue
		}
		offset += int64(len(f))
		if f.kind() == frameCommit && (!hasGap || s.hasDataFrom(offset)) {
			committedEnd, hasGap = offset, false
		}
	}
	return committedEnd
}

// hasDataFrom reports whether the log has a byte other than zero from offset on.
func (s *scanner) hasDataFrom(offset int64) bool {
	for ; offset < s.end; offset++ {
		if s.read(offset, 1)[0] != 0 {
			return true
		}
	}
	return false
}

// readFrame returns the frame at offset, or nil if there is no valid one. The next call
// overwrites the result.
func (s *scanner) readFrame(offset int64) frame {
	f := frame(s.read(offset, frameHeaderSize))
	if f == nil || !f.hasValidHeader() {
		return nil
	}
	f = s.read(offset, frameHeaderSize+int64(f.payloadSize()))
	if f == nil || !f.isValidAt(offset) {
		return nil
	}
	return f
}

func (s *scanner) read(offset, size int64) []byte {
	if size > s.end-offset {
		return nil
	}
	if offset < s.bufferOffset || offset+size > s.bufferOffset+int64(len(s.buffer)) {
		s.buffer = append(s.buffer[:0], make([]byte, min(max(size, readAheadSize), s.end-offset))...)
		s.bufferOffset = offset
		if s.disk.Read(s.buffer, offset) != nil {
			s.readBlocks()
		}
	}
	return s.buffer[offset-s.bufferOffset:][:size]
}

// readBlocks fills the buffer block by block, with zeros for those that are unreadable.
func (s *scanner) readBlocks() {
	for offset, block := range splitAtMultiples(s.buffer, s.bufferOffset, blockSize) {
		if s.disk.Read(block, offset) != nil {
			s.hasUnreadableBlock = true
			clear(block)
		}
	}
}
