package daemon

import (
	"context"
	"net/netip"
	"sync"

	"pollen.example/pollen/internal/node"
	"pollen.example/pollen/internal/portmap"
)

// startPortMapping keeps the port forwarded until the daemon stops.
func (d *Daemon) startPortMapping() {
	if !isMappingUseful(d.address, d.network.Supervisor.Address) {
		d.logger.Info("port mapping is off, because the network or the listen address is local")
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		portmap.Maintain(ctx, portmap.Options{
			Discovery: portmap.SystemDiscovery{}, Port: d.address.Port(), Logger: d.logger,
			OnMapped: func() { d.Do((*node.Node).RecheckReachability) },
		})
	})
	d.addRelease(func() error {
		cancel()
		running.Wait()
		return nil
	})
}

// isMappingUseful is false in every local network, so that none of them contacts a real router.
// bound is zero if the caller supplied the socket.
func isMappingUseful(bound, supervisor netip.AddrPort) bool {
	isPublic := supervisor.Addr().IsGlobalUnicast() && !supervisor.Addr().IsPrivate()
	return isPublic && bound.IsValid() && !bound.Addr().IsLoopback()
}
