package pollen

import (
	"context"
	"maps"
	"slices"
	"sync"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/host/daemon"
	"pollen.example/pollen/internal/host/node"
)

// MaxWatches limits the addresses that one client watches at a time.
const MaxWatches = lookup.MaxWatches

// maxWatchBacklog is the number of undelivered results, beyond one for each address, from which
// a watch skips versions.
const maxWatchBacklog = 256

// Watch delivers the current state of each address, then its newer versions in order. A version
// that is replaced quickly, or while the receiver lags, may be skipped; the latest one never is.
// When the watch can no longer vouch for a state, it delivers ErrUnavailable once, and later the
// current state again. An address beyond MaxWatches gets one result, with ErrQuota.
// The channel is closed when ctx ends or the client is closed.
func (c *Client) Watch(ctx context.Context, addresses ...Address) (<-chan Result, error) {
	if err := validateWatched(addresses); err != nil {
		return nil, err
	}
	watcher := c.NewWatcher(ctx)
	_ = watcher.Add(addresses...) // The end of the watcher closes its channel.
	return watcher.Results(), nil
}

func validateWatched(addresses []Address) error {
	for _, address := range addresses {
		if err := record.ValidateName(address.Name); err != nil {
			return wrapError("watch", address, err)
		}
	}
	return nil
}

// Watcher is a [Client.Watch] whose addresses can change while it runs. It is safe for concurrent use.
type Watcher struct {
	ctx     context.Context //nolint:containedctx // It is the lifetime of the watcher.
	daemon  *daemon.Daemon
	queue   *resultQueue[Result]
	results <-chan Result
	// mutex orders the calls of Add and Remove.
	mutex sync.Mutex
	// cancels and count, the number of its functions, belong to the event loop.
	cancels map[Address][]env.Cancel
	count   int
}

// NewWatcher returns a Watcher without addresses, which runs until ctx ends or the client is closed.
func (c *Client) NewWatcher(ctx context.Context) *Watcher {
	w := &Watcher{ctx: ctx, daemon: c.getDaemon(), cancels: map[Address][]env.Cancel{}}
	w.queue = newResultQueue(maxWatchBacklog, func(a, b Result) bool { return a.Address == b.Address })
	w.results = w.queue.start(ctx, w.daemon, func(*node.Node, func() bool) env.Cancel {
		return func() { w.stopWatches(slices.Collect(maps.Keys(w.cancels))) }
	})
	return w
}

// Results returns the channel of the results, which is closed when the watcher ends.
func (w *Watcher) Results() <-chan Result { return w.results }

// Add starts to watch addresses. One that is watched already delivers its current state again.
// It adds none if a name is invalid, and fails if the watcher has ended.
func (w *Watcher) Add(addresses ...Address) error {
	if err := validateWatched(addresses); err != nil {
		return err
	}
	added := slices.Clone(addresses)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.runOnEventLoop(func(n *node.Node) {
		w.stopWatches(added)
		w.count += len(added)
		w.queue.setCapacity(w.count + maxWatchBacklog)
		for _, address := range added {
			cancel := n.Client.WatchAddress(identity.ID(address.Owner), address.Name, func() bool { return w.ctx.Err() != nil }, func(result lookup.GetResult) {
				found, err := convertResult(result)
				w.queue.push(Result{address, found, wrapError("watch", address, err)})
			})
			w.cancels[address] = append(w.cancels[address], cancel)
		}
	})
}

// Remove stops watching addresses, and ignores those that are not watched. Once it has returned, Results delivers
// nothing for them, and they no longer count against MaxWatches.
func (w *Watcher) Remove(addresses ...Address) {
	removed := map[Address]bool{}
	for _, address := range addresses {
		removed[address] = true
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	// A watcher that has ended has no addresses.
	_ = w.runOnEventLoop(func(*node.Node) { w.stopWatches(slices.Collect(maps.Keys(removed))) })
	w.queue.discard(func(result Result) bool { return removed[result.Address] })
}

func (w *Watcher) runOnEventLoop(action func(n *node.Node)) error {
	_, err := daemon.Await(w.ctx, w.daemon, func(n *node.Node, finish func(any, error)) env.Cancel {
		action(n)
		finish(nil, nil)
		return nil
	})
	return err
}

func (w *Watcher) stopWatches(addresses []Address) {
	for _, address := range addresses {
		for _, cancel := range w.cancels[address] {
			cancel.Stop()
		}
		w.count -= len(w.cancels[address])
		delete(w.cancels, address)
	}
}

// resultQueue passes results from the event loop, which must not block, to a receiver.
type resultQueue[T any] struct {
	isSameAddress func(a, b T) bool
	changed       chan struct{}
	// discarded makes drain offer the current first result. It closes drained when it ends.
	discarded chan struct{}
	drained   chan struct{}

	mutex    sync.Mutex
	capacity int
	// pending keeps each result until the receiver has it, so that a newer one can replace it.
	pending []*T
}

func newResultQueue[T any](capacity int, isSameAddress func(a, b T) bool) *resultQueue[T] {
	return &resultQueue[T]{
		capacity: capacity, isSameAddress: isSameAddress, changed: make(chan struct{}, 1),
		discarded: make(chan struct{}), drained: make(chan struct{}),
	}
}

// start runs startWatches on the event loop of d, and returns the results that those push until ctx ends.
func (q *resultQueue[T]) start(ctx context.Context, d *daemon.Daemon, startWatches func(n *node.Node, hasEnded func() bool) env.Cancel) <-chan T {
	running := daemon.Begin(ctx, d, func(n *node.Node, _ func(any, error)) env.Cancel {
		return startWatches(n, func() bool { return ctx.Err() != nil })
	})
	results := make(chan T)
	go func() {
		defer close(results)
		q.drain(ctx, d.Done(), results)
		_, _ = running.Wait(ctx) // It cancels the watches, and the receiver knows why.
	}()
	return results
}

// push appends result. In a full queue, it replaces the pending results of its address.
func (q *resultQueue[T]) push(result T) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.pending) >= q.capacity {
		q.pending = slices.DeleteFunc(q.pending, func(older *T) bool { return q.isSameAddress(*older, result) })
	}
	q.pending = append(q.pending, &result)
	select {
	case q.changed <- struct{}{}:
	default:
	}
}

func (q *resultQueue[T]) setCapacity(capacity int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.capacity = capacity
}

// discard deletes the results that match, including one that drain is about to send.
func (q *resultQueue[T]) discard(matches func(T) bool) {
	q.mutex.Lock()
	q.pending = slices.DeleteFunc(q.pending, func(result *T) bool { return matches(*result) })
	q.mutex.Unlock()
	select {
	case q.discarded <- struct{}{}:
	case <-q.drained:
	}
}

// getFirst removes delivered unless it was replaced, and returns the first remaining result, or nil.
func (q *resultQueue[T]) getFirst(delivered *T) *T {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.pending) > 0 && q.pending[0] == delivered {
		q.pending[0], q.pending = nil, q.pending[1:]
	}
	if len(q.pending) == 0 {
		return nil
	}
	return q.pending[0]
}

// drain sends the queued results to receiver until ctx ends or stopped is closed.
func (q *resultQueue[T]) drain(ctx context.Context, stopped <-chan struct{}, receiver chan<- T) {
	defer close(q.drained)
	var delivered *T
	for {
		var output chan<- T
		var result T
		first := q.getFirst(delivered)
		if first != nil {
			output, result = receiver, *first
		}
		select {
		case output <- result:
			delivered = first
		case <-q.discarded:
		case <-q.changed:
		case <-ctx.Done():
			return
		case <-stopped:
			return
		}
	}
}
