package portmap

import (
	"context"
	"fmt"
	"time"

	natpmp "github.com/jackpal/go-nat-pmp"
)

// pmpRouter speaks NAT-PMP. The library takes no context, so only requestTimeout ends a request.
type pmpRouter struct{ client *natpmp.Client }

func findPMPRouters(_ context.Context, discovery Discovery) ([]router, error) {
	gateway, err := discovery.FindGateway()
	if err != nil {
		return nil, fmt.Errorf("find the default gateway: %w", err)
	}
	return []router{pmpRouter{natpmp.NewClientWithTimeout(gateway, requestTimeout)}}, nil
}

func (r pmpRouter) addMapping(_ context.Context, p protocol, port uint16) (time.Duration, error) {
	result, err := r.client.AddPortMappingWithDuration(string(p), int(port), int(port), mappingLifetime)
	if err != nil {
		return 0, fmt.Errorf("NAT-PMP: %w", err)
	}
	return time.Duration(result.PortMappingLifetimeInSeconds) * time.Second, nil
}

func (r pmpRouter) deleteMapping(_ context.Context, p protocol, port uint16) error {
	_, err := r.client.AddPortMappingWithDuration(string(p), int(port), 0, 0)
	return err
}
