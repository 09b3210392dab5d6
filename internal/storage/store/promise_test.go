package store

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/record"
)

// makePromise returns an unsigned promise or fence of r.
func makePromise(r *record.Record, role record.Role) *record.Record {
	promise := *r
	promise.Role, promise.Value = role, nil
	return &promise
}

func (f *fixture) put(records ...*record.Record) {
	for _, r := range records {
		_, err := f.Put(r)
		require.NoError(f.t, err)
	}
}

func TestStoreHoldsAPromiseOnlyAboveItsRecordInAnyOrder(t *testing.T) {
	stored := makeRecord(0, 2, 10)
	for sequence := uint64(1); sequence <= 3; sequence++ {
		promise, fence := makePromise(makeRecord(0, sequence, 10), record.RolePromise), makePromise(makeRecord(0, sequence, 10), record.RoleFence)
		for _, order := range [][]*record.Record{{promise, fence, stored}, {stored, promise, fence}} {
			f := newFixture(t, 1)
			f.put(order...)
			for _, step := range []func(){f.waitForSync, f.restart, func() { f.network.RunFor(time.Hour) }, f.restart} {
				step()
				_, hasPromise := f.Lookup(promise.Key())
				require.Equal(t, sequence > stored.Sequence, hasPromise)
				require.Equal(t, max(sequence, stored.Sequence), f.FindCovering(promise.Key()).Version.Sequence)
				require.Equal(t, stored.Version(), f.FindCovering(stored.Key()).Version)
				require.Equal(t, fence.Version(), f.FindCovering(fence.Key()).Version)
			}
		}
	}
}

// A discard is not logged, so a restart brings the record back beside a promise that it covers.
func TestExpiryOfADiscardedRecordDropsItsLaterPromise(t *testing.T) {
	const nameCount = 40
	f := newFixture(t, 1)
	for index := range nameCount {
		r := makeRecord(index, 1, 10)
		r.ExpiresAt = 2
		f.put(r)
		f.Discard(r.Key())
		f.put(makePromise(r, record.RolePromise))
	}
	f.waitForSync()
	f.restart()
	f.PruneExpired(2)
	liveCount, _ := f.GetLiveUsage(wholeRing)
	entryCount, _ := f.Usage(wholeRing)
	require.Zero(t, liveCount)
	require.EqualValues(t, nameCount, entryCount)
}

// Another peer lists only keys and versions, so its index may have a promise in place of a record.
func TestListedEntryCoversOnlyALocalPromise(t *testing.T) {
	stored := makeRecord(0, 2, 10)
	local := map[record.Role]Entry{}
	for role := range record.RoleCount {
		local[role] = describeRecord(makePromise(stored, role))
	}
	for listedRole := range record.RoleCount {
		listed := Index{}.With(Entry{Key: local[listedRole].Key, Version: stored.Version()})
		for role, entry := range local {
			isCovered := role == listedRole || role == record.RolePromise && listedRole == record.RoleRecord
			require.Equal(t, isCovered, listed.Covers(entry), "role %d in a list with role %d", role, listedRole)
			require.Equal(t, role == listedRole, listed.FindCovering(entry.Key).Version == entry.Version)

			entryCount, _ := Index{}.With(entry).Merge(Entry{Key: local[listedRole].Key, Version: stored.Version()}).Usage(wholeRing)
			require.Equal(t, isCovered, entryCount == 1, "role %d after a merge with role %d", role, listedRole)
		}
	}
}

// fillRange writes nameCount names. Each record follows its promise if promiseRole is that of one.
func fillRange(t testing.TB, nameCount int, promiseRole func(index int) record.Role) *fixture {
	f := newFixture(t, 1)
	for index := range nameCount {
		r := makeRecord(index, 1<<48, 1000)
		if role := promiseRole(index); role != record.RoleRecord {
			f.put(makePromise(r, role))
		}
		f.put(r)
		if index%100 == 0 {
			f.waitForSync()
		}
	}
	f.waitForSync()
	return f
}

func TestCoveredPromisesLeaveTheDisk(t *testing.T) {
	expected := fillRange(t, 1000, func(int) record.Role { return record.RoleRecord })
	f := fillRange(t, 1000, func(int) record.Role { return record.RolePromise })
	require.Equal(t, expected.Digest(wholeRing), f.Digest(wholeRing))
	f.network.RunFor(MaxErasureDelay + time.Minute)
	require.InEpsilon(t, expected.pendingOffset-expected.logStart, f.pendingOffset-f.logStart, 0.01)
}

// BenchmarkRangeSize reports the size of a range of 12,000 names with 1,000-byte values. A negative share of fences writes no promises either.
func BenchmarkRangeSize(b *testing.B) {
	const nameCount = 12_000
	for _, fencePercent := range []int{-1, 0, 2, 100} {
		b.Run(fmt.Sprint("fence_percent=", fencePercent), func(b *testing.B) {
			for b.Loop() {
				f := fillRange(b, nameCount, func(index int) record.Role {
					switch {
					case fencePercent < 0:
						return record.RoleRecord
					case index%100 < fencePercent:
						return record.RoleFence
					}
					return record.RolePromise
				})
				b.ReportMetric(float64(f.pendingOffset-f.logStart)/nameCount, "written-B/name")
				f.network.RunFor(MaxErasureDelay + time.Hour)
				b.ReportMetric(float64(f.pendingOffset-f.logStart)/nameCount, "compacted-B/name")
				var with, without runtime.MemStats
				// The second collection frees what pools have held.
				runtime.GC()
				runtime.GC()
				runtime.ReadMemStats(&with)
				f.index = node{}
				runtime.GC()
				runtime.ReadMemStats(&without)
				b.ReportMetric(float64(with.HeapAlloc-without.HeapAlloc)/nameCount, "index-B/name")
				runtime.KeepAlive(f)
			}
		})
	}
}
