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

func (r upnpRouter) requestMapping(ctx context.Context, m mapping) (mapping, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	name, leaseSeconds := strings.ToUpper(string(m.protocol)), uint32(m.lifetime/time.Second)
	if m.lifetime == 0 {
		return m, r.service.DeletePortMappingCtx(ctx, "", m.externalPort, name)
	}
	for attemptCount := 1; ; attemptCount++ {
		err := r.service.AddPortMappingCtx(ctx, "", m.externalPort, name, m.localPort, r.localAddress, true, mappingDescription, leaseSeconds)
		errorCode := 0
		if fault, isFault := errors.AsType[*soap.SOAPFaultError](err); isFault && attemptCount < maxUPnPAttempts {
			errorCode = fault.Detail.UPnPError.Errorcode
		}
		switch {
		case err == nil:
			return m, nil
		case errorCode == errorOnlyPermanentLeases:
			leaseSeconds = 0
		case errorCode == errorPortConflict:
			// The same sequence after a restart finds the earlier mapping again.
			m.externalPort = max(m.externalPort+1, minExternalPort)
		default:
			return m, fmt.Errorf("UPnP: %w", err)
		}
	}
}
