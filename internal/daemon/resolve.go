package daemon

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/netfile"
	"pollen.example/pollen/internal/node"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/ring"
)

const (
	// Names are resolved again as often as a peer renews its lease, and after a failure with a backoff.
	resolutionsPerLease    = 3
	firstResolveRetryDelay = time.Second
	maxResolveRetryDelay   = 15 * time.Second
	// addressTrialTime is the time that one of several addresses of the supervisor has to answer.
	addressTrialTime = 2 * time.Second
	// shippedHostsDelay is the time for which a start uses only the hosts of a saved update.
	shippedHostsDelay = time.Second
)

// Resolver resolves the host names of a network file. *netfile.Resolved implements it.
type Resolver interface {
	ResolveHosts(ctx context.Context) (netfile.Hosts, error)
}

// resolveHosts returns the addresses in update, or those of the network file if update is nil.
func resolveHosts(ctx context.Context, file Resolver, update *ring.NetworkUpdate) (netfile.Hosts, error) {
	switch {
	case update != nil:
		endpoints, err := netfile.ListEndpoints(update)
		if err != nil {
			return netfile.Hosts{}, err
		}
		return endpoints.ResolveHosts(ctx)
	case file != nil:
		return file.ResolveHosts(ctx)
	}
	return netfile.Hosts{}, nil
}

// loadNetwork returns the network with its saved update, and with the addresses in that. Those of
// the network file may be long gone, and would delay each first lookup.
func loadNetwork(updates *updateFile) *ring.Network {
	network := updates.load()
	if network.Revision > updates.original.Revision {
		hosts, _ := resolveHosts(context.Background(), nil, network.Update) // followHostNames tries again.
		network.Supervisor.Address, network.Bootstrap = cmp.Or(hosts.Supervisor...), hosts.Bootstrap
	}
	return network
}

// followHostNames keeps the addresses in the network current until the daemon stops.
func (d *Daemon) followHostNames(resolver Resolver, updated signal) {
	resolveInterval := max(firstResolveRetryDelay, d.network.Timing.Lease/resolutionsPerLease)
	d.runInBackground(func(ctx context.Context) {
		for failureCount := 0; ; failureCount++ {
			var update *ring.NetworkUpdate
			d.Do(func(*node.Node) { update = d.network.Update })
			hosts, err := resolveHosts(ctx, resolver, update)
			d.Do(func(*node.Node) { d.applyHosts(hosts) })
			delay := ratelimit.ComputeBackoff(firstResolveRetryDelay, maxResolveRetryDelay, failureCount)
			if err == nil {
				delay, failureCount = resolveInterval, 0
			} else if len(hosts.Supervisor) > 0 && len(hosts.Bootstrap) > 0 {
				// One name may be gone for good.
				delay = ratelimit.ComputeBackoff(firstResolveRetryDelay, resolveInterval, failureCount)
			}
			if !updated.wait(ctx, delay) {
				return
			}
		}
	})
}

// addShippedHosts lets searches also start at the hosts of the network file. Those of a saved update may be gone,
// because the operator keeps only a shipped one running.
func (d *Daemon) addShippedHosts(resolver Resolver, shipped *ring.Network, savedSupervisor netip.AddrPort) {
	d.runInBackground(func(ctx context.Context) {
		for failureCount, delay := 0, shippedHostsDelay; waitFor(ctx, delay); failureCount++ {
			hosts, err := resolveHosts(ctx, resolver, nil)
			contacts := slices.Concat(shipped.Bootstrap, hosts.Bootstrap)
			for _, address := range append(hosts.Supervisor, shipped.Supervisor.Address) {
				if address != savedSupervisor {
					contacts = append(contacts, ring.Contact{Address: address})
				}
			}
			contacts = slices.DeleteFunc(contacts, func(contact ring.Contact) bool { return !contact.IsReachable() })
			if d.Do(func(n *node.Node) { n.Router.AddBootstrapPeers(contacts) }); err == nil {
				return
			}
			delay = ratelimit.ComputeBackoff(firstResolveRetryDelay, shipped.Timing.Lease, failureCount)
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
