package statesync

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
)

// Anyone can sign records, so a colluding source can advertise any number. A merge therefore fetches
// from a source only if it lacks at most an allowance of that source's records: twice as many as from
// the median source, or allowanceRate for each second of the merge. The allowance decides
// only which sources count first; safety does not depend on it.
const (
	allowanceDelay = 300 * time.Millisecond
	allowanceRate  = 128
	// spareAllowanceDivisor lowers that rate for the sources beyond the threshold.
	spareAllowanceDivisor = 8
)

const (
	// maxFetchCount limits the records that a merge requests from one source at a time.
	maxFetchCount = 2 * message.MaxKeyCount
	// maxCheckedCount is the number of a source's missing entries among which it selects them.
	maxCheckedCount = 8 * maxFetchCount
	// maxDuplicateCount limits the records that a simultaneous merge requests again while their first request is pending.
	maxDuplicateCount = 2 * maxFetchCount
	// durationPerRecord is the time to send a usual record with half of the default upload limit.
	durationPerRecord = 20 * time.Millisecond
)

// Merge describes a merge of the state of enough members of one configuration.
type Merge struct {
	Sources    *ring.Config
	BuildScope func() Scope
	Prefix     keyspace.Prefix
	// Excluded are the members of Sources that are not asked.
	Excluded ring.Slots
	// The merge ends when it has Threshold + SpareCount running sources, or Grace after it has
	// Threshold sources of any state.
	Threshold, SpareCount int
	Grace                 time.Duration
	// IsUnlimited disables the allowance, for a merge in which every source that answers matters.
	IsUnlimited bool
	// IsSimultaneous says that all sources merge each other. Every one is then late, and hedges would multiply their load.
	IsSimultaneous bool
	// RefutesKeys applies the rule that ends the merge to each key: a key is not fetched if Threshold +
	// SpareCount running sources hold nothing newer than the store. That is a quorum read of the key.
	RefutesKeys bool
	// Age is the time that earlier merges for the same purpose have taken. It raises the allowance.
	Age time.Duration
	// MaxRecordCount, if set, makes the merge fetch nothing while it lacks more records than that from
	// the nearest Threshold sources together.
	MaxRecordCount int
	// IsApproximate is as in Comparison. The merge can then miss records, and leaves distant sources out.
	IsApproximate bool
	// OnCompared, if set, receives the result of each complete comparison.
	OnCompared func(slot int, difference Difference)
	// OnListed is as in Comparison, for each source.
	OnListed func(slot, listedCount int)
	// OnMerged, if set, receives after each step the sources whose records are all stored.
	OnMerged func(merged ring.Slots)
}

// mergeSource is what a merge knows about one member.
type mergeSource struct {
	// cancel stops the comparison, fetch or timer.
	cancel env.Cancel
	// missing holds the advertised entries that the store lacked at the last check.
	missing                    []Entry
	failureCount, timeoutCount int
}

// dropEntries removes those of the first maxCheckedCount missing entries that isNeeded rejects. A pass over all
// of them after each fetch would take quadratic time.
func (m *mergeSource) dropEntries(isNeeded func(Entry) bool) {
	keptCount, checkedCount := 0, 0
	for ; checkedCount < len(m.missing) && keptCount < maxCheckedCount; checkedCount++ {
		if entry := m.missing[checkedCount]; isNeeded(entry) {
			m.missing[keptCount] = entry
			keptCount++
		}
	}
	copy(m.missing[checkedCount-keptCount:], m.missing[:keptCount])
	m.missing = m.missing[checkedCount-keptCount:]
}

type merge struct {
	Merge
	service *Service
	onDone  func()
	// thresholdAt is when enough sources had first been compared.
	startedAt, thresholdAt time.Duration
	sources                []mergeSource
	// The sources in compared have listed their difference; those in partial only a part of it.
	compared, partial, running, fetching ring.Slots
	// With RefutesKeys, refuters holds the sources that have ever listed their whole difference while running,
	// and holders those that have ever listed a key of each name. A source that holds a record may have acknowledged
	// a promise below it, so it refutes no key of that name.
	refuters ring.Slots
	holders  map[keyspace.Key]ring.Slots
	// A key is requested only while its entry in requestCounts is not positive.
	requestCounts map[keyspace.Key]int
	// pendingCounts includes the overdue requests. duplicateCount is their sum, without the first request for each key.
	pendingCounts                          map[keyspace.Key]int
	duplicateCount                         int
	cancelGraceTimer, cancelAllowanceTimer env.Cancel
}

// Merge calls onDone once the store holds every record that options.Threshold sources held. onDone
// never runs from inside the call.
func (s *Service) Merge(options Merge, onDone func()) env.Cancel {
	j := &merge{
		Merge: options, service: s, onDone: onDone, startedAt: s.Env.Now() - options.Age,
		sources: make([]mergeSource, options.Sources.Size()), requestCounts: map[keyspace.Key]int{}, holders: map[keyspace.Key]ring.Slots{},
		pendingCounts: map[keyspace.Key]int{},
	}
	for slot := range (options.Sources.AllSlots() &^ options.Excluded).All() {
		j.compareSource(slot)
	}
	return j.stop
}

func (j *merge) compareSource(slot int) {
	source := &j.sources[slot]
	j.compared, j.partial, j.running = j.compared.Without(slot), j.partial.Without(slot), j.running.Without(slot)
	comparison := Comparison{
		Source: j.Sources.Contact(slot), Scope: j.BuildScope(), Prefix: j.Prefix,
		UsesSketch: true, IsApproximate: j.IsApproximate, IsOpenEnded: true,
		// The merge may have no other source to turn to, so the first timeout is a long one.
		Base: j.service.Store.Snapshot(), FailureCount: 2 + source.timeoutCount,
	}
	if j.OnListed != nil {
		comparison.OnListed = func(listedCount int) { j.OnListed(slot, listedCount) }
	}
	source.cancel = j.service.Compare(comparison, func(difference Difference, err error) {
		source.missing = ListNewer(difference.Changes, j.service.Store)
		switch {
		case errors.Is(err, ErrWorkLimit) && j.IsApproximate:
			return
		case errors.Is(err, ErrWorkLimit) && len(source.missing) > 0:
			j.partial = j.partial.With(slot)
		case err != nil:
			j.retrySource(slot, err)
			return
		case j.OnCompared != nil:
			j.OnCompared(slot, difference)
		}
		j.compared = j.compared.With(slot)
		if difference.SourceState >= SourceRunning {
			j.running = j.running.With(slot)
		}
		if j.RefutesKeys {
			j.addHolder(slot)
		}
		j.advance()
	})
}

func (j *merge) addHolder(slot int) {
	for _, entry := range j.sources[slot].missing {
		j.holders[record.MaskItem(entry.Key)] |= ring.Slots(0).With(slot)
	}
	j.refuters |= j.running &^ j.partial
}

// countRequiredSources returns the number of running sources that ends the merge at once.
func (j *merge) countRequiredSources() int { return min(j.Threshold+j.SpareCount, j.Sources.Size()) }

func (j *merge) isNeeded(entry Entry) bool {
	return compareVersion(entry, j.service.Store) > 0 && (j.refuters&^j.holders[record.MaskItem(entry.Key)]).Count() < j.countRequiredSources()
}

// mayBeRefutedSoon reports whether the sources that have not answered yet could refute key, and still have time to.
func (j *merge) mayBeRefutedSoon(key keyspace.Key) bool {
	possible := j.refuters | j.Sources.AllSlots()&^j.Excluded&^j.compared
	return j.RefutesKeys && !j.hasAllowanceStarted() && (possible&^j.holders[record.MaskItem(key)]).Count() >= j.countRequiredSources()
}

func (j *merge) hasAllowanceStarted() bool {
	return j.service.Env.Now()-j.thresholdAt >= overload.ExtendTimeout(j.service.Transport, allowanceDelay, overload.Reply)
}

func (j *merge) retrySource(slot int, err error) {
	source := &j.sources[slot]
	j.compared, source.missing = j.compared.Without(slot), nil
	source.cancel = j.service.StartRetryTimer(source.failureCount, func() { j.compareSource(slot) })
	source.failureCount++
	if errors.Is(err, rpc.ErrTimeout) {
		source.timeoutCount++
	}
}

// listMergedSources returns the sources whose records are all stored. It asks again those that cannot count yet.
func (j *merge) listMergedSources() (merged ring.Slots) {
	for slot := range j.compared.All() {
		source := &j.sources[slot]
		source.dropEntries(j.isNeeded)
		switch {
		case len(source.missing) > 0:
		case !j.partial.Has(slot):
			merged = merged.With(slot)
		case !j.fetching.Has(slot):
			j.retrySource(slot, nil)
		}
	}
	return merged
}

func (j *merge) advance() {
	merged := j.listMergedSources()
	if j.OnMerged != nil {
		j.OnMerged(merged)
	}
	// An unlimited merge requires all sources that may answer, so those that are not running could learn nothing further.
	if (merged&j.running).Count() >= j.countRequiredSources() || j.IsUnlimited && merged.Count() >= j.countRequiredSources() {
		j.finish()
		return
	}
	if merged.Count() >= j.Threshold && j.cancelGraceTimer == nil {
		j.cancelGraceTimer = overload.StartTimer(j.service.Env, j.service.Transport, j.Grace, overload.Reply, j.finish)
	}
	if j.IsUnlimited || j.compared != 0 && j.compared.Count() >= j.Threshold {
		j.startFetches(j.compared &^ merged &^ j.fetching)
	}
}

// selectSources returns the compared sources whose missing records are worth fetching now.
func (j *merge) selectSources() (selected ring.Slots) {
	if j.IsUnlimited {
		return j.compared
	}
	slots := slices.SortedStableFunc(j.compared.All(), func(a, b int) int { return len(j.sources[a].missing) - len(j.sources[b].missing) })
	medianAllowance, timeAllowance, now := 2*len(j.sources[slots[(len(slots)-1)/2]].missing), 0, j.service.Env.Now()
	// Colluders answer first, so the others get time to make them unnecessary.
	j.thresholdAt = cmp.Or(j.thresholdAt, now)
	if j.hasAllowanceStarted() {
		timeAllowance = int((now - j.startedAt).Seconds() * allowanceRate)
	}
	keys := map[keyspace.Key]bool{}
	for rank, slot := range slots {
		if rank == j.Threshold {
			timeAllowance /= spareAllowanceDivisor
		}
		if len(j.sources[slot].missing) > max(medianAllowance, timeAllowance) {
			break
		}
		if j.MaxRecordCount > 0 {
			for _, entry := range j.sources[slot].missing {
				keys[entry.Key] = true
			}
		}
		if len(keys) <= j.MaxRecordCount {
			selected = selected.With(slot)
		} else if selected.Count() < j.Threshold {
			return 0
		}
	}
	return selected
}

func (j *merge) startFetches(idle ring.Slots) {
	selected := j.selectSources()
	// The first source gets the request for a record, and must not be the one that has just failed to supply it.
	for _, slot := range slices.SortedStableFunc((idle & selected).All(), func(a, b int) int { return j.sources[a].failureCount - j.sources[b].failureCount }) {
		j.fetchSource(slot)
	}
	isWaiting := idle&^selected != 0 || j.RefutesKeys && idle&^j.fetching != 0 && !j.hasAllowanceStarted()
	if isWaiting && j.cancelAllowanceTimer == nil {
		j.cancelAllowanceTimer = j.service.Env.After(max(allowanceDelay, (j.service.Env.Now()-j.thresholdAt)/8), func() {
			j.cancelAllowanceTimer = nil
			j.advance()
		})
	}
}

// fetchSource requests one window of records, so that a large difference comes from many sources.
func (j *merge) fetchSource(slot int) {
	source := &j.sources[slot]
	var entries []Entry
	for _, entry := range source.missing[:min(len(source.missing), maxCheckedCount)] {
		duplicateCount := min(j.pendingCounts[entry.Key], 1)
		isLimited := j.IsSimultaneous && duplicateCount > 0 && j.duplicateCount >= maxDuplicateCount
		if len(entries) < maxFetchCount && j.requestCounts[entry.Key] <= 0 && !isLimited && !j.mayBeRefutedSoon(entry.Key) {
			entries = append(entries, entry)
			j.requestCounts[entry.Key]++
			j.pendingCounts[entry.Key]++
			j.duplicateCount += duplicateCount
		}
	}
	if len(entries) == 0 {
		return
	}
	j.fetching = j.fetching.With(slot)
	release := func(requestCount int) {
		for _, entry := range entries {
			j.requestCounts[entry.Key] -= requestCount
		}
		entries = nil
		j.advance()
	}
	s, requested := j.service, entries
	hedgeDelay := min(s.Transport.GetLink(j.Sources.Members[slot].ID).RTT, allowanceDelay)*5/4 + time.Duration(1+len(entries))*durationPerRecord
	// Several other sources take the place of a slow one, so that colluders cannot withhold a record in
	// turn. The fewer the records, the more sources are worth asking.
	cancelHedge := overload.StartTimer(s.Env, s.Transport, hedgeDelay, overload.Reply, func() { release(1 + maxFetchCount/len(entries)) })
	cancelFetch := s.fetchFrom(entries, j.Sources, slot, source.timeoutCount, func(err error) {
		cancelHedge()
		j.fetching = j.fetching.Without(slot)
		for _, entry := range requested {
			j.pendingCounts[entry.Key]--
			j.duplicateCount -= min(j.pendingCounts[entry.Key], 1)
		}
		if err != nil {
			j.retrySource(slot, err)
		}
		release(1)
	})
	source.cancel = func() {
		cancelHedge()
		cancelFetch()
	}
}

func (j *merge) finish() {
	j.stop()
	j.onDone()
}

func (j *merge) stop() {
	for _, source := range j.sources {
		source.cancel.Stop()
	}
	j.cancelGraceTimer.Stop()
	j.cancelAllowanceTimer.Stop()
}
