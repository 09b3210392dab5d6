package portmap

import (
	"context"
	"fmt"
	"net"
	"time"

	natpmp "github.com/jackpal/go-nat-pmp"
)

// pmpRouter speaks NAT-PMP. The library retransmits as RFC 6886 demands.
type pmpRouter struct{ gateway net.IP }

func (r pmpRouter) requestMapping(ctx context.Context, m mapping) (mapping, error) {
	if m.lifetime == 0 {
		m.externalPort = 0
	}
	deadline, _ := ctx.Deadline()
	var result *natpmp.AddPortMappingResult
	// The library takes no context, so a cancelled request runs on until the deadline.
	done := make(chan error, 1)
	go func(m mapping) {
		client := natpmp.NewClientWithTimeout(r.gateway, max(time.Until(deadline), time.Millisecond))
		var err error
		result, err = client.AddPortMappingWithDuration(string(m.protocol), int(m.localPort), int(m.externalPort), m.lifetime)
		done <- err
	}(m)
	select {
	case <-ctx.Done():
		return m, fmt.Errorf("NAT-PMP: %w", ctx.Err())
	case err := <-done:
		if err != nil && !time.Now().Before(deadline) {
			err = context.DeadlineExceeded
		}
		if err != nil {
			return m, fmt.Errorf("NAT-PMP: %w", err)
		}
	}
	m.externalPort, m.lifetime = result.MappedExternalPort, time.Duration(result.PortMappingLifetimeInSeconds)*time.Second
	return m, nil
}
