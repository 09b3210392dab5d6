package message

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/bits"
	"time"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/voteauth"
	"pollen.example/pollen/internal/format/wire"
)

func init() {
	register[Accusation](231, "accusation", PriorityControl)
	register[SharedRead](232, "shared_read", PriorityControl)
	register[ReadAck](233, "read_ack", PriorityNormal)
	register[ReadResult](234, "read_result", PriorityControl)
	register[RelayedRead](235, "relayed_read", PriorityControl)
	register[RelayedResults](236, "relayed_results", PriorityControl)
	register[Round](237, "round", PriorityControl)
	register[RoundReply](238, "round_reply", PriorityControl)
	register[Disclosure](239, "disclosure", PriorityControl)
}

// Limits and sizes of shared rounds.
const (
	// MaxReplyValueBytes limits the values in one ReadAck.
	MaxReplyValueBytes = 32 << 10
	// MaxReadKeys limits the keys of one read, MaxRoundReads the reads of one round, and MaxReadEntries the entries of one read.
	MaxReadKeys    = 24
	MaxRoundReads  = 24
	MaxReadEntries = 8
	// AbbreviatedKeySize is the length, in bytes, by which a Round names a key that its leader stores.
	AbbreviatedKeySize = 8
	// MaxHold limits the time for which a read waits for others to share its round.
	MaxHold = 700 * time.Millisecond
	// FullShare is the share of a leader that accepts every read.
	FullShare = 127
)

// ToMillis converts a duration for a field of a message. Longer ones saturate.
func ToMillis(duration time.Duration) uint16 {
	return uint16(min(max(duration.Milliseconds(), 0), math.MaxUint16))
}

// FromMillis is the inverse of ToMillis.
func FromMillis(millis uint16) time.Duration { return time.Duration(millis) * time.Millisecond }

const (
	subjectDomain = "pollen read subject v1\x00"
	votesDomain   = "pollen read votes v1\x00"
)

// ReadTerms select what a vote says. They are as in Read.
type ReadTerms struct {
	IncludesPromises bool
	Deadline         uint64
}

// code codes t and further flags.
func (t *ReadTerms) code(c *wire.Codec, flags ...*bool) {
	hasDeadline := t.Deadline != 0
	c.Flags(append(flags, &t.IncludesPromises, &hasDeadline)...)
	if hasDeadline {
		wire.Uint(c, &t.Deadline)
	}
}

// BuildRead returns the direct query with the terms t.
func (t ReadTerms) BuildRead(key keyspace.Key, preferred ring.Ref) *Read {
	return &Read{QueryHeader: QueryHeader{Ref: preferred}, Key: key, IncludesPromises: t.IncludesPromises, Deadline: t.Deadline}
}

// ReadSubject is what the members vote on in one read: some keys of one client.
type ReadSubject struct {
	Challenge voteauth.Challenge
	Keys      []keyspace.Key
	ReadTerms
}

// Code implements wire.Value.
func (s *ReadSubject) Code(c *wire.Codec) {
	s.Challenge.Code(c)
	s.code(c)
	wire.Slice(c, &s.Keys, MaxReadKeys)
	c.Require(len(s.Keys) > 0, "read has no key")
}

// BuildItem returns what a member authenticates when it casts votes, one for each key.
func (s *ReadSubject) BuildItem(votes []Vote) voteauth.Item {
	buffer := wire.Append(append(make([]byte, 0, 256), votesDomain...), s)
	for index := range votes {
		buffer = wire.Append(buffer, &votes[index])
	}
	return voteauth.Item{Challenge: s.Challenge, Digest: sha256.Sum256(buffer)}
}

// ComputeID returns a hash that tells s from every other subject, also from one with the same challenge.
func (s *ReadSubject) ComputeID() ring.Hash {
	return sha256.Sum256(wire.Append([]byte(subjectDomain), s))
}

// ShortID is the start of an identity.ID. It only selects among the members of a group.
type ShortID [4]byte

// Code implements wire.Value.
func (id *ShortID) Code(c *wire.Codec) { c.Fixed(id[:]) }

// ShortenID returns the ShortID of a peer.
func ShortenID(id identity.ID) ShortID { return ShortID(id[:]) }

// SharedRead asks a member, the entry, for the votes of a quorum. The replies are a ReadAck, and then a ReadResult.
// An overloaded entry sends Busy or KeyHot instead.
type SharedRead struct {
	ReadSubject
	// Ref is the configuration that the client holds, or zero.
	Ref ring.Ref
	// Entries are all receivers of this read, the nearest first. If it is empty, the receiver leads the round itself.
	Entries []ShortID
	// DelayMillis is the age of the read plus the round trip to the receiver. It shortens the hold.
	DelayMillis uint16
	// VoteCount, if positive, is the number of votes that the client still needs, from the slots of Ref outside Skipped.
	VoteCount uint8
	Skipped   ring.Slots
	// ShedLevel is as in QueryHeader, and IsFallback as in Read.
	ShedLevel  uint8
	IsFallback bool
	// IsSpare says that a pooled read has enough entries without the receiver.
	IsSpare bool
	// IsLate says that other entries have not delivered in time. Their leader may be the cause.
	IsLate bool
	// NeedsNoQuorum says that the keys are those of blobs, so an entry that stores all of them starts no round.
	NeedsNoQuorum bool
	// Known has the version that the client holds of each key. NeedsValues asks for the records that are newer.
	NeedsValues bool
	Known       []record.Version
}

// Code implements wire.Value.
func (m *SharedRead) Code(c *wire.Codec) {
	m.ReadSubject.Code(c)
	m.Ref.Code(c)
	wire.Slice(c, &m.Entries, MaxReadEntries)
	wire.Uint(c, &m.DelayMillis)
	wire.Uint(c, &m.VoteCount)
	if m.VoteCount > 0 {
		wire.Uint(c, &m.Skipped)
	}
	wire.Uint(c, &m.ShedLevel)
	c.Require(m.ShedLevel <= MaxShedLevel, "shed level exceeds MaxShedLevel")
	c.Flags(&m.IsFallback, &m.NeedsNoQuorum, &m.NeedsValues, &m.IsLate, &m.IsSpare)
	wire.Slice(c, &m.Known, MaxReadKeys)
	c.Require(len(m.Known) == len(m.Keys), "version and key counts differ")
}

// ComputeID also covers the choice of members, so that the result of a few cannot pass for that of a whole round.
func (m *SharedRead) ComputeID() ring.Hash {
	id := m.ReadSubject.ComputeID()
	if m.VoteCount == 0 {
		return id
	}
	return sha256.Sum256(binary.AppendUvarint(append(id[:], m.VoteCount), uint64(m.Skipped)))
}

// MaxResultTime covers MaxHold, and a quorum that needs members on congested links.
const MaxResultTime = 1500 * time.Millisecond

// ReadAck is the immediate answer to a SharedRead.
type ReadAck struct {
	// IsMember says that the sender votes on the first key, in Ref.
	IsMember bool
	Ref      ring.Ref
	// IsStandby says that the sender leaves a read with IsSpare to the other entries, and only supplies the route and the records.
	IsStandby bool
	// ResultMillis is the time that the sender allows for the hold and the round. A client believes up to MaxResultTime.
	ResultMillis uint16
	// HasNewer says that the sender holds a version above SharedRead.Known.
	HasNewer bool
	// Records is in the order of the keys, with nil for each record that is absent, known, or left out for its size.
	Records []*record.Record
}

// Code implements wire.Value.
func (m *ReadAck) Code(c *wire.Codec) {
	c.Flags(&m.IsMember, &m.HasNewer, &m.IsStandby)
	wire.Uint(c, &m.ResultMillis)
	m.Ref.Code(c)
	wire.SliceFunc(c, &m.Records, MaxReadKeys, wire.Optional[record.Record])
}

// VoteDelta holds those votes of a member on one read that differ from the leader's.
type VoteDelta struct {
	// Differing has a bit for the index of each key whose vote is in Votes.
	Differing uint32
	Votes     []Vote
}

// Code implements wire.Value.
func (d *VoteDelta) Code(c *wire.Codec) {
	wire.Uint(c, &d.Differing)
	if d.Differing != 0 {
		wire.Slice(c, &d.Votes, MaxReadKeys)
	}
	c.Require(len(d.Votes) == bits.OnesCount32(d.Differing), "vote count differs from the bitmap")
}

// IsWithin reports whether d votes only on the first keyCount keys.
func (d *VoteDelta) IsWithin(keyCount int) bool { return bits.Len32(d.Differing) <= keyCount }

// GetVote returns the vote on the key with index, where base holds the leader's votes.
func (d *VoteDelta) GetVote(base []Vote, index int) *Vote {
	if d.Differing>>index&1 == 0 {
		return &base[index]
	}
	return &d.Votes[bits.OnesCount32(d.Differing&(1<<index-1))]
}

// ListVotes returns the vote on each key. The caller must not modify the result.
func (d *VoteDelta) ListVotes(base []Vote) []Vote {
	if d.Differing == 0 {
		return base
	}
	votes := make([]Vote, len(base))
	for index := range votes {
		votes[index] = *d.GetVote(base, index)
	}
	return votes
}

// VoterSet holds the members that have cast the same votes on one read.
type VoterSet struct {
	Voters ring.Slots
	VoteDelta
}

// Code implements wire.Value.
func (s *VoterSet) Code(c *wire.Codec) {
	wire.Uint(c, &s.Voters)
	s.VoteDelta.Code(c)
}

// ReadResult holds the votes of one round on one read.
type ReadResult struct {
	// Ref is the configuration to which the slots belong.
	Ref ring.Ref
	// Base has the leader's vote on each key.
	Base  []Vote
	Sets  []VoterSet
	Proof voteauth.Proof
}

// Code implements wire.Value.
func (m *ReadResult) Code(c *wire.Codec) {
	m.Ref.Code(c)
	wire.Slice(c, &m.Base, MaxReadKeys)
	wire.Slice(c, &m.Sets, ring.MaxGroupSize)
	m.Proof.Code(c)
}

// IsMinimal reports whether m holds only votes on keyCount keys, and one for each voter and key.
func (m *ReadResult) IsMinimal(keyCount int) bool {
	var seen ring.Slots
	for _, set := range m.Sets {
		if set.Voters == 0 || set.Voters&seen != 0 || !set.IsWithin(keyCount) {
			return false
		}
		seen |= set.Voters
	}
	return len(m.Base) == keyCount && seen == m.Proof.Voters
}

// Verify returns the members of config whose votes on subject are authentic for reader. A slot counts in its first set only.
func (m *ReadResult) Verify(reader *voteauth.Reader, subject *ReadSubject, config *ring.Config) ring.Slots {
	if len(m.Base) != len(subject.Keys) || m.Ref != config.Ref || m.Proof.Voters&^config.AllSlots() != 0 {
		return 0
	}
	var digests [ring.MaxGroupSize][32]byte
	var seen ring.Slots
	for _, set := range m.Sets {
		if set.Voters&seen != 0 {
			return 0
		}
		digest := subject.BuildItem(set.ListVotes(m.Base)).Digest
		for slot := range set.Voters.All() {
			digests[slot] = digest
		}
		seen |= set.Voters
	}
	return seen & reader.Verify(&m.Proof, func(slot int) (identity.ID, [32]byte) { return config.Members[slot].ID, digests[slot] })
}

// RelayID names a RelayedRead. The entry draws it, because a client could make two hashes collide.
type RelayID [4]byte

// RelayedRead is a one-way message from an entry to the leader that it has chosen.
type RelayedRead struct {
	ID RelayID
	ReadSubject
	Ref ring.Ref
	// IsPooled allows the leader to hold the read until others share its round.
	IsPooled bool
	// DelayMillis is SharedRead.DelayMillis plus the round trip to the leader.
	DelayMillis uint16
}

// Code implements wire.Value.
func (m *RelayedRead) Code(c *wire.Codec) {
	c.Fixed(m.ID[:])
	m.ReadSubject.Code(c)
	m.Ref.Code(c)
	c.Flags(&m.IsPooled)
	wire.Uint(c, &m.DelayMillis)
}

// RelayedResult answers one RelayedRead.
type RelayedResult struct {
	ID RelayID
	// Result is nil if the leader declines the read.
	Result *ReadResult
}

// Code implements wire.Value.
func (r *RelayedResult) Code(c *wire.Codec) {
	c.Fixed(r.ID[:])
	wire.Optional(c, &r.Result)
}

// RelayedResults is a one-way message from a leader to an entry.
type RelayedResults struct {
	// Share is the part of the reads, out of FullShare, that the leader accepts.
	Share   uint8
	Results []RelayedResult
}

// Code implements wire.Value.
func (m *RelayedResults) Code(c *wire.Codec) {
	wire.Uint(c, &m.Share)
	wire.Slice(c, &m.Results, MaxRoundReads)
}

// RoundKey is one key of a RoundRead.
type RoundKey struct {
	// Key has only its first AbbreviatedKeySize bytes if IsAbbreviated. Votes always cover the whole key.
	Key           keyspace.Key
	IsAbbreviated bool
	// Checksum is that of the leader's vote, under Round.Salt. A member with the same checksum omits its vote.
	Checksum [2]byte
}

// RoundRead is the ReadSubject of one read in a Round.
type RoundRead struct {
	Challenge voteauth.Challenge
	ReadTerms
	Keys []RoundKey
}

// Code implements wire.Value. The terms come before each key, and share a byte with its flags.
func (r *RoundRead) Code(c *wire.Codec) {
	r.Challenge.Code(c)
	for index, hasMore := 0, true; hasMore && index < MaxReadKeys; index++ {
		if index == len(r.Keys) {
			r.Keys = append(r.Keys, RoundKey{})
		}
		key := &r.Keys[index]
		hasMore = index+1 < len(r.Keys)
		r.code(c, &hasMore, &key.IsAbbreviated)
		if key.IsAbbreviated {
			c.Fixed(key.Key[:AbbreviatedKeySize])
		} else {
			key.Key.Code(c)
		}
		c.Fixed(key.Checksum[:])
	}
}

// Round asks a member to vote on the reads of any clients.
type Round struct {
	Ref   ring.Ref
	Salt  [2]byte
	Reads []RoundRead
	// ReferencePercent is the leader's view of the group's processors, or zero. Only monitors get the reports of all members.
	ReferencePercent uint8
}

// Code implements wire.Value.
func (m *Round) Code(c *wire.Codec) {
	m.Ref.Code(c)
	c.Fixed(m.Salt[:])
	wire.Slice(c, &m.Reads, MaxRoundReads)
	c.Require(len(m.Reads) > 0, "round has no read")
	wire.Uint(c, &m.ReferencePercent)
}

// ComputeChecksum returns the RoundKey.Checksum of vote on the whole key.
func (m *Round) ComputeChecksum(key keyspace.Key, vote *Vote) [2]byte {
	hash := sha256.Sum256(wire.Append(append(append(make([]byte, 0, 96), m.Salt[:]...), key[:]...), vote))
	return [2]byte(hash[:])
}

// HashKeys returns the RoundReply.KeyHash of a member that has resolved the reads of m to subjects.
func (m *Round) HashKeys(subjects []ReadSubject) [4]byte {
	buffer := m.Salt[:]
	for index := range subjects {
		buffer = wire.Append(buffer, &subjects[index])
	}
	hash := sha256.Sum256(buffer)
	return [4]byte(hash[:])
}

// RoundReply answers a Round.
type RoundReply struct {
	// NeedsKeys says that the member has cast no vote, because an abbreviation matches no single stored key.
	NeedsKeys bool
	// ProcessorPercent is the utilization of the member's processor. UploadPercent is that of its uplink, or the demand on
	// the monitors' uplinks if that is higher.
	ProcessorPercent, UploadPercent uint8
	// Deltas is in the order of the reads. It omits the empty ones at its end.
	Deltas []VoteDelta
	// KeyHash accompanies Deltas. It tells another vote from a vote on another key with the same abbreviation.
	KeyHash       [4]byte
	Authenticator voteauth.Authenticator
}

// Code implements wire.Value.
func (m *RoundReply) Code(c *wire.Codec) {
	c.Flags(&m.NeedsKeys)
	if m.NeedsKeys {
		return
	}
	wire.Uint(c, &m.ProcessorPercent)
	wire.Uint(c, &m.UploadPercent)
	wire.Slice(c, &m.Deltas, MaxRoundReads)
	if len(m.Deltas) > 0 {
		c.Fixed(m.KeyHash[:])
	}
	m.Authenticator.Code(c)
}

// Disclosure is a one-way message with the secret of a read that has ended, and whose result had invalid votes.
type Disclosure struct {
	// ID is the result of SharedRead.ComputeID.
	ID     ring.Hash
	Secret voteauth.Secret
}

// Code implements wire.Value.
func (m *Disclosure) Code(c *wire.Codec) {
	m.ID.Code(c)
	m.Secret.Code(c)
}

// Accusation is a one-way message to the other monitors of Ref. It replaces the previous one of its sender.
type Accusation struct {
	Ref ring.Ref
	// Leaders are the slots that the sender has found slow or faulty. Its own says that its link or processor is overloaded.
	Leaders ring.Slots
}

// Code implements wire.Value.
func (m *Accusation) Code(c *wire.Codec) {
	m.Ref.Code(c)
	wire.Uint(c, &m.Leaders)
}
