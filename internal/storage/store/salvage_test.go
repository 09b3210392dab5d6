package store

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/wire"
)

var testNetworkID = [32]byte{7}

func signRecord(t *testing.T, draft record.Record) *record.Record {
	signed, err := record.Sign(draft, testNetworkID, identity.NewKey(identity.Seed{1}))
	require.NoError(t, err)
	return signed
}

func (f *fixture) putDurably(r *record.Record) {
	_, err := f.Put(r)
	require.NoError(f.t, err)
	f.waitForSync()
}

// putEmbeddedFrames stores a record whose value ends with a valid frame of each of payloads, a commit frame and paddingSize other bytes.
func (f *fixture) putEmbeddedFrames(t *testing.T, paddingSize int, kinds []frameKind, payloads ...wire.Value) {
	encodeFrames := func(offset int64) (frames []byte) {
		for index, payload := range payloads {
			frames, _ = appendFrame(frames, offset, kinds[index], payload)
		}
		frames, _ = appendFrame(frames, offset, frameCommit, nil)
		return frames
	}
	draft := record.Record{Name: "attack", Sequence: 1, Value: bytes.Repeat([]byte{0xee}, 2000)}
	valueOffset := f.pendingOffset + frameHeaderSize + int64(bytes.Index(wire.Encode(signRecord(t, draft)), draft.Value))
	start := len(draft.Value) - paddingSize - len(encodeFrames(0))
	copy(draft.Value[start:], encodeFrames(valueOffset+int64(start)))
	f.putDurably(signRecord(t, draft))
}

func TestFramesEmbeddedInADamagedValueHaveNoEffect(t *testing.T) {
	f := newFixture(t, 1)
	kept, live := signRecord(t, record.Record{Name: "kept", Sequence: 1}), signRecord(t, record.Record{Name: "live", Sequence: 1, ExpiresAt: 1 << 32, Value: []byte{1}})
	f.putDurably(kept)
	f.putEmbeddedFrames(t, 0, []frameKind{frameReset, frameState, frameRecord, frameRecord, frameRecord},
		nil, &stateChange{"key", []byte{1}}, makeRecord(0, 9, 1), live.Prune(), signRecord(t, record.Record{Name: "later era", Sequence: 1 << record.EraShift}))
	f.memory.durable.extents[1].data[0] ^= 1
	f.restart()
	require.True(t, f.IsDamaged())
	require.EqualValues(t, 4, f.index.recordCount, "the replay finds the embedded records")
	require.NoError(t, f.VerifyRecords(testNetworkID))
	for range 2 {
		require.Empty(t, f.StateNames(""))
		entries := slices.Collect(f.Entries(wholeRing))
		require.Len(t, entries, 1)
		require.Equal(t, kept.Key(), entries[0].Key)
		f.waitForSync()
		f.restart()
		require.False(t, f.IsDamaged())
	}
}

func TestCommitFrameEmbeddedInATornValueIsNoDamage(t *testing.T) {
	f := newFixture(t, 1)
	f.SetState("key", []byte{1})
	f.waitForSync()
	expected, syncedHeader := hashContents(t, f.Store), f.memory.durable.header
	f.putEmbeddedFrames(t, 1500, nil)
	f.memory.durable.header = syncedHeader
	f.memory.Truncate(f.pendingOffset - 1000)
	f.restart()
	require.False(t, f.IsDamaged())
	require.Equal(t, expected, hashContents(t, f.Store))
}

func TestDamagedStoreOfAnotherNetworkIsRefusedUnchanged(t *testing.T) {
	f := newFixture(t, 1)
	f.putDurably(signRecord(t, record.Record{Name: "name", Sequence: 1}))
	f.memory.durable.header = nil
	f.restart()
	require.ErrorIs(t, f.VerifyRecords([32]byte{8}), ErrForeignRecords)
	require.NoError(t, f.VerifyRecords(testNetworkID))
	require.EqualValues(t, 1, f.index.recordCount)
}

func TestDamageThatFormat1HasAcknowledgedKeepsTheStates(t *testing.T) {
	f := newFixture(t, 1)
	f.SetState("old key", []byte{1})
	putRecords(t, f.Store, 3, 1, 100)
	f.waitForSync()
	f.appendPending(frameReset, nil)
	f.SetState("new key", []byte{2})
	f.waitForSync()
	f.memory.durable.extents[0].data[50] ^= 1
	f.memory.durable.header = header{synced: f.pendingOffset}.encodeVersion(oldestFormatVersion)
	for range 2 {
		f.restart()
		require.False(t, f.IsDamaged())
		require.Equal(t, []string{"new key", fingerprintStateName}, f.StateNames(""))
		require.EqualValues(t, 2, f.index.recordCount)
		f.waitForSync()
	}
	f.memory.durable.extents[0].data[300] ^= 1
	f.restart()
	require.True(t, f.IsDamaged(), "later damage before the reset must be detected")
}

func TestEveryChangeOfTwoHeaderBytesIsDamage(t *testing.T) {
	for index := range headerSize - 1 {
		f := newFixture(t, 1)
		putRecords(t, f.Store, 1, 1, 10)
		f.waitForSync()
		copy(f.memory.durable.header[index:], []byte{0xff, 0xff})
		f.restart()
		require.True(t, f.IsDamaged(), "byte %d", index)
	}
	_, _, err := decodeHeader(header{}.encodeVersion(formatVersion + 1))
	require.ErrorIs(t, err, ErrUnknownVersion)
}

// unreadableDisk fails every read that touches the block at blockOffset.
type unreadableDisk struct {
	*MemoryDisk
	blockOffset int64
}

func (d unreadableDisk) Read(buffer []byte, offset int64) error {
	if offset < d.blockOffset+blockSize && d.blockOffset < offset+int64(len(buffer)) {
		return errors.New("input/output error")
	}
	return d.MemoryDisk.Read(buffer, offset)
}

func TestUnreadableBlockIsDamageOnce(t *testing.T) {
	for _, isLastBlock := range []bool{false, true} {
		f := newFixture(t, 1)
		putRecords(t, f.Store, 100, 1, 1000)
		f.waitForSync()
		disk := unreadableDisk{f.memory, blockSize}
		if isLastBlock {
			disk.blockOffset = f.pendingOffset / blockSize * blockSize
		}
		for _, isDamaged := range []bool{true, false, false} {
			f.memory.Crash()
			var err error
			f.Store, err = Open(disk)
			require.NoError(t, err)
			require.Equal(t, isDamaged, f.IsDamaged())
			require.GreaterOrEqual(t, f.index.recordCount, uint64(95))
			f.SetState("new key", []byte{1})
			f.waitForSync()
			require.Equal(t, []byte{1}, f.State("new key"))
		}
	}
}

func TestLostWriteOfTheHeaderCountsAsARestore(t *testing.T) {
	directory := t.TempDir()
	f := writeOriginal(t, directory)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "store", headerFileName), header{}.encode(), 0))
	require.True(t, f.reopen(t).IsRestored())
}

func TestPrunedRecordsBetweenDistantGapsAreKept(t *testing.T) {
	const recordCount = 500
	f := newFixture(t, 1)
	for index := range recordCount {
		f.putDurably(signRecord(t, record.Record{Name: fmt.Sprint(index), Sequence: 1, ExpiresAt: 1}).Prune())
	}
	f.memory.durable.extents[0].data[0] ^= 1
	f.memory.durable.extents[recordCount-1].data[0] ^= 1
	f.restart()
	require.NoError(t, f.VerifyRecords(testNetworkID))
	require.Greater(t, f.index.recordCount, uint64(recordCount*9/10))
}

func TestEmbeddedRecordAloneIsNoForeignStore(t *testing.T) {
	f := newFixture(t, 1)
	f.SetState("network", testNetworkID[:])
	f.waitForSync()
	f.putEmbeddedFrames(t, 0, []frameKind{frameRecord}, makeRecord(0, 9, 1))
	f.memory.durable.extents[1].data[0] ^= 1
	f.restart()
	require.EqualValues(t, 1, f.index.recordCount)
	require.NoError(t, f.VerifyRecords(testNetworkID))
	require.Zero(t, f.index.recordCount)
}
