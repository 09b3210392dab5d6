package routing

import (
	"cmp"
	"time"

	"pollen.example/pollen/internal/base/env"
)

const (
	// maxNearRTT exceeds the round trip to the nearest of several bootstrap peers.
	maxNearRTT = 150 * time.Millisecond
	// maxStartupDelay and startupDuration limit the effect of a distant or slow bootstrap peer.
	maxStartupDelay, startupDuration = 1500 * time.Millisecond, 10 * time.Second
	// From saturatedUtilization, a search allows for saturationDelay in the queues of the local machine.
	saturatedUtilization, saturationDelay = 0.9, 200 * time.Millisecond
)

// GetStartupDelay returns the wait that the first discoveries of the process have shown on all paths. A new process has no
// other load signal. Until a bootstrap peer answers or a route arrives, the result grows with the time.
func (r *Router) GetStartupDelay() time.Duration {
	b, now := &r.bootstrap, r.env.Now()
	if !env.IsRecent(b.firstRacedAt, now, startupDuration) || b.fastestRTT == 0 && len(r.table.routes) > 0 {
		return 0
	}
	return min(max(cmp.Or(b.fastestRTT, now-b.firstRacedAt)-maxNearRTT, 0), maxStartupDelay)
}

// estimateMachineDelay returns the wait of a round trip in the queues of the local machine, which the load signal lacks for a first contact.
func (r *Router) estimateMachineDelay() time.Duration {
	if r.env.GetProcessorUtilization() > saturatedUtilization {
		return max(r.GetStartupDelay(), saturationDelay)
	}
	return r.GetStartupDelay()
}

// estimateQueueDelay returns the local waits of a request, which further requests would prolong.
func (r *Router) estimateQueueDelay() time.Duration {
	return r.estimateMachineDelay() + r.transport.GetQueueDelay()
}

// estimateCallTimeout covers a request and a challenge.
func (r *Router) estimateCallTimeout() time.Duration { return routeTimeout + 2*r.estimateMachineDelay() }
