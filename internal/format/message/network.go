package message

import (
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

func init() { register[NetworkRevision](240, "network_revision", PriorityNormal) }

// NetworkRevision tells the sender's revision of the network file, and its last reset. The reply has the same type.
type NetworkRevision struct {
	Revision uint64
	// Update is set if the receiver is known to have an older revision.
	Update    *ring.NetworkUpdate
	LastReset uint32
	// Resets is set if the receiver is known to have a lower LastReset.
	Resets *ring.ResetList
}

// Code implements wire.Value.
func (m *NetworkRevision) Code(c *wire.Codec) {
	wire.Uint(c, &m.Revision)
	wire.Optional(c, &m.Update)
	wire.Uint(c, &m.LastReset)
	wire.Optional(c, &m.Resets)
}
