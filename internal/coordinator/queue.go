package coordinator

import (
	"time"

	"pollen.example/pollen/internal/env"
)

const (
	minPendingTasks = 128
	maxPendingTasks = 2048
	// maxFastestDuration is above the round trip to the nearest of many random peers. If even that
	// takes longer, datagrams wait at the supervisor, and calls are about to be retransmitted.
	maxFastestDuration = 60 * time.Millisecond
)

// taskQueue runs calls to random peers in order. It lowers the number of pending calls while the
// host cannot keep up with them. Its callers bound the number of tasks that wait.
type taskQueue struct {
	env                 env.Env
	limit, runningCount int
	waiting             []func(finish func())
	// finishedCount and fastestDuration cover the tasks since the last adjustment of limit.
	finishedCount   int
	fastestDuration time.Duration
}

func newTaskQueue(e env.Env) *taskQueue { return &taskQueue{env: e, limit: minPendingTasks} }

// add queues task, which must call finish once, and not before it returns.
func (q *taskQueue) add(task func(finish func())) {
	q.waiting = append(q.waiting, task)
	q.startTasks()
}

func (q *taskQueue) startTasks() {
	for q.runningCount < q.limit && len(q.waiting) > 0 {
		task, startedAt := q.waiting[0], q.env.Now()
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		q.runningCount++
		task(func() {
			q.runningCount--
			q.adjustLimit(q.env.Now() - startedAt)
			q.startTasks()
		})
	}
}

// adjustLimit looks at the fastest task only, so that slow or silent peers cannot lower the limit.
func (q *taskQueue) adjustLimit(duration time.Duration) {
	if q.finishedCount++; q.finishedCount == 1 || duration < q.fastestDuration {
		q.fastestDuration = duration
	}
	if q.finishedCount < q.limit {
		return
	}
	q.finishedCount = 0
	if q.fastestDuration > maxFastestDuration {
		q.limit = max(minPendingTasks, q.limit*3/4)
	} else if len(q.waiting) > 0 {
		q.limit = min(maxPendingTasks, q.limit+q.limit/8)
	}
}
