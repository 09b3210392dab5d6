package ring

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/wire"
)

const (
	// MaxPredecessors limits the configurations that one configuration takes over from.
	MaxPredecessors = 8

	configDomain = "pollen configuration v1\x00"
)

// Hash is a SHA-256 digest.
type Hash [sha256.Size]byte

// Code implements wire.Value.
func (h *Hash) Code(c *wire.Codec) { c.Fixed(h[:]) }

// Ref names a configuration. The configurations that hold one key are totally ordered by
// (Generation, Epoch).
type Ref struct {
	Prefix keyspace.Prefix
	// Generation increases with each recovery. Its upper half is the ResetNumber.
	Generation uint64
	// Epoch increases with each configuration.
	Epoch uint64
}

// Compare returns -1, 0 or 1 if r is older than, as old as or newer than other.
func (r Ref) Compare(other Ref) int {
	return cmp.Or(cmp.Compare(r.Generation, other.Generation), cmp.Compare(r.Epoch, other.Epoch))
}

// Supersedes reports whether r is newer than other and shares keys with it.
func (r Ref) Supersedes(other Ref) bool {
	return r.Prefix.Overlaps(other.Prefix) && r.Compare(other) > 0
}

func (r Ref) String() string {
	if r.ResetNumber() > 0 {
		return fmt.Sprintf("%s/%d.%d.%d", r.Prefix, r.ResetNumber(), uint32(r.Generation), r.Epoch)
	}
	return fmt.Sprintf("%s/%d.%d", r.Prefix, r.Generation, r.Epoch)
}

// Code implements wire.Value.
func (r *Ref) Code(c *wire.Codec) {
	r.Prefix.Code(c)
	c.Require(r.Prefix.Length <= MaxDepth, "prefix longer than the ring depth limit")
	wire.Uint(c, &r.Generation)
	wire.Uint(c, &r.Epoch)
}

// Origin is the transition that created a configuration.
type Origin uint8

// The transitions.
const (
	OriginGenesis Origin = iota
	OriginChange
	OriginSplit
	// OriginMergeRelease is the last decision of an upper half that its sibling absorbs. It never
	// serves and is never a route.
	OriginMergeRelease
	OriginMerge
	OriginRecovery
	// OriginReset is the first configuration of a range after a Reset.
	OriginReset
)

// Config is the membership of one group in one epoch. It is immutable once shared.
type Config struct {
	Ref
	NetworkID [32]byte
	Origin    Origin
	// Era is that of new writes. The records of KeptEraCount earlier eras are valid too; see record.Eras.
	Era, KeptEraCount uint16
	// Predecessors are the hashes of the configurations whose state this one takes over.
	Predecessors []Hash
	// ListNumber is the Number of the candidate list used last.
	ListNumber uint64
	// ReserveCursor is the number of reserve candidates consumed from that list.
	ReserveCursor uint16
	// ReplacementCount is the number of failed members replaced from that list.
	ReplacementCount uint16
	// RotationCursor is the next slot whose term ends.
	RotationCursor uint8
	// MergePrepared commits a lower half to absorb its sibling before it splits or releases its range.
	MergePrepared bool
	// SplitEpochs hold GetSplitEpoch of the splits that lead to Prefix, without those before
	// genesis. Two halves merge only if they come from the same split.
	SplitEpochs []uint64
	// Order is nil until the group has acted as an arbiter.
	Order *Order
	// Members has 1 to MaxGroupSize distinct peers, indexed by slot.
	Members []Member
	// Extensions are the fields that were added after format version 1. Without any, the encoding is that of version 1.
	Extensions wire.Extensions
}

// GetEras returns the eras of the range.
func (c *Config) GetEras() record.Eras { return record.NewEras(c.Era, c.KeptEraCount) }

// GetMinEra returns the first era whose records are valid. Only a discard raises it.
func (c *Config) GetMinEra() uint16 { return c.GetEras().Min }

// Size returns the number of slots.
func (c *Config) Size() int { return len(c.Members) }

// Quorum returns the number of members that a read, write or decision needs: 43 of 64.
func (c *Config) Quorum() int { return 2*c.Size()/3 + 1 }

// FaultLimit returns the number of faulty members that the group tolerates: 21 of 64.
func (c *Config) FaultLimit() int { return c.Size() - c.Quorum() }

// Majority returns the smallest number of members above one half: 33 of 64.
func (c *Config) Majority() int { return c.Size()/2 + 1 }

// StrictMajority returns the number of survivors that a strict recovery needs: 40 of 64.
func (c *Config) StrictMajority() int { return max(c.Majority(), c.Size()*5/8) }

// IsListExhausted reports whether half a full group was replaced from one candidate list. Such
// a group has drifted towards colluders, so it refuses writes and does not arbitrate until it has a newer list.
func (c *Config) IsListExhausted() bool { return int(c.ReplacementCount) > MaxGroupSize/2 }

// FindProposer returns the slot that proposes the successor in an agreement round. The first
// proposer changes every epoch, and depends on nothing that a proposal can influence.
func (c *Config) FindProposer(round uint64) int {
	return int((c.Prefix.Bits>>(keyspace.MaxPrefixLength-c.Prefix.Length) + c.Epoch + round) % uint64(c.Size()))
}

// AllSlots returns the set of all slots.
func (c *Config) AllSlots() Slots { return ^Slots(0) >> (MaxGroupSize - c.Size()) }

// FindSlot returns the slot of id, or -1.
func (c *Config) FindSlot(id identity.ID) int {
	return slices.IndexFunc(c.Members, func(m Member) bool { return m.ID == id })
}

// ListOtherSlots returns all slots but that of id, if it has one.
func (c *Config) ListOtherSlots(id identity.ID) Slots {
	if own := c.FindSlot(id); own >= 0 {
		return c.AllSlots().Without(own)
	}
	return c.AllSlots()
}

// ListAbsentFrom returns the slots whose members hold no slot in other.
func (c *Config) ListAbsentFrom(other *Config) (absent Slots) {
	for slot, member := range c.Members {
		if other.FindSlot(member.ID) < 0 {
			absent = absent.With(slot)
		}
	}
	return absent
}

// Hash returns the digest that identifies c.
func (c *Config) Hash() Hash {
	return sha256.Sum256(wire.Append(append(make([]byte, 0, 4096), configDomain...), c))
}

// DecisionHash returns the digest on which the predecessor agrees. The halves of a split share it.
func (c *Config) DecisionHash() Hash {
	if c.Origin == OriginSplit && c.Prefix.IsUpperHalf() {
		return c.OtherHalf().Hash()
	}
	return c.Hash()
}

// OtherHalf returns the sibling of a configuration that a split created.
func (c *Config) OtherHalf() *Config {
	sibling := *c
	sibling.Prefix = c.Prefix.Sibling()
	return &sibling
}

// Code implements wire.Value.
func (c *Config) Code(codec *wire.Codec) { c.CodeDelta(codec, nil) }

// CodeDelta codes c without the members that hold the same slot in base.
func (c *Config) CodeDelta(codec *wire.Codec, base []Member) {
	c.Ref.Code(codec)
	codec.Fixed(c.NetworkID[:])
	wire.Uint(codec, &c.Origin)
	codec.Require(c.Origin <= OriginReset, "unknown configuration origin")
	record.CodeEra(codec, &c.Era, &c.KeptEraCount)
	wire.Slice(codec, &c.Predecessors, MaxPredecessors)
	wire.Uint(codec, &c.ListNumber)
	wire.Uint(codec, &c.ReserveCursor)
	wire.Uint(codec, &c.ReplacementCount)
	wire.Uint(codec, &c.RotationCursor)
	hasExtensions := len(c.Extensions) > 0
	codec.Flags(&c.MergePrepared, &hasExtensions)
	if hasExtensions {
		c.Extensions.Code(codec)
	}
	wire.SliceFunc(codec, &c.SplitEpochs, MaxDepth, wire.Uint[uint64])
	wire.Optional(codec, &c.Order)
	c.codeMembers(codec, base)
}

func (c *Config) codeMembers(codec *wire.Codec, base []Member) {
	size := uint8(c.Size())
	var unchanged Slots
	for slot := range min(len(base), c.Size()) {
		if base[slot] == c.Members[slot] {
			unchanged = unchanged.With(slot)
		}
	}
	wire.Uint(codec, &size)
	wire.Uint(codec, &unchanged)
	codec.Require(size > 0 && size <= MaxGroupSize && unchanged>>len(base) == 0, "invalid member set")
	if codec.IsDecoding() {
		c.Members = make([]Member, size)
	}
	for slot := range c.Members {
		if !unchanged.Has(slot) {
			c.Members[slot].Code(codec)
		} else if codec.IsDecoding() {
			c.Members[slot] = base[slot]
		}
		if codec.IsDecoding() {
			codec.Require(c.FindSlot(c.Members[slot].ID) == slot, "duplicate member")
		}
	}
}
