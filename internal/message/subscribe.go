package message

import (
	"time"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/wire"
)

func init() {
	register[Subscribe](144, "subscribe", PriorityNormal)
	register[SubscribeReply](145, "subscribe_reply", PriorityNormal)
	register[WriteStored](146, "write_stored", PriorityControl)
	register[Notification](147, "notification", PriorityNormal)
	register[NotificationAck](148, "notification_ack", PriorityControl)
	register[WatchCheck](149, "watch_check", PriorityNormal)
	register[WatchCheckReply](150, "watch_check_reply", PriorityNormal)
}

const (
	// MaxLeaseSeconds limits the lifetime of a subscription.
	MaxLeaseSeconds = 1200
	// MaxClientSubscriptions limits the keys that one client watches, and so its subscriptions at one member.
	MaxClientSubscriptions = 1024
	// MaxNotificationRelays limits Subscribe.Relays.
	MaxNotificationRelays = 3
	// MaxCheckedKeys limits WatchCheck.States to one datagram.
	MaxCheckedKeys = 16
)

// Subscribe asks a member for a Notification of each write of Key. It replaces the sender's earlier
// subscription of Key, and a lease of zero only ends that.
type Subscribe struct {
	Key   keyspace.Key
	Known record.Version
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
	m.Key.Code(c)
	m.Known.Code(c)
	wire.Uint(c, &m.Serial)
	wire.Uint(c, &m.LeaseSeconds)
	c.Require(m.LeaseSeconds <= MaxLeaseSeconds, "lease exceeds MaxLeaseSeconds")
	wire.Slice(c, &m.Relays, MaxNotificationRelays)
}

// SubscribeReply answers Subscribe.
type SubscribeReply struct {
	// IsMember says that the peer serves the key and hears from a quorum, and IsAccepted that it has capacity for the subscription.
	IsMember, IsAccepted bool
	// Record is the stored record if it is newer than Known, and else nil.
	Record *record.Record
	// IsExpired says that the stored record has expired by the peer's clock.
	IsExpired bool
}

// Code implements wire.Value.
func (m *SubscribeReply) Code(c *wire.Codec) {
	c.Flags(&m.IsMember, &m.IsAccepted, &m.IsExpired)
	wire.Optional(c, &m.Record)
}

// WatchCheck asks a member whether the sender has missed a notification, or will miss the next one.
type WatchCheck struct {
	States []WatchedState
}

// Code implements wire.Value.
func (m *WatchCheck) Code(c *wire.Codec) { wire.Slice(c, &m.States, MaxCheckedKeys) }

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

// WatchCheckReply answers WatchCheck. Bit i of each mask describes States[i].
type WatchCheckReply struct {
	// CurrentMask marks the keys that the peer serves as in SubscribeReply.IsMember, and of which it knows no later state.
	CurrentMask uint16
	// SubscribedMask marks the keys for which it holds a subscription of the sender.
	SubscribedMask uint16
}

// Code implements wire.Value.
func (m *WatchCheckReply) Code(c *wire.Codec) {
	wire.Uint(c, &m.CurrentMask)
	wire.Uint(c, &m.SubscribedMask)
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
