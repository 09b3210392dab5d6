package portmap

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"
)

// Values of RFC 6887.
const (
	pcpPort           = "5351"
	pcpVersion        = 2
	pcpMapOpcode      = 1
	pcpResponseBit    = 0x80
	pcpHeaderSize     = 24
	pcpMaxMessageSize = 1100
	// pcpUnsupportedVersion is a result code.
	pcpUnsupportedVersion = 1
	// pcpInitialTimeout doubles with each retransmission (section 8.1.1).
	pcpInitialTimeout = 3 * time.Second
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

// newPCPRouter derives a nonce that differs for each gateway, as section 11.2 demands.
func newPCPRouter(gateway net.IP, secret []byte) pcpRouter {
	mac := hmac.New(sha256.New, secret)
	mac.Write(gateway.To16())
	return pcpRouter{gateway, [12]byte(mac.Sum(nil))}
}

func (r pcpRouter) requestMapping(ctx context.Context, m mapping) (mapping, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "udp", net.JoinHostPort(r.gateway.String(), pcpPort))
	if err != nil {
		return m, fmt.Errorf("PCP: %w", err)
	}
	defer connection.Close()
	stopClosing := context.AfterFunc(ctx, func() { _ = connection.Close() }) // It ends a pending read.
	defer stopClosing()
	request := &pcpMessage{
		Version: pcpVersion, Opcode: pcpMapOpcode, LifetimeSeconds: uint32(m.lifetime / time.Second), Nonce: r.nonce,
		ClientAddress: [16]byte(connection.LocalAddr().(*net.UDPAddr).IP.To16()), Protocol: protocolNumbers[m.protocol],
		InternalPort: m.localPort, ExternalAddress: netip.IPv4Unspecified().As16(),
	}
	// A renewal suggests what was assigned, and a deletion nothing (section 11.2.1 and erratum 3621).
	if m.lifetime > 0 {
		request.ExternalPort, request.ExternalAddress = m.externalPort, cmp.Or(m.externalAddress, netip.IPv4Unspecified()).As16()
	}
	response, err := exchangePCP(connection, request)
	if err != nil {
		return m, fmt.Errorf("PCP: %w", cmp.Or(ctx.Err(), err))
	}
	m.externalPort, m.externalAddress = response.ExternalPort, netip.AddrFrom16(response.ExternalAddress)
	m.lifetime = time.Duration(response.LifetimeSeconds) * time.Second
	return m, nil
}

// exchangePCP retransmits request until it is answered or connection is closed.
func exchangePCP(connection net.Conn, request *pcpMessage) (*pcpMessage, error) {
	buffer := make([]byte, pcpMaxMessageSize)
	for timeout := pcpInitialTimeout; ; timeout *= 2 {
		if err := binary.Write(connection, binary.BigEndian, request); err != nil {
			return nil, err
		}
		_ = connection.SetReadDeadline(time.Now().Add(timeout*9/10 + rand.N(timeout/5))) // It fails only after Close.
		for {
			size, err := connection.Read(buffer)
			if isTimeout(err) {
				break
			}
			if err != nil {
				return nil, err
			}
			if response, err := parsePCPResponse(buffer[:size], request); response != nil || err != nil {
				return response, err
			}
		}
	}
}

// parsePCPResponse returns neither a response nor an error for a datagram that the client must ignore (sections 8.3 and 11.4).
func parsePCPResponse(datagram []byte, request *pcpMessage) (*pcpMessage, error) {
	response := new(pcpMessage)
	padded := slices.Concat(datagram, make([]byte, binary.Size(response)))
	_, _ = binary.Decode(padded, binary.BigEndian, response) // The padding suffices.
	isComplete := len(datagram) >= binary.Size(response)
	isMatching := response.Nonce == request.Nonce && response.Protocol == request.Protocol && response.InternalPort == request.InternalPort
	switch {
	case response.Opcode&pcpResponseBit == 0:
	case response.Result == pcpUnsupportedVersion || response.Version != pcpVersion && response.Result != 0:
		return nil, fmt.Errorf("router speaks version %d, expected %d", response.Version, pcpVersion)
	case response.Opcode != request.Opcode|pcpResponseBit || len(datagram) < pcpHeaderSize || len(datagram)%4 != 0 || isComplete && !isMatching:
	case response.Result != 0:
		return nil, &refusalError{response.Result, time.Duration(response.LifetimeSeconds) * time.Second}
	case isComplete:
		return response, nil
	}
	return nil, nil //nolint:nilnil // The caller reads on.
}
