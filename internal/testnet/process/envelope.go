package process

import (
	"encoding/binary"
	"net/netip"
	"time"

	"pollen.example/pollen/internal/testnet/link"
)

// A real datagram is a sequence of envelopes. Each has a header with these offsets, and then its
// payload. There is no format version, because all processes of a network run the same executable.
const (
	fromOffset          = 0
	toOffset            = 6
	arrivesAtOffset     = 12
	roleOffset          = 20
	copyCountOffset     = 21
	payloadSizeOffset   = 22
	envelopeHeaderBytes = 24
)

// envelope is a datagram with its emulated addresses and arrival time.
type envelope struct {
	link.Packet
	payload []byte
	// readableAt is ArrivesAt, or the real arrival if that is later. The receiver sets it.
	readableAt time.Duration
}

//nolint:gosec // A link has no negative times, and its counts and sizes are small.
func (e *envelope) appendTo(data []byte) []byte {
	for _, address := range [...]netip.AddrPort{e.From, e.To} {
		ip := address.Addr().As4()
		data = binary.BigEndian.AppendUint16(append(data, ip[:]...), address.Port())
	}
	data = append(binary.BigEndian.AppendUint64(data, uint64(e.ArrivesAt)), byte(e.SenderRole), byte(e.CopyCount))
	return append(binary.BigEndian.AppendUint16(data, uint16(len(e.payload))), e.payload...)
}

// parseEnvelope returns the first envelope in data, whose payload aliases data, and the bytes after it.
func parseEnvelope(data []byte) (e envelope, rest []byte, isValid bool) {
	if len(data) < envelopeHeaderBytes {
		return envelope{}, nil, false
	}
	end := envelopeHeaderBytes + int(binary.BigEndian.Uint16(data[payloadSizeOffset:]))
	if end > len(data) {
		return envelope{}, nil, false
	}
	return envelope{payload: data[envelopeHeaderBytes:end], Packet: link.Packet{
		From: parseAddress(data[fromOffset:]), To: parseAddress(data[toOffset:]),
		ArrivesAt:  time.Duration(binary.BigEndian.Uint64(data[arrivesAtOffset:])), //nolint:gosec // See appendTo.
		SenderRole: link.Role(data[roleOffset]), CopyCount: int(data[copyCountOffset]),
	}}, data[end:], true
}

func parseAddress(data []byte) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(data)), binary.BigEndian.Uint16(data[4:]))
}
