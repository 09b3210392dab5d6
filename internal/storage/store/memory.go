package store

import (
	"bytes"
	"errors"
	"slices"
	"sort"
	"strconv"
	"time"

	"pollen.example/pollen/internal/base/env"
)

const (
	defaultSyncDelay = 2 * time.Millisecond
	// memoryGarbageAllowance is small because a simulation holds thousands of disks.
	memoryGarbageAllowance = 64 << 10
)

// ErrDiskFull is the error of a commit that exceeds MemoryDisk.Capacity.
var ErrDiskFull = errors.New("no space left on memory disk")

// MemoryDisk is a Disk on the clock of an env.Env, for simulations and tests.
type MemoryDisk struct {
	// SyncDelay is the duration of a commit.
	SyncDelay time.Duration
	// Capacity limits the size of the log, in bytes. Zero means no limit.
	Capacity int64
	// Intern, if set, returns an immutable copy of a frame's payload, which other disks may share.
	Intern func(payload []byte) []byte

	env env.Env
	// durable is what survives a crash, and unsynced is the commit in progress.
	durable  Snapshot
	unsynced *Commit
	// generation counts crashes, which cancel all callbacks.
	generation int
	// copyCount counts the calls of RestoreFiles.
	copyCount int
}

// Snapshot is an immutable image of a MemoryDisk. The zero Snapshot is an empty disk.
type Snapshot struct {
	header []byte
	// extents are sorted and disjoint. Their data is shared and never modified.
	extents []extent
}

type extent struct {
	offset int64
	data   []byte
}

func (e extent) end() int64 { return e.offset + int64(len(e.data)) }

// NewMemoryDisk returns an empty disk.
func NewMemoryDisk(e env.Env) *MemoryDisk { return &MemoryDisk{SyncDelay: defaultSyncDelay, env: e} }

// SetEnv moves the disk to the Env of a restarted process. Call Crash first.
func (d *MemoryDisk) SetEnv(e env.Env) { d.env = e }

// Load implements Disk.
func (d *MemoryDisk) Load() (Contents, error) {
	start, end := d.findBounds()
	return Contents{Header: d.durable.header, Start: start, End: end, Evidence: Evidence{Fingerprints: Fingerprints{Files: strconv.Itoa(d.copyCount)}}}, nil
}

func (d *MemoryDisk) findBounds() (start, end int64) {
	extents := d.durable.extents
	if len(extents) == 0 {
		return 0, 0
	}
	return extents[0].offset, extents[len(extents)-1].end()
}

// findExtent returns the index of the first extent that ends after offset.
func (d *MemoryDisk) findExtent(offset int64) int {
	return sort.Search(len(d.durable.extents), func(index int) bool { return d.durable.extents[index].end() > offset })
}

// Read implements Disk.
func (d *MemoryDisk) Read(buffer []byte, offset int64) error {
	clear(buffer)
	for _, e := range d.durable.extents[d.findExtent(offset):] {
		if e.offset >= offset+int64(len(buffer)) {
			break
		}
		copy(buffer[max(e.offset-offset, 0):], e.data[max(offset-e.offset, 0):])
	}
	return nil
}

// Commit implements Disk.
func (d *MemoryDisk) Commit(commit Commit, onDone func(error)) {
	if d.Capacity > 0 && d.Size()+int64(len(commit.Data)) > d.Capacity {
		d.After(d.SyncDelay, func() { onDone(ErrDiskFull) })
		return
	}
	d.unsynced = &commit
	d.After(d.SyncDelay, func() {
		d.write(commit.Offset, commit.Data)
		d.unsynced, d.durable.header = nil, commit.Header
		d.durable.extents = slices.Delete(d.durable.extents, 0, d.findExtent(commit.Start))
		onDone(nil)
	})
}

func (d *MemoryDisk) write(offset int64, data []byte) {
	d.Truncate(offset)
	appendExtent := func(copied []byte) {
		if len(copied) > 0 {
			d.durable.extents = append(d.durable.extents, extent{offset, copied})
		}
		offset, data = offset+int64(len(copied)), data[len(copied):]
	}
	for d.Intern != nil && len(data) > frameHeaderSize && int(frame(data).payloadSize()) <= len(data)-frameHeaderSize {
		payloadSize := frame(data).payloadSize()
		appendExtent(bytes.Clone(data[:frameHeaderSize]))
		appendExtent(d.Intern(data[:payloadSize]))
	}
	appendExtent(bytes.Clone(data))
}

// After implements Disk.
func (d *MemoryDisk) After(delay time.Duration, callback func()) {
	generation := d.generation
	d.env.After(delay, func() {
		if d.generation == generation {
			callback()
		}
	})
}

// GarbageAllowance implements Disk.
func (d *MemoryDisk) GarbageAllowance() int64 { return memoryGarbageAllowance }

// Size returns the number of bytes between the start and the end of the log.
func (d *MemoryDisk) Size() int64 {
	start, end := d.findBounds()
	return end - start
}

// Crash simulates a power loss. Synced data survives, and a random part of the running commit:
// all of it, a prefix, or all but a zeroed range. The Store on the disk gets no more callbacks
// and must be replaced by a new Open.
func (d *MemoryDisk) Crash() {
	d.generation++
	if d.unsynced == nil {
		return
	}
	random, data := d.env.Random(), bytes.Clone(d.unsynced.Data)
	switch cut := random.IntN(len(data) + 1); random.IntN(3) {
	case 0:
		data = data[:cut]
	case 1:
		clear(data[random.IntN(cut+1):cut])
	}
	d.write(d.unsynced.Offset, data)
	d.unsynced = nil
}

// Snapshot returns an image of the synced data. It copies no record data.
func (d *MemoryDisk) Snapshot() Snapshot { return d.durable.clone() }

// Restore crashes the disk and replaces its contents with snapshot, like a disk image: Open cannot tell.
func (d *MemoryDisk) Restore(snapshot Snapshot) {
	d.Crash()
	d.durable = snapshot.clone()
}

// RestoreFiles is like Restore from a file-by-file backup, which Open detects.
func (d *MemoryDisk) RestoreFiles(snapshot Snapshot) {
	d.Restore(snapshot)
	d.copyCount++
}

func (s Snapshot) clone() Snapshot { return Snapshot{s.header, slices.Clone(s.extents)} }

// Corrupt inverts one random byte of the log, unless it is empty.
func (d *MemoryDisk) Corrupt() {
	if len(d.durable.extents) > 0 {
		e := &d.durable.extents[d.env.Random().IntN(len(d.durable.extents))]
		e.data = bytes.Clone(e.data)
		e.data[d.env.Random().IntN(len(e.data))] ^= 0xff
	}
}

// Truncate removes the log from offset on, even if it was synced.
func (d *MemoryDisk) Truncate(offset int64) {
	extents, keptCount := d.durable.extents, d.findExtent(offset)
	if keptCount < len(extents) && extents[keptCount].offset < offset {
		last := &extents[keptCount]
		last.data = last.data[:offset-last.offset]
		keptCount++
	}
	d.durable.extents = slices.Delete(extents, keptCount, len(extents))
}
