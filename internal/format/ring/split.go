package ring

import (
	"math/bits"

	"pollen.example/pollen/internal/format/keyspace"
)

// GetSplitEpoch returns the entry of Config.SplitEpochs for a split into r. It includes the ResetNumber, because a reset
// can restart the epochs.
func (r Ref) GetSplitEpoch() uint64 { return uint64(r.ResetNumber())<<resetNumberShift | r.Epoch }

// WasSplitAfter reports whether the split that separates c from the range before it came after previous, which is a
// configuration of that range. A merge has then replaced previous, and has discarded the Order of its arbiter.
func (c *Config) WasSplitAfter(previous Ref) bool {
	laterSplitCount := bits.TrailingZeros64(c.Prefix.Bits >> (keyspace.MaxPrefixLength - c.Prefix.Length))
	index := len(c.SplitEpochs) - 1 - laterSplitCount
	return index >= 0 && previous.GetSplitEpoch() < c.SplitEpochs[index]
}

// HasEndedMerge reports whether a reset has given the sibling of config a later era, in which the two cannot merge.
func (l *ResetList) HasEndedMerge(config *Config) bool {
	return l.GetEra(config.Prefix.Sibling()) > config.Era
}
