package export

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
)

const (
	// searchAttemptCount is the number of searches after which a prefix counts as having no route.
	searchAttemptCount = 2
	// minGapLength makes a walk search at several keys before it finds that the ring has no route at all.
	minGapLength = 3
)

// Visitor processes prefix, which lies within the range of route. route is nil if none was found. It calls onDone once,
// and never from inside the call, with the parts of prefix that must be visited again.
type Visitor func(prefix keyspace.Prefix, route *ring.Proof, onDone func(remainder []keyspace.Prefix)) env.Cancel

// walk is the state of Client.Walk.
type walk struct {
	client  *Client
	visit   Visitor
	onDone  func()
	pending []keyspace.Prefix
	// workers holds the search or the visit of each worker, or nil for an idle one.
	workers []env.Cancel
}

// Walk cuts prefixes at the borders of the current ranges, and visits up to workerCount parts at a time.
// The prefixes are disjoint. Without any, onDone runs at once.
func (c *Client) Walk(prefixes []keyspace.Prefix, workerCount int, visit Visitor, onDone func()) env.Cancel {
	w := &walk{client: c, visit: visit, onDone: onDone, pending: slices.Clone(prefixes)}
	w.workers = make([]env.Cancel, workerCount)
	w.startWorkers()
	return func() {
		for _, cancel := range w.workers {
			cancel.Stop()
		}
		w.pending, w.onDone = nil, func() {}
	}
}

func (w *walk) startWorkers() {
	for worker := range w.workers {
		if w.workers[worker] == nil && len(w.pending) > 0 {
			prefix := w.pending[0]
			w.pending = w.pending[1:]
			w.searchRoute(worker, prefix, searchAttemptCount)
		}
	}
	if !slices.ContainsFunc(w.workers, func(cancel env.Cancel) bool { return cancel != nil }) {
		w.onDone()
	}
}

func (w *walk) searchRoute(worker int, prefix keyspace.Prefix, attemptCount int) {
	w.workers[worker] = w.client.node.Router.Resolve(prefix.FirstKey(), true, func(route *ring.Proof, err error) {
		if err != nil && attemptCount > 1 {
			w.searchRoute(worker, prefix, attemptCount-1)
			return
		}
		parts := keyspace.Partition(prefix, []keyspace.Prefix{w.client.estimateRange(prefix.FirstKey(), route)})
		w.pending = append(w.pending, parts[1:]...)
		w.workers[worker] = w.visit(parts[0], route, func(remainder []keyspace.Prefix) {
			w.workers[worker], w.pending = nil, append(w.pending, remainder...)
			w.startWorkers()
		})
		w.startWorkers()
	})
}

// estimateRange returns the range of route. Without one it returns a range as small as any known one, so that
// a gap hides none of the groups after it.
func (c *Client) estimateRange(key keyspace.Key, route *ring.Proof) keyspace.Prefix {
	if route != nil {
		return route.Config().Prefix
	}
	length := uint8(minGapLength)
	for _, known := range c.node.Router.Routes() {
		length = max(length, known.Config().Prefix.Length)
	}
	return key.Prefix(length)
}

// PollRoute searches for a newer route to key after each interval, and passes the best one to onRoute.
func (c *Client) PollRoute(key keyspace.Key, interval time.Duration, onRoute func(*ring.Proof)) env.Cancel {
	var cancel env.Cancel
	var search func()
	search = func() {
		cancel = c.node.Router.Resolve(key, true, func(route *ring.Proof, err error) {
			cancel = c.env.After(interval, search)
			if err == nil {
				onRoute(route)
			}
		})
	}
	cancel = c.env.After(interval, search)
	return func() { cancel() }
}
