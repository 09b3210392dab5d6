package directory

import (
	"pollen.example/pollen/internal/format/keyspace"
)

// digitBits makes a page hold 64 groups, and a section 64 pages.
const digitBits = 6

// Layout divides a ring whose groups have about this prefix length into pages and sections. A peer holds all pages of its
// section, which up to 4,096 groups is the ring, and one page of each other section.
type Layout uint8

// FindPage returns the page of key.
func (l Layout) FindPage(key keyspace.Key) keyspace.Prefix {
	return key.Prefix(uint8(max(l, digitBits) - digitBits))
}

// FindSection returns the section of key.
func (l Layout) FindSection(key keyspace.Key) keyspace.Prefix {
	return key.Prefix(uint8(max(l, 2*digitBits) - 2*digitBits))
}

// HasOnePage reports whether the ring is so small that every peer keeps all its routes, and no directory.
func (l Layout) HasOnePage() bool { return l <= digitBits }

// ListPages returns the page of position, and those that differ from it in one digit.
func (l Layout) ListPages(position keyspace.Key) []keyspace.Prefix {
	own := l.FindPage(position)
	pages := []keyspace.Prefix{own}
	for end := int(own.Length); end > 0; end -= digitBits {
		for digit := uint64(1); digit < 1<<min(end, digitBits); digit++ {
			pages = append(pages, keyspace.Prefix{Bits: own.Bits ^ digit<<(keyspace.MaxPrefixLength-end), Length: own.Length})
		}
	}
	return pages
}
