package record

import (
	"encoding/binary"
	"slices"
)

// Each member enforces the capacities by itself, and transfers merge what the members have accepted. So a sender that gives
// each member other items can exceed its capacity many times over. A member lists only some of those, and a marker.

const (
	// minListedEntries is the least number of entries that a member lists for each tag.
	minListedEntries = 512
	// maxListedOldNames limits the names of an account that were last written before its latest revocation.
	maxListedOldNames = 8 * MaxAccountNames
)

// IsOverflowMarker reports whether i stands for the items of its ticket tag that a listing omits. The tag of an account is 0.
func (i Item) IsOverflowMarker() bool { return i.Version == Version{} }

// TruncateItems returns what a member lists of items, in key order. It omits no acknowledgement. control is their
// control record, or nil.
func TruncateItems(items []Item, control *Record) []Item {
	if len(items) <= minListedEntries || control == nil {
		return items
	}
	findQuota, counts := control.newQuotaFinder(items), map[uint32]int{}
	var listed []Item
	for _, item := range items {
		tag, limit := findQuota(item)
		if limit == 0 || IsControlKey(item.Key) {
			listed = append(listed, item)
			continue
		}
		counts[tag]++
		if counts[tag] <= limit {
			listed = append(listed, item)
		} else if counts[tag] == limit+1 {
			id := ItemID{1}
			binary.BigEndian.PutUint32(id[len(id)-ticketTagSize:], tag)
			listed = append(listed, Item{Key: DeriveItemKey(MaskItem(item.Key), id)})
		}
	}
	slices.SortStableFunc(listed, CompareItems)
	return listed
}

// newQuotaFinder returns a function that finds the tag of one of items, whose control record is r, and how many items of that tag
// a member lists, or 0 for all. Concurrent appends exceed a capacity at most twofold. Entries outlast a lowering of the capacity.
func (r *Record) newQuotaFinder(items []Item) func(Item) (tag uint32, limit int) {
	if r.Kind != KindInbox {
		minGeneration := r.DecodeAccountControl().MinGeneration
		return func(item Item) (tag uint32, limit int) {
			if item.Version.Sequence>>GenerationShift >= minGeneration {
				return 0, 0
			}
			return 0, maxListedOldNames
		}
	}
	peak := FindPeakCapacities(items, r.DecodeInboxControl().InboxLimits)
	return func(item Item) (tag uint32, limit int) {
		_, state := SplitInboxSequence(item.Version.Sequence)
		tag = GetItemID(item.Key).GetTicketTag()
		switch {
		case state == StateAcknowledged:
			return tag, 0
		case tag == 0:
			return tag, max(2*int(peak.Stranger), minListedEntries)
		}
		return tag, max(2*int(peak.Ticket), minListedEntries)
	}
}
