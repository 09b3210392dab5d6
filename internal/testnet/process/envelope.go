package process

import (
	"net/netip"
	"time"

	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/wire"
)

const (
	// maxPackedBytes and maxPackedCount end a real datagram. The count fits a one-byte varint.
	maxPackedBytes = 32 << 10
	maxPackedCount = 127
)

// envelopeList is the content of a real datagram.
type envelopeList []envelope

// Code implements wire.Value.
func (l *envelopeList) Code(c *wire.Codec) { wire.Slice(c, (*[]envelope)(l), maxPackedCount) }

// packedDatagram is the encoding of an envelopeList that grows.
type packedDatagram struct {
	to   netip.AddrPort
	data []byte
}

func (p *packedDatagram) add(e *envelope) (isFull bool) {
	if len(p.data) == 0 {
		p.data = append(p.data, 0)
	}
	p.data = wire.Append(p.data, e)
	p.data[0]++
	return p.data[0] == maxPackedCount || len(p.data) >= maxPackedBytes
}

// envelope is a datagram with its emulated addresses and arrival time. It has no format version,
// because all processes of a network run the same executable.
type envelope struct {
	link.Packet
	payload []byte
	// readableAt is ArrivesAt, or the real arrival if that is later. The receiver sets it.
	readableAt time.Duration
}

// Code implements wire.Value.
func (e *envelope) Code(c *wire.Codec) {
	arrivesAt, isDuplicated := uint64(e.ArrivesAt), e.CopyCount > 1
	c.Address(&e.From)
	c.Address(&e.To)
	wire.Uint(c, &e.SenderRole)
	wire.Uint(c, &arrivesAt)
	c.Flags(&isDuplicated)
	c.Bytes(&e.payload, maxDatagramBytes)
	if c.IsDecoding() {
		c.Require(e.From.Addr().Is4() && e.To.Addr().Is4(), "envelope address is not IPv4")
		e.ArrivesAt, e.CopyCount = time.Duration(arrivesAt), 1
		if isDuplicated {
			e.CopyCount = 2
		}
	}
}
