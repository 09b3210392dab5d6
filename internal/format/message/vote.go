package message

import (
	"crypto/hmac"
	"crypto/sha256"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

const voteDomain = "pollen vote v1\x00"

// VoteStatus is the meaning of a Vote.
type VoteStatus uint8

// The statuses.
const (
	// VoteAbstain says that the peer may not vote on the key now. The Ref is zero.
	VoteAbstain VoteStatus = iota
	// VoteVersion answers a Read with the stored version.
	VoteVersion
	// VoteSaved acknowledges a Write: its records, or newer versions, are on disk. Standing has the details.
	VoteSaved
	// VotePaused says that the member accepts no writes now.
	VotePaused
	// VoteNeedsWork demands a proof of work of WorkBits.
	VoteNeedsWork
	// VoteFull says that the range is at its hard cap.
	VoteFull
	// VoteInvalid says that a record is malformed, pruned or of another era.
	VoteInvalid
	// VoteJointSaved replaces VoteSaved at a frozen member that is in the successor too. The checkpoint may lack such a
	// write, so these votes count only with each other.
	VoteJointSaved
	// VoteMissing says that the member lacks a record whose value the Write omits.
	VoteMissing
)

// Standing compares a Write with the other writes of its names that a member knows.
type Standing uint8

// The standings. A vote has the last one that applies to any record of the Write.
const (
	// StandingLatest says that the member holds the record itself, and knows of no higher write.
	StandingLatest Standing = iota
	// StandingAccepted says that nothing contests the record or promise.
	StandingAccepted
	// StandingContested says that the member holds a conflicting entry, which it attaches. See Write.FindContested.
	StandingContested
)

// Vote is one member's answer to a Query.
type Vote struct {
	Status VoteStatus
	// Ref is the configuration in which the vote counts. It may differ from the requested one.
	Ref ring.Ref
	// Standing is set in an acknowledgement.
	Standing Standing
	// Version answers a Read. In an acknowledgement it is that of the conflicting entry, or of the record below an accepted fence.
	Version record.Version
	// Expired is set with VoteVersion, and follows the member's clock.
	Expired bool
	// Deadline repeats that of the Read, and IsPastDeadline says that the member's clock has reached it. With DeadlineNow
	// or WriteTerms.NeedsTime, it is the member's time.
	Deadline       uint64
	IsPastDeadline bool
	// IsWatched is set in the acknowledgement of a record whose key has subscribers at the member.
	IsWatched bool
	// HasFastUplink is set in the acknowledgement of several records, if the member can forward writes of MaxBatchSize in time.
	HasFastUplink bool
	// WorkBits is set with VoteNeedsWork.
	WorkBits uint8
	// Continuing is set with a joint status. It holds the slots whose members are in the successor.
	Continuing ring.Slots
	// IsPartial says that the member may lack the writes of configurations before Ref. Other votes are called complete.
	IsPartial bool
}

// IsAcknowledgement reports whether v has the status VoteSaved or VoteJointSaved.
func (v *Vote) IsAcknowledgement() bool { return v.Status == VoteSaved || v.Status == VoteJointSaved }

// Code implements wire.Value.
func (v *Vote) Code(c *wire.Codec) {
	v.codeStatus(c)
	c.Require(v.Status <= VoteMissing, "unknown vote status")
	if v.Status != VoteAbstain {
		v.Ref.Code(c)
	}
	if v.IsAcknowledgement() {
		wire.Uint(c, &v.Standing)
		c.Require(v.Standing <= StandingContested, "unknown standing")
	}
	if v.Status == VoteVersion || v.IsAcknowledgement() {
		v.Version.Code(c)
		hasDeadline := v.Deadline != 0
		c.Flags(&v.Expired, &hasDeadline, &v.IsPastDeadline, &v.IsWatched, &v.HasFastUplink)
		if hasDeadline {
			wire.Uint(c, &v.Deadline)
		}
	}
	if v.Status == VoteNeedsWork {
		wire.Uint(c, &v.WorkBits)
	}
	if v.Status == VoteJointSaved {
		wire.Uint(c, &v.Continuing)
	}
}

// codeStatus codes Status and IsPartial in one byte.
func (v *Vote) codeStatus(c *wire.Codec) {
	const partialFlag = 1 << 6
	coded := v.Status
	if v.IsPartial {
		coded |= partialFlag
	}
	wire.Uint(c, &coded)
	if c.IsDecoding() {
		v.Status, v.IsPartial = coded&^partialFlag, coded&partialFlag != 0
	}
}

// VoteMAC authenticates a forwarded vote. Its first clientMACSize bytes are for the client. If the vote passes through a
// helper, the others let the leader verify the vote and those bytes.
type VoteMAC [8]byte

const clientMACSize = 6

// Code implements wire.Value.
func (m *VoteMAC) Code(c *wire.Codec) { c.Fixed(m[:]) }

// ComputeMAC returns the MAC of voter for its vote on a forwarded query. deriveKey is rpc.Transport.DeriveVoteKey, and
// isValid is false if that fails.
func (v *Vote) ComputeMAC(deriveKey func(identity.ID) ([32]byte, bool), voter identity.ID, query Query) (mac VoteMAC, isValid bool) {
	header, digest := query.Header(), query.Digest()
	voteKey, isValid := deriveKey(header.Client)
	copy(mac[:clientMACSize], v.computeHMAC(voteKey, voter, header.Nonce, digest, nil))
	if isValid && header.Leader != (identity.ID{}) {
		voteKey, isValid = deriveKey(header.Leader)
		copy(mac[clientMACSize:], v.computeLeaderMAC(voteKey, voter, header, digest, mac))
	}
	return mac, isValid
}

// VerifyAsClient reports whether mac authenticates v, under the vote key of voter and the client.
func (v *Vote) VerifyAsClient(voteKey [32]byte, voter identity.ID, nonce [8]byte, queryDigest ring.Hash, mac VoteMAC) bool {
	return hmac.Equal(mac[:clientMACSize], v.computeHMAC(voteKey, voter, nonce, queryDigest, nil)[:clientMACSize])
}

// VerifyAsLeader reports whether voter has sent v and mac in answer to a helper's copy of the query with header.
func (v *Vote) VerifyAsLeader(voteKey [32]byte, voter identity.ID, header QueryHeader, queryDigest ring.Hash, mac VoteMAC) bool {
	return hmac.Equal(mac[clientMACSize:], v.computeLeaderMAC(voteKey, voter, header, queryDigest, mac))
}

func (v *Vote) computeLeaderMAC(voteKey [32]byte, voter identity.ID, header QueryHeader, queryDigest ring.Hash, mac VoteMAC) []byte {
	return v.computeHMAC(voteKey, voter, header.Nonce, queryDigest, append(header.Client[:], mac[:clientMACSize]...))[:len(mac)-clientMACSize]
}

// computeHMAC returns the HMAC-SHA-256 of v and suffix. It covers voter, because both parties hold voteKey and can be
// members of the same group.
func (v *Vote) computeHMAC(voteKey [32]byte, voter identity.ID, nonce [8]byte, queryDigest ring.Hash, suffix []byte) []byte {
	input := append(append(make([]byte, 0, 200), voteDomain...), voter[:]...)
	mac := hmac.New(sha256.New, voteKey[:])
	mac.Write(append(wire.Append(append(append(input, nonce[:]...), queryDigest[:]...), v), suffix...))
	return mac.Sum(input[:0])
}

// VoteReply carries the vote of its sender.
type VoteReply struct {
	Vote
	// MAC is set if the query was forwarded.
	MAC *VoteMAC
}

// Code implements wire.Value.
func (m *VoteReply) Code(c *wire.Codec) {
	m.Vote.Code(c)
	wire.Optional(c, &m.MAC)
}

// RecordVoteReply is a VoteReply with the sender's stored record.
type RecordVoteReply struct {
	VoteReply
	Record *record.Record
}

// Code implements wire.Value.
func (m *RecordVoteReply) Code(c *wire.Codec) {
	m.VoteReply.Code(c)
	wire.Ref(c, &m.Record)
}

// PackVoteReply returns vote reply as a message, with r unless that is nil.
func PackVoteReply(voteReply VoteReply, r *record.Record) Message {
	if r == nil {
		return &voteReply
	}
	return &RecordVoteReply{voteReply, r}
}

// UnpackVoteReply is the inverse of PackVoteReply. It returns a nil vote reply for any other message.
func UnpackVoteReply(m Message) (*VoteReply, *record.Record) {
	if withRecord, matches := m.(*RecordVoteReply); matches {
		return &withRecord.VoteReply, withRecord.Record
	}
	voteReply, _ := m.(*VoteReply)
	return voteReply, nil
}

// VoteSet is one vote that several members cast.
type VoteSet struct {
	Vote
	// Voters are slots of the requested configuration, or of a later one if the forwarder has
	// forgotten that. MACs are in slot order.
	Voters ring.Slots
	MACs   []VoteMAC
}

// Code implements wire.Value.
func (s *VoteSet) Code(c *wire.Codec) {
	s.Vote.Code(c)
	wire.Uint(c, &s.Voters)
	wire.Slice(c, &s.MACs, ring.MaxGroupSize)
	c.Require(len(s.MACs) == s.Voters.Count(), "voter and MAC counts differ")
}

// VoteBatch carries votes that a forwarder collected. An empty batch is a refusal to forward.
type VoteBatch struct {
	Sets []VoteSet
	// Record is the highest record or promise that a voter has attached to its acknowledgement, or nil.
	Record *record.Record
	// IsFinal says that the forwarder has the VoteCount of the query, or expects no more votes.
	IsFinal bool
}

// Code implements wire.Value.
func (m *VoteBatch) Code(c *wire.Codec) {
	c.Flags(&m.IsFinal)
	wire.Slice(c, &m.Sets, ring.MaxGroupSize)
	wire.Optional(c, &m.Record)
}
