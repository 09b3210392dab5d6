package process

import (
	"time"

	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/wire"
)

// envelope is a datagram with its emulated addresses and arrival time. It has no format version,
// because all processes of a network run the same executable.
type envelope struct {
	link.Packet
	payload []byte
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
