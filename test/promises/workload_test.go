//go:build unix

package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Every client writes the hot keys. A cold key is written once, so no later write hides its loss.
	hotKeyCount = 6
	// Each process of a command costs more than a request, so commands are rarer.
	requestInterval, commandInterval = 20 * time.Millisecond, 250 * time.Millisecond
	// A blob or an expiring record is written or read in each extraInterval.
	extraInterval = 100 * time.Millisecond
	// In each leaseInterval, the one key leaseName is read, or written with a new expiry time.
	leaseName, leaseInterval = "lease", 150 * time.Millisecond
	// In each libraryInterval one library is called. Only libraries write the expiring key presenceName.
	presenceName, libraryInterval = "presence", 40 * time.Millisecond
	// recordLifetime is short enough that reads occur both before and after the expiry.
	recordLifetime      = 3 * time.Second
	maxRequestsInFlight = 512
	maxCommandsInFlight = 4
	maxAuditsInFlight   = 8
	// getTimeout is long enough that an unavailable get shows a missing quorum, not a slow machine.
	getTimeout = 30 * time.Second
)

// writeTimeouts includes values that interrupt a write, so that only some members hold it.
var writeTimeouts = []time.Duration{time.Millisecond, 3 * time.Millisecond, time.Second, 5 * time.Second, 5 * time.Second}

// workload sends operations to a network and records them.
type workload struct {
	*network
	libraries                                   []*library
	startedAt                                   time.Time
	operationCount, coldKeyCount, extraKeyCount atomic.Int64

	mutex      sync.Mutex
	operations []operation
}

func (w *workload) getTime() time.Duration { return time.Since(w.startedAt) }

// recordOperation performs o through call. o is its own client unless call names one.
func (w *workload) recordOperation(o operation, call func(*operation)) {
	o.Client, o.Start = fmt.Sprintf("single-%d", w.operationCount.Add(1)), w.getTime()
	call(&o)
	w.appendOperation(o)
}

// appendOperation records o, which ends now.
func (w *workload) appendOperation(o operation) {
	o.End = w.getTime()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.operations = append(w.operations, o)
}

func (w *workload) listOperations() []operation {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clone(w.operations)
}

// chooseOperation returns a get, put or delete, and its timeout.
func (w *workload) chooseOperation(random *rand.Rand) (operation, time.Duration) {
	o := operation{Name: fmt.Sprintf("hot-%d", random.IntN(hotKeyCount))}
	switch percentile := random.IntN(100); {
	case percentile < 40:
		return o, getTimeout
	case percentile < 60:
		o.Name = fmt.Sprintf("cold-%d", random.Int64N(w.coldKeyCount.Load()+1))
		return o, getTimeout
	case percentile < 65:
		o.IsTombstone = true
	case percentile < 75:
		o.Name = fmt.Sprintf("cold-%d", w.coldKeyCount.Add(1))
	}
	if o.IsWrite = true; !o.IsTombstone {
		o.Value = fmt.Sprintf("%0*x", 16+random.IntN(2000), random.Uint64())
	}
	return o, w.chooseWriteTimeout(random)
}

// chooseWriteTimeout adds the commit wait to the longest of writeTimeouts. The others can end during that wait.
func (w *workload) chooseWriteTimeout(random *rand.Rand) time.Duration {
	timeout := writeTimeouts[random.IntN(len(writeTimeouts))]
	if timeout == slices.Max(writeTimeouts) {
		timeout += w.certificateLifetime
	}
	return timeout
}

// chooseRequest returns a random request to a random daemon, which may be down or paused.
func (w *workload) chooseRequest(random *rand.Rand) func() {
	o, timeout := w.chooseOperation(random)
	if o.Value != "" && random.IntN(3) == 0 {
		// The clock is up to 1 s off and has 100 ms steps, so sequence numbers collide and go back.
		milliseconds := (time.Now().UnixMilli()/100 + random.Int64N(20) - 10) * 100
		o.Version.Sequence, o.IsForged = uint64(milliseconds)<<8, random.IntN(10) == 0
	}
	peer := w.peers[random.IntN(len(w.peers))]
	return func() { w.recordOperation(o, func(o *operation) { w.callAPI(peer, o, timeout) }) }
}

func (w *workload) chooseCommand(random *rand.Rand) func() {
	o, timeout := w.chooseOperation(random)
	return func() { w.recordOperation(o, func(o *operation) { w.callCommand(o, timeout) }) }
}

// chooseExtraRequest returns the only write of a blob or an expiring record, or a get of a recent one.
func (w *workload) chooseExtraRequest(random *rand.Rand) func() {
	const recentKeyCount = 20
	o, index, timeout := operation{IsWrite: random.IntN(3) == 0}, w.extraKeyCount.Load()-random.Int64N(recentKeyCount), getTimeout
	if o.IsWrite {
		index, timeout = w.extraKeyCount.Add(1), slices.Max(writeTimeouts)
	}
	o.Name = fmt.Sprint([]string{blobPrefix, "expiring-"}[index&1], index)
	if o.IsWrite {
		o.Value = o.Name
	}
	if o.IsWrite && !o.isBlob() {
		o.Version.Sequence, o.ExpiresAt = 1, time.Now().Add(recordLifetime).Unix()
	}
	peer := w.peers[random.IntN(len(w.peers))]
	return func() { w.recordOperation(o, func(o *operation) { w.callAPI(peer, o, timeout) }) }
}

// chooseLeaseRequest returns a get or a write of leaseName. Some writes are interrupted, and some
// have expired before they are sent, so versions that few members hold expire too.
func (w *workload) chooseLeaseRequest(random *rand.Rand) func() {
	o, timeout := operation{Name: leaseName, IsWrite: random.IntN(4) == 0}, getTimeout
	if o.IsWrite {
		o.Value, o.Version.Sequence, o.ExpiresAt = o.Name, uint64(time.Now().UnixMilli()), time.Now().Unix()+random.Int64N(5)-2
		timeout = w.chooseWriteTimeout(random)
	}
	peer := w.peers[random.IntN(len(w.peers))]
	return func() { w.recordOperation(o, func(o *operation) { w.callAPI(peer, o, timeout) }) }
}

// generateLoad starts one operation per period, unless maxInFlight are running, until ctx ends.
func generateLoad(ctx context.Context, period time.Duration, maxInFlight int, choose func(*rand.Rand) func()) {
	random, permits := rand.New(rand.NewPCG(1, uint64(period))), make(chan struct{}, maxInFlight)
	var running sync.WaitGroup
	defer running.Wait()
	for ; ctx.Err() == nil; time.Sleep(period) {
		permits <- struct{}{}
		perform := choose(random)
		running.Go(func() {
			perform()
			<-permits
		})
	}
}

// startLoad runs the workload for at most maxDuration. stopLoad waits for the operations in flight.
func (w *workload) startLoad(maxDuration time.Duration) (stopLoad func()) {
	ctx, cancel := context.WithTimeout(context.Background(), maxDuration)
	var generators sync.WaitGroup
	generators.Go(func() { generateLoad(ctx, requestInterval, maxRequestsInFlight, w.chooseRequest) })
	generators.Go(func() { generateLoad(ctx, commandInterval, maxCommandsInFlight, w.chooseCommand) })
	generators.Go(func() { generateLoad(ctx, extraInterval, maxRequestsInFlight, w.chooseExtraRequest) })
	generators.Go(func() { generateLoad(ctx, leaseInterval, maxRequestsInFlight, w.chooseLeaseRequest) })
	if len(w.libraries) > 0 {
		generators.Go(func() { generateLoad(ctx, libraryInterval, maxRequestsInFlight, w.chooseLibraryCall) })
	}
	return func() {
		cancel()
		generators.Wait()
	}
}

// auditKeys reads each key that the workload has used.
func (w *workload) auditKeys() {
	isAudited, permits := map[string]bool{}, make(chan struct{}, maxAuditsInFlight)
	var running sync.WaitGroup
	defer running.Wait()
	for index, o := range w.listOperations() {
		if !isAudited[o.Name] {
			isAudited[o.Name] = true
			peer := w.peers[index%len(w.peers)]
			permits <- struct{}{}
			running.Go(func() {
				w.recordOperation(operation{Name: o.Name, IsAudit: true}, func(o *operation) { w.callAPI(peer, o, getTimeout) })
				<-permits
			})
		}
	}
}
