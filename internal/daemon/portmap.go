package daemon

import (
	"context"
	"net/netip"

	"pollen.example/pollen/internal/node"
	"pollen.example/pollen/internal/portmap"
	"pollen.example/pollen/internal/ring"
)

// maintainPortMapping keeps the port forwarded until ctx ends.
func (d *Daemon) maintainPortMapping(ctx context.Context) {
	if !isMappingUseful(d.address, d.waitForSupervisorAddress(ctx)) {
		d.logger.Info("port mapping is off, because the network or the listen address is local")
		return
	}
	portmap.Maintain(ctx, portmap.Options{
		Discovery: portmap.SystemDiscovery{}, Port: d.address.Port(), Logger: d.logger,
		OnMapped: func(port uint16) { d.Do(func(n *node.Node) { n.SetMappedPort(port) }) },
	})
}

// isMappingUseful is false in every local network, so that none of them contacts a real router.
// bound is zero if the caller supplied the socket.
func isMappingUseful(bound, supervisor netip.AddrPort) bool {
	return ring.IsPublicAddress(supervisor.Addr()) && bound.IsValid() && !bound.Addr().IsLoopback()
}
