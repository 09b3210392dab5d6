package node

import (
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/routing"
)

// newUnansweredHandler returns the function that asks other peers for what the supervisor would have told: an update of
// the network file and, after a start, a reopening of the peer's ranges. The old members would only confirm each other.
func (n *Node) newUnansweredHandler(options Options) func() {
	var searchedAt time.Duration
	return func() {
		if n.checkNetworkUpdates != nil {
			n.checkNetworkUpdates()
		}
		if n.enrollment.HasEverRegistered() || !env.TryStartInterval(options.Env, &searchedAt, options.Network.Timing.Heartbeat/2) {
			return
		}
		for _, prefix := range n.listOwnPrefixes() {
			// Options.OnLearn passes a newer route to the group manager.
			n.Router.Search(prefix.FirstKey(), routing.SearchOptions{IsSuspect: true}, func(*routing.Route, error) {})
		}
	}
}
