package daemon

import (
	"context"
	"errors"
	"fmt"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/host/node"
)

const (
	// maxQueuedOperations is the number of operations that wait for the event loop without blocking their callers.
	maxQueuedOperations = 256
	// cancelTimeout is how long a caller whose context has ended waits for a busy event loop.
	cancelTimeout = 10 * time.Millisecond
)

// Operation is a call on the event loop. Operations start in the order of their creation.
type Operation[T any] struct {
	host *host
	// node is nil at the supervisor.
	node     *node.Node
	outcomes chan outcome[T]
	// cancel is used only on the event loop.
	cancel env.Cancel
	// MayBeRunning is set if Wait returned before the event loop had cancelled the operation.
	MayBeRunning bool
}

type outcome[T any] struct {
	value T
	err   error
}

// Begin queues start for the event loop of d, unless ctx ends first. start may call finish once.
func Begin[T any](ctx context.Context, d *Daemon, start func(n *node.Node, finish func(T, error)) env.Cancel) *Operation[T] {
	o := begin(ctx, d.host, func(finish func(T, error)) env.Cancel { return start(d.node, finish) })
	o.node = d.node
	return o
}

// explainTimeout adds a peer's incompatible version, if n has met one, to an error of a timeout.
func explainTimeout(n *node.Node, err error) error {
	if n != nil && (errors.Is(err, lookup.ErrUnavailable) || errors.Is(err, context.DeadlineExceeded)) {
		if versionErr := n.Transport.GetVersionError(); versionErr != nil {
			return fmt.Errorf("%w: %w", err, versionErr)
		}
	}
	return err
}

// Await is Begin followed by Wait.
func Await[T any](ctx context.Context, d *Daemon, start func(n *node.Node, finish func(T, error)) env.Cancel) (T, error) {
	return Begin(ctx, d, start).Wait(ctx)
}

// Get looks key up. It returns at the end of ctx, even while the event loop is blocked.
func (d *Daemon) Get(ctx context.Context, key keyspace.Key, options lookup.GetOptions) (lookup.GetResult, error) {
	return Await(ctx, d, func(n *node.Node, finish func(lookup.GetResult, error)) env.Cancel {
		return n.Client.Get(key, options, func(found lookup.GetResult) {
			found.Err = explainTimeout(n, found.Err)
			finish(found, nil)
		})
	})
}

func await[T any](ctx context.Context, h *host, start func(finish func(T, error)) env.Cancel) (T, error) {
	return begin(ctx, h, start).Wait(ctx)
}

func begin[T any](ctx context.Context, h *host, start func(finish func(T, error)) env.Cancel) *Operation[T] {
	o := &Operation[T]{host: h, outcomes: make(chan outcome[T], 1)}
	select {
	case h.operations <- func() {
		if ctx.Err() == nil {
			o.cancel = start(func(value T, err error) { o.outcomes <- outcome[T]{value, err} })
		}
	}:
	case <-ctx.Done():
	case <-h.stopped:
	}
	return o
}

// runOperations passes the queued operations to the event loop until it stops.
func (h *host) runOperations() {
	for {
		select {
		case start := <-h.operations:
			_ = h.loop.Do(start) // The callers see h.stopped.
		case <-h.stopped:
			return
		}
	}
}

// Wait returns the result. If ctx, which is that of Begin, ends first, it cancels the operation and
// returns the error of ctx, even while the event loop is blocked.
func (o *Operation[T]) Wait(ctx context.Context) (result T, err error) {
	select {
	case finished := <-o.outcomes:
		return finished.value, explainTimeout(o.node, finished.err)
	case <-o.host.stopped:
		return result, ErrClosed
	case <-ctx.Done():
	}
	cancelled := make(chan struct{})
	go func() {
		defer close(cancelled)
		_ = o.host.loop.Do(func() { o.cancel.Stop() }) // A stopped loop has nothing to cancel.
	}()
	select {
	case <-cancelled:
	case <-time.After(cancelTimeout):
		o.MayBeRunning = true
	}
	return result, explainTimeout(o.node, ctx.Err())
}

// GetEnv returns the environment of the event loop, for a state machine that an operation starts.
func (d *Daemon) GetEnv() env.Env { return d.loop }
