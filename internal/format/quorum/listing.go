package quorum

import (
	"maps"
	"slices"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
)

// Listing is the verified state of a collection, merged as a store would merge it. It extends the read rule to sets: a
// client returns it once a quorum has voted for sets that it covers, so it has every saved item or a newer version.
type Listing struct {
	// Eras are those of the range when a quorum voted.
	Eras record.Eras
	// IsPartial says that saved items may be missing. OverfullTags then has the ticket tags whose items an honest member has
	// omitted, and the listing is complete for all others. It is empty after a timeout.
	IsPartial    bool
	OverfullTags []uint32
	// Undecided holds the keys whose state a timeout has left unknown.
	Undecided []keyspace.Key

	controlKey keyspace.Key
	items      map[keyspace.Key]Candidate
}

// NewListing returns the empty collection of key.
func NewListing(key keyspace.Key) *Listing {
	return &Listing{controlKey: record.MaskItem(key), items: map[keyspace.Key]Candidate{}}
}

// Clone returns a listing with the items and eras of l.
func (l *Listing) Clone() *Listing {
	return &Listing{Eras: l.Eras, controlKey: l.controlKey, items: maps.Clone(l.items)}
}

// IsOverfull reports whether key has one of OverfullTags.
func (l *Listing) IsOverfull(key keyspace.Key) bool {
	return slices.Contains(l.OverfullTags, record.GetItemID(key).GetTicketTag())
}

// Remove deletes the item of key.
func (l *Listing) Remove(key keyspace.Key) { delete(l.items, key) }

// Count returns the number of items, with the control record.
func (l *Listing) Count() int { return len(l.items) }

// GetControl returns the control record, or the zero Candidate.
func (l *Listing) GetControl() Candidate { return l.items[l.controlKey] }

// GetRecord returns the record of key, or nil if it is absent or only its version is known.
func (l *Listing) GetRecord(key keyspace.Key) *record.Record { return l.items[key].Record }

// Covers reports whether l holds item or something that replaces it.
func (l *Listing) Covers(item record.Item) bool {
	control := l.GetControl().Version
	return l.items[item.Key].Version.Compare(item.Version) >= 0 || control.CoversItems() && control.Compare(item.Version) > 0
}

// Add merges item, which is authentic. verified is its record, or nil.
func (l *Listing) Add(item record.Item, verified *record.Record) {
	if l.Covers(item) {
		return
	}
	if item.Key == l.controlKey && item.Version.CoversItems() {
		maps.DeleteFunc(l.items, func(_ keyspace.Key, held Candidate) bool { return held.Version.Compare(item.Version) < 0 })
	}
	l.items[item.Key] = Candidate{verified, item.Version}
}

// ListItems returns the items in key order, with the control record.
func (l *Listing) ListItems() []record.Item {
	items := make([]record.Item, 0, len(l.items))
	for key, held := range l.items {
		items = append(items, record.Item{Key: key, Version: held.Version})
	}
	slices.SortFunc(items, record.CompareItems)
	return items
}

// ComputeVersion returns the vote of a member that holds exactly l.
func (l *Listing) ComputeVersion() record.Version { return record.ComputeListingVersion(l.ListItems()) }
