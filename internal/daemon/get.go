package daemon

import (
	"context"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/node"
)

// Get looks key up. It returns the error of ctx as soon as ctx ends, even while the event loop is
// busy. With options.Trace it waits for the loop, so that no trace event follows the return.
func (d *Daemon) Get(ctx context.Context, key keyspace.Key, options lookup.GetOptions) (lookup.GetResult, error) {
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
