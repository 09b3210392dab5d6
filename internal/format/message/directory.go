package message

import (
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

func init() {
	register[PageRequest](208, "page_request", PriorityNormal)
	register[PageReply](209, "page_reply", PriorityNormal)
	register[ReferralRequest](210, "referral_request", PriorityNormal)
	register[Referral](211, "referral", PriorityNormal)
	register[RouteListRequest](212, "route_list_request", PriorityNormal)
	register[RouteList](213, "route_list", PriorityNormal)
}

const (
	// MaxLandmarks limits Distances.
	MaxLandmarks = 16
	// MaxPageRows limits the groups of one directory page. A page usually has 64, and twice as many while all split.
	MaxPageRows = 256
	// MaxRowEntries limits the entry points that one reply names for a group.
	MaxRowEntries = 6
	// MaxHeldEntries limits those that a requester holds.
	MaxHeldEntries = 2 * MaxRowEntries
	// MaxReferralTargets rows of four entries fit one datagram.
	MaxReferralTargets = 7
	// AddedEntry in RowUpdate.Indexes stands for the next contact of RowUpdate.Added.
	AddedEntry = 0xff
)

// Distance is the round-trip time from a process to the landmark of a location.
type Distance struct {
	Location     uint8
	Milliseconds uint16
}

// Code implements wire.Value.
func (d *Distance) Code(c *wire.Codec) {
	wire.Uint(c, &d.Location)
	wire.Uint(c, &d.Milliseconds)
}

// PageRequest asks a peer that holds the proven routes of Page for the entry points nearest to the requester.
type PageRequest struct {
	Page      keyspace.Prefix
	Distances []Distance
	Salt      uint16
	Held      []HeldRow
}

// Code implements wire.Value.
func (m *PageRequest) Code(c *wire.Codec) {
	m.Page.Code(c)
	wire.Slice(c, &m.Distances, MaxLandmarks)
	wire.Uint(c, &m.Salt)
	wire.Slice(c, &m.Held, MaxPageRows)
}

// HeldRow describes the entry points that a requester holds for one group.
type HeldRow struct {
	Prefix keyspace.Prefix
	// Fingerprints has one byte for each entry: its hash under PageRequest.Salt.
	Fingerprints []byte
}

// Code implements wire.Value.
func (r *HeldRow) Code(c *wire.Codec) {
	r.Prefix.Code(c)
	c.Bytes(&r.Fingerprints, MaxHeldEntries)
}

// PageReply answers PageRequest. It proves nothing.
type PageReply struct {
	Rows []RowUpdate
}

// Code implements wire.Value.
func (m *PageReply) Code(c *wire.Codec) { wire.Slice(c, &m.Rows, MaxPageRows) }

// RowUpdate names the entry points of one group, the best first.
type RowUpdate struct {
	Prefix keyspace.Prefix
	// Indexes has one byte for each entry: its index in the HeldRow of Prefix, or AddedEntry.
	Indexes []byte
	Added   []ring.Contact
}

// Code implements wire.Value.
func (r *RowUpdate) Code(c *wire.Codec) {
	r.Prefix.Code(c)
	c.Bytes(&r.Indexes, MaxRowEntries)
	wire.Slice(c, &r.Added, MaxRowEntries)
}

// ReferralRequest asks any peer for the entry points of several groups.
type ReferralRequest struct {
	// Targets hold the first ring.MaxDepth bits of each key.
	Targets []keyspace.Prefix
	// Distances are those of the requester. Without any, the receiver uses its own.
	Distances []Distance
	// EntryCount limits the entries of each row.
	EntryCount uint8
	// Held is the requester's route to the first target, or nil. The receiver names no entries of a route that is no newer.
	Held *ring.Ref
}

// Code implements wire.Value.
func (m *ReferralRequest) Code(c *wire.Codec) {
	wire.Slice(c, &m.Targets, MaxReferralTargets)
	wire.Slice(c, &m.Distances, MaxLandmarks)
	wire.Uint(c, &m.EntryCount)
	wire.Optional(c, &m.Held)
}

// Referral answers ReferralRequest. It proves nothing.
type Referral struct {
	// Rows has the group of each target, or else the closest one that the sender knows. No group occurs twice.
	Rows []Row
}

// Code implements wire.Value.
func (m *Referral) Code(c *wire.Codec) { wire.Slice(c, &m.Rows, MaxReferralTargets) }

// Row holds entry points of the group of Prefix, the best first.
type Row struct {
	Prefix  keyspace.Prefix
	Entries []ring.Contact
}

// Code implements wire.Value.
func (r *Row) Code(c *wire.Codec) {
	r.Prefix.Code(c)
	wire.Slice(c, &r.Entries, MaxRowEntries)
}

// RouteListRequest asks a peer which routes of Page it holds.
type RouteListRequest struct {
	Page keyspace.Prefix
}

// Code implements wire.Value.
func (m *RouteListRequest) Code(c *wire.Codec) { m.Page.Code(c) }

// RouteList answers RouteListRequest. It proves nothing.
type RouteList struct {
	Routes []ListedRoute
}

// Code implements wire.Value.
func (m *RouteList) Code(c *wire.Codec) { wire.Slice(c, &m.Routes, MaxPageRows) }

// ListedRoute names a route, and the time since one of its members has confirmed it.
type ListedRoute struct {
	Ref        ring.Ref
	AgeSeconds uint16
}

// Code implements wire.Value.
func (r *ListedRoute) Code(c *wire.Codec) {
	r.Ref.Code(c)
	wire.Uint(c, &r.AgeSeconds)
}
