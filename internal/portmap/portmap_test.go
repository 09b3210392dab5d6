package portmap

import (
	"context"
	"encoding/binary"
	"encoding/xml"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	testPort    = 4242
	pmpPort     = 5351
	pmpLifetime = 10 * time.Minute

	deviceDescription = `<root xmlns="urn:schemas-upnp-org:device-1-0"><device><serviceList><service>
<serviceType>urn:schemas-upnp-org:service:WANIPConnection:1</serviceType><controlURL>/control</controlURL>
</service></serviceList></device></root>`
	emptyResponse = `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body><Response/></s:Body></s:Envelope>`
)

// mockGateway is a router on loopback. It implements Discovery.
type mockGateway struct {
	address   net.IP
	locations []*url.URL

	mutex      sync.Mutex
	isRefusing bool
	// mappings is keyed by protocol and port.
	mappings map[string]bool
}

func (g *mockGateway) FindGateway() (net.IP, error) {
	if g.address == nil {
		return nil, errors.New("no default route")
	}
	return g.address, nil
}

func (g *mockGateway) FindDevices(context.Context) ([]*url.URL, error) { return g.locations, nil }

// setMapping returns false if the gateway refuses the change.
func (g *mockGateway) setMapping(protocolName string, port uint16, isMapped bool) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if name := fmt.Sprint(strings.ToLower(protocolName), "/", port); isMapped && !g.isRefusing {
		g.mappings[name] = true
	} else {
		delete(g.mappings, name)
	}
	return !g.isRefusing
}

func (g *mockGateway) getMappings() map[string]bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return maps.Clone(g.mappings)
}

func (g *mockGateway) setRefusing(isRefusing bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isRefusing = isRefusing
}

// servePMP binds the fixed NAT-PMP port on the first loopback address where it is free.
func (g *mockGateway) servePMP(t *testing.T) {
	var socket *net.UDPConn
	for host := byte(1); socket == nil; host++ {
		if host == 32 {
			t.Skipf("UDP port %d is not available on loopback", pmpPort)
		}
		g.address = net.IPv4(127, 0, 0, host)
		socket, _ = net.ListenUDP("udp4", &net.UDPAddr{IP: g.address, Port: pmpPort})
	}
	t.Cleanup(func() { _ = socket.Close() })
	go func() {
		request := make([]byte, 12)
		for _, from, err := socket.ReadFromUDP(request); err == nil; _, from, err = socket.ReadFromUDP(request) {
			response := append([]byte{0, request[1] | 0x80, 0, 0, 0, 0, 0, 1}, request[4:8]...)
			protocolName := map[byte]string{1: "udp", 2: "tcp"}[request[1]]
			if !g.setMapping(protocolName, binary.BigEndian.Uint16(request[4:]), binary.BigEndian.Uint32(request[8:]) > 0) {
				response[3] = 2
			}
			_, _ = socket.WriteToUDP(binary.BigEndian.AppendUint32(response, uint32(pmpLifetime/time.Second)), from)
		}
	}()
}

func (g *mockGateway) serveUPnP(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			_, _ = fmt.Fprint(w, deviceDescription)
			return
		}
		var envelope struct {
			Body struct {
				Action struct {
					XMLName                        xml.Name
					NewProtocol, NewInternalClient string
					NewExternalPort                uint16
				} `xml:",any"`
			}
		}
		assert.NoError(t, xml.NewDecoder(r.Body).Decode(&envelope))
		action := envelope.Body.Action
		isMapped := action.XMLName.Local == "AddPortMapping" && action.NewInternalClient == "127.0.0.1"
		if !g.setMapping(action.NewProtocol, action.NewExternalPort, isMapped) {
			w.WriteHeader(http.StatusInternalServerError)
			return
		}
		_, _ = fmt.Fprint(w, emptyResponse)
	}))
	t.Cleanup(server.Close)
	location, err := url.Parse(server.URL)
	require.NoError(t, err)
	g.locations = []*url.URL{location}
}

var protocolCases = map[string]struct {
	serve         func(*mockGateway, *testing.T)
	renewInterval time.Duration
}{
	"NAT-PMP": {(*mockGateway).servePMP, pmpLifetime / 2},
	"UPnP":    {(*mockGateway).serveUPnP, mappingLifetime / 2},
}

func makeOptions(discovery Discovery, onMapped func()) Options {
	return Options{Discovery: discovery, Port: testPort, Logger: slog.New(slog.DiscardHandler), OnMapped: onMapped}
}

func TestMaintainMapsBothProtocolsAndDeletesThem(t *testing.T) {
	for name, testCase := range protocolCases {
		t.Run(name, func(t *testing.T) {
			gateway := &mockGateway{mappings: map[string]bool{}}
			testCase.serve(gateway, t)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var whileRunning map[string]bool
			Maintain(ctx, makeOptions(gateway, func() {
				whileRunning = gateway.getMappings()
				cancel()
			}))
			assert.Equal(t, map[string]bool{"udp/4242": true, "tcp/4242": true}, whileRunning)
			assert.Empty(t, gateway.getMappings())
		})
	}
}

func TestMappingIsRenewedAndRecreatedAfterARefusal(t *testing.T) {
	for name, testCase := range protocolCases {
		t.Run(name, func(t *testing.T) {
			gateway, mappedCount := &mockGateway{mappings: map[string]bool{}}, 0
			testCase.serve(gateway, t)
			m := &mapper{Options: makeOptions(gateway, func() { mappedCount++ })}
			assert.Equal(t, testCase.renewInterval, m.refreshMappings(t.Context()))
			assert.Equal(t, testCase.renewInterval, m.refreshMappings(t.Context()))
			assert.Equal(t, 1, mappedCount)
			gateway.setRefusing(true)
			assert.Equal(t, retryInterval, m.refreshMappings(t.Context()))
			gateway.setRefusing(false)
			assert.Equal(t, testCase.renewInterval, m.refreshMappings(t.Context()))
			assert.Equal(t, 2, mappedCount)
		})
	}
}
