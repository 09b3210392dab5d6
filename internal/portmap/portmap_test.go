package portmap

import (
	"cmp"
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
	faultResponse = `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body><s:Fault>
<detail><UPnPError><errorCode>%d</errorCode></UPnPError></detail></s:Fault></s:Body></s:Envelope>`
	emptyResponse = `<s:Envelope xmlns:s="http://schemas.xmlsoap.org/soap/envelope/"><s:Body><Response/></s:Body></s:Envelope>`
)

// mockGateway is a router on loopback. It implements Discovery.
type mockGateway struct {
	address   net.IP
	locations []*url.URL

	mutex      sync.Mutex
	isRefusing bool
	// takenPort belongs to another computer. The gateway then also grants only permanent UPnP leases.
	takenPort uint16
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

func (g *mockGateway) choosePort(requested uint16) uint16 {
	if requested = cmp.Or(requested, testPort); requested == g.takenPort {
		return requested + 1
	}
	return requested
}

func (g *mockGateway) servePMP(t *testing.T) {
	g.serveDatagrams(t, func(request []byte) []byte {
		port := g.choosePort(binary.BigEndian.Uint16(request[6:]))
		response := binary.BigEndian.AppendUint16([]byte{0, request[1] | 0x80, 0, 0, 0, 0, 0, 1, request[4], request[5]}, port)
		if request[0] != 0 || !g.setMapping(map[byte]string{1: "udp", 2: "tcp"}[request[1]], port, binary.BigEndian.Uint32(request[8:]) > 0) {
			response[3] = 2
		}
		return binary.BigEndian.AppendUint32(response, uint32(pmpLifetime/time.Second))
	})
}

// servePCP uses the offsets of RFC 6887, sections 7 and 11.1.
func (g *mockGateway) servePCP(t *testing.T) {
	g.serveDatagrams(t, func(request []byte) []byte {
		if request[0] != 2 || len(request) != 60 {
			return append([]byte{2, request[1] | 0x80, 0, 1}, make([]byte, 20)...)
		}
		port := g.choosePort(binary.BigEndian.Uint16(request[42:]))
		binary.BigEndian.PutUint16(request[42:], port)
		if request[1] |= 0x80; !g.setMapping(map[byte]string{17: "udp", 6: "tcp"}[request[36]], port, binary.BigEndian.Uint32(request[4:]) > 0) {
			request[3] = 2
		}
		return request
	})
}

// serveDatagrams binds the fixed port of NAT-PMP and PCP on the first loopback address where it is free.
func (g *mockGateway) serveDatagrams(t *testing.T, answerRequest func([]byte) []byte) {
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
		request := make([]byte, 100)
		for size, from, err := socket.ReadFromUDP(request); err == nil; size, from, err = socket.ReadFromUDP(request) {
			_, _ = socket.WriteToUDP(answerRequest(request[:size]), from)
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
					NewLeaseDuration               uint32
				} `xml:",any"`
			}
		}
		assert.NoError(t, xml.NewDecoder(r.Body).Decode(&envelope))
		action := envelope.Body.Action
		isMapped := action.XMLName.Local == "AddPortMapping" && action.NewInternalClient == "127.0.0.1"
		if g.takenPort != 0 && (action.NewExternalPort == g.takenPort || action.NewLeaseDuration != 0) {
			w.WriteHeader(http.StatusInternalServerError)
			_, _ = fmt.Fprintf(w, faultResponse, map[bool]int{true: 718, false: 725}[action.NewExternalPort == g.takenPort])
			return
		}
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

// runWithEachProtocol runs test with a gateway that speaks only one protocol.
func runWithEachProtocol(t *testing.T, takenPort uint16, test func(*testing.T, *mockGateway)) {
	for name, serve := range map[string]func(*mockGateway, *testing.T){
		"NAT-PMP": (*mockGateway).servePMP, "PCP": (*mockGateway).servePCP, "UPnP": (*mockGateway).serveUPnP,
	} {
		t.Run(name, func(t *testing.T) {
			gateway := &mockGateway{mappings: map[string]bool{}, takenPort: takenPort}
			serve(gateway, t)
			test(t, gateway)
		})
	}
}

func makeOptions(discovery Discovery, onMapped func(uint16)) Options {
	return Options{Discovery: discovery, Port: testPort, Logger: slog.New(slog.DiscardHandler), OnMapped: onMapped}
}

func TestMaintainMapsBothProtocolsAndDeletesThem(t *testing.T) {
	for takenPort, expectedPort := range map[uint16]uint16{0: testPort, testPort: testPort + 1} {
		runWithEachProtocol(t, takenPort, func(t *testing.T, gateway *mockGateway) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			var whileRunning map[string]bool
			Maintain(ctx, makeOptions(gateway, func(externalPort uint16) {
				assert.Equal(t, expectedPort, externalPort)
				whileRunning = gateway.getMappings()
				cancel()
			}))
			assert.Equal(t, map[string]bool{fmt.Sprint("udp/", expectedPort): true, fmt.Sprint("tcp/", expectedPort): true}, whileRunning)
			assert.Empty(t, gateway.getMappings())
		})
	}
}

func TestMappingReturnsSoonAfterARouterRestart(t *testing.T) {
	runWithEachProtocol(t, 0, func(t *testing.T, gateway *mockGateway) {
		var ports []uint16
		m := &mapper{Options: makeOptions(gateway, func(externalPort uint16) { ports = append(ports, externalPort) })}
		for _, isRestarting := range []bool{false, false, true, false} {
			gateway.setRefusing(isRestarting)
			assert.LessOrEqual(t, m.refreshMappings(t.Context()), time.Minute)
		}
		assert.Equal(t, []uint16{testPort, testPort, 0, testPort}, ports)
		assert.Len(t, gateway.getMappings(), 2)
	})
}
