package message

import (
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/wire"
)

func init() {
	register[SummaryRequest](32, "summary_request", PriorityReconcile)
	register[Summary](33, "summary", PriorityReconcile)
	register[BulkSummary](34, "bulk_summary", PriorityBulk)
	register[RecordBatchRequest](35, "record_batch_request", PriorityReconcile)
	register[RecordBatch](36, "record_batch", PriorityReconcile)
	register[BulkRecordBatch](37, "bulk_record_batch", PriorityBulk)
	register[FrozenDigest](38, "frozen_digest", PriorityMembership)
}

const (
	// MaxSummaryEntries limits the entries of a Summary.
	MaxSummaryEntries = 256
	// MaxKeyCount limits the known entries of a SummaryRequest and the records of a RecordBatch.
	MaxKeyCount        = 64
	maxSummaryChildren = 16
)

// Scope names the state that a reconciliation session asks for. The group layer interprets it.
type Scope struct {
	Source, Successor [8]byte
}

// Code implements wire.Value.
func (s *Scope) Code(c *wire.Codec) {
	c.Fixed(s.Source[:])
	c.Fixed(s.Successor[:])
}

// FrozenDigest tells a member of a successor what a frozen source holds, before it asks.
type FrozenDigest struct {
	Scope Scope
	// SourceState is as in Summary.
	SourceState uint8
	// Digest is the Merkle hash of the records that the successor takes over.
	Digest [32]byte
}

// Code implements wire.Value.
func (m *FrozenDigest) Code(c *wire.Codec) {
	m.Scope.Code(c)
	wire.Uint(c, &m.SourceState)
	c.Fixed(m.Digest[:])
}

// Fingerprint is a truncated hash of a digest or of an entry, salted per session so that no
// record owner can search for a collision.
type Fingerprint [8]byte

// Code implements wire.Value.
func (f *Fingerprint) Code(c *wire.Codec) { c.Fixed(f[:]) }

// SummaryRequest asks how the records in Prefix differ from those of the sender.
type SummaryRequest struct {
	Scope  Scope
	Prefix keyspace.Prefix
	Salt   [8]byte
	// Digest stands for all records that the sender has in Prefix.
	Digest Fingerprint
	// Known lists entries that the reply may omit.
	Known []Fingerprint
	// Bulk asks for a BulkSummary instead of a Summary.
	Bulk bool
}

// Code implements wire.Value.
func (m *SummaryRequest) Code(c *wire.Codec) {
	m.Scope.Code(c)
	m.Prefix.Code(c)
	c.Fixed(m.Salt[:])
	m.Digest.Code(c)
	wire.Slice(c, &m.Known, MaxKeyCount)
	c.Flags(&m.Bulk)
}

// Summary answers SummaryRequest. It has Children for a large prefix, Entries for a small one,
// and neither if the requester lacks nothing.
type Summary struct {
	// SourceState is the source's rating of its own state. Zero refuses the request.
	SourceState uint8
	Children    []ChildSummary
	// Entries are sorted by key.
	Entries []EntrySummary
}

// Code implements wire.Value.
func (m *Summary) Code(c *wire.Codec) {
	wire.Uint(c, &m.SourceState)
	wire.Slice(c, &m.Children, maxSummaryChildren)
	wire.Slice(c, &m.Entries, MaxSummaryEntries)
}

// BulkSummary is a Summary with bulk priority.
type BulkSummary struct{ Summary }

// ChildSummary describes one child of a prefix in the Merkle tree.
type ChildSummary struct {
	RecordCount uint32
	Digest      Fingerprint
}

// Code implements wire.Value.
func (s *ChildSummary) Code(c *wire.Codec) {
	wire.Uint(c, &s.RecordCount)
	if s.RecordCount != 0 {
		s.Digest.Code(c)
	}
}

// EntrySummary advertises one record.
type EntrySummary struct {
	Key     keyspace.Key
	Version record.Version
	// Size is the length of the record's encoding.
	Size uint16
}

// Code implements wire.Value.
func (s *EntrySummary) Code(c *wire.Codec) {
	s.Key.Code(c)
	s.Version.Code(c)
	wire.Uint(c, &s.Size)
}

// RecordBatchRequest asks for the records of Keys.
type RecordBatchRequest struct {
	Keys []keyspace.Key
	// Bulk asks for a BulkRecordBatch instead of a RecordBatch.
	Bulk bool
}

// Code implements wire.Value.
func (m *RecordBatchRequest) Code(c *wire.Codec) {
	wire.Slice(c, &m.Keys, MaxKeyCount)
	c.Flags(&m.Bulk)
}

// RecordBatch answers RecordBatchRequest with the records of its keys, in order. It omits those
// that the sender lacks, and ends at the size limit.
type RecordBatch struct {
	Records []*record.Record
}

// Code implements wire.Value.
func (m *RecordBatch) Code(c *wire.Codec) {
	wire.SliceFunc(c, &m.Records, MaxKeyCount, wire.Ref[record.Record])
}

// BulkRecordBatch is a RecordBatch with bulk priority.
type BulkRecordBatch struct{ RecordBatch }
