package message

import (
	"time"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/wire"
)

// SubscriptionLease is the lifetime of a subscription. It is as short as common NAT timeouts.
const SubscriptionLease = 30 * time.Second

// Subscribe asks a member for the versions of Key above Known during one SubscriptionLease. The
// member answers as it would a Read, and then sends a RecordVoteReply for each write.
type Subscribe struct {
	Key   keyspace.Key
	Known record.Version
	// Serial increases with each request of one client for Key, so that a member can ignore replays.
	Serial uint64
}

// Code implements wire.Value.
func (m *Subscribe) Code(c *wire.Codec) {
	m.Key.Code(c)
	m.Known.Code(c)
	wire.Uint(c, &m.Serial)
}
