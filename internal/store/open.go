package store

import (
	"errors"
	"fmt"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/wire"
)

// readAheadSize is the least number of bytes that Open reads at a time.
const readAheadSize = 64 << 10

// Open replays the log on disk. It writes nothing. It fails for an unreadable disk and for an
// unknown format version; for corrupt or missing data, see IsDamaged.
func Open(disk Disk) (*Store, error) {
	s := &Store{disk: disk, stateTable: stateTable{map[string]location{}, map[string][]byte{}}}
	if err := s.load(); err != nil {
		return nil, fmt.Errorf("open store: %w", err)
	}
	if s.isDamaged {
		clear(s.loggedStates)
		s.appendPending(frameReset, nil)
	}
	return s, nil
}

func (s *Store) load() error {
	contents, err := s.disk.Load()
	if err != nil {
		return err
	}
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
	log := &scanner{disk: s.disk, end: contents.End}
	s.logStart, s.pendingOffset = h.start, log.findLastCommit(h.synced)
	log.end = min(log.end, s.pendingOffset)
	s.replay(log)
	s.isDamaged = s.isDamaged || isHeaderLost || log.end < h.synced
	return log.err
}

// replay applies every valid frame. All of the log was committed, so a byte that belongs to no
// valid frame is damage.
func (s *Store) replay(log *scanner) {
	for offset := s.logStart; offset < log.end && log.err == nil; {
		if f := log.readFrame(offset); f != nil && s.applyFrame(f, offset) == nil {
			offset += int64(len(f))
		} else {
			s.isDamaged = true
			offset++
		}
	}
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
		s.isDamaged = false
	case frameCommit:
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

// findLastCommit returns the end of the last complete commit that follows offset without a
// gap, or offset if there is none. What follows it is a torn tail.
func (s *scanner) findLastCommit(offset int64) int64 {
	commitEnd := offset
	for f := s.readFrame(offset); f != nil; f = s.readFrame(offset) {
		if offset += int64(len(f)); f.kind() == frameCommit {
			commitEnd = offset
		}
	}
	return commitEnd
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
