package portmap

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"
	"time"

	"github.com/huin/goupnp"
	"github.com/huin/goupnp/dcps/internetgateway2"
)

const (
	maxDevices         = 4
	mappingDescription = "Pollen"
)

// upnpService is what the three kinds of WAN connection service have in common.
type upnpService interface {
	AddPortMappingCtx(ctx context.Context, remoteHost string, externalPort uint16, protocol string,
		internalPort uint16, internalClient string, isEnabled bool, description string, leaseSeconds uint32) error
	DeletePortMappingCtx(ctx context.Context, remoteHost string, externalPort uint16, protocol string) error
}

type upnpRouter struct {
	service upnpService
	// localAddress is the IP address of this host on the router's network.
	localAddress string
}

func findUPnPRouters(ctx context.Context, discovery Discovery) (routers []router, err error) {
	locations, err := discovery.FindDevices(ctx)
	for _, location := range locations[:min(len(locations), maxDevices)] {
		found, deviceErr := loadUPnPRouters(ctx, location)
		routers, err = append(routers, found...), errors.Join(err, deviceErr)
	}
	return routers, err
}

// loadUPnPRouters returns one router for each WAN connection of the device at location.
func loadUPnPRouters(ctx context.Context, location *url.URL) ([]router, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	device, err := goupnp.DeviceByURLCtx(ctx, location)
	if err != nil {
		return nil, fmt.Errorf("UPnP: %w", err)
	}
	// Connecting a UDP socket selects the local address, and sends nothing.
	route, err := new(net.Dialer).DialContext(ctx, "udp4", net.JoinHostPort(location.Hostname(), "1"))
	if err != nil {
		return nil, fmt.Errorf("UPnP: %w", err)
	}
	defer route.Close()
	localAddress := route.LocalAddr().(*net.UDPAddr).IP.String()
	// An error only means that the device lacks that kind of service.
	version2, _ := internetgateway2.NewWANIPConnection2ClientsFromRootDevice(device, location)
	version1, _ := internetgateway2.NewWANIPConnection1ClientsFromRootDevice(device, location)
	pointToPoint, _ := internetgateway2.NewWANPPPConnection1ClientsFromRootDevice(device, location)
	routers := appendRouters(nil, version2, localAddress)
	routers = appendRouters(routers, version1, localAddress)
	return appendRouters(routers, pointToPoint, localAddress), nil
}

func appendRouters[S upnpService](routers []router, services []S, localAddress string) []router {
	for _, service := range services {
		routers = append(routers, upnpRouter{service, localAddress})
	}
	return routers
}

func (r upnpRouter) addMapping(ctx context.Context, p protocol, port uint16) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err := r.service.AddPortMappingCtx(ctx, "", port, strings.ToUpper(string(p)), port, r.localAddress, true,
		mappingDescription, uint32(mappingLifetime/time.Second))
	if err != nil {
		return 0, fmt.Errorf("UPnP: %w", err)
	}
	return mappingLifetime, nil
}

func (r upnpRouter) deleteMapping(ctx context.Context, p protocol, port uint16) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return r.service.DeletePortMappingCtx(ctx, "", port, strings.ToUpper(string(p)))
}
