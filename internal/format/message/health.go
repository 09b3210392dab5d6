package message

import (
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

func init() {
	register[VoteProbe](224, "vote_probe", PriorityMembership)
	register[VoteProbeReply](225, "vote_probe_reply", PriorityMembership)
}

// VoteProbe asks a member of Ref whether it votes on that range. The reply is a VoteProbeReply.
type VoteProbe struct {
	Ref ring.Ref
}

// Code implements wire.Value.
func (m *VoteProbe) Code(c *wire.Codec) { m.Ref.Code(c) }

// VoteProbeReply answers VoteProbe. No lookup depends on it.
type VoteProbeReply struct {
	// CanRead and CanWrite report whether the member would vote now.
	CanRead, CanWrite bool
	// HasNewerConfig reports that it would do so in a successor of the requested configuration.
	HasNewerConfig bool
	// IsStalled reports that it requests a recovery.
	IsStalled bool
	// SuspectCount is the number of members that it considers failed.
	SuspectCount uint8
	// UnixMilliseconds is its clock.
	UnixMilliseconds uint64
	// VotesPartially reports that it would give partial votes, while it copies a recovered range.
	VotesPartially bool
	// IsResigning reports that the peer asks to be replaced, and holds no lease.
	IsResigning bool
	// UsesOtherSupervisors reports that the peer knows the sender as a supervisor, but is in none of its shards.
	UsesOtherSupervisors bool
	// SignaturePrefix begins the countersignature in its proof.
	SignaturePrefix [4]byte
}

// Code implements wire.Value.
func (m *VoteProbeReply) Code(c *wire.Codec) {
	c.Flags(&m.CanRead, &m.CanWrite, &m.HasNewerConfig, &m.IsStalled, &m.VotesPartially, &m.IsResigning, &m.UsesOtherSupervisors)
	wire.Uint(c, &m.SuspectCount)
	wire.Uint(c, &m.UnixMilliseconds)
	c.Fixed(m.SignaturePrefix[:])
}
