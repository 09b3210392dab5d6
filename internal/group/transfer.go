package group

import (
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/reconcile"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// minSessionProgress is the number of new records per heartbeat that keep a session alive.
const minSessionProgress = 32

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

// pullWithDeadline runs one session, and fails it after a heartbeat with little progress. What
// it has fetched by then is kept, so a slow source only delays.
func (g *Manager) pullWithDeadline(session reconcile.Session, onDone func(reconcile.Result)) env.Cancel {
	var cancelSession, cancelTimer env.Cancel
	cancel := func() {
		cancelTimer()
		cancelSession()
	}
	previousCount, _ := g.store.Usage(session.Prefix)
	cancelTimer = env.Repeat(g.env, max(g.timing.heartbeat, 2*callTimeout), func() {
		recordCount, _ := g.store.Usage(session.Prefix)
		if recordCount < previousCount+minSessionProgress {
			cancel()
			onDone(reconcile.Result{Err: rpc.ErrTimeout})
		}
		previousCount = recordCount
	})
	cancelSession = g.reconciler.Pull(session, func(result reconcile.Result) {
		cancelTimer()
		onDone(result)
	})
	return cancel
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
