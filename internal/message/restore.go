package message

import "pollen.example/pollen/internal/wire"

func init() {
	register[RestoreRequest](160, "restore_request", PriorityMembership)
	register[RestoreReply](161, "restore_reply", PriorityMembership)
}

// RestoreRequest asks a member whether its backup was accepted together with that of the sender.
type RestoreRequest struct {
	// Token is drawn for each restore of the sender.
	Token uint64
	// Tag is zero, or names a configuration for RestoreReply.HoldsConfig.
	Tag Tag
}

// Code implements wire.Value.
func (m *RestoreRequest) Code(c *wire.Codec) {
	wire.Uint(c, &m.Token)
	m.Tag.Code(c)
}

// RestoreReply answers RestoreRequest.
type RestoreReply struct{ IsConfirmed, HoldsConfig bool }

// Code implements wire.Value.
func (m *RestoreReply) Code(c *wire.Codec) { c.Flags(&m.IsConfirmed, &m.HoldsConfig) }
