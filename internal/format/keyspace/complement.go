package keyspace

import "slices"

// ListComplement returns the fewest prefixes that hold all keys outside p.
func (p Prefix) ListComplement() (complement []Prefix) {
	for ; p.Length > 0; p = p.Parent() {
		complement = append(complement, p.Sibling())
	}
	return complement
}

// IsCoveredBy reports whether each key of p is in one of prefixes.
func (p Prefix) IsCoveredBy(prefixes []Prefix) bool {
	if slices.ContainsFunc(prefixes, func(other Prefix) bool { return other.Covers(p) }) {
		return true
	}
	return slices.ContainsFunc(prefixes, p.Covers) && p.Extend(0, 1).IsCoveredBy(prefixes) && p.Extend(1, 1).IsCoveredBy(prefixes)
}
