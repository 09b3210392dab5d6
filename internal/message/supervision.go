package message

import (
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/wire"
)

func init() {
	register[Announcement](48, "announcement", PriorityNormal)
	register[Assignment](49, "assignment", PriorityNormal)
}

// Announcement tells the supervisor about a member's current configuration. The reply is an
// Assignment with the countersigned proof of the newest configuration of that range, and with
// the current list if its Number is above ListNumber.
type Announcement struct {
	Proof      *ring.Proof
	ListNumber uint64
	// RecordCount and ByteCount are the member's estimate of the size of the range.
	RecordCount, ByteCount uint64
}

// Code implements wire.Value.
func (m *Announcement) Code(c *wire.Codec) {
	wire.Ref(c, &m.Proof)
	wire.Uint(c, &m.ListNumber)
	wire.Uint(c, &m.RecordCount)
	wire.Uint(c, &m.ByteCount)
}

// Assignment carries a proof and a list, both self-certifying. As a request, it delivers a
// first configuration or a new list to a member, which answers Ack and spreads it in its group.
type Assignment struct {
	Proof *ring.Proof
	// List may be nil.
	List *ring.CandidateList
}

// Code implements wire.Value.
func (m *Assignment) Code(c *wire.Codec) {
	wire.Ref(c, &m.Proof)
	wire.Optional(c, &m.List)
}
