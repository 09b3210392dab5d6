package faultinjection

import (
	"bytes"
	"slices"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/archive"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/operator/export"
	"pollen.example/pollen/internal/operator/loader"
	"pollen.example/pollen/internal/storage/store"
)

// isolatedWriteDuration is the time for which the replaced groups get writes.
const isolatedWriteDuration = 3 * heartbeat

// restoreRing tests the write fence. It exports the idle ring, cuts all its peers off, interrupts them, and restores the archive on new
// machines. The old groups then get writes, which the monitor finds missing in the new ones if any is saved.
// It reports whether the ring was restored.
func (r *run) restoreRing() bool {
	r.log("restore starts")
	r.restartClients()
	backup := r.exportRing()
	if backup == nil {
		// For a moment after a reset, a route can still show a loading group.
		r.runFor(2 * heartbeat)
		backup = r.exportRing()
	}
	if backup == nil {
		r.reportUnavailability("export incomplete", []keyspace.Prefix{{}})
		return false
	}
	writer, old := r.clients[clientCount-1], slices.Clone(r.machines)
	r.isolated = endpointSet(0).With(firstClientIndex + clientCount - 1)
	for _, m := range old {
		r.isolated = r.isolated.With(m.index)
	}
	r.partitions = []*partition{{r.isolated, ^r.isolated}, {^r.isolated, r.isolated}}
	resume := r.interruptMachines(old)
	for range r.groupSize + 1 {
		r.addMachine()
	}
	r.runFor(registrationDelay)
	r.startCommand(loader.Request{Prefixes: []keyspace.Prefix{{}}, Archive: backup, MembersGone: true, AcceptRollback: true})
	unfinished := r.waitForCommands()
	if len(unfinished) > 0 {
		r.reportUnavailability("restore unfinished", unfinished)
		return false
	}
	resume()
	if r.hasProductSupervisor && r.random.IntN(2) == 0 {
		r.forgetResets()
	}
	stopWrites := env.Repeat(r.control, operationInterval, func() { r.write(writer, pickRandom(r.random, r.keys[1:keyCount]...), func(error) {}) })
	r.runFor(isolatedWriteDuration)
	stopWrites()
	// The writes end with their client: the old groups may answer reads until they hear of the reset.
	r.restartClient(clientCount-1, nil)
	r.log("isolation ends")
	r.partitions, r.isolated = nil, 0
	isReplaced := func(config *ring.Config) bool { return r.ring.Resets.IsReplaced(config.Ref) }
	r.waitUntil(convergenceTimeout, func() bool { return !r.monitor.HasHonestMember(isReplaced) })
	if r.monitor.HasHonestMember(isReplaced) {
		r.reportUnavailability("old members not sealed", []keyspace.Prefix{{}})
	}
	return true
}

// forgetResets restarts one of the product's supervisors from its key alone, where both the old and the new groups reach it.
func (r *run) forgetResets() {
	erased := r.pickProductSupervisor()
	erased.host.Kill()
	erased.disk.Crash()
	erased.abandon()
	erased.disk.Restore(store.Snapshot{})
	r.startProductSupervisor(erased, func(*store.Store) {})
	for _, p := range r.partitions {
		p.senders, p.receivers = p.senders.Without(erased.index), p.receivers.Without(erased.index)
	}
}

// exportRing returns an archive with a quorum of each group, or nil.
func (r *run) exportRing() *archive.Reader {
	options := r.buildPeerOptions("export", firstCommandIndex)
	process := mustStartPeer(options)
	defer process.Crash()
	var file bytes.Buffer
	writer, isDone := archive.NewWriter(&file, r.ring.ID, r.network.WallTime()), false
	export.NewClient(options.Host, options.Node.Network, process.Node).Export([]keyspace.Prefix{{}}, writer.AddRange, func(err error) {
		r.log("export ended", "error", err)
		isDone = err == nil
	})
	r.waitUntil(auditTimeout, func() bool { return isDone })
	if !isDone || writer.Finish() != nil {
		return nil
	}
	reader, err := archive.Open(bytes.NewReader(file.Bytes()), int64(file.Len()), r.ring.ID)
	if err != nil {
		panic(err)
	}
	r.log("export read", "ranges", reader.Ranges)
	if slices.ContainsFunc(reader.ListRanges(keyspace.Prefix{}), func(archived archive.Range) bool { return !archived.IsComplete }) {
		return nil
	}
	return reader
}

// interruptMachines crashes the honest ones among machines, suspends them, or cuts them off from each other, until resume
// is called. A group that keeps running renews its own leases, so the operator's assertion must exclude that.
func (r *run) interruptMachines(machines []*machine) (resume func()) {
	var repairs []func()
	for _, m := range machines {
		switch {
		case m.isColluder:
		case r.result.Seed%3 == 0:
			r.crash(m)
			repairs = append(repairs, func() { r.start(m) })
		case r.result.Seed%3 == 1:
			m.peer.Host.Suspend()
			repairs = append(repairs, m.peer.Host.Resume)
		default:
			cut := &partition{allEndpoints, endpointSet(0).With(m.index)}
			r.partitions = append(r.partitions, cut)
			repairs = append(repairs, func() { cut.receivers = 0 })
		}
	}
	return func() {
		for _, repair := range repairs {
			repair()
		}
	}
}
