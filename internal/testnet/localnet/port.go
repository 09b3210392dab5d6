package localnet

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
)

// The ports are below the ephemeral ranges of Linux, macOS and Windows, so that no outgoing
// connection takes the port of a process that is down.
const (
	firstPort = 10000
	portCount = 22000
)

// portsPerProcess covers the port for peers, which is UDP and TCP, and the port of the HTTP API.
const portsPerProcess = 2

// reservedPort holds one port number on 127.0.0.1, for UDP and TCP, until its process starts.
type reservedPort struct {
	address netip.AddrPort
	udp     *net.UDPConn
	tcp     *net.TCPListener
}

// reservePorts reserves count free ports, starting at a random one.
func reservePorts(count int) ([]*reservedPort, error) {
	var ports []*reservedPort
	var lastErr error
	start := rand.IntN(portCount) //nolint:gosec // The choice is not a secret.
	for offset := 0; offset < portCount && len(ports) < count; offset++ {
		port, err := reservePort(uint16(firstPort + (start+offset)%portCount))
		if err != nil {
			lastErr = err
			continue
		}
		ports = append(ports, port)
	}
	if len(ports) < count {
		releasePorts(ports)
		return nil, fmt.Errorf("found %d of %d free ports: %w", len(ports), count, lastErr)
	}
	return ports, nil
}

func reservePort(number uint16) (port *reservedPort, err error) {
	port = &reservedPort{address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), number)}
	port.udp, err = net.ListenUDP("udp4", net.UDPAddrFromAddrPort(port.address))
	if err != nil {
		return nil, err
	}
	port.tcp, err = net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(port.address))
	if err != nil {
		_ = port.udp.Close()
		return nil, err
	}
	return port, nil
}

// releasePorts may be called again for the same ports.
func releasePorts(ports []*reservedPort) {
	for _, port := range ports {
		_, _ = port.udp.Close(), port.tcp.Close()
	}
}
