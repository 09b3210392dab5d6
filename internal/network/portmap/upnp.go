package portmap

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"strings"
	"time"

	"github.com/huin/goupnp"
	"github.com/huin/goupnp/dcps/internetgateway2"
	"github.com/huin/goupnp/soap"
)

const (
	maxDevices         = 4
	mappingDescription = "Pollen"
	maxUPnPAttempts    = 8
	minExternalPort    = 1024

	errorPortConflict        = 718
	errorOnlyPermanentLeases = 725
)

// upnpService is what the three kinds of WAN connection service have in common.
type upnpService interface {
	AddPortMappingCtx(ctx context.Context, remoteHost string, externalPort uint16, protocol string,
		internalPort uint16, internalClient string, isEnabled bool, description string, leaseSeconds uint32) error
	DeletePortMappingCtx(ctx context.Context, remoteHost string, externalPort uint16, protocol string) error
}

type upnpRouter struct {
	service upnpService
	// host is that of the device.
	host string
}

func (m *mapper) findUPnPRouters(ctx context.Context, timeout time.Duration) (routers []router, err error) {
	locations, err := m.Discovery.FindDevices(ctx)
	for _, location := range locations[:min(len(locations), maxDevices)] {
		found, deviceErr := loadUPnPRouters(ctx, location, timeout)
		routers, err = append(routers, found...), errors.Join(err, deviceErr)
	}
	return routers, err
}

// loadUPnPRouters returns one router for each WAN connection of the device at location.
func loadUPnPRouters(ctx context.Context, location *url.URL, timeout time.Duration) ([]router, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	device, err := goupnp.DeviceByURLCtx(ctx, location)
	if err != nil {
		return nil, fmt.Errorf("UPnP: %w", err)
	}
	// An error only means that the device lacks that kind of service.
	version2, _ := internetgateway2.NewWANIPConnection2ClientsFromRootDevice(device, location)
	version1, _ := internetgateway2.NewWANIPConnection1ClientsFromRootDevice(device, location)
	pointToPoint, _ := internetgateway2.NewWANPPPConnection1ClientsFromRootDevice(device, location)
	routers := appendRouters(nil, version2, location)
	routers = appendRouters(routers, version1, location)
	return appendRouters(routers, pointToPoint, location), nil
}

func appendRouters[S upnpService](routers []router, services []S, location *url.URL) []router {
	for _, service := range services {
		routers = append(routers, upnpRouter{service, location.Hostname()})
	}
	return routers
}

// findLocalAddress returns the present address of this host in the network of the router.
func (r upnpRouter) findLocalAddress(ctx context.Context) (netip.Addr, error) {
	// Connecting a UDP socket selects the local address, and sends nothing.
	route, err := new(net.Dialer).DialContext(ctx, "udp4", net.JoinHostPort(r.host, "1"))
	if err != nil {
		return netip.Addr{}, err
	}
	defer route.Close()
	return route.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap(), nil
}

func (r upnpRouter) requestMapping(ctx context.Context, m mapping) (mapping, error) {
	name, leaseSeconds := strings.ToUpper(string(m.protocol)), uint32(m.lifetime/time.Second)
	if m.lifetime == 0 {
		return m, r.service.DeletePortMappingCtx(ctx, "", m.externalPort, name)
	}
	localAddress, err := r.findLocalAddress(ctx)
	if err != nil {
		return m, fmt.Errorf("UPnP: %w", err)
	}
	if m.localAddress.IsValid() && m.localAddress != localAddress {
		// The mapping to the former address would conflict. If the router keeps it, the next port is tried.
		_ = r.service.DeletePortMappingCtx(ctx, "", m.externalPort, name)
	}
	m.localAddress = localAddress
	for attemptCount := 1; ; attemptCount++ {
		err := r.service.AddPortMappingCtx(ctx, "", m.externalPort, name, m.localPort, localAddress.String(), true, mappingDescription, leaseSeconds)
		errorCode := 0
		if fault, isFault := errors.AsType[*soap.SOAPFaultError](err); isFault && attemptCount < maxUPnPAttempts {
			errorCode = fault.Detail.UPnPError.Errorcode
		}
		switch {
		case err == nil:
			return m, nil
		case errorCode == errorOnlyPermanentLeases:
			leaseSeconds = 0
		case errorCode == errorPortConflict && m.protocol == protocolUDP:
			// The same sequence after a restart finds the earlier mapping again.
			m.externalPort = max(m.externalPort+1, minExternalPort)
		default:
			return m, fmt.Errorf("UPnP: %w", cmp.Or(ctx.Err(), err))
		}
	}
}
