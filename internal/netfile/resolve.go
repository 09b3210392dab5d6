package netfile

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"pollen.example/pollen/internal/ring"
)

const (
	resolveTimeout = 3 * time.Second
	// maxFamilyAddresses limits the IPv4 addresses, and the IPv6 addresses, of one name.
	maxFamilyAddresses = 8
)

// Resolved is a network whose host names are resolved. It has no exported fields, so that the
// public API can define an opaque type from it.
type Resolved struct {
	network   *ring.Network
	endpoints Endpoints
}

// Hosts holds all addresses of the hosts in a network file.
type Hosts struct {
	Supervisor []netip.AddrPort
	Bootstrap  []ring.Contact
}

// Network returns the parameters, which the caller must not modify.
func (r *Resolved) Network() *ring.Network { return r.network }

// GetSupervisorPort returns the port of the supervisor, also if its name did not resolve.
func (r *Resolved) GetSupervisorPort() uint16 { return r.endpoints[0].port }

// HasSupervisorName reports whether the file gives the supervisor by a host name other than localhost.
func (r *Resolved) HasSupervisorName() bool {
	_, err := netip.ParseAddr(r.endpoints[0].host)
	return err != nil && !strings.EqualFold(r.endpoints[0].host, "localhost")
}

// Resolve returns the network of f. A host name that does not resolve is logged to the default
// logger and left out: a daemon tries it again, and cached routes or the other hosts may be enough.
func (f *File) Resolve() (*Resolved, error) {
	network, endpoints, err := f.convert()
	if err != nil {
		return nil, err
	}
	resolved := &Resolved{network, endpoints}
	hosts, err := resolved.ResolveHosts(context.Background())
	if err != nil {
		slog.Warn("host in the network file does not resolve", "error", err)
	}
	network.Supervisor.Address, network.Bootstrap = cmp.Or(hosts.Supervisor...), hosts.Bootstrap
	return resolved, nil
}

// ResolveHosts returns the current addresses of the hosts in the file.
func (r *Resolved) ResolveHosts(ctx context.Context) (Hosts, error) {
	return r.endpoints.ResolveHosts(ctx)
}

// ResolveHosts returns the current addresses. With an error, it returns those of the other names.
func (endpoints Endpoints) ResolveHosts(ctx context.Context) (Hosts, error) {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	addresses, errs := make([][]netip.AddrPort, len(endpoints)), make([]error, len(endpoints))
	var resolutions sync.WaitGroup
	for index, e := range endpoints {
		resolutions.Go(func() { addresses[index], errs[index] = e.resolveAddresses(ctx) })
	}
	resolutions.Wait()
	hosts := Hosts{Supervisor: addresses[0]}
	for index, e := range endpoints[1:] {
		for _, address := range addresses[1+index] {
			hosts.Bootstrap = append(hosts.Bootstrap, ring.Contact{ID: e.id, Address: address})
		}
	}
	return hosts, errors.Join(errs...)
}

// resolveAddresses returns IPv4 addresses first, which more home networks can reach.
func (e endpoint) resolveAddresses(ctx context.Context) ([]netip.AddrPort, error) {
	if ip, err := netip.ParseAddr(e.host); err == nil {
		return []netip.AddrPort{netip.AddrPortFrom(ip.Unmap(), e.port)}, nil
	}
	ips, err := net.DefaultResolver.LookupNetIP(ctx, "ip", e.host)
	families := map[bool][]netip.AddrPort{}
	for _, ip := range ips {
		if isIPv4 := ip.Unmap().Is4(); len(families[isIPv4]) < maxFamilyAddresses {
			families[isIPv4] = append(families[isIPv4], netip.AddrPortFrom(ip.Unmap(), e.port))
		}
	}
	return slices.Concat(families[true], families[false]), err
}
