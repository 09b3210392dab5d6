package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/wire"
)

const (
	headerMagic = "pollen store\n"
	// All versions have one layout. Each adds frames or state that a reader of the previous one would misread.
	formatVersion       = 3
	oldestFormatVersion = 1
	// A header is the magic, the version byte, two offsets and a checksum.
	headerSize   = len(headerMagic) + 1 + 8 + 8 + checksumSize
	checksumSize = 4
	// A frame is a checksum, the kind byte, the payload size and the payload.
	frameHeaderSize = checksumSize + 1 + 4
	maxPayloadSize  = 16 << 20
)

// ErrUnknownVersion is wrapped by the error of Open for a disk that a newer release has written.
var ErrUnknownVersion = errors.New("store was written by a newer release")

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// header bounds the part of the log that is in use and was synced.
type header struct {
	start, synced int64
}

func (h header) encode() []byte { return h.encodeVersion(formatVersion) }

func (h header) encodeVersion(version byte) []byte {
	data := append([]byte(headerMagic), version)
	data = binary.BigEndian.AppendUint64(data, uint64(h.start))
	data = binary.BigEndian.AppendUint64(data, uint64(h.synced))
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data, checksumTable))
}

// decodeHeader returns the header and its format version, or an error that wraps ErrUnknownVersion or
// ErrCorrupt. A newer format must change the size of the header, or keep its checksum.
func decodeHeader(data []byte) (header, byte, error) {
	body, hasMagic := bytes.CutPrefix(data, []byte(headerMagic))
	if hasMagic && len(data) == headerSize {
		h := header{int64(binary.BigEndian.Uint64(body[1:])), int64(binary.BigEndian.Uint64(body[9:]))}
		if !bytes.Equal(h.encodeVersion(body[0]), data) || body[0] < oldestFormatVersion {
			return header{}, 0, fmt.Errorf("%w: header has an invalid checksum or version", ErrCorrupt)
		}
		if body[0] <= formatVersion && h.start >= 0 && h.start <= h.synced {
			return h, body[0], nil
		}
	}
	if hasMagic && len(body) > 0 && body[0] > formatVersion {
		return header{}, 0, fmt.Errorf("%w: found version %d, this program supports up to %d", ErrUnknownVersion, body[0], formatVersion)
	}
	return header{}, 0, fmt.Errorf("%w: header of %d bytes is invalid", ErrCorrupt, len(data))
}

type frameKind uint8

const (
	// frameRecord replaces the record of its key.
	frameRecord frameKind = iota + 1
	// frameState holds a stateChange.
	frameState
	// frameDeleteOutside holds the prefixList of DeleteOutside.
	frameDeleteOutside
	// frameReset discards all state blobs. Its payload is the checksum of the valid frames before it,
	// so it acknowledges exactly the damage that existed when it was written.
	frameReset
	// frameCommit ends a commit. A commit without it is ignored.
	frameCommit
	// maxFrameKind reserves kinds for newer releases.
	maxFrameKind frameKind = 15
)

// location addresses one frame of the log.
type location struct {
	offset      int64
	payloadSize uint32
}

func (l location) frameSize() int64 { return frameHeaderSize + int64(l.payloadSize) }

// frame is the encoding of one frame.
type frame []byte

// appendFrame appends a frame to buffer, which starts at the log offset bufferOffset. The
// payload may be nil.
func appendFrame(buffer []byte, bufferOffset int64, kind frameKind, payload wire.Value) ([]byte, location) {
	start := len(buffer)
	buffer = append(buffer, make([]byte, frameHeaderSize)...)
	if payload != nil {
		buffer = wire.Append(buffer, payload)
	}
	f := frame(buffer[start:])
	at := location{bufferOffset + int64(start), uint32(len(f.payload()))}
	f[checksumSize] = byte(kind)
	binary.BigEndian.PutUint32(f[checksumSize+1:], at.payloadSize)
	binary.BigEndian.PutUint32(f, f.computeChecksum(at.offset))
	return buffer, at
}

func (f frame) kind() frameKind     { return frameKind(f[checksumSize]) }
func (f frame) payloadSize() uint32 { return binary.BigEndian.Uint32(f[checksumSize+1:]) }
func (f frame) payload() []byte     { return f[frameHeaderSize:] }

// computeChecksum is seeded with offset, so a frame is invalid at any other position.
func (f frame) computeChecksum(offset int64) uint32 {
	return crc32.Update(uint32(offset^offset>>32), checksumTable, f[checksumSize:])
}

// hasValidHeader needs only the first frameHeaderSize bytes of f.
func (f frame) hasValidHeader() bool {
	return f.kind() >= frameRecord && f.kind() <= maxFrameKind && f.payloadSize() <= maxPayloadSize
}

func (f frame) isValidAt(offset int64) bool {
	return f.hasValidHeader() && binary.BigEndian.Uint32(f) == f.computeChecksum(offset)
}

// stateChange sets a state blob, or deletes it if value is empty.
type stateChange struct {
	name  string
	value []byte
}

func (s *stateChange) Code(c *wire.Codec) {
	c.String(&s.name, maxPayloadSize)
	c.Bytes(&s.value, maxPayloadSize)
}

type prefixList []keyspace.Prefix

func (p *prefixList) Code(c *wire.Codec) { wire.Slice(c, (*[]keyspace.Prefix)(p), maxPayloadSize) }
