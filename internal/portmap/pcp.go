package portmap

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"net"
	"time"
)

// Values of RFC 6887.
const (
	pcpPort        = "5351"
	pcpVersion     = 2
	pcpMapOpcode   = 1
	pcpResponseBit = 0x80
)

var protocolNumbers = map[protocol]uint8{protocolTCP: 6, protocolUDP: 17}

// pcpMessage is a MAP request or response.
type pcpMessage struct {
	Version, Opcode, _, Result uint8
	LifetimeSeconds            uint32
	// ClientAddress has other content in a response.
	ClientAddress              [16]byte
	Nonce                      [12]byte
	Protocol, _, _, _          uint8
	InternalPort, ExternalPort uint16
	ExternalAddress            [16]byte
}

// pcpRouter speaks the Port Control Protocol. Only the holder of nonce can change its mappings.
type pcpRouter struct {
	gateway net.IP
	nonce   [12]byte
}

func newPCPRouter(gateway net.IP) pcpRouter {
	r := pcpRouter{gateway: gateway}
	_, _ = rand.Read(r.nonce[:]) // It never returns an error.
	return r
}

func (r pcpRouter) requestMapping(ctx context.Context, m mapping) (mapping, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "udp", net.JoinHostPort(r.gateway.String(), pcpPort))
	if err != nil {
		return m, fmt.Errorf("PCP: %w", err)
	}
	defer connection.Close()
	response, err := exchangePCP(connection, &pcpMessage{
		Version: pcpVersion, Opcode: pcpMapOpcode, LifetimeSeconds: uint32(m.lifetime / time.Second), Nonce: r.nonce,
		ClientAddress: [16]byte(connection.LocalAddr().(*net.UDPAddr).IP.To16()), Protocol: protocolNumbers[m.protocol],
		InternalPort: m.localPort, ExternalPort: m.externalPort, ExternalAddress: [16]byte(net.IPv4zero.To16()),
	})
	if err != nil {
		return m, fmt.Errorf("PCP: %w", err)
	}
	m.externalPort, m.lifetime = response.ExternalPort, time.Duration(response.LifetimeSeconds)*time.Second
	return m, nil
}

func exchangePCP(connection net.Conn, request *pcpMessage) (response pcpMessage, err error) {
	const maxMessageSize = 1100
	_ = connection.SetDeadline(time.Now().Add(requestTimeout)) // It fails only after Close.
	if err := binary.Write(connection, binary.BigEndian, request); err != nil {
		return response, err
	}
	buffer := make([]byte, maxMessageSize)
	size, err := connection.Read(buffer)
	if err == nil {
		_, err = binary.Decode(buffer[:size], binary.BigEndian, &response)
	}
	if err == nil && (response.Opcode != request.Opcode|pcpResponseBit || response.Nonce != request.Nonce || response.Result != 0) {
		err = fmt.Errorf("request is refused or mismatched: opcode %d, result code %d", response.Opcode, response.Result)
	}
	return response, err
}
