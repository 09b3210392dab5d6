package ring

import (
	"slices"

	"pollen.example/pollen/internal/format/keyspace"
)

// Part is a prefix with the newest known configuration that covers it, or nil.
type Part struct {
	Prefix keyspace.Prefix
	Config *Config
}

// PartitionByNewest returns, in key order, the fewest parts of whole in each of which one of configs is the newest.
func PartitionByNewest(whole keyspace.Prefix, configs []*Config) []Part {
	configs = slices.DeleteFunc(slices.Clone(configs), func(c *Config) bool { return !c.Prefix.Overlaps(whole) })
	if len(configs) == 0 {
		return []Part{{Prefix: whole}}
	}
	newest := slices.MaxFunc(configs, func(a, b *Config) int { return a.Compare(b.Ref) })
	if newest.Prefix.Covers(whole) {
		return []Part{{whole, newest}}
	}
	return append(PartitionByNewest(whole.Extend(0, 1), configs), PartitionByNewest(whole.Extend(1, 1), configs)...)
}
