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
	// In each revocationInterval, a key is used that is written for revocationKeyDuration and then revoked.
	revocablePrefix, revocationInterval, revocationKeyDuration = "revocable-", 160 * time.Millisecond, 2 * time.Second
	// In each expiringBlobInterval, a blob with an expiry is written or read.
	expiringBlobInterval = 210 * time.Millisecond
	// In each stagedInterval, one of stagedKeyCount keys is written with ?wait=stored and read back.
	stagedKeyCount, stagedInterval = 4, 400 * time.Millisecond
	// recordLifetime is short enough that reads occur both before and after the expiry.
	recordLifetime      = 3 * time.Second
	maxRequestsInFlight = 512
	maxCommandsInFlight = 4
	maxAuditsInFlight   = 8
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

// recordOperation performs o through call, and returns it with its result. o is its own client unless call names one.
func (w *workload) recordOperation(o operation, call func(*operation)) operation {
	o.Client, o.Start = fmt.Sprintf("single-%d", w.operationCount.Add(1)), w.getTime()
	call(&o)
	return w.appendOperation(o)
}

// appendOperation records o, whose response has just arrived, and returns it.
func (w *workload) appendOperation(o operation) operation {
	o.End = w.getTime()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.operations = append(w.operations, o)
	return o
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
	o.IsWrite = true
	if !o.IsTombstone {
		o.Value = fmt.Sprintf("%0*x", 16+random.IntN(2000), random.Uint64())
	}
	return o, w.chooseWriteTimeout(random)
}

func (w *workload) chooseWriteTimeout(random *rand.Rand) time.Duration {
	return writeTimeouts[random.IntN(len(writeTimeouts))]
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

// chooseRevocationRequest returns a get or put of a recent key, or its revocation once it is no longer the newest.
func (w *workload) chooseRevocationRequest(random *rand.Rand) func() {
	age := random.Int64N(4)
	o, timeout := operation{Name: fmt.Sprint(revocablePrefix, int64(w.getTime()/revocationKeyDuration)-age), IsWrite: random.IntN(2) == 0}, getTimeout
	if o.IsWrite {
		o.IsRevocation, timeout = age > 0 && random.IntN(2) == 0, w.chooseWriteTimeout(random)
	}
	switch {
	case o.IsRevocation && random.IntN(2) == 0:
		o.Version.Sequence, o.IsForged = revocationSequence, random.IntN(4) == 0
	case o.IsWrite && !o.IsRevocation:
		o.Value = fmt.Sprintf("%x", random.Uint64())
	}
	peer := w.peers[random.IntN(len(w.peers))]
	return func() { w.recordOperation(o, func(o *operation) { w.callAPI(peer, o, timeout) }) }
}

// chooseExpiringBlobRequest returns a write of a blob that expires soon, or a get of one that expires around now.
func (w *workload) chooseExpiringBlobRequest(random *rand.Rand) func() {
	o, timeout, expiresAt := operation{IsWrite: random.IntN(4) == 0}, getTimeout, time.Now().Add(recordLifetime).Unix()
	if !o.IsWrite {
		expiresAt -= random.Int64N(int64(3 * recordLifetime / time.Second))
	}
	o.Name = fmt.Sprintf("%s@%d", blobPrefix, expiresAt)
	if o.IsWrite {
		o.Value, o.ExpiresAt, timeout = o.Name, expiresAt, w.chooseWriteTimeout(random)
	}
	peer := w.peers[random.IntN(len(w.peers))]
	return func() { w.recordOperation(o, func(o *operation) { w.callAPI(peer, o, timeout) }) }
}

// chooseStagedWrite returns a put that another daemon reads as soon as it is stored, with and
// without ?quorum=true.
func (w *workload) chooseStagedWrite(random *rand.Rand) func() {
	write := operation{Name: fmt.Sprint("staged-", random.IntN(stagedKeyCount)), IsWrite: true, IsStaged: true, Value: fmt.Sprintf("%x", random.Uint64())}
	writer, reader := w.peers[random.IntN(len(w.peers))], w.peers[random.IntN(len(w.peers))]
	callReader := func(o *operation) { w.callAPI(reader, o, getTimeout) }
	return func() {
		w.recordOperation(write, func(o *operation) { w.callAPI(writer, o, slices.Max(writeTimeouts)) })
		var quorumRead sync.WaitGroup
		defer quorumRead.Wait()
		quorumRead.Go(func() { w.recordOperation(operation{Name: write.Name, IsQuorumRead: true}, callReader) })
		w.recordOperation(operation{Name: write.Name}, callReader)
	}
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
	generators.Go(func() { generateLoad(ctx, revocationInterval, maxRequestsInFlight, w.chooseRevocationRequest) })
	generators.Go(func() { generateLoad(ctx, expiringBlobInterval, maxRequestsInFlight, w.chooseExpiringBlobRequest) })
	generators.Go(func() { generateLoad(ctx, stagedInterval, maxRequestsInFlight, w.chooseStagedWrite) })
	generators.Go(func() { generateLoad(ctx, updateInterval, maxUpdatesInFlight, w.chooseUpdate) })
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
