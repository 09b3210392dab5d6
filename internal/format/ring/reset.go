package ring

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/wire"
)

const (
	// MaxResetListSize limits the encoding of a ResetList, in bytes, so that it fits one message beside
	// the largest NetworkUpdate. A reset of one range takes about 42 bytes.
	MaxResetListSize = 40 << 10
	// resetNumberShift is the position of the reset number in a generation.
	resetNumberShift = 32
	// maxClockResetNumber leaves a quarter of the numbers unused, however far ahead a clock is.
	maxClockResetNumber = 3 << 30

	resetListDomain = "pollen reset list v1\x00"
)

// Errors of a ResetList.
var (
	ErrReset         = errors.New("a later reset has replaced the configuration")
	ErrUnknownReset  = errors.New("the configuration belongs to an unknown reset")
	ErrResetConflict = errors.New("the reset lists conflict")
)

// ResetRange is a range that a reset starts again, and the eras of its new groups, as in Config.
type ResetRange struct {
	Prefix       keyspace.Prefix `toml:"prefix"`
	Era          uint16          `toml:"era"`
	KeptEraCount uint16          `toml:"kept_era_count,omitempty"`
}

// GetEras returns the eras of the new groups.
func (r *ResetRange) GetEras() record.Eras { return record.NewEras(r.Era, r.KeptEraCount) }

// Code implements wire.Value.
func (r *ResetRange) Code(c *wire.Codec) {
	r.Prefix.Code(c)
	record.CodeEra(c, &r.Era, &r.KeptEraCount)
}

// Reset invalidates every earlier configuration that shares a key with its ranges.
type Reset struct {
	// Number is the upper half of the generations of the new groups. It follows the clock, so that
	// two resets that were signed in ignorance of each other differ.
	Number uint32
	// LoaderKey is the identity of the process that starts, loads and opens the new groups.
	LoaderKey identity.ID
	// Ranges are disjoint. An entry without any is the result of AppendForcedOpen.
	Ranges []ResetRange
	// MarksForcedOpen is false if the loader was of a release without AppendForcedOpen.
	MarksForcedOpen bool
}

// GetFirstGeneration returns the generation of the first configurations of r.
func (r *Reset) GetFirstGeneration() uint64 { return uint64(r.Number) << resetNumberShift }

// FindRange returns the range of r that covers prefix, or nil.
func (r *Reset) FindRange(prefix keyspace.Prefix) *ResetRange {
	for index := range r.Ranges {
		if r.Ranges[index].Prefix.Covers(prefix) {
			return &r.Ranges[index]
		}
	}
	return nil
}

// Covers reports whether each key of prefix is in a range of r.
func (r *Reset) Covers(prefix keyspace.Prefix) bool {
	var prefixes []keyspace.Prefix
	for _, listed := range r.Ranges {
		prefixes = append(prefixes, listed.Prefix)
	}
	return prefix.IsCoveredBy(prefixes)
}

func (r *Reset) overlaps(prefix keyspace.Prefix) bool {
	return slices.ContainsFunc(r.Ranges, func(listed ResetRange) bool { return listed.Prefix.Overlaps(prefix) })
}

func compareResets(a, b Reset) int {
	return cmp.Or(cmp.Compare(a.Number, b.Number), bytes.Compare(a.LoaderKey[:], b.LoaderKey[:]))
}

// Code implements wire.Value.
func (r *Reset) Code(c *wire.Codec) {
	// MarksForcedOpen is the bit above the number, so that earlier lists keep their encoding and their signature.
	const marksBit = 1 << 32
	packed := uint64(r.Number)
	if r.MarksForcedOpen {
		packed |= marksBit
	}
	wire.Uint(c, &packed)
	if c.IsDecoding() {
		c.Require(packed < 2*marksBit, "reset number has unknown flags")
		r.Number, r.MarksForcedOpen = uint32(packed), packed&marksBit != 0
	}
	r.LoaderKey.Code(c)
	wire.Slice(c, &r.Ranges, MaxResetListSize/2)
}

// ResetNumber returns the number of the latest reset in the history of the configuration, or 0.
func (r Ref) ResetNumber() uint32 { return uint32(r.Generation >> resetNumberShift) }

// ResetList is every reset of a network, signed by the root key. It only grows, and is immutable once
// signed. Nil is the list of a network without resets. See spec/reset_history.pml.
//
// It is signed apart from the NetworkUpdate, so that a reset from an outdated network file cannot
// reinstate a revoked key, and a conflict of two lists cannot block a revocation.
type ResetList struct {
	// Resets are in ascending order.
	Resets    []Reset
	Signature identity.Signature
}

// GetResets returns the resets in ascending order.
func (l *ResetList) GetResets() []Reset {
	if l == nil {
		return nil
	}
	return l.Resets
}

// GetLastNumber returns the highest number, or 0. Of two lists without a conflict, the longer has the higher one.
func (l *ResetList) GetLastNumber() uint32 {
	if resets := l.GetResets(); len(resets) > 0 {
		return resets[len(resets)-1].Number
	}
	return 0
}

// Contains reports whether number is 0 or that of a reset in l.
func (l *ResetList) Contains(number uint32) bool {
	return number == 0 || slices.ContainsFunc(l.GetResets(), func(r Reset) bool { return r.Number == number })
}

// FindLatest returns the last reset that shares a key with prefix, or nil.
func (l *ResetList) FindLatest(prefix keyspace.Prefix) *Reset {
	for index := range slices.Backward(l.GetResets()) {
		if l.Resets[index].overlaps(prefix) {
			return &l.Resets[index]
		}
	}
	return nil
}

// IsLoader reports whether id is the loader key of the last reset that shares a key with prefix.
func (l *ResetList) IsLoader(id identity.ID, prefix keyspace.Prefix) bool {
	latest := l.FindLatest(prefix)
	return latest != nil && latest.LoaderKey == id
}

// HasLoader reports whether id is the loader key of any reset.
func (l *ResetList) HasLoader(id identity.ID) bool {
	return slices.ContainsFunc(l.GetResets(), func(r Reset) bool { return r.LoaderKey == id })
}

// IsReplaced reports whether Check returns ErrReset for ref.
func (l *ResetList) IsReplaced(ref Ref) bool {
	latest := l.FindLatest(ref.Prefix)
	return latest != nil && latest.Number > ref.ResetNumber()
}

// Check returns nil if the configuration ref may serve: its reset is listed, and no later one shares a key with it.
func (l *ResetList) Check(ref Ref) error {
	if l.IsReplaced(ref) {
		return fmt.Errorf("%w: %s precedes reset %d", ErrReset, ref, l.FindLatest(ref.Prefix).Number)
	}
	if !l.Contains(ref.ResetNumber()) {
		return fmt.Errorf("%w: %s", ErrUnknownReset, ref)
	}
	return nil
}

// separates reports whether a reset that next knows has replaced previous. A merge raises the reset number of a
// configuration, but the members of a replaced one must not make themselves valid again that way.
func (l *ResetList) separates(previous, next Ref) bool {
	return slices.ContainsFunc(l.GetResets(), func(r Reset) bool {
		return previous.ResetNumber() < r.Number && r.Number <= next.ResetNumber() && r.overlaps(previous.Prefix)
	})
}

// listMissing returns the resets of other that l lacks.
func (l *ResetList) listMissing(other *ResetList) []Reset {
	return slices.DeleteFunc(slices.Clone(other.GetResets()), func(r Reset) bool {
		_, found := slices.BinarySearchFunc(l.GetResets(), r, compareResets)
		return found
	})
}

// Includes reports whether l has every reset of other.
func (l *ResetList) Includes(other *ResetList) bool { return len(l.listMissing(other)) == 0 }

// Merge returns the list that includes the other one. In a conflict it returns their union without a signature,
// and the ranges that the next reset must cover: neither history may keep a group that the other has replaced.
func (l *ResetList) Merge(other *ResetList) (union *ResetList, conflicting []keyspace.Prefix) {
	if l.Includes(other) {
		return l, nil
	}
	if other.Includes(l) {
		return other, nil
	}
	for _, r := range append(l.listMissing(other), other.listMissing(l)...) {
		for _, listed := range r.Ranges {
			conflicting = append(conflicting, listed.Prefix)
		}
	}
	union = &ResetList{Resets: slices.Concat(l.Resets, l.listMissing(other))}
	slices.SortFunc(union.Resets, compareResets)
	return union, conflicting
}

// Append returns the signed list that ends with a new reset of ranges.
func (l *ResetList) Append(
	networkID [32]byte, rootKey *identity.Key, loaderKey identity.ID, ranges []ResetRange, now time.Time,
) (*ResetList, error) {
	if err := l.validateRanges(ranges); err != nil {
		return nil, err
	}
	number := max(l.GetLastNumber()+1, uint32(min(max(0, now.Unix()), maxClockResetNumber)))
	return l.appendEntry(networkID, rootKey, Reset{Number: number, LoaderKey: loaderKey, Ranges: slices.Clone(ranges), MarksForcedOpen: true})
}

func (l *ResetList) appendEntry(networkID [32]byte, rootKey *identity.Key, entry Reset) (*ResetList, error) {
	next := &ResetList{Resets: append(slices.Clip(l.GetResets()), entry)}
	if size := len(wire.Encode(next)); size > MaxResetListSize {
		return nil, fmt.Errorf("the list of %d resets would take %d bytes, limit is %d",
			len(next.Resets), size, MaxResetListSize)
	}
	next.Signature = signHash(rootKey, resetListDomain, next.computeHash(networkID))
	return next, nil
}

func (l *ResetList) validateRanges(ranges []ResetRange) error {
	if len(ranges) == 0 {
		return errors.New("a reset needs at least one range")
	}
	for index, r := range ranges {
		earlier := Reset{Ranges: ranges[:index]}
		switch {
		case r.Prefix.Length > MaxDepth:
			return fmt.Errorf("prefix %s has %d bits, limit is %d", r.Prefix, r.Prefix.Length, MaxDepth)
		case earlier.overlaps(r.Prefix):
			return fmt.Errorf("prefix %s overlaps another range of the reset", r.Prefix)
		case r.Era > record.MaxEra || r.KeptEraCount > r.Era:
			return fmt.Errorf("era of %s is %d with %d kept ones, limit is %d", r.Prefix, r.Era, r.KeptEraCount, record.MaxEra)
		case r.Era < l.GetEra(r.Prefix):
			return fmt.Errorf("era of %s is %d, but an earlier reset has begun era %d",
				r.Prefix, r.Era, l.GetEra(r.Prefix))
		}
	}
	return nil
}

// Verify checks that the root key of network has signed l.
func (l *ResetList) Verify(network *Network) error {
	signed := buildSignedMessage(resetListDomain, l.computeHash(network.ID))
	if network.RootKey == (identity.ID{}) || !network.RootKey.Verify(signed, l.Signature) {
		return fmt.Errorf("%w: the reset list that ends with %d is not signed by the root key",
			ErrUnproven, l.GetLastNumber())
	}
	return nil
}

// ApplyResets adopts list, which may be nil, if it is valid and extends that of n. Numbers decide nothing,
// so a wrong clock cannot make one history displace another.
func (n *Network) ApplyResets(list *ResetList) (isChanged bool, err error) {
	if n.Resets.Includes(list) {
		return false, nil
	}
	if err := list.Verify(n); err != nil {
		return false, err
	}
	if missing := list.listMissing(n.Resets); len(missing) > 0 {
		return false, fmt.Errorf("%w: the one that ends with reset %d lacks reset %d",
			ErrResetConflict, list.GetLastNumber(), missing[0].Number)
	}
	n.Resets = list
	return true, nil
}

func (l *ResetList) computeHash(networkID [32]byte) Hash {
	return sha256.Sum256(wire.Append(networkID[:], wire.Func(l.codeContent)))
}

func (l *ResetList) codeContent(c *wire.Codec) {
	wire.Slice(c, &l.Resets, MaxResetListSize/len(identity.ID{}))
}

// Code implements wire.Value.
func (l *ResetList) Code(c *wire.Codec) {
	l.codeContent(c)
	l.Signature.Code(c)
}
