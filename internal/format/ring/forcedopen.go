package ring

import (
	"slices"

	"pollen.example/pollen/internal/format/identity"
)

// A loader forces a group open if fewer than a quorum of the old members have stored it as their successor. Those may
// return later, and know nothing of its writes. So the loader first appends an entry without ranges to the list, which
// marks its latest reset. See spec/reset_overlap.pml.

// AppendForcedOpen returns the signed list that marks the latest reset of loaderKey.
func (l *ResetList) AppendForcedOpen(networkID [32]byte, rootKey *identity.Key, loaderKey identity.ID) (*ResetList, error) {
	return l.appendEntry(networkID, rootKey, Reset{Number: l.GetLastNumber() + 1, LoaderKey: loaderKey})
}

// IsForcedOpen reports whether the loader of reset number may have forced a group open.
func (l *ResetList) IsForcedOpen(number uint32) bool {
	resets := l.GetResets()
	index := slices.IndexFunc(resets, func(r Reset) bool { return r.Number == number && len(r.Ranges) > 0 })
	if index < 0 {
		return false
	}
	later := resets[index+1:]
	next := slices.IndexFunc(later, func(r Reset) bool { return r.LoaderKey == resets[index].LoaderKey })
	return !resets[index].MarksForcedOpen || next >= 0 && len(later[next].Ranges) == 0
}
