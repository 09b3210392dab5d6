package store

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/wire"
)

// readAheadSize is the least number of bytes that Open reads at a time.
const readAheadSize = 64 << 10

// Open replays the log on disk. It writes nothing. It fails for an unreadable disk and for data
// of a newer release; for corrupt or missing data, see IsDamaged.
func Open(disk Disk) (*Store, error) {
	s := &Store{disk: disk, stateTable: stateTable{map[string]location{}, map[string][]byte{}}}
	contents, err := disk.Load()
	if err == nil {
		err = s.load(contents)
	}
	if err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	s.fingerprints = contents.Fingerprints
	return s, nil
}

func (s *Store) load(contents Contents) error {
	if len(contents.Header) == 0 && contents.End == 0 {
		s.isNew, s.needsHeader = true, true
		return nil
	}
	h, err := decodeHeader(contents.Header)
	if errors.Is(err, ErrUnknownVersion) {
		return err
	}
	isHeaderLost := err != nil
	if isHeaderLost {
		h = header{contents.Start, contents.End}
	}
	log := &scanner{disk: s.disk, end: max(contents.End, h.synced)}
	log.end = log.findCommittedEnd(h.synced)
	s.logStart, s.pendingOffset = h.start, log.end
	checksum, err := s.replay(log)
	if err != nil {
		return err
	}
	if s.isDamaged = s.isDamaged || isHeaderLost || contents.End < h.synced; s.isDamaged {
		clear(s.loggedStates)
		s.appendPending(frameReset, wire.Func(func(c *wire.Codec) { c.Fixed(checksum) }))
	} else if log.end > h.synced {
		// The header must cover the last commit before a Sync acknowledges it.
		s.appendPending(frameCommit, nil)
	}
	s.isRestored = !s.isDamaged && s.detectRestore(contents.Evidence, h.synced)
	s.scheduleErasure(startupErasureDelay)
	return nil
}

// replay applies every valid frame, and returns the checksum of those frames. All of the log was
// committed, so a byte that belongs to no valid frame is damage.
func (s *Store) replay(log *scanner) ([]byte, error) {
	checksum := crc32.New(checksumTable)
	for offset := s.logStart; offset < log.end && log.err == nil; {
		f := log.readFrame(offset)
		if f == nil {
			s.isDamaged = true
			offset++
			continue
		}
		// After damage, the bytes of a record's value can pass for a frame.
		if err := s.applyFrame(f, offset); err != nil && !s.isDamaged {
			return nil, fmt.Errorf("%w: frame at log offset %d: %w", ErrUnknownVersion, offset, err)
		}
		if f.kind() == frameReset && bytes.Equal(f.payload(), checksum.Sum(nil)) {
			s.isDamaged = false
		}
		checksum.Write(f[:frameHeaderSize])
		offset += int64(len(f))
	}
	return checksum.Sum(nil), log.err
}

func (s *Store) applyFrame(f frame, offset int64) (err error) {
	at := location{offset, f.payloadSize()}
	switch f.kind() {
	case frameRecord:
		var r record.Record
		if err = wire.Decode(f.payload(), &r); err == nil {
			s.indexRecord(describeRecord(&r), at)
		}
	case frameState:
		var state stateChange
		if err = wire.Decode(f.payload(), &state); err == nil {
			s.indexState(&state, at)
		}
	case frameDeleteOutside:
		var keep prefixList
		if err = wire.Decode(f.payload(), &keep); err == nil {
			s.index.deleteOutside(keep, keyspace.Prefix{})
		}
	case frameReset:
		clear(s.loggedStates)
	case frameCommit:
	default:
		err = fmt.Errorf("unknown kind %d", f.kind())
	}
	return err
}

// scanner reads frames from the log before end, through a read-ahead buffer.
type scanner struct {
	disk         Disk
	end          int64
	buffer       []byte
	bufferOffset int64
	err          error
}

// findCommittedEnd returns the end of the last commit after offset that is known to have been
// durable: it has no gap, or a later commit was started. What follows it is a torn tail.
func (s *scanner) findCommittedEnd(offset int64) int64 {
	committedEnd, hasGap := offset, false
	for offset < s.end && s.err == nil {
		f := s.readFrame(offset)
		if f == nil {
			hasGap = true
			offset++
		} else if offset += int64(len(f)); f.kind() == frameCommit && (!hasGap || s.hasDataFrom(offset)) {
			committedEnd, hasGap = offset, false
		}
	}
	return committedEnd
}

// hasDataFrom reports whether the log has a byte other than zero from offset on.
func (s *scanner) hasDataFrom(offset int64) bool {
	for ; offset < s.end && s.err == nil; offset++ {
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
	if f = s.read(offset, frameHeaderSize+int64(f.payloadSize())); f == nil || !f.isValidAt(offset) {
		return nil
	}
	return f
}

func (s *scanner) read(offset, size int64) []byte {
	if size > s.end-offset || s.err != nil {
		return nil
	}
	if offset < s.bufferOffset || offset+size > s.bufferOffset+int64(len(s.buffer)) {
		s.buffer = append(s.buffer[:0], make([]byte, min(max(size, readAheadSize), s.end-offset))...)
		s.bufferOffset, s.err = offset, s.disk.Read(s.buffer, offset)
	}
	return s.buffer[offset-s.bufferOffset:][:size]
}
