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
}

// Code implements wire.Value.
func (m *RestoreRequest) Code(c *wire.Codec) { wire.Uint(c, &m.Token) }

// RestoreReply answers RestoreRequest.
type RestoreReply struct{ IsConfirmed bool }

// Code implements wire.Value.
func (m *RestoreReply) Code(c *wire.Codec) { c.Flags(&m.IsConfirmed) }
