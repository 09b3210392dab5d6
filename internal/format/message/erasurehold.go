package message

import "pollen.example/pollen/internal/format/wire"

func init() {
	register[ErasureHoldRequest](192, "erasure_hold_request", PriorityControl)
	register[ErasureHoldReply](193, "erasure_hold_reply", PriorityControl)
}

// ErasureHoldRequest asks a member whether it erases by an earlier time than UnixSeconds, the sender's measurement of the
// network time.
type ErasureHoldRequest struct{ UnixSeconds uint64 }

// Code implements wire.Value.
func (m *ErasureHoldRequest) Code(c *wire.Codec) { wire.Uint(c, &m.UnixSeconds) }

// ErasureHoldReply answers ErasureHoldRequest.
type ErasureHoldReply struct {
	// HasMeasured is false if the member has not measured the network time since its start.
	// Its hold is then from a step of its wall clock, or that of its group at that start.
	HasMeasured bool
	// The member erases by a time that is LagSeconds earlier, for another RemainingSeconds. Both are zero without a hold.
	LagSeconds, RemainingSeconds uint32
}

// Code implements wire.Value.
func (m *ErasureHoldReply) Code(c *wire.Codec) {
	c.Flags(&m.HasMeasured)
	wire.Uint(c, &m.LagSeconds)
	wire.Uint(c, &m.RemainingSeconds)
}
