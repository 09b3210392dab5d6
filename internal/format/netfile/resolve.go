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

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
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
	// ExtraSupervisors holds the addresses by key.
	ExtraSupervisors map[identity.ID][]netip.AddrPort
	Bootstrap        []ring.Contact
}

// ListSupervisorAddresses returns the addresses of the supervisor with index in network.
func (h Hosts) ListSupervisorAddresses(network *ring.Network, index int) []netip.AddrPort {
	if index == 0 {
		return h.Supervisor
	}
	return h.ExtraSupervisors[network.GetSupervisor(index).ID]
}

// SetAddresses gives each host of network its first address in h, or none.
func (h Hosts) SetAddresses(network *ring.Network) {
	for index := range network.CountSupervisors() {
		network.SetSupervisorAddress(index, cmp.Or(h.ListSupervisorAddresses(network, index)...))
	}
	network.Bootstrap = h.Bootstrap
}

// Network returns the parameters, which the caller must not modify.
func (r *Resolved) Network() *ring.Network { return r.network }

// FindNamedPort returns the port of the supervisor with key if the file gives it by a host name other than localhost,
// whether that has resolved or not. Otherwise it returns zero.
func (r *Resolved) FindNamedPort(key identity.ID) uint16 {
	e := r.endpoints[max(0, r.network.FindSupervisor(key))]
	_, err := netip.ParseAddr(e.host)
	if err == nil || strings.EqualFold(e.host, "localhost") {
		return 0
	}
	return e.port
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
	hosts.SetAddresses(network)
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
	hosts := Hosts{Supervisor: addresses[0], ExtraSupervisors: map[identity.ID][]netip.AddrPort{}}
	for index, e := range endpoints[1:] {
		if e.isExtraSupervisor {
			hosts.ExtraSupervisors[e.id] = addresses[1+index]
			continue
		}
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
	// A DNS filter answers with the unspecified address, which would lead to the local host.
	for _, ip := range slices.DeleteFunc(ips, func(ip netip.Addr) bool { return ip.Unmap().IsUnspecified() }) {
		if isIPv4 := ip.Unmap().Is4(); len(families[isIPv4]) < maxFamilyAddresses {
			families[isIPv4] = append(families[isIPv4], netip.AddrPortFrom(ip.Unmap(), e.port))
		}
	}
	return slices.Concat(families[true], families[false]), err
}
