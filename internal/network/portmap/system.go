package portmap

import (
	"context"
	"fmt"
	"net"
	"net/url"

	"github.com/huin/goupnp"
	"github.com/jackpal/gateway"
)

// gatewayDeviceType is also answered by devices of later versions.
const gatewayDeviceType = "urn:schemas-upnp-org:device:InternetGatewayDevice:1"

// SystemDiscovery finds the real router, from the routing table and by multicast. No test uses it.
type SystemDiscovery struct{}

// FindGateway implements Discovery.
func (SystemDiscovery) FindGateway() (net.IP, error) { return gateway.DiscoverGateway() }

// FindDevices implements Discovery.
func (SystemDiscovery) FindDevices(ctx context.Context) (locations []*url.URL, err error) {
	devices, err := goupnp.DiscoverDevicesCtx(ctx, gatewayDeviceType)
	if err != nil {
		return nil, fmt.Errorf("discover UPnP devices: %w", err)
	}
	for _, device := range devices {
		if device.Err == nil {
			locations = append(locations, device.Location)
		}
	}
	return locations, nil
}
