package store

import (
	"errors"
	"fmt"
	"iter"
	"math"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
)

// Errors of a Store.
var (
	// ErrBacklogFull means that too much waits for the disk. It ends when the disk catches up.
	ErrBacklogFull = errors.New("store write backlog is full")
	// ErrCorrupt means that stored data could not be read back. It lasts until the next Open.
	ErrCorrupt = errors.New("store is corrupt")
)

// Store is a durable max-register per key, and a set of named state blobs.
type Store struct {
	disk  Disk
	index node
	// earliestExpiry is a lower bound of the expiry times of the unpruned records.
	earliestExpiry uint64
	blobHorizon
	stateTable
	writer
	compaction *compaction
	// suspectOffsets are those of the frames that may be embedded in a damaged value.
	suspectOffsets map[int64]bool
	// discardedStates are the blobs that damage has cost.
	discardedStates []location
	// lastCommit holds the start and the end of the last commit that Open has replayed.
	lastCommit [2]int64
	// gapEnd follows the last byte of the log that belongs to no valid frame. It is zero if there is none.
	gapEnd                       int64
	erasure                      erasure
	fingerprints                 Fingerprints
	isNew, isDamaged, isRestored bool
	permanentErr                 error
}

// Entry is what the index knows about a record.
type Entry struct {
	Key     keyspace.Key
	Version record.Version
	// ExpiresAt is in Unix seconds. Zero means never.
	ExpiresAt uint64
	offset    int64
	// Size is the length of the record's encoding.
	Size   uint32
	Pruned bool
	Role   record.Role
	// isHeader marks an entry that has no value to serve: a tombstone, a revocation, a pruned record or a promise.
	isHeader bool
	// isRecord is false for a promise, and for an entry that another peer has listed, whose Role is unknown.
	isRecord bool
}

func (e *Entry) location() location { return location{e.offset, e.Size} }

// IsNew reports whether Open found an empty disk.
func (s *Store) IsNew() bool { return s.isNew }

// IsDamaged reports whether Open found that synced data was corrupt or missing. It then
// discarded all state blobs and kept the records that were still valid; see VerifyRecords.
func (s *Store) IsDamaged() bool { return s.isDamaged }

// Err returns nil if the Store is healthy. An error that wraps ErrCorrupt is permanent: nothing
// more is written. Any other error is that of the latest commit, which is being retried.
func (s *Store) Err() error {
	if s.permanentErr != nil {
		return s.permanentErr
	}
	return s.commitErr
}

// Put stores r, which the caller has verified, unless the Store holds or covers that version or a newer
// one, or r is obsolete. After a nil error, the next Sync makes that version or a newer one durable.
func (s *Store) Put(r *record.Record) (stored bool, err error) {
	if err := s.checkWritable(); err != nil {
		return false, err
	}
	entry := describeRecord(r)
	current := s.FindCovering(entry.Key)
	if current.Version.Compare(entry.Version) >= 0 || s.IsObsolete(entry.Version) {
		return false, nil
	}
	// A promise is usually obsolete a moment later.
	if current.Version.Sequence != 0 || entry.Role == record.RolePromise {
		s.scheduleErasure(MaxErasureDelay)
	}
	s.indexRecord(entry, s.appendChange(frameRecord, r))
	return true, nil
}

func describeRecord(r *record.Record) Entry {
	if r.Role != record.RoleRecord {
		// A promise has no value that could expire.
		return Entry{Key: r.Key(), Version: r.Version(), Role: r.Role, isHeader: true}
	}
	return Entry{
		Key: r.Key(), Version: r.Version(), ExpiresAt: r.ExpiresAt, Pruned: r.Pruned,
		isHeader: r.Pruned || r.IsDeletion() || r.Kind == record.KindAcknowledgement, isRecord: true,
	}
}

func (s *Store) indexRecord(entry Entry, at location) {
	entry.offset, entry.Size = at.offset, at.payloadSize
	// A replay drops the same keys, so the log needs no frame for that.
	for _, key := range s.index.listCovered(entry) {
		s.index.remove(&key, 0)
	}
	s.index.insert(&entry, 0)
	if entry.ExpiresAt != 0 && !entry.Pruned {
		s.earliestExpiry = min(s.earliestExpiry, entry.ExpiresAt)
	}
}

// Lookup returns the entry of key without reading the disk.
func (s *Store) Lookup(key keyspace.Key) (Entry, bool) { return Index{s.index}.Lookup(key) }

// Get returns the record of key, or nil if there is none.
func (s *Store) Get(key keyspace.Key) (*record.Record, error) {
	entry := s.index.find(key)
	if entry == nil || s.permanentErr != nil {
		return nil, s.permanentErr
	}
	r := new(record.Record)
	if err := s.readValue(entry.location(), r); err != nil {
		return nil, fmt.Errorf("read record %s: %w", key, err)
	}
	return r, nil
}

// Entries iterates over prefix in key order. The Store must not change meanwhile.
func (s *Store) Entries(prefix keyspace.Prefix) iter.Seq[Entry] {
	return Index{s.index}.Entries(prefix)
}

// Usage returns the number of entries in prefix and the total size of their encodings.
func (s *Store) Usage(prefix keyspace.Prefix) (recordCount, byteCount uint64) {
	return Index{s.index}.Usage(prefix)
}

// GetLiveUsage is Usage without tombstones, revocations, pruned records and promises.
func (s *Store) GetLiveUsage(prefix keyspace.Prefix) (recordCount, byteCount uint64) {
	selected := s.index.selectRange(prefix)
	return selected.liveCount, selected.liveByteCount
}

// DeleteOutside deletes the records that are in none of the prefixes keep.
func (s *Store) DeleteOutside(keep []keyspace.Prefix) {
	previousCount := s.index.recordCount
	s.index.deleteOutside(keep, keyspace.Prefix{})
	if s.index.recordCount != previousCount {
		s.appendChange(frameDeleteOutside, (*prefixList)(&keep))
		s.scheduleErasure(MaxErasureDelay)
	}
}

// PruneExpired drops the values of the records that expire at or before unixSeconds, and keeps
// their signed headers. If the backlog fills up, it leaves the rest to the next call.
func (s *Store) PruneExpired(unixSeconds uint64) {
	if unixSeconds < s.earliestExpiry {
		return
	}
	s.earliestExpiry = math.MaxUint64
	// The walk needs a snapshot, because indexRecord can remove a promise. A replay restores a discarded record beside
	// a later promise that it covers.
	snapshot := s.Snapshot()
	snapshot.root.walk(func(entry *Entry) bool {
		if entry.ExpiresAt == 0 || entry.Pruned {
			return true
		}
		var r record.Record
		if entry.ExpiresAt <= unixSeconds && !s.IsBacklogged() && s.readValue(entry.location(), &r) == nil {
			pruned := r.Prune()
			s.indexRecord(describeRecord(pruned), s.appendChange(frameRecord, pruned))
			s.scheduleErasure(MaxErasureDelay)
		} else {
			s.earliestExpiry = min(s.earliestExpiry, entry.ExpiresAt)
		}
		return true
	})
}
