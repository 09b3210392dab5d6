package daemon

import (
	"context"
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/netfile"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/network/transport"
)

const (
	// Names are resolved again as often as a peer renews its lease, and with a backoff after a failure, or while a
	// supervisor is silent: the answer may have come from a captive portal.
	resolutionsPerLease    = 3
	firstResolveRetryDelay = time.Second
	maxResolveRetryDelay   = 15 * time.Second
	// shippedHostsDelay is the time for which a start uses only the hosts of a saved update.
	shippedHostsDelay = time.Second
)

// Resolver resolves the host names of a network file. *netfile.Resolved implements it.
type Resolver interface {
	ResolveHosts(ctx context.Context) (netfile.Hosts, error)
	FindNamedPort(key identity.ID) uint16
}

// isLoopbackNetwork reports whether the network file itself puts the supervisor on loopback. A name that
// resolves to loopback may be the answer of a DNS filter, and a socket there could never reach the real host.
func isLoopbackNetwork(shipped, current *ring.Network, file Resolver) bool {
	isNamed := file != nil && file.FindNamedPort(shipped.Supervisor.ID) != 0
	return !isNamed && shipped.Supervisor.Address.Addr().IsLoopback() && current.Supervisor.Address.Addr().IsLoopback()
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
		hosts, _ := resolveHosts(context.Background(), nil, network.Update) // resolvePeriodically tries again.
		hosts.SetAddresses(network)
	}
	return network
}

// hostResolver keeps the addresses in the network of a daemon current.
type hostResolver struct {
	*host
	network   *ring.Network
	transport *transport.Endpoint
	// addBootstrapPeers receives the resolved bootstrap peers.
	addBootstrapPeers func([]ring.Contact)
	// onSupervisorMoved, if set, runs when the name of a supervisor has a new address.
	onSupervisorMoved func()
	selector          *addressSelector
}

// resolvePeriodically runs until the daemon stops.
func (d *hostResolver) resolvePeriodically(resolver Resolver, updated signal) {
	resolveInterval := max(firstResolveRetryDelay, d.network.Timing.Lease/resolutionsPerLease)
	d.runInBackground(func(ctx context.Context) {
		for failureCount, silenceCount := 0, 0; ; failureCount++ {
			var update *ring.NetworkUpdate
			_ = d.loop.Do(func() { update = d.network.Update })
			hosts, err := resolveHosts(ctx, resolver, update)
			_ = d.loop.Do(func() {
				// After a further update, the first supervisor may be another one.
				if update == d.network.Update {
					d.applyHosts(hosts)
				}
			})
			delay := ratelimit.ComputeBackoff(firstResolveRetryDelay, maxResolveRetryDelay, failureCount)
			if err == nil {
				delay, failureCount = resolveInterval, 0
			} else if len(hosts.Supervisor) > 0 && len(hosts.Bootstrap) > 0 {
				// One name may be gone for good.
				delay = ratelimit.ComputeBackoff(firstResolveRetryDelay, resolveInterval, failureCount)
			}
			if !d.waitForResolution(ctx, updated, delay, &silenceCount) {
				return
			}
		}
	})
}

// waitForResolution waits for delay, a network update or a silent supervisor, and reports whether ctx goes on.
// silenceCount is the backoff of the checks for the latter.
func (d *hostResolver) waitForResolution(ctx context.Context, updated signal, delay time.Duration, silenceCount *int) bool {
	for dueAt := time.Now().Add(delay); time.Now().Before(dueAt); {
		checkDelay := ratelimit.ComputeBackoff(firstResolveRetryDelay, maxResolveRetryDelay, *silenceCount)
		*silenceCount++
		select {
		case <-ctx.Done():
			return false
		case <-updated:
			return true
		case <-time.After(min(checkDelay, time.Until(dueAt))):
		}
		isSilent := false
		_ = d.loop.Do(func() { isSilent = slices.ContainsFunc(d.network.ListSupervisors(), d.isSilent) })
		if isSilent {
			break
		}
	}
	return true
}

// isSilent reports whether supervisor was tried and has not answered.
func (d *hostResolver) isSilent(supervisor ring.Contact) bool {
	link := d.transport.GetLink(supervisor.ID)
	return link.LastSent > link.LastReceived && (link.LastReceived == 0 || link.FailureCount > 0)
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
			contacts = append(contacts, shipped.ExtraSupervisors...)
			contacts = slices.DeleteFunc(contacts, func(contact ring.Contact) bool { return !contact.IsReachable() })
			d.Do(func(n *node.Node) { n.Router.AddBootstrapPeers(contacts) })
			if err == nil {
				return
			}
			delay = ratelimit.ComputeBackoff(firstResolveRetryDelay, shipped.Timing.Lease, failureCount)
		}
	})
}

// applyHosts keeps the previous addresses of the names that did not resolve.
func (d *hostResolver) applyHosts(hosts netfile.Hosts) {
	if d.selector == nil {
		d.selector = &addressSelector{env: d.loop, transport: d.transport, network: d.network, onMoved: d.onSupervisorMoved}
	}
	for index := range d.network.CountSupervisors() {
		d.selector.setAddresses(index, hosts.ListSupervisorAddresses(d.network, index))
	}
	if len(hosts.Bootstrap) > 0 {
		d.network.Bootstrap = hosts.Bootstrap
		d.addBootstrapPeers(hosts.Bootstrap)
	}
}
