// Package portmap asks the home router to forward a port, with PCP, NAT-PMP or UPnP. A mapping is
// only a hint: package nat finds out whether the peer has become reachable.
package portmap

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"net/url"
	"time"

	"pollen.example/pollen/internal/base/ratelimit"
)

const (
	// mappingLifetime bounds how long a mapping outlives a crashed process.
	mappingLifetime = time.Hour
	// renewInterval is far below the lifetime, because a router forgets its mappings when it restarts.
	renewInterval = time.Minute
	// minInterval separates two attempts (RFC 6887, section 11.2.1), and maxRetryInterval limits their backoff.
	minInterval      = 4 * time.Second
	maxRetryInterval = 10 * time.Minute
	// A request has shortTimeout in the first search for a router, and for a deletion. Otherwise it has
	// longTimeout, the time of all retransmissions in RFC 6886, section 3.1.
	shortTimeout = 4 * time.Second
	longTimeout  = 64 * time.Second
)

// Discovery finds the routers to ask.
type Discovery interface {
	// FindGateway returns the address of the PCP or NAT-PMP server.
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
	// localAddress and externalAddress are zero until a router has granted the mapping, and if its protocol lacks them.
	localAddress, externalAddress netip.Addr
	lifetime                      time.Duration
}

type router interface {
	// requestMapping creates or renews m, or deletes it if its lifetime is zero. It returns what the router has granted.
	// It retransmits until the deadline of ctx, and then returns an error that satisfies isTimeout.
	requestMapping(ctx context.Context, m mapping) (mapping, error)
}

// refusalError is a refusal that the router will repeat for lifetime.
type refusalError struct {
	resultCode uint8
	lifetime   time.Duration
}

func (e *refusalError) Error() string {
	return fmt.Sprintf("request is refused with result code %d for %s", e.resultCode, e.lifetime)
}

func isTimeout(err error) bool {
	netErr, isNetErr := errors.AsType[net.Error](err)
	return isNetErr && netErr.Timeout() || errors.Is(err, context.Canceled)
}

// Options configure Maintain.
type Options struct {
	Discovery Discovery
	// Port is mapped for UDP and, if the router allows it, for TCP.
	Port uint16
	// Secret yields the nonces of PCP. It must be the same after a restart, or the router refuses to renew the mappings.
	Secret []byte
	Logger *slog.Logger
	// OnMapped runs after each attempt, with the granted UDP port, or with zero if no lease holds.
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
	for _, granted := range []mapping{m.udp, m.tcp} {
		m.deleteMapping(ctx, granted)
	}
}

type mapper struct {
	Options
	// router has granted udp and tcp behind gateway. Either has no externalPort if it is missing.
	router   router
	gateway  net.IP
	udp, tcp mapping
	// expiresAt is the end of the lease of udp. It is wall time, because the lease runs on during a suspension.
	expiresAt    time.Time
	failureCount int
	// pcpRefusedUntil is the end of the latest refusal of gateway (RFC 6887, section 8.3).
	pcpRefusedUntil time.Time
}

// refreshMappings renews or creates the mappings, and returns the delay until the next call.
func (m *mapper) refreshMappings(ctx context.Context) time.Duration {
	gateway, _ := m.Discovery.FindGateway() // findRouter reports the error.
	if gateway != nil && !gateway.Equal(m.gateway) {
		// The host is in another network. The former router is out of reach, and ends the leases by itself.
		*m = mapper{Options: m.Options, gateway: gateway}
	}
	err := errors.New("no router has granted a mapping")
	if m.router != nil {
		err = m.addMappings(ctx, m.router, min(longTimeout, max(time.Until(m.expiresAt), shortTimeout)))
	}
	isLeased := isTimeout(err) && time.Now().Before(m.expiresAt)
	if err != nil && ctx.Err() == nil {
		err = m.findRouter(ctx)
	}
	switch {
	case err == nil:
		m.failureCount = 0
		m.OnMapped(m.udp.externalPort)
		return max(min(m.udp.lifetime/2, renewInterval), minInterval)
	case isLeased:
		m.OnMapped(m.udp.externalPort)
		return max(min(time.Until(m.expiresAt)/2, renewInterval), minInterval)
	}
	m.Logger.Info("no router forwards the port", "port", m.Port, "error", err)
	m.OnMapped(0)
	m.expiresAt = time.Time{}
	m.failureCount++
	return ratelimit.ComputeBackoff(minInterval, maxRetryInterval, m.failureCount)
}

// findRouter tries the protocols in the order of RFC 6887, appendix A, and then UPnP.
func (m *mapper) findRouter(ctx context.Context) (failures error) {
	timeout := shortTimeout
	if m.failureCount%2 == 1 {
		// Most routers ignore some protocol, and a few answer only after many seconds.
		timeout = longTimeout
	}
	for _, findRouters := range []func(context.Context, time.Duration) ([]router, error){m.findGatewayRouters, m.findUPnPRouters} {
		routers, err := findRouters(ctx, timeout)
		failures = errors.Join(failures, err)
		for _, r := range routers {
			err := m.addMappings(ctx, r, timeout)
			if err == nil {
				m.Logger.Info("router forwards the port", "port", m.Port, "external_port", m.udp.externalPort)
				return nil
			}
			failures = errors.Join(failures, err)
		}
		if ctx.Err() != nil {
			break
		}
	}
	return errors.Join(failures, errors.New("no router grants a mapping"))
}

func (m *mapper) findGatewayRouters(context.Context, time.Duration) ([]router, error) {
	gateway, err := m.Discovery.FindGateway()
	if err != nil {
		return nil, fmt.Errorf("find the default gateway: %w", err)
	}
	return []router{newPCPRouter(gateway, m.Secret), pmpRouter{gateway}}, nil
}

// addMappings asks r for what was granted last, so that the published address stays.
func (m *mapper) addMappings(ctx context.Context, r router, timeout time.Duration) error {
	request := m.udp
	if request.externalPort == 0 {
		request = mapping{protocol: protocolUDP, localPort: m.Port, externalPort: m.Port}
	}
	requestedAt := time.Now().Round(0)
	granted, err := m.requestLease(ctx, r, request, timeout)
	if err != nil {
		return err
	}
	m.router, m.udp, m.expiresAt = r, granted, requestedAt.Add(granted.lifetime)
	if m.tcp.externalPort != granted.externalPort {
		m.deleteMapping(ctx, m.tcp)
		m.tcp = mapping{}
	}
	request, request.protocol = granted, protocolTCP
	if m.tcp.externalPort != 0 {
		request = m.tcp
	}
	granted, err = m.requestLease(ctx, r, request, timeout)
	switch {
	case isTimeout(err):
		// The router may have granted it.
		m.tcp = request
	case err != nil:
		m.Logger.Debug("router refused the TCP mapping", "error", err)
	case granted.externalPort != m.udp.externalPort:
		// Callers dial the published port.
		m.deleteMapping(ctx, granted)
		m.tcp = mapping{}
	default:
		m.tcp = granted
	}
	return nil
}

func (m *mapper) requestLease(ctx context.Context, r router, request mapping, timeout time.Duration) (mapping, error) {
	_, isPCP := r.(pcpRouter)
	if isPCP && time.Now().Before(m.pcpRefusedUntil) {
		return request, fmt.Errorf("PCP: the router refuses until %s", m.pcpRefusedUntil.Format(time.TimeOnly))
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request.lifetime = mappingLifetime
	granted, err := r.requestMapping(ctx, request)
	if refusal, isRefusal := errors.AsType[*refusalError](err); isRefusal && request.protocol == protocolUDP {
		m.pcpRefusedUntil = time.Now().Add(min(refusal.lifetime, mappingLifetime))
	}
	if err == nil && (granted.externalPort == 0 || granted.lifetime == 0) {
		err = fmt.Errorf("router grants port %d for %s, expected positive values", granted.externalPort, granted.lifetime)
	}
	return granted, err
}

// deleteMapping runs also after the end of ctx.
func (m *mapper) deleteMapping(ctx context.Context, granted mapping) {
	if granted.externalPort == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shortTimeout)
	defer cancel()
	granted.lifetime = 0
	if _, err := m.router.requestMapping(ctx, granted); err != nil {
		m.Logger.Debug("router kept a mapping", "error", err)
	}
}
