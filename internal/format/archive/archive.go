// Package archive reads and writes the files of "pollen export": every store entry of some ranges of one network.
//
// # Format
//
//	header    "pollen archive\n", version (1 byte)
//	blocks    for each range, its records in key order
//	manifest  one block: the network ID, the time of the export and the ranges
//	trailer   offset of the manifest (8 bytes), "end\n"
//
// A block is its payload size (4 bytes), the payload in the encoding of package wire, and a CRC-32C of both that is
// seeded with the block's offset (4). Integers outside the payload are big-endian. The manifest comes last, so a writer
// holds one range at a time, and a reader needs only the ranges that it asks for.
//
// The checksums detect damage, and the owners' signatures detect forgery. Nothing detects that someone who could
// write the file has removed records, or replaced them with older ones.
package archive

import (
	"errors"
	"hash/crc32"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

const (
	headerMagic   = "pollen archive\n"
	trailerMagic  = "end\n"
	formatVersion = 1
	headerSize    = int64(len(headerMagic) + 1)
	trailerSize   = int64(8 + len(trailerMagic))
	// blockOverhead is the payload size and the checksum.
	blockOverhead = 4 + crc32.Size
	// maxBlockRecords bounds the time for which the verification of one block occupies an event loop.
	maxBlockRecords = 256
	maxPayloadSize  = 64 << 20
)

// The causes for which an archive cannot be read.
var (
	ErrNotArchive     = errors.New("not a Pollen archive")
	ErrUnknownVersion = errors.New("archive was written by a newer release")
	ErrTruncated      = errors.New("archive is truncated")
	ErrDamaged        = errors.New("archive is damaged")
	ErrForeign        = errors.New("archive belongs to another network")
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Range describes the records of one prefix.
type Range struct {
	Prefix keyspace.Prefix `json:"prefix"`
	// Era is that of the group. No record has a later one.
	Era uint16 `json:"era"`
	// KeptEraCount is the number of earlier eras whose records were valid in the group.
	KeptEraCount uint16 `json:"kept_era_count,omitzero"`
	// MemberCount members of a group of GroupSize have supplied all that they held. GroupSize is zero if no
	// group was found.
	MemberCount uint8 `json:"member_count"`
	GroupSize   uint8 `json:"group_size"`
	// IsComplete says that those were a quorum, so that the range has every write that was saved before the export.
	IsComplete bool `json:"complete"`
	// RecordCount and ByteCount, the size of the blocks, are set by Writer.AddRange.
	RecordCount uint64 `json:"record_count"`
	ByteCount   uint64 `json:"byte_count"`

	offset uint64
}

// SetGroup records that memberCount members of config have supplied the range.
func (r *Range) SetGroup(config *ring.Config, memberCount int) {
	r.Era, r.MemberCount, r.GroupSize = config.Era, uint8(memberCount), uint8(config.Size())
	r.KeptEraCount = config.KeptEraCount
	r.IsComplete = memberCount >= config.Quorum()
}

// GetMinEra returns the first era whose records were valid in the group.
func (r Range) GetMinEra() uint16 { return record.NewEras(r.Era, r.KeptEraCount).Min }

// IsSupplied reports whether any member or record was found for the range.
func (r Range) IsSupplied() bool { return r.MemberCount > 0 || r.RecordCount > 0 }

// Code implements wire.Value.
func (r *Range) Code(c *wire.Codec) {
	r.Prefix.Code(c)
	c.Require(r.Prefix.Length <= ring.MaxDepth, "prefix longer than the ring depth limit")
	record.CodeEra(c, &r.Era, &r.KeptEraCount)
	wire.Uint(c, &r.MemberCount)
	wire.Uint(c, &r.GroupSize)
	c.Flags(&r.IsComplete)
	wire.Uint(c, &r.RecordCount)
	wire.Uint(c, &r.ByteCount)
	wire.Uint(c, &r.offset)
}

// Manifest describes an archive.
type Manifest struct {
	NetworkID [32]byte
	// CreatedAt is the start of the export, in Unix seconds.
	CreatedAt uint64
	// Ranges are disjoint, and in key order.
	Ranges []Range
}

// Code implements wire.Value.
func (m *Manifest) Code(c *wire.Codec) {
	c.Fixed(m.NetworkID[:])
	wire.Uint(c, &m.CreatedAt)
	wire.Slice(c, &m.Ranges, 1<<ring.MaxDepth)
	for index := 1; index < len(m.Ranges); index++ {
		previous, next := m.Ranges[index-1].Prefix, m.Ranges[index].Prefix
		c.Require(previous.Bits < next.Bits && !previous.Overlaps(next), "ranges overlap or are out of order")
	}
}

type recordBlock []*record.Record

func (b *recordBlock) Code(c *wire.Codec) {
	wire.SliceFunc(c, (*[]*record.Record)(b), maxBlockRecords, wire.Ref[record.Record])
}

func computeChecksum(offset int64, data []byte) uint32 {
	return crc32.Update(uint32(offset^offset>>32), checksumTable, data)
}
