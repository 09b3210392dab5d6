package keyspace

import (
	"cmp"
	"slices"
)

// Compare orders prefixes by their first key, and a prefix before those that it covers.
func (p Prefix) Compare(other Prefix) int {
	return cmp.Or(cmp.Compare(p.Bits, other.Bits), cmp.Compare(p.Length, other.Length))
}

// Partition returns, in key order, the fewest parts of whole of which none crosses a border of one of borders.
func Partition(whole Prefix, boundaries []Prefix) []Prefix {
	inner := slices.DeleteFunc(slices.Clone(boundaries), func(p Prefix) bool { return p == whole || !whole.Covers(p) })
	if len(inner) == 0 {
		return []Prefix{whole}
	}
	return append(Partition(whole.Extend(0, 1), inner), Partition(whole.Extend(1, 1), inner)...)
}

// Union returns, in key order, the fewest prefixes that hold exactly the keys of prefixes.
func Union(prefixes []Prefix) (union []Prefix) {
	for _, p := range slices.SortedFunc(slices.Values(prefixes), Prefix.Compare) {
		if len(union) > 0 && union[len(union)-1].Covers(p) {
			continue
		}
		for len(union) > 0 && union[len(union)-1] == p.Sibling() {
			union, p = union[:len(union)-1], p.Parent()
		}
		union = append(union, p)
	}
	return union
}
