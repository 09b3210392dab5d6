package message

import (
	"math"

	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

// maxShards is the number of pairs of supervisors.
const maxShards = ring.MaxSupervisors * (ring.MaxSupervisors - 1) / 2

func init() {
	register[SupervisorStatusRequest](162, "supervisor_status_request", PriorityMembership)
	register[SupervisorStatus](163, "supervisor_status", PriorityMembership)
	register[SampleRequest](164, "sample_request", PriorityMembership)
	register[SampleReply](165, "sample_reply", PriorityMembership)
}

// SupervisorStatusRequest is the heartbeat between two supervisors.
type SupervisorStatusRequest struct{}

// Code implements wire.Value.
func (*SupervisorStatusRequest) Code(*wire.Codec) {}

// SupervisorStatus answers SupervisorStatusRequest.
type SupervisorStatus struct {
	// Layout is the hash of the sender's list of supervisors, to whose indexes shards refer.
	Layout ring.Hash
	// IsRefilling reports that the registry lacks peers, and CanSign that the sender takes on the lists of its ranges.
	IsAwaitingGenesis, IsRefilling, CanSign, GrantsLeases bool
	// HasEndedProbation asks the poller to end the probation of its peers too, because a group would shrink.
	HasEndedProbation bool
	// CanOrder reports that the sender could store an order in Store, and deliver it.
	CanOrder       bool
	Store          ring.StoreID
	LastListNumber uint64
	Shards         []admission.ShardCounts
}

// Code implements wire.Value.
func (m *SupervisorStatus) Code(c *wire.Codec) {
	m.Layout.Code(c)
	c.Flags(&m.IsAwaitingGenesis, &m.IsRefilling, &m.CanSign, &m.GrantsLeases, &m.CanOrder, &m.HasEndedProbation)
	m.Store.Code(c)
	wire.Uint(c, &m.LastListNumber)
	wire.Slice(c, &m.Shards, maxShards)
}

// SamplePurpose says what a sample is drawn for.
type SamplePurpose uint8

// The purposes.
const (
	SampleForList SamplePurpose = iota
	SampleForGenesis
	SampleForReset
)

// SampleRequest asks another supervisor for the peers of Shards that arrive before Horizon and answer a challenge. See
// admission.Registry.DrawArrivals.
type SampleRequest struct {
	// ID distinguishes a request from the retransmission of another.
	ID      uint64
	Layout  ring.Hash
	Purpose SamplePurpose
	Shards  []ring.Shard
	Horizon float64
	// MaxPeersPerAddress is zero in a closed network. Otherwise the reply has Sources, and counts addresses in DrawnCount.
	MaxPeersPerAddress uint16
	// MemberIDs are the members of the group whose address the sender does not know.
	MemberIDs []identity.ID
}

// Code implements wire.Value.
func (m *SampleRequest) Code(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	m.Layout.Code(c)
	wire.Uint(c, &m.Purpose)
	wire.SliceFunc(c, &m.Shards, maxShards, wire.Uint[ring.Shard])
	codeArrivalTime(c, &m.Horizon)
	if c.HasMore() {
		wire.Uint(c, &m.MaxPeersPerAddress)
		wire.Slice(c, &m.MemberIDs, ring.MaxGroupSize)
	}
}

// SampledPeer is one entry of a SampleReply.
type SampledPeer struct {
	Contact *ring.Contact
	Time    float64
}

// Code implements wire.Value.
func (p *SampledPeer) Code(c *wire.Codec) {
	wire.Ref(c, &p.Contact)
	codeArrivalTime(c, &p.Time)
}

// SampleReply answers SampleRequest.
type SampleReply struct {
	IsRefused bool
	// Peers holds all that arrive before Horizon and have answered, of DrawnCount. Horizon is below that of the request if
	// more arrive than a reply can hold.
	Peers      []SampledPeer
	Horizon    float64
	DrawnCount uint16
	// Sources is empty, or holds the registered address of each of Peers.
	Sources []admission.Source
	// MemberSources holds the registered address of each of SampleRequest.MemberIDs, or zero.
	MemberSources []admission.Source
}

// Code implements wire.Value.
func (m *SampleReply) Code(c *wire.Codec) {
	c.Flags(&m.IsRefused)
	wire.Slice(c, &m.Peers, ring.MaxCandidates)
	codeArrivalTime(c, &m.Horizon)
	wire.Uint(c, &m.DrawnCount)
	if c.HasMore() {
		wire.SliceFunc(c, &m.Sources, ring.MaxCandidates, wire.Uint[admission.Source])
		wire.SliceFunc(c, &m.MemberSources, ring.MaxGroupSize, wire.Uint[admission.Source])
	}
}

func codeArrivalTime(c *wire.Codec, time *float64) {
	bits := math.Float64bits(*time)
	wire.Uint(c, &bits)
	if c.IsDecoding() {
		*time = math.Float64frombits(bits)
	}
	c.Require(*time >= 0, "arrival time is negative or not a number")
}
