package export

import (
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/storage/store"
)

const (
	// stallTimeout is the time without a new record, a further merged member or a part of a listing that ends a stage.
	stallTimeout = 20 * time.Second
	// durationPerListedEntry is the time that a listing earns with each entry, at about 3 KB/s. A listing cannot be verified,
	// so only the entries that are stored and maxListedCount others count. One comparison ends after half as many.
	durationPerListedEntry = 25 * time.Millisecond
	maxListedCount         = 1 << 16
	// remainderTimeout is the time for which new records count as progress once Config.MinPromises members are merged.
	// A colluder can sign records without end, and honest members then have few left to supply.
	remainderTimeout = 5 * time.Minute
	// spareTimeout is the time that the members beyond a quorum get.
	spareTimeout       = time.Second
	stageCheckInterval = 500 * time.Millisecond
	// minCopySourceCount is the least number of members for a copy, in which one lists what another supplies.
	minCopySourceCount = 4
	// maxRepeatCount limits the further merges that one inbox can cause.
	maxRepeatCount = 3
	// maxQuotaMultiple is the size of a Collection as a multiple of the quota of a range. Updates may fill that twice.
	maxQuotaMultiple = 4
)

// stage is a part of a Read. One that stalls gives way to the next.
type stage uint8

const (
	// stageCopy downloads about one copy, so that each member has little to add.
	stageCopy stage = iota
	// stageMergeQuorum merges the members that add least, so that invented records cost little.
	stageMergeQuorum
	// stageMergeAll takes everything from a group that has no quorum.
	stageMergeAll
)

// read is the state of Collection.Read.
type read struct {
	*Collection

	getSource func() Source
	onDone    func(merged ring.Slots)
	stage     stage
	// merged is the largest set of members of the source that a stage has merged.
	merged ring.Slots
	// belowMinimumAt is the latest check at which merged had fewer than Config.MinPromises members.
	belowMinimumAt time.Duration
	// digest is that of the records at the latest check, and progressAt the time of the latest progress. listedAt is the
	// time of the latest part of a listing that counts.
	digest                   store.Digest
	progressAt, listedAt     time.Duration
	cancelStage, cancelCheck env.Cancel
	// listedCounts holds the longest listing of each member since progressAt. Repeating one is no progress.
	listedCounts [ring.MaxGroupSize]int
}

// Read merges the records of as many members as answer, until it has a quorum or stalls. It follows changes of the
// source. Unless it is cancelled, onDone receives the members of the last source of which it holds every record.
func (c *Collection) Read(getSource func() Source, onDone func(merged ring.Slots)) env.Cancel {
	r := &read{Collection: c, getSource: getSource, onDone: onDone}
	r.belowMinimumAt = c.client.env.Now()
	c.source, r.cancelCheck = getSource(), env.Repeat(c.client.env, stageCheckInterval, r.checkStage)
	if c.source.Slots.Count() < minCopySourceCount {
		r.startStage(stageMergeQuorum)
	} else {
		r.startStage(stageCopy)
	}
	return r.stop
}

func (r *read) startStage(next stage) {
	r.cancelStage.Stop()
	config, slots, prefix := r.source.Config, r.source.Slots, r.prefix
	if prefix.Covers(config.Prefix) {
		prefix = config.Prefix
	}
	if next == stageMergeQuorum && slots.Count() < config.Quorum() {
		next = stageMergeAll
	}
	r.stage = next
	r.recordProgress()
	if next == stageCopy {
		r.cancelStage = r.startCopies(prefix)
		return
	}
	threshold := min(slots.Count(), config.Quorum())
	r.merge(statesync.Merge{
		Sources: config, Excluded: config.AllSlots() &^ slots, Prefix: prefix,
		BuildScope: func() statesync.Scope { return r.source.Scope },
		Threshold:  threshold, SpareCount: slots.Count() - threshold, Grace: spareTimeout,
		IsUnlimited: next == stageMergeAll, OnMerged: r.recordMerged, OnListed: r.recordListed,
	}, nil, map[keyspace.Key]int{})
}

// merge runs options, and then again for the collection of each control record in pending or that it has fetched. Such a
// record can drop an entry whose carried copy the members lacked when they were compared.
func (r *read) merge(options statesync.Merge, pending []keyspace.Key, repeatCounts map[keyspace.Key]int) {
	before := r.sync.Store.Snapshot()
	r.cancelStage = r.sync.Merge(options, func() {
		for changed := range r.sync.Store.Snapshot().Diff(before, options.Prefix) {
			if record.IsControlKey(changed.Key) && repeatCounts[changed.Key] < maxRepeatCount {
				pending = append(pending, changed.Key)
				repeatCounts[changed.Key]++
			}
		}
		if len(pending) == 0 {
			r.finish()
			return
		}
		options.Prefix, options.OnMerged = pending[0].Prefix(record.SharedKeyBits), nil
		r.recordProgress()
		r.merge(options, pending[1:], repeatCounts)
	})
}

// startCopies copies each half by itself, because one copy has only half of the calls that the transport allows.
func (r *read) startCopies(prefix keyspace.Prefix) env.Cancel {
	buildSource := func() (*ring.Config, statesync.Scope) { return r.source.Config, r.source.Scope }
	runningCount := 2
	finishCopy := func() {
		runningCount--
		if runningCount == 0 {
			r.startStage(stageMergeQuorum)
		}
	}
	cancelLower := r.sync.Copy(prefix.Extend(0, 1), buildSource, finishCopy)
	cancelUpper := r.sync.Copy(prefix.Extend(1, 1), buildSource, finishCopy)
	return func() {
		cancelLower()
		cancelUpper()
	}
}

func (r *read) recordMerged(merged ring.Slots) {
	if merged.Count() > r.merged.Count() {
		r.merged = merged
		r.recordProgress()
	}
}

func (r *read) recordProgress() {
	r.progressAt = r.client.env.Now()
	clear(r.listedCounts[:])
}

// recordListed keeps the stage running if the member in slot has listed listedCount entries fast enough.
func (r *read) recordListed(slot, listedCount int) {
	if listedCount <= r.listedCounts[slot] {
		return
	}
	r.listedCounts[slot] = listedCount
	storedCount, _ := r.sync.Store.Usage(r.prefix)
	now, earned := r.client.env.Now(), time.Duration(min(listedCount, int(storedCount)+maxListedCount))*durationPerListedEntry
	if now-r.progressAt < stallTimeout+earned && now-r.belowMinimumAt < remainderTimeout {
		r.listedAt = now
	}
}

func (r *read) checkStage() {
	now, digest, source := r.client.env.Now(), r.sync.Store.Digest(r.prefix), r.getSource()
	if r.merged.Count() < r.source.Config.MinPromises() {
		r.belowMinimumAt = now
	}
	if digest != r.digest && now-r.belowMinimumAt < remainderTimeout {
		r.digest = digest
		r.recordProgress()
	}
	switch {
	case source.Config.Ref != r.source.Config.Ref:
		r.source, r.merged = source, 0
		if r.stage != stageCopy {
			r.startStage(stageMergeQuorum)
		}
	case now-max(r.progressAt, r.listedAt) < overload.ExtendTimeout(r.client.node.Transport, stallTimeout, overload.Fallback):
	case r.stage == stageMergeAll:
		r.finish()
	default:
		r.startStage(r.stage + 1)
	}
}

func (r *read) finish() {
	r.stop()
	r.onDone(r.merged)
}

func (r *read) stop() {
	r.cancelStage.Stop()
	r.cancelCheck()
}
