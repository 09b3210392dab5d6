package keyspace

// ListComplement returns the fewest prefixes that hold all keys outside p.
func (p Prefix) ListComplement() (complement []Prefix) {
	for ; p.Length > 0; p = p.Parent() {
		complement = append(complement, p.Sibling())
	}
	return complement
}
