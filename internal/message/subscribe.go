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
}

const (
	// MaxLeaseSeconds limits the lifetime of a subscription.
	MaxLeaseSeconds = 1200
	// MaxClientSubscriptions limits the keys that one client watches, and so its subscriptions at one member.
	MaxClientSubscriptions = 1024
	// MaxNotificationRelays limits Subscribe.Relays.
	MaxNotificationRelays = 3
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
	// IsMember says that the peer serves the key, and IsAccepted that it has capacity for the subscription.
	IsMember, IsAccepted bool
	// Record is the stored record if it is newer than Known, and else nil.
	Record *record.Record
}

// Code implements wire.Value.
func (m *SubscribeReply) Code(c *wire.Codec) {
	c.Flags(&m.IsMember, &m.IsAccepted)
	wire.Optional(c, &m.Record)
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
