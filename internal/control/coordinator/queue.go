package coordinator

import (
	"math"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/admission"
)

const (
	// maxPendingTasks keeps both queues within the transport's limit on pending calls.
	maxPendingTasks = 7000
	// baseTaskRate is the rate of a small ring without an overload, and minTaskRate its lowest, in tasks per second.
	baseTaskRate = 4000
	minTaskRate  = 200
	taskBurst    = 128
	// halvingLoadDelay is the load delay that halves the rate.
	halvingLoadDelay = 50 * time.Millisecond
	// severeLoadDelay is well below the delay at which the transport drops requests.
	severeLoadDelay = 300 * time.Millisecond
	// A large ring starts tasks at between these multiples of the rate that its lists need on average.
	minRateFactor, maxRateFactor = 1.25, 2.5
	pacingInterval               = 5 * time.Millisecond
)

// taskQueue starts calls to random peers in order and at a limited rate. A window would fill up with
// calls to departed peers. Its callers bound the number of tasks that wait.
type taskQueue struct {
	env          env.Env
	rate         ratelimit.Rate
	bucket       ratelimit.Bucket
	runningCount int
	waiting      []func(finish func())
	isTimerSet   bool
}

func newTaskQueue(e env.Env) *taskQueue { return &taskQueue{env: e, rate: computeTaskRate(0, 0)} }

// computeTaskRate slows down under an overload, but below neededRate only where renewals would be dropped otherwise.
func computeTaskRate(neededRate float64, loadDelay time.Duration) ratelimit.Rate {
	perSecond := max(baseTaskRate, maxRateFactor*neededRate) / (1 + float64(loadDelay)/float64(halvingLoadDelay))
	minRate := minRateFactor * neededRate * min(1, math.Pow(float64(severeLoadDelay)/float64(loadDelay), 2))
	return ratelimit.Rate{Interval: time.Duration(float64(time.Second) / max(perSecond, minRate, minTaskRate)), Burst: taskBurst}
}

func (s *Supervisor) adjustTaskRate() {
	neededRate := float64(len(s.groups)*admission.CountListSamples(s.network.GroupSize)) / s.network.Timing.ListInterval.Seconds()
	neededRate /= float64(1 + len(s.listRemotes((*remoteSupervisor).isUp)))
	rate := computeTaskRate(neededRate, s.Transport.GetLoadDelay())
	s.sampler.queue.rate, s.deliveries.rate = rate, rate
}

// add queues task, which must call finish once, and not before it returns.
func (q *taskQueue) add(task func(finish func())) {
	q.waiting = append(q.waiting, task)
	q.startTasks()
}

func (q *taskQueue) startTasks() {
	for q.runningCount < maxPendingTasks && len(q.waiting) > 0 && !q.isTimerSet {
		q.isTimerSet = !q.bucket.Take(q.env.Now(), q.rate)
		if q.isTimerSet {
			q.env.After(pacingInterval, func() {
				q.isTimerSet = false
				q.startTasks()
			})
			return
		}
		task := q.waiting[0]
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		q.runningCount++
		task(func() {
			q.runningCount--
			q.startTasks()
		})
	}
}
