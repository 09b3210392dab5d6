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
	"slices"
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
	// intercept, if set, sees each datagram, and returns the answers to it, given the regular one.
	intercept func(request []byte, answer func() []byte) [][]byte
	// nonces holds the owner of each PCP mapping, and clients that of each UPnP mapping.
	nonces, clients map[string]string
	// responseDelay applies to UPnP actions.
	responseDelay time.Duration
}

var externalAddress = net.IPv4(192, 0, 2, 1)

func newMockGateway() *mockGateway {
	return &mockGateway{mappings: map[string]bool{}, nonces: map[string]string{}, clients: map[string]string{}}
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
	requested = cmp.Or(requested, testPort)
	if requested == g.takenPort {
		return requested + 1
	}
	return requested
}

func (g *mockGateway) servePMP(t *testing.T) {
	g.serveDatagrams(t, func(request []byte) []byte {
		if request[0] != 0 {
			return []byte{0, request[1] | 0x80, 0, 1, 0, 0, 0, 1}
		}
		port := g.choosePort(binary.BigEndian.Uint16(request[6:]))
		response := binary.BigEndian.AppendUint16([]byte{0, request[1] | 0x80, 0, 0, 0, 0, 0, 1, request[4], request[5]}, port)
		if !g.setMapping(map[byte]string{1: "udp", 2: "tcp"}[request[1]], port, binary.BigEndian.Uint32(request[8:]) > 0) {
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
		copy(request[44:], externalAddress)
		name, nonce := string(request[36:42]), string(request[24:36])
		g.nonces[name] = cmp.Or(g.nonces[name], nonce)
		if g.nonces[name] != nonce {
			request[1], request[3] = request[1]|0x80, 2
			return request
		}
		binary.BigEndian.PutUint16(request[42:], port)
		request[1] |= 0x80
		if !g.setMapping(map[byte]string{17: "udp", 6: "tcp"}[request[36]], port, binary.BigEndian.Uint32(request[4:]) > 0) {
			request[3] = 2
			binary.BigEndian.PutUint32(request[4:], 0)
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
			for _, answer := range g.interceptRequest(request[:size], answerRequest) {
				_, _ = socket.WriteToUDP(answer, from)
			}
		}
	}()
}

func (g *mockGateway) interceptRequest(request []byte, answerRequest func([]byte) []byte) [][]byte {
	g.mutex.Lock()
	intercept := g.intercept
	g.mutex.Unlock()
	answer := func() []byte { return answerRequest(slices.Clone(request)) }
	if intercept == nil {
		return [][]byte{answer()}
	}
	return intercept(slices.Clone(request), answer)
}

func (g *mockGateway) setIntercept(intercept func(request []byte, answer func() []byte) [][]byte) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.intercept = intercept
}

// setClient reports whether the UPnP mapping name is free for client, which is empty for a deletion.
func (g *mockGateway) setClient(name, client string) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if client != "" && cmp.Or(g.clients[name], client) != client {
		return false
	}
	g.clients[name] = client
	return true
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
		time.Sleep(g.responseDelay)
		if !g.setClient(fmt.Sprint(action.NewProtocol, action.NewExternalPort), action.NewInternalClient) {
			w.WriteHeader(http.StatusInternalServerError)
			_, _ = fmt.Fprintf(w, faultResponse, errorPortConflict)
			return
		}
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
			gateway := newMockGateway()
			gateway.takenPort = takenPort
			serve(gateway, t)
			test(t, gateway)
		})
	}
}

func makeOptions(discovery Discovery, onMapped func(uint16)) Options {
	return Options{Discovery: discovery, Port: testPort, Secret: []byte{1}, Logger: slog.New(slog.DiscardHandler), OnMapped: onMapped}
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
