package message

import (
	"encoding/binary"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

func init() {
	register[SummaryRequest](32, "summary_request", PriorityReconcile)
	register[Summary](33, "summary", PriorityReconcile)
	register[RecordBatchRequest](35, "record_batch_request", PriorityReconcile)
	register[RecordBatch](36, "record_batch", PriorityReconcile)
	register[BulkRecordBatch](37, "bulk_record_batch", PriorityBulk)
}

const (
	// MaxSubtreeCount limits the subtrees of a SummaryRequest.
	MaxSubtreeCount = 128
	// MaxChildBits limits the length of the children of a SubtreeSummary above that of its prefix.
	MaxChildBits = 7
	// MaxSummaryEntries limits the entries of a SubtreeSummary.
	MaxSummaryEntries = 256
	// MaxHintCount limits the hints of a message.
	MaxHintCount = 512
	// MaxSymbolCount is the length of the sketch of an index.
	MaxSymbolCount = 1408
	// MaxKeyCount is the size of a RecordBatchRequest whose records a slow uplink sends in time.
	MaxKeyCount = 16
	// MaxBulkKeyCount limits the keys of a RecordBatchRequest.
	MaxBulkKeyCount = 32
)

// Scope names the state that a peer asks a source for. The group layer interprets it.
type Scope struct {
	Source, Successor [8]byte
}

// Code implements wire.Value.
func (s *Scope) Code(c *wire.Codec) {
	c.Fixed(s.Source[:])
	c.Fixed(s.Successor[:])
}

// Fingerprint is a truncated hash of a Merkle digest. It is salted for each comparison, so that no
// record owner can search for a collision.
type Fingerprint [6]byte

// Code implements wire.Value.
func (f *Fingerprint) Code(c *wire.Codec) { c.Fixed(f[:]) }

// SummaryRequest asks for one level of several subtrees of an index.
type SummaryRequest struct {
	Scope Scope
	// Root, if set, selects the index with that digest instead of the receiver's store.
	Root *ring.Hash
	// Prefix covers Subtrees.
	Prefix keyspace.Prefix
	Salt   [8]byte
	// Digest stands for the records that the sender has in Prefix.
	Digest   Fingerprint
	Subtrees []keyspace.Prefix
	// SymbolEnd, if positive, asks for a part of the sketch of Prefix instead of Subtrees.
	SymbolStart, SymbolEnd uint16
	// After, if set, asks only for the entries that follow it. It continues a SubtreeSummary that has
	// MaxSummaryEntries, of a prefix that cannot be split: the keys of a collection have only 32 free bits there.
	After *keyspace.Key
	// OmitsHints asks for no hints, because the sender compares with a similar root.
	OmitsHints bool
}

// Code implements wire.Value.
func (m *SummaryRequest) Code(c *wire.Codec) {
	m.Scope.Code(c)
	wire.Optional(c, &m.Root)
	m.Prefix.Code(c)
	c.Fixed(m.Salt[:])
	m.Digest.Code(c)
	wire.Slice(c, &m.Subtrees, MaxSubtreeCount)
	for _, subtree := range m.Subtrees {
		c.Require(m.Prefix.Covers(subtree), "subtree outside the prefix")
	}
	wire.Uint(c, &m.SymbolStart)
	wire.Uint(c, &m.SymbolEnd)
	c.Require(m.SymbolStart <= m.SymbolEnd && m.SymbolEnd <= MaxSymbolCount, "invalid range of symbols")
	wire.Optional(c, &m.After)
	c.Flags(&m.OmitsHints)
}

// Summary answers SummaryRequest.
type Summary struct {
	// SourceState is the source's rating of its own state. Zero refuses the request.
	SourceState uint8
	// Digest stands for the records that the source has in the request's Prefix.
	Digest Fingerprint
	// Subtrees describe the first requested subtrees, up to a size limit. There are none if the
	// source has the request's Digest.
	Subtrees []SubtreeSummary
	// Hints are the entries of the request's Root that members are known to lack. Only the first
	// summary of a comparison has them.
	Hints []EntrySummary
	// Symbols replace Subtrees if the request has asked for them.
	Symbols []Symbol
	// UtilizationPercent is as in RecordBatch.
	UtilizationPercent uint8
}

// Code implements wire.Value.
func (m *Summary) Code(c *wire.Codec) {
	wire.Uint(c, &m.SourceState)
	m.Digest.Code(c)
	wire.Slice(c, &m.Subtrees, MaxSubtreeCount)
	wire.Slice(c, &m.Hints, MaxHintCount)
	wire.Slice(c, &m.Symbols, MaxSymbolCount)
	wire.Uint(c, &m.UtilizationPercent)
}

// Symbol is one element of a sketch: the XOR of some items, and that of their checksums.
type Symbol struct {
	Items     uint64
	Checksums uint32
}

// Code implements wire.Value. Varints would be longer, since the bits are random.
func (s *Symbol) Code(c *wire.Codec) {
	var data [12]byte
	binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(data[:0], s.Items), s.Checksums)
	c.Fixed(data[:])
	if c.IsDecoding() {
		*s = Symbol{binary.BigEndian.Uint64(data[:]), binary.BigEndian.Uint32(data[8:])}
	}
}

// SubtreeSummary describes a prefix by its children or, without any, by all of its entries.
type SubtreeSummary struct {
	// Children are equal parts of the prefix, in key order. Their number is a power of two.
	Children []Fingerprint
	// Entries are sorted by key.
	Entries []EntrySummary
}

// Code implements wire.Value.
func (s *SubtreeSummary) Code(c *wire.Codec) {
	wire.Slice(c, &s.Children, 1<<MaxChildBits)
	wire.Slice(c, &s.Entries, MaxSummaryEntries)
}

// EntrySummary advertises one record.
type EntrySummary struct {
	Key     keyspace.Key
	Version record.Version
}

// Code implements wire.Value.
func (s *EntrySummary) Code(c *wire.Codec) {
	s.Key.Code(c)
	s.Version.Code(c)
}

// RecordBatchRequest asks for the records of Keys.
type RecordBatchRequest struct {
	Keys []keyspace.Key
	// MinSequences is empty, or holds the lowest useful sequence of each key.
	MinSequences []uint64
	// Bulk asks for a BulkRecordBatch instead of a RecordBatch.
	Bulk bool
	// IsBackground gives the reply a small share of the upload.
	IsBackground bool
	// IsOptional allows the receiver to decline, because the sender has enough other suppliers.
	IsOptional bool
}

// Code implements wire.Value.
func (m *RecordBatchRequest) Code(c *wire.Codec) {
	wire.Slice(c, &m.Keys, MaxBulkKeyCount)
	wire.SliceFunc(c, &m.MinSequences, MaxBulkKeyCount, wire.Uint[uint64])
	c.Flags(&m.Bulk, &m.IsBackground, &m.IsOptional)
}

// RecordBatch answers RecordBatchRequest with the records of its keys, in order. It omits those
// that the sender lacks or has below their lowest useful sequence, and ends with the record that reaches the size limit.
type RecordBatch struct {
	Records []*record.Record
	// UtilizationPercent is that of the processor of the sender, or 100 while it copies the range itself.
	UtilizationPercent uint8
	// IsDeclined refuses an optional request. It says nothing about the records that the sender holds.
	IsDeclined bool
}

// Code implements wire.Value.
func (m *RecordBatch) Code(c *wire.Codec) {
	wire.SliceFunc(c, &m.Records, MaxBulkKeyCount, wire.Ref[record.Record])
	wire.Uint(c, &m.UtilizationPercent)
	c.Flags(&m.IsDeclined)
}

// BulkRecordBatch is a RecordBatch with bulk priority.
type BulkRecordBatch struct{ RecordBatch }
