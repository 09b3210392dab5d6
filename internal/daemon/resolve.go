package daemon

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/netfile"
	"pollen.example/pollen/internal/node"
	"pollen.example/pollen/internal/ratelimit"
)

const (
	// Names are resolved again after resolveInterval, and after a failure with a backoff.
	resolveInterval        = 5 * time.Minute
	firstResolveRetryDelay = time.Second
	maxResolveRetryDelay   = 15 * time.Second
	// addressTrialTime is the time that one of several addresses of the supervisor has to answer.
	addressTrialTime = 2 * time.Second
)

// Resolver resolves the host names of a network file. *netfile.Resolved implements it.
type Resolver interface {
	ResolveHosts(ctx context.Context) (netfile.Hosts, error)
}

// followHostNames keeps the addresses in the network current until the daemon stops.
func (d *Daemon) followHostNames(resolver Resolver) {
	d.runInBackground(func(ctx context.Context) {
		for failureCount := 0; ; failureCount++ {
			hosts, err := resolver.ResolveHosts(ctx)
			d.Do(func(*node.Node) { d.applyHosts(hosts) })
			delay := ratelimit.ComputeBackoff(firstResolveRetryDelay, maxResolveRetryDelay, failureCount)
			if err == nil {
				delay, failureCount = resolveInterval, 0
			} else if len(hosts.Supervisor) > 0 && len(hosts.Bootstrap) > 0 {
				// One name may be gone for good.
				delay = ratelimit.ComputeBackoff(firstResolveRetryDelay, resolveInterval, failureCount)
			}
			if !waitFor(ctx, delay) {
				return
			}
		}
	})
}

// applyHosts keeps the previous addresses of the names that did not resolve.
func (d *Daemon) applyHosts(hosts netfile.Hosts) {
	if len(hosts.Supervisor) > 0 {
		d.supervisorAddresses = hosts.Supervisor
		if !slices.Contains(hosts.Supervisor, d.network.Supervisor.Address) {
			d.network.Supervisor.Address = hosts.Supervisor[0]
		}
	}
	if len(hosts.Supervisor) > 1 && d.cancelRotation == nil {
		d.cancelRotation = env.Repeat(d.loop, addressTrialTime, d.rotateSupervisorAddress)
	}
	if len(hosts.Bootstrap) > 0 {
		d.network.Bootstrap = hosts.Bootstrap
		d.node.Router.AddBootstrapPeers(hosts.Bootstrap)
	}
}

// rotateSupervisorAddress selects the next address if the current one was tried and has not answered.
func (d *Daemon) rotateSupervisorAddress() {
	supervisor, addresses := &d.network.Supervisor, d.supervisorAddresses
	link := d.node.Transport.GetLink(supervisor.ID)
	if link.LastSent > max(link.LastReceived, d.rotatedAt) && (link.LastReceived == 0 || link.FailureCount > 0) {
		supervisor.Address, d.rotatedAt = addresses[(slices.Index(addresses, supervisor.Address)+1)%len(addresses)], d.loop.Now()
	}
}

// waitForSupervisorAddress returns the zero address if ctx ends before the supervisor's name resolves.
func (d *Daemon) waitForSupervisorAddress(ctx context.Context) (address netip.AddrPort) {
	for {
		d.Do(func(*node.Node) { address = d.network.Supervisor.Address })
		if address.IsValid() || !waitFor(ctx, firstResolveRetryDelay) {
			return address
		}
	}
}

// runInBackground starts task. When the daemon stops, it cancels the context of task and waits for it.
func (h *host) runInBackground(task func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { task(ctx) })
	h.addRelease(func() error {
		cancel()
		running.Wait()
		return nil
	})
}

// waitFor reports whether delay passed before ctx ended.
func waitFor(ctx context.Context, delay time.Duration) bool {
	select {
	case <-time.After(delay):
		return true
	case <-ctx.Done():
		return false
	}
}
