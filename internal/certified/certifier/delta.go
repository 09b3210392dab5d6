package certifier

import (
	"crypto/sha256"
	"slices"

	"pollen.example/pollen/internal/certified/certificate"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/statesync"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/wire"
)

// maxUntaggedChanges is the number of changes that are faster to send whole than to repeat for the
// members that lack them.
const maxUntaggedChanges = 32

func getStateTag(root store.Digest) message.ShortTag { return message.ShortTag(root[:]) }

// computeEntryTag is salted with the proposed root, so that writers cannot prepare collisions.
func computeEntryTag(root store.Digest, entry statesync.Entry) message.ShortTag {
	hash := sha256.Sum256(wire.Append(root[:], &entry))
	return message.ShortTag(hash[:])
}

// buildDelta returns the delta from base to state, which has the root of claim, or nil if it exceeds the
// limits. Entries of stored get tags, except those whose tags are in unknown.
func buildDelta(claim *certificate.Claim, base, state, stored store.Index, unknown []message.ShortTag) *message.StateDelta {
	delta := &message.StateDelta{Base: getStateTag(base.Digest(claim.Ref.Prefix))}
	changes := statesync.ListChanges(base, state, claim.Ref.Prefix)
	for _, change := range changes {
		tag := computeEntryTag(claim.Root, change)
		held, _ := stored.Lookup(change.Key)
		previous, _ := base.Lookup(change.Key)
		isStoredWrite := held.Version == change.Version && change.Version.Compare(previous.Version) > 0
		if isStoredWrite && len(changes) > maxUntaggedChanges && !slices.Contains(unknown, tag) {
			delta.Tags = append(delta.Tags, tag)
		} else {
			delta.Changes = append(delta.Changes, change)
		}
		if len(delta.Tags) > message.MaxEntryTags || len(delta.Changes) > message.MaxStateChanges {
			return nil
		}
	}
	return delta
}

// applyDelta returns base with the changes of delta, and the tags that name no entry of stored.
func applyDelta(claim *certificate.Claim, delta *message.StateDelta, base, stored store.Index) (state store.Index, unknown []message.ShortTag) {
	changes, candidates := slices.Clone(delta.Changes), map[message.ShortTag]statesync.Entry{}
	if len(delta.Tags) > 0 {
		for _, entry := range listNewer(stored, base, claim.Ref.Prefix, maxUnstoredCount) {
			candidates[computeEntryTag(claim.Root, entry)] = entry
		}
	}
	for _, tag := range delta.Tags {
		if entry, found := candidates[tag]; found {
			changes = append(changes, entry)
		} else {
			unknown = append(unknown, tag)
		}
	}
	return statesync.ApplyChanges(base, changes), unknown
}
