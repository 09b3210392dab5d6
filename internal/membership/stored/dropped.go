package stored

import (
	"slices"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
	"pollen.example/pollen/internal/storage/store"
)

const (
	droppedStateName = "group/floors"
	maxDroppedCount  = 1 << 16
)

// Dropped holds the memberships that the peer has deleted. It never again joins them or anything older, because it has
// forgotten what it signed there.
type Dropped struct {
	store *store.Store
	refs  []ring.Ref
}

// ReadDropped returns the dropped memberships in s.
func ReadDropped(s *store.Store) (*Dropped, error) {
	d := &Dropped{store: s}
	return d, s.DecodeState(droppedStateName, stateFormatVersion, d)
}

// Code implements wire.Value.
func (d *Dropped) Code(c *wire.Codec) { wire.Slice(c, &d.refs, maxDroppedCount) }

// Add records that the membership in ref is deleted.
func (d *Dropped) Add(ref ring.Ref) {
	isImplied := func(dropped ring.Ref) bool { return ref.Prefix.Covers(dropped.Prefix) && ref.Compare(dropped) >= 0 }
	d.refs = append(slices.DeleteFunc(d.refs, isImplied), ref)
	d.store.EncodeState(droppedStateName, stateFormatVersion, d)
}

// ListRefs returns the latest dropped configurations.
func (d *Dropped) ListRefs() []ring.Ref { return d.refs }

// Includes reports whether the peer has dropped ref, or a later configuration that shares a key with it.
func (d *Dropped) Includes(ref ring.Ref) bool {
	return slices.ContainsFunc(d.refs, func(dropped ring.Ref) bool {
		return dropped.Prefix.Overlaps(ref.Prefix) && dropped.Compare(ref) >= 0
	})
}
