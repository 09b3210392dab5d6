package pollen

import (
	"context"
	"slices"
	"sync"

	"pollen.example/pollen/internal/daemon"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/node"
	"pollen.example/pollen/internal/record"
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
	for _, address := range addresses {
		if err := record.ValidateName(address.Name); err != nil {
			return nil, wrapError("watch", address, err)
		}
	}
	watched := slices.Clone(addresses)
	queue := newResultQueue(len(addresses)+maxWatchBacklog, func(a, b Result) bool { return a.Address == b.Address })
	return queue.start(ctx, c.getDaemon(), func(n *node.Node, hasEnded func() bool) env.Cancel {
		var cancels []env.Cancel
		for _, address := range watched {
			cancels = append(cancels, n.Client.WatchAddress(identity.ID(address.Owner), address.Name, hasEnded, func(result lookup.GetResult) {
				found, err := convertResult(result)
				queue.push(Result{address, found, wrapError("watch", address, err)})
			}))
		}
		return func() {
			for _, cancel := range cancels {
				cancel.Stop()
			}
		}
	}), nil
}

// resultQueue passes results from the event loop, which must not block, to a receiver.
type resultQueue[T any] struct {
	capacity      int
	isSameAddress func(a, b T) bool
	changed       chan struct{}

	mutex   sync.Mutex
	pending []T
}

func newResultQueue[T any](capacity int, isSameAddress func(a, b T) bool) *resultQueue[T] {
	return &resultQueue[T]{capacity: capacity, isSameAddress: isSameAddress, changed: make(chan struct{}, 1)}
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
		q.pending = slices.DeleteFunc(q.pending, func(older T) bool { return q.isSameAddress(older, result) })
	}
	q.pending = append(q.pending, result)
	select {
	case q.changed <- struct{}{}:
	default:
	}
}

func (q *resultQueue[T]) pop() (result T, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.pending) == 0 {
		return result, false
	}
	result, q.pending = q.pending[0], q.pending[1:]
	return result, true
}

// drain sends the queued results to receiver until ctx ends or stopped is closed.
func (q *resultQueue[T]) drain(ctx context.Context, stopped <-chan struct{}, receiver chan<- T) {
	for {
		var output chan<- T
		var changed <-chan struct{} = q.changed
		result, found := q.pop()
		if found {
			output, changed = receiver, nil
		}
		select {
		case output <- result:
		case <-changed:
		case <-ctx.Done():
			return
		case <-stopped:
			return
		}
	}
}
