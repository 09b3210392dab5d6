package daemon

import (
	"context"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/node"
)

// defaultDeadlineDelay lets the default timeout of a read, whose error has more detail, end it first.
const defaultDeadlineDelay = 50 * time.Millisecond

// Get looks key up. It returns at the end of ctx, or of the default timeout if ctx has no deadline,
// even while the event loop is busy. With options.Trace it waits for the loop, so that no trace
// event follows the return.
func (d *Daemon) Get(ctx context.Context, key keyspace.Key, options lookup.GetOptions) (lookup.GetResult, error) {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, lookup.DefaultTimeout+defaultDeadlineDelay)
		defer cancel()
	}
	var result lookup.GetResult
	awaitErrors := make(chan error, 1)
	go func() {
		var err error
		result, err = Await(ctx, d, func(n *node.Node, finish func(lookup.GetResult, error)) env.Cancel {
			return n.Client.Get(key, options, func(found lookup.GetResult) { finish(found, nil) })
		})
		awaitErrors <- err
	}()
	expired := ctx.Done()
	if options.Trace != nil {
		expired = nil
	}
	select {
	case err := <-awaitErrors:
		return result, err
	case <-expired:
		return lookup.GetResult{}, ctx.Err()
	}
}
