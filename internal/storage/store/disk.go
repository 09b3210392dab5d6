package store

import "time"

// Disk holds the bytes of one Store: a small header, and a log that grows at its end and is
// released from its start. Log offsets are never reused. All methods and callbacks run on the
// thread of the Store.
type Disk interface {
	// Load returns what the disk holds. The log is durable up to the header's end. The rest of it, and the header
	// itself, may be the remains of a failed commit that no sync will write.
	Load() (Contents, error)
	// Read fills buffer from the log at offset. Missing bytes read as zero.
	Read(buffer []byte, offset int64) error
	// Commit applies commit in the background and then calls onDone. One commit runs at a time,
	// and a failed commit is repeated unchanged until it succeeds or its error wraps ErrCorrupt.
	Commit(commit Commit, onDone func(error))
	// After runs callback after delay, and never from inside the call to After.
	After(delay time.Duration, callback func())
	// GarbageAllowance is the number of obsolete log bytes that are not worth a compaction.
	GarbageAllowance() int64
}

// Contents describes a Disk.
type Contents struct {
	// Header is empty on a new disk.
	Header []byte
	// Start and End bound the log bytes that exist. Zeros may follow the last commit.
	Start, End int64
	Evidence
}

// Commit is one durable write. The Disk must not modify its slices, or retain Data after success.
type Commit struct {
	// Data replaces the log from Offset on. It is durable when the commit succeeds.
	Offset int64
	Data   []byte
	// Header replaces the header atomically, after Data is durable. It is durable when the commit succeeds.
	Header []byte
	// Start tells the disk to erase the log before this offset once Header is durable.
	Start int64
}
