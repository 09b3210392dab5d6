package driver

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/resultmerge"
)

const (
	// unlimitedUpload is the upload limit of loaders and colluders, in bytes per second.
	unlimitedUpload = 1 << 30
	// Loaders are counted by the groups, of which there is at most one for each peersPerLoader peers.
	peersPerLoader = 64
	// Round trips limit a loader, so a group gets several, unless they would saturate a single machine.
	maxLoadersPerGroup, saturatingLoaderCount = 3, 16

	preloadBatchSize    = 256
	batchesPerLoader    = 2
	preloadBatchTimeout = 3 * time.Minute
	maxPreloadAttempts  = 4
	// maxStandbyRanges is the number of consecutive lost workers whose keys the next worker can load.
	maxStandbyRanges = 2
)

// runWorkers calls run for each index below taskCount, in order, with at most workerCount calls
// outstanding. A task ends when it calls next.
func runWorkers(taskCount, workerCount int, run func(index int, next func()), onDone func()) {
	startedCount, activeCount := 0, workerCount
	var next func()
	next = func() {
		if startedCount < taskCount {
			startedCount++
			run(startedCount-1, next)
			return
		}
		activeCount--
		if activeCount == 0 {
			onDone()
		}
	}
	for range workerCount {
		next()
	}
}

// preloadPhases each end with a barrier. One follows another only if a further machine was absent.
var preloadPhases = []resultmerge.Phase{resultmerge.PhasePreload, resultmerge.PhaseReload, resultmerge.PhaseLastReload}

// preloadRecords saves the initial records through the write path, or seeds the stores with them.
func (d *driver) preloadRecords(onDone func(at time.Duration)) {
	setup, start := &d.measured.Setup, d.backend.Now()
	setup.IsEmulationBypassed = d.backend.SetPreloading(true)
	onLoaded := func() {
		d.finishPreload(preloadPhases, nil, func(at time.Duration) {
			d.backend.SetPreloading(false)
			setup.PreloadSeconds = (at - start).Seconds()
			d.logProgress("preloaded %d versions in %.0f s", setup.PreloadedVersions, setup.PreloadSeconds)
			onDone(at)
		})
	}
	d.loadKeys(d.loadedKeys[0], 1, func() {
		if setup.IsSeeded {
			d.seedStores(onLoaded)
		} else {
			onLoaded()
		}
	})
}

// finishPreload waits for the other machines, and loads the keys of those that the scenario allows
// to be lost. The keys of the machines in replaced have been loaded already.
func (d *driver) finishPreload(phases []resultmerge.Phase, replaced []int, onDone func(at time.Duration)) {
	d.finishPhase(phases[0], func(at time.Duration, absent []int) {
		if len(phases) == 1 || d.scenario.Expect.MaxMissingMachines == 0 || len(absent) == 0 || slices.Equal(absent, replaced) {
			onDone(at)
			return
		}
		d.loadKeys(d.takeStandbyKeys(absent), d.scenario.Records.InitialVersions, func() { d.finishPreload(phases[1:], absent, onDone) })
	})
}

// takeStandbyKeys returns, once, the keys of the absent workers that directly precede this one.
func (d *driver) takeStandbyKeys(absent []int) (keys []*key) {
	for distance := 1; distance <= maxStandbyRanges && !d.isRestarted; distance++ {
		workerCount := d.shard.WorkerCount()
		if !slices.Contains(absent, d.shard.SelectWorker((d.shard.WorkerIndex()+workerCount-distance)%workerCount).Index) {
			break
		}
		keys, d.loadedKeys[distance] = append(keys, d.loadedKeys[distance]...), nil
	}
	return keys
}

// loadKeys saves the initial versions of keys from firstVersion on. Each loader is a client that
// takes a contiguous range of keys, so its batches go to few groups.
func (d *driver) loadKeys(keys []*key, firstVersion int, onDone func()) {
	if len(keys) == 0 {
		onDone()
		return
	}
	keys = slices.SortedFunc(slices.Values(keys), func(a, b *key) int { return bytes.Compare(a.position[:], b.position[:]) })
	loaderCount := min(d.countLoaders(), 1+len(keys)/preloadBatchSize)
	d.logProgress("preloading %d records through %d clients", len(keys), loaderCount)
	runWorkers(loaderCount, loaderCount, func(index int, next func()) {
		d.runLoader(keys[index*len(keys)/loaderCount:(index+1)*len(keys)/loaderCount], firstVersion, next)
	}, onDone)
}

func (d *driver) countLoaders() int {
	groupCount := min(1<<d.setup.Network.GenesisDepth, 1+d.scenario.PeerCount()/peersPerLoader)
	if d.shard.IsPartial() {
		return max(1, (maxLoadersPerGroup*groupCount+d.shard.WorkerCount()/2)/d.shard.WorkerCount())
	}
	return max(groupCount, min(maxLoadersPerGroup*groupCount, saturatingLoaderCount))
}

// runLoader saves each version of all keys before the next version.
func (d *driver) runLoader(keys []*key, firstVersion int, onDone func()) {
	loader := d.addProcess(ProcessSpec{Kind: KindClient, UploadLimit: unlimitedUpload, HasCPUPriority: true, Profile: link.Profile{Site: d.allocateSite("")}})
	d.startProcess(loader)
	batches := slices.Collect(slices.Chunk(keys, preloadBatchSize))
	runWorkers(d.scenario.Records.InitialVersions-firstVersion+1, 1, func(offset int, nextVersion func()) {
		runWorkers(len(batches), batchesPerLoader, func(index int, nextBatch func()) {
			d.saveBatch(loader, batches[index], uint64(firstVersion+offset), maxPreloadAttempts, nextBatch)
		}, nextVersion)
	}, func() {
		d.stopProcess(loader, true)
		onDone()
	})
}

func (d *driver) saveBatch(loader *process, keys []*key, sequence uint64, attemptsLeft int, onSaved func()) {
	request := Request{Action: ActionPreload, Timeout: preloadBatchTimeout, IsSeeded: d.measured.Setup.IsSeeded}
	for _, k := range keys {
		draft := d.buildInitialDraft(k)
		draft.Sequence = sequence
		request.Drafts = append(request.Drafts, draft)
	}
	d.sendRequest(&operation{client: loader, keys: keys, start: d.backend.Now(), onDone: func(reply *Reply) {
		switch {
		case reply.isOK():
			d.measured.Setup.PreloadedVersions += len(keys)
			d.logPeriodically("preloaded %d versions", d.measured.Setup.PreloadedVersions)
			onSaved()
		case attemptsLeft > 1 && !d.isFinished:
			d.logProgress("retrying a preload batch: %s", reply.describeFailure())
			d.saveBatch(loader, keys, sequence, attemptsLeft-1, onSaved)
		default:
			d.finish(fmt.Errorf("preload: a batch failed %d times: %s", maxPreloadAttempts, reply.describeFailure()))
		}
	}}, request)
}
