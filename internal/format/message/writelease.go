package message

import (
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/wire"
)

func init() {
	register[WriteLeaseRequest](160, "write_lease_request", PriorityMembership)
	register[WriteLeaseReply](161, "write_lease_reply", PriorityMembership)
}

// WriteLeaseRequest asks a supervisor or a member whether the sender may acknowledge writes in Prefix.
type WriteLeaseRequest struct{ Prefix keyspace.Prefix }

// Code implements wire.Value.
func (m *WriteLeaseRequest) Code(c *wire.Codec) { m.Prefix.Code(c) }

// WriteLeaseReply answers WriteLeaseRequest, and is part of a PuzzleReply.
type WriteLeaseReply struct {
	// IsGranted says that a member holds a lease for the prefix, or that a supervisor is not relearning the resets.
	IsGranted bool
	// LastReset is the number of the sender's last reset. The grant counts only if the receiver knows that one.
	LastReset uint32
}

// Code implements wire.Value.
func (m *WriteLeaseReply) Code(c *wire.Codec) {
	c.Flags(&m.IsGranted)
	wire.Uint(c, &m.LastReset)
}
