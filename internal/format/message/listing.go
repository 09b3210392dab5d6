package message

import (
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/wire"
)

func init() {
	register[ListingRequest](176, "listing_request", PriorityNormal)
	register[ListingPage](177, "listing_page", PriorityNormal)
}

// MaxPageItems limits the items of a ListingPage.
const MaxPageItems = 256

// ListingRequest asks a member for the items behind its recent vote on a listing key.
type ListingRequest struct {
	Key     keyspace.Key
	Version record.Version
	// Offset is the number of items to skip.
	Offset uint32
}

// Code implements wire.Value.
func (m *ListingRequest) Code(c *wire.Codec) {
	m.Key.Code(c)
	m.Version.Code(c)
	wire.Uint(c, &m.Offset)
}

// ListingPage answers ListingRequest. Only the last page has fewer than MaxPageItems. It is empty if the member has
// forgotten the version.
type ListingPage struct {
	Items []ListedItem
}

// Code implements wire.Value.
func (m *ListingPage) Code(c *wire.Codec) { wire.Slice(c, &m.Items, MaxPageItems) }

// ListedItem is a record.Item without the bits of its key that the whole collection shares.
type ListedItem struct {
	ID      record.ItemID
	Version record.Version
}

// Code implements wire.Value.
func (i *ListedItem) Code(c *wire.Codec) {
	c.Fixed(i.ID[:])
	i.Version.Code(c)
}
