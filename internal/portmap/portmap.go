// Package portmap asks the home router to forward a port, with NAT-PMP or UPnP. A mapping is only
// a hint: package reach finds out whether the peer has become reachable.
package portmap

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/url"
	"time"
)

const (
	// mappingLifetime bounds how long a mapping outlives a crashed process.
	mappingLifetime  = time.Hour
	minRenewInterval = time.Minute
	// retryInterval follows an attempt that no router accepted.
	retryInterval = 10 * time.Minute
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

// router maps a local port to the same external port, if it can.
type router interface {
	// addMapping creates or renews a mapping, and returns the lifetime that was granted.
	addMapping(ctx context.Context, p protocol, port uint16) (time.Duration, error)
	deleteMapping(ctx context.Context, p protocol, port uint16) error
}

// Options configure Maintain.
type Options struct {
	Discovery Discovery
	// Port is mapped for UDP and, if the router allows it, for TCP.
	Port   uint16
	Logger *slog.Logger
	// OnMapped runs when a mapping is created, but not when it is renewed.
	OnMapped func()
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
	// router holds the mappings. It is nil if there are none.
	router router
}

// refreshMappings renews or creates the mappings, and returns the delay until the next call.
func (m *mapper) refreshMappings(ctx context.Context) time.Duration {
	if m.router != nil {
		if delay, err := m.addMappings(ctx, m.router); err == nil || ctx.Err() != nil {
			return delay
		}
		m.router = nil
	}
	var failures error
	for _, findRouters := range []func(context.Context, Discovery) ([]router, error){findPMPRouters, findUPnPRouters} {
		routers, err := findRouters(ctx, m.Discovery)
		failures = errors.Join(failures, err)
		for _, r := range routers {
			delay, err := m.addMappings(ctx, r)
			if failures = errors.Join(failures, err); err == nil {
				m.router = r
				m.Logger.Info("router forwards the port", "port", m.Port)
				m.OnMapped()
				return delay
			}
		}
	}
	m.Logger.Info("no router forwards the port", "port", m.Port, "error", failures)
	return retryInterval
}

// addMappings returns the delay until the mappings must be renewed.
func (m *mapper) addMappings(ctx context.Context, r router) (time.Duration, error) {
	lifetime, err := r.addMapping(ctx, protocolUDP, m.Port)
	if err != nil {
		return 0, err
	}
	if _, err := r.addMapping(ctx, protocolTCP, m.Port); err != nil {
		m.Logger.Debug("router refused the TCP mapping", "error", err)
	}
	return max(min(lifetime, mappingLifetime)/2, minRenewInterval), nil
}

func (m *mapper) deleteMappings(ctx context.Context) {
	if m.router == nil {
		return
	}
	if err := errors.Join(m.router.deleteMapping(ctx, protocolUDP, m.Port), m.router.deleteMapping(ctx, protocolTCP, m.Port)); err != nil {
		m.Logger.Debug("router kept a mapping", "error", err)
	}
}
