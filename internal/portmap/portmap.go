// Package portmap asks the home router to forward a port, with NAT-PMP, PCP or UPnP. A mapping is
// only a hint: package nat finds out whether the peer has become reachable.
package portmap

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/url"
	"time"

	"pollen.example/pollen/internal/ratelimit"
)

const (
	// mappingLifetime bounds how long a mapping outlives a crashed process.
	mappingLifetime = time.Hour
	// renewInterval is far below the lifetime, because a router forgets its mappings when it restarts.
	renewInterval = time.Minute
	// maxRetryInterval limits the backoff while no router accepts the mapping.
	maxRetryInterval = 10 * time.Minute
	// requestTimeout applies to one request to the router.
	requestTimeout = 2 * time.Second
)

// Discovery finds the routers to ask.
type Discovery interface {
	// FindGateway returns the address of the NAT-PMP server.
	FindGateway() (net.IP, error)
	// FindDevices returns the URLs of the descriptions of UPnP gateway devices.
	FindDevices(ctx context.Context) ([]*url.URL, error)
}

// protocol is a transport protocol, named as in NAT-PMP.
type protocol string

const (
	protocolUDP protocol = "udp"
	protocolTCP protocol = "tcp"
)

// mapping forwards externalPort to localPort.
type mapping struct {
	protocol                protocol
	localPort, externalPort uint16
	lifetime                time.Duration
}

type router interface {
	// requestMapping creates or renews m, or deletes it if its lifetime is zero. It returns what the
	// router has granted.
	requestMapping(ctx context.Context, m mapping) (mapping, error)
}

// Options configure Maintain.
type Options struct {
	Discovery Discovery
	// Port is mapped for UDP and, if the router allows it, for TCP.
	Port   uint16
	Logger *slog.Logger
	// OnMapped runs after each attempt, with the granted UDP port, or with zero after a failure.
	OnMapped func(externalPort uint16)
}

// Maintain creates and renews the mappings until ctx ends, and then deletes them.
func Maintain(ctx context.Context, options Options) {
	m := &mapper{Options: options}
	for ctx.Err() == nil {
		select {
		case <-time.After(m.refreshMappings(ctx)):
		case <-ctx.Done():
		}
	}
	m.deleteMappings(context.WithoutCancel(ctx))
}

type mapper struct {
	Options
	// router has granted mappings, of which the first is for UDP.
	router       router
	mappings     []mapping
	failureCount int
}

// refreshMappings renews or creates the mappings, and returns the delay until the next call.
func (m *mapper) refreshMappings(ctx context.Context) time.Duration {
	if m.router == nil || m.addMappings(ctx, m.router) != nil && ctx.Err() == nil {
		if err := m.findRouter(ctx); err != nil {
			m.Logger.Info("no router forwards the port", "port", m.Port, "error", err)
			m.OnMapped(0)
			m.failureCount++
			return ratelimit.ComputeBackoff(2*requestTimeout, maxRetryInterval, m.failureCount)
		}
		m.Logger.Info("router forwards the port", "port", m.Port, "external_port", m.mappings[0].externalPort)
	}
	m.failureCount = 0
	m.OnMapped(m.mappings[0].externalPort)
	return max(min(m.mappings[0].lifetime/2, renewInterval), requestTimeout)
}

func (m *mapper) findRouter(ctx context.Context) (failures error) {
	for _, findRouters := range []func(context.Context, Discovery) ([]router, error){findGatewayRouters, findUPnPRouters} {
		routers, err := findRouters(ctx, m.Discovery)
		failures = errors.Join(failures, err)
		for _, r := range routers {
			err := m.addMappings(ctx, r)
			if failures = errors.Join(failures, err); err == nil {
				return nil
			}
		}
	}
	return failures
}

// addMappings asks r for the external port that was granted last, so that the published address stays.
func (m *mapper) addMappings(ctx context.Context, r router) error {
	request := mapping{protocol: protocolUDP, localPort: m.Port, externalPort: m.Port, lifetime: mappingLifetime}
	if len(m.mappings) > 0 {
		request.externalPort = m.mappings[0].externalPort
	}
	granted, err := r.requestMapping(ctx, request)
	if err != nil {
		return err
	}
	m.router, m.mappings = r, []mapping{granted}
	request.protocol, request.externalPort = protocolTCP, granted.externalPort
	if granted, err = r.requestMapping(context.WithoutCancel(ctx), request); err == nil {
		m.mappings = append(m.mappings, granted)
	} else {
		m.Logger.Debug("router refused the TCP mapping", "error", err)
	}
	return nil
}

func (m *mapper) deleteMappings(ctx context.Context) {
	for _, granted := range m.mappings {
		granted.lifetime = 0
		if _, err := m.router.requestMapping(ctx, granted); err != nil {
			m.Logger.Debug("router kept a mapping", "error", err)
		}
	}
}
