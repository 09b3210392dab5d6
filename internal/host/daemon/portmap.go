package daemon

import (
	"context"
	"net/netip"

	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/network/portmap"
)

// portMappingDomain is signed for the secret of the mappings. Signatures are deterministic, and this one is never sent.
const portMappingDomain = "pollen port mapping v1\x00"

// maintainPortMapping keeps the port forwarded until ctx ends. It starts once the supervisor's name has a public address.
func (d *Daemon) maintainPortMapping(ctx context.Context, key *identity.Key) {
	if !d.isMappingUseful() {
		d.logger.Info("port mapping is off while the network or the listen address is local")
	}
	for checkCount := 0; !d.isMappingUseful(); checkCount++ {
		if !waitFor(ctx, ratelimit.ComputeBackoff(firstResolveRetryDelay, maxResolveRetryDelay, checkCount)) {
			return
		}
	}
	secret := key.Sign([]byte(portMappingDomain))
	portmap.Maintain(ctx, portmap.Options{
		Discovery: portmap.SystemDiscovery{}, Port: d.address.Port(), Secret: secret[:], Logger: d.logger,
		OnMapped: func(port uint16) { d.Do(func(n *node.Node) { n.SetMappedPort(port) }) },
	})
}

func (d *Daemon) isMappingUseful() (isUseful bool) {
	d.Do(func(*node.Node) { isUseful = isMappingUseful(d.address, d.network.Supervisor.Address) })
	return isUseful
}

// isMappingUseful is false in every local network, so that none of them contacts a real router.
// bound is zero if the caller supplied the socket.
func isMappingUseful(bound, supervisor netip.AddrPort) bool {
	return ring.IsPublicAddress(supervisor.Addr()) && bound.IsValid() && !bound.Addr().IsLoopback()
}
