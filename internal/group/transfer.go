package group

import (
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/reconcile"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	// copyPartBits cuts a range into 16 parts, which are copied from different members.
	copyPartBits = 4
	// copyPassCount is the number of members from which each part is copied. The second pass
	// costs one digest, unless the first source withheld records.
	copyPassCount = 2
)

// transfer is a set of sessions and timers that are cancelled together.
type transfer struct {
	*Manager
	// running holds the current session or timer of each worker.
	running []env.Cancel
}

func (t *transfer) cancel() {
	for _, cancel := range t.running {
		cancel.Stop()
	}
}

// pullWithDeadline runs one session, and fails it after a heartbeat. What it has fetched by then
// is kept, so a slow source only delays.
func (g *Manager) pullWithDeadline(session reconcile.Session, onDone func(reconcile.Result)) env.Cancel {
	var cancelSession env.Cancel
	cancelTimer := g.env.After(max(g.timing.heartbeat, 2*callTimeout), func() {
		cancelSession()
		onDone(reconcile.Result{Err: rpc.ErrTimeout})
	})
	cancelSession = g.reconciler.Pull(session, func(result reconcile.Result) {
		cancelTimer()
		onDone(result)
	})
	return func() {
		cancelTimer()
		cancelSession()
	}
}

// retry runs attempt as worker after a backoff that grows with failureCount.
func (t *transfer) retry(worker, failureCount int, attempt func()) {
	delay := min(firstRetryDelay<<min(failureCount, 8), max(t.timing.tick, time.Second))
	t.running[worker] = t.env.After(env.AddJitter(t.env, delay), attempt)
}

// pullFromRandomMember runs one anti-entropy session for v, unless *isRunning.
func (g *Manager) pullFromRandomMember(v *view, isRunning *bool) {
	if member, found := g.pickMember(v.config); found && !*isRunning {
		*isRunning = true
		session := reconcile.Session{Source: member, Scope: buildCopyScope(v), Prefix: v.config.Prefix}
		g.pullWithDeadline(session, func(reconcile.Result) { *isRunning = false })
	}
}

// copyRange copies prefix from many members in parallel. It proves nothing; it makes the
// sessions of a later mergeFromQuorum short.
func (g *Manager) copyRange(prefix keyspace.Prefix, buildSource func() (*ring.Config, reconcile.Scope), onDone func()) env.Cancel {
	t := &transfer{Manager: g, running: make([]env.Cancel, 1<<copyPartBits)}
	remainingCount := len(t.running)
	// failed is shared by the workers, so that each unusable source costs one timeout at most.
	var failed ring.Slots
	var copyPart func(part, passCount, failureCount int)
	copyPart = func(part, passCount, failureCount int) {
		if passCount == copyPassCount {
			if remainingCount--; remainingCount == 0 {
				onDone()
			}
			return
		}
		config, scope := buildSource()
		usable := config.AllSlots() &^ failed &^ g.detector.listSuspects(config)
		if usable == 0 {
			usable, failed = config.AllSlots(), 0
		}
		if direct := usable & config.Reachable(); direct.Count() >= len(t.running)/2 {
			usable = direct
		}
		slot := g.pickSlot(usable)
		session := reconcile.Session{Source: config.Contact(slot), Scope: scope, Prefix: prefix.Extend(uint64(part), copyPartBits)}
		t.running[part] = g.pullWithDeadline(session, func(result reconcile.Result) {
			if result.Err == nil {
				copyPart(part, passCount+1, 0)
				return
			}
			failed = failed.With(slot)
			t.retry(part, failureCount, func() { copyPart(part, passCount, failureCount+1) })
		})
	}
	for part := range t.running {
		copyPart(part, 0, 0)
	}
	return t.cancel
}

// mergeRequest describes a merge of the state of enough members of one configuration.
type mergeRequest struct {
	sources    *ring.Config
	buildScope func() reconcile.Scope
	prefix     keyspace.Prefix
	threshold  int
	// waitsForAll gives the remaining members a grace period after the threshold is reached.
	waitsForAll bool
}

// merge is a running mergeRequest.
type merge struct {
	transfer
	mergeRequest
	merged, mergedRunning ring.Slots
	onDone                func()
}

// mergeFromQuorum calls onDone once the store holds everything that request.threshold sources
// held. Sources that have not caught up count only after a grace period for running ones.
func (g *Manager) mergeFromQuorum(request mergeRequest, onDone func()) env.Cancel {
	// Each source has a worker. The last worker runs the copy, and later the grace timer.
	job := &merge{transfer{g, make([]env.Cancel, request.sources.Size()+1)}, request, 0, 0, onDone}
	if g.holdsCopy(request.prefix) {
		job.start()
		return job.cancel
	}
	buildSource := func() (*ring.Config, reconcile.Scope) { return request.sources, request.buildScope() }
	job.running[request.sources.Size()] = g.copyRange(request.prefix, buildSource, job.start)
	return job.cancel
}

func (j *merge) start() {
	for slot := range j.sources.Members {
		j.mergeSource(slot, 0)
	}
}

func (j *merge) mergeSource(slot, failureCount int) {
	session := reconcile.Session{Source: j.sources.Contact(slot), Scope: j.buildScope(), Prefix: j.prefix}
	j.running[slot] = j.pullWithDeadline(session, func(result reconcile.Result) {
		if result.Err != nil {
			j.retry(slot, failureCount, func() { j.mergeSource(slot, failureCount+1) })
			return
		}
		j.merged = j.merged.With(slot)
		if result.Grade >= gradeRunning {
			j.mergedRunning = j.mergedRunning.With(slot)
		}
		switch {
		case j.mergedRunning.Count() >= j.threshold && (!j.waitsForAll || j.merged == j.sources.AllSlots()):
			j.finish()
		case j.merged.Count() == j.threshold:
			j.running[j.sources.Size()] = j.env.After(j.timing.grace, j.finish)
		}
	})
}

func (j *merge) finish() {
	j.cancel()
	j.onDone()
}
