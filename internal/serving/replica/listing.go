package replica

import (
	"slices"

	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/store"
)

const (
	// maxListings and maxListedItems limit the listings that a member remembers, and their items in total.
	maxListings, maxListedItems = 1024, 1 << 17
	// listedItemSize is the usual size of an encoded message.ListedItem.
	listedItemSize = 36
)

// listingCache remembers recent votes on listing keys, because a client asks for their items a round trip later.
type listingCache struct {
	items *lru.Weighted[record.Item, []record.Item]
	// latest saves the hash of a collection that has not changed.
	latest *lru.Cache[keyspace.Key, latestListing]
}

type latestListing struct {
	storeDigest store.Digest
	version     record.Version
}

func newListingCache() listingCache {
	return listingCache{
		items:  lru.NewWeighted[record.Item](maxListings, maxListedItems, func(items []record.Item) int { return len(items) }),
		latest: lru.New[keyspace.Key, latestListing](maxListings),
	}
}

// findEntry returns the entry on which a read of key votes. That of a listing key has the key of the control record. A name
// that the deletion of its account has dropped gets the entry of that deletion: a vote for "absent" would confirm any record.
func (v *Replica) findEntry(key keyspace.Key) store.Entry {
	if record.IsListingKey(key) {
		return store.Entry{Key: record.MaskItem(key), Version: v.computeListingVersion(key)}
	}
	entry, found := v.store.Lookup(key)
	if controlKey := record.MaskItem(key); !found && record.IsCoveredBy(key, controlKey) {
		if control, _ := v.store.Lookup(controlKey); control.Version.IsRevocation() {
			return control
		}
	}
	return entry
}

func (v *Replica) computeListingVersion(key keyspace.Key) record.Version {
	c, storeDigest := v.listings, v.store.Digest(key.Prefix(record.SharedKeyBits))
	latest, _ := c.latest.Get(key)
	_, isRemembered := c.items.Get(record.Item{Key: key, Version: latest.version})
	if isRemembered && latest.storeDigest == storeDigest {
		return latest.version
	}
	control := v.loadRecord(record.MaskItem(key))
	items := record.TruncateItems(v.listItems(record.MaskItem(key), control), control)
	listing := record.Item{Key: key, Version: record.ComputeListingVersion(items)}
	c.latest.Add(key, latestListing{storeDigest, listing.Version})
	c.items.Add(listing, items)
	return listing.Version
}

// listItems returns the records of a collection, without promises and premature entries. control may be nil.
func (v *Replica) listItems(controlKey keyspace.Key, control *record.Record) (items []record.Item) {
	isInbox := control != nil && control.Kind == record.KindInbox
	for entry := range v.store.Entries(controlKey.Prefix(record.SharedKeyBits + 2)) {
		if record.MaskItem(entry.Key) == controlKey && (!isInbox || !control.IsPremature(entry.Version)) {
			items = append(items, record.Item{Key: entry.Key, Version: entry.Version})
		}
	}
	return slices.Clip(items)
}

func (v *Replica) handleListingRequest(request *rpc.Request, m *message.ListingRequest) {
	listing := record.Item{Key: m.Key, Version: m.Version}
	items, isRemembered := v.listings.items.Get(listing)
	if !isRemembered && record.IsListingKey(m.Key) && v.computeListingVersion(m.Key) == m.Version {
		// Reads of other collections have displaced it.
		items, _ = v.listings.items.Get(listing)
	}
	items = items[min(uint64(m.Offset), uint64(len(items))):]
	items = items[:min(len(items), message.MaxPageItems)]
	if !request.Admit(overload.Work{Class: overload.ClassRead, Bytes: acknowledgementSize + len(items)*listedItemSize}) {
		return
	}
	page := new(message.ListingPage)
	for _, item := range items {
		page.Items = append(page.Items, message.ListedItem{ID: record.GetItemID(item.Key), Version: item.Version})
	}
	request.Reply(page)
}
