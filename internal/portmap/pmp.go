package portmap

import (
	"context"
	"fmt"
	"time"

	natpmp "github.com/jackpal/go-nat-pmp"
)

// pmpRouter speaks NAT-PMP. The library takes no context, so only requestTimeout ends a request.
type pmpRouter struct{ client *natpmp.Client }

// findGatewayRouters prefers NAT-PMP, whose mappings a restarted process can take over without a nonce.
func findGatewayRouters(_ context.Context, discovery Discovery) ([]router, error) {
	gateway, err := discovery.FindGateway()
	if err != nil {
		return nil, fmt.Errorf("find the default gateway: %w", err)
	}
	return []router{pmpRouter{natpmp.NewClientWithTimeout(gateway, requestTimeout)}, newPCPRouter(gateway)}, nil
}

func (r pmpRouter) requestMapping(_ context.Context, m mapping) (mapping, error) {
	if m.lifetime == 0 {
		m.externalPort = 0
	}
	result, err := r.client.AddPortMappingWithDuration(string(m.protocol), int(m.localPort), int(m.externalPort), m.lifetime)
	if err != nil {
		return m, fmt.Errorf("NAT-PMP: %w", err)
	}
	m.externalPort, m.lifetime = result.MappedExternalPort, time.Duration(result.PortMappingLifetimeInSeconds)*time.Second
	return m, nil
}
