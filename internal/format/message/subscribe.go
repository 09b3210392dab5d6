package message

import (
	"time"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

func init() {
	register[Subscribe](144, "subscribe", PriorityNormal)
	register[SubscribeReply](145, "subscribe_reply", PriorityNormal)
	register[WriteStored](146, "write_stored", PriorityControl)
	register[Notification](147, "notification", PriorityNormal)
	register[NotificationAck](148, "notification_ack", PriorityControl)
}

const (
	// MaxLeaseSeconds limits the lifetime of a subscription.
	MaxLeaseSeconds = 240
	// MaxClientSubscriptions limits the keys that one client watches, and so its subscriptions at one member.
	MaxClientSubscriptions = 8192
	// MaxNotificationRelays limits Subscribe.Relays.
	MaxNotificationRelays = 3
	// MaxSubscribedKeys limits Subscribe.States to one datagram.
	MaxSubscribedKeys = 12
)

// Subscribe asks a member whether States are current, and for a Notification of each write of their keys. It replaces
// the sender's earlier subscriptions of those keys, and a lease of zero only ends them.
type Subscribe struct {
	States []WatchedState
	// Serial increases with each request of one client, so that a member can ignore replays.
	Serial       uint64
	LeaseSeconds uint16
	// Relays hold a NAT mapping of the sender after its mapping to the member has expired.
	Relays []ring.Member
}

// GetLease returns LeaseSeconds as a duration.
func (m *Subscribe) GetLease() time.Duration { return time.Duration(m.LeaseSeconds) * time.Second }

// Code implements wire.Value.
func (m *Subscribe) Code(c *wire.Codec) {
	wire.Slice(c, &m.States, MaxSubscribedKeys)
	wire.Uint(c, &m.Serial)
	wire.Uint(c, &m.LeaseSeconds)
	c.Require(m.LeaseSeconds <= MaxLeaseSeconds, "lease exceeds MaxLeaseSeconds")
	wire.Slice(c, &m.Relays, MaxNotificationRelays)
}

// WatchedState is the state of a key that a watch has delivered.
type WatchedState struct {
	Key       keyspace.Key
	Version   record.Version
	IsExpired bool
}

// Code implements wire.Value.
func (s *WatchedState) Code(c *wire.Codec) {
	s.Key.Code(c)
	s.Version.Code(c)
	c.Flags(&s.IsExpired)
}

// SubscribeReply answers Subscribe. Bit i of each mask describes States[i].
type SubscribeReply struct {
	// ServedMask marks the keys that the peer serves while it hears from a quorum, and CurrentMask those of them of which it knows no later state.
	ServedMask, CurrentMask uint16
}

// Code implements wire.Value.
func (m *SubscribeReply) Code(c *wire.Codec) {
	wire.Uint(c, &m.ServedMask)
	wire.Uint(c, &m.CurrentMask)
}

// WriteStored is a writer's one-way claim that a quorum has acknowledged Version.
type WriteStored struct {
	Key     keyspace.Key
	Version record.Version
}

// Code implements wire.Value.
func (m *WriteStored) Code(c *wire.Codec) {
	m.Key.Code(c)
	m.Version.Code(c)
}

// Notification says that a member holds Version. It omits the record, because the subscriber chooses
// its destination.
type Notification struct {
	Key     keyspace.Key
	Version record.Version
	// IsStored says that the member has received WriteStored for Version.
	IsStored bool
}

// Code implements wire.Value.
func (m *Notification) Code(c *wire.Codec) {
	m.Key.Code(c)
	m.Version.Code(c)
	c.Flags(&m.IsStored)
}

// NotificationAck answers Notification.
type NotificationAck struct{}

// Code implements wire.Value.
func (*NotificationAck) Code(*wire.Codec) {}
