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
// limits. New versions get tags, except those whose tags are in unknown.
func buildDelta(claim *certificate.Claim, base, state store.Index, unknown []message.ShortTag) *message.StateDelta {
	delta := &message.StateDelta{Base: getStateTag(base.Digest(claim.Ref.Prefix))}
	var changes []statesync.Entry
	for entry := range state.Diff(base, claim.Ref.Prefix) {
		if changes = append(changes, statesync.Entry{Key: entry.Key, Version: entry.Version}); len(changes) > message.MaxEntryTags+message.MaxStateChanges {
			return nil
		}
	}
	for _, change := range changes {
		tag := computeEntryTag(claim.Root, change)
		previous, _ := base.Lookup(change.Key)
		isNewer := change.Version.Compare(previous.Version) > 0
		if isNewer && len(changes) > maxUntaggedChanges && !slices.Contains(unknown, tag) {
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

// applyDelta returns base with the changes of delta, and the tags that name no entry of sources.
func applyDelta(claim *certificate.Claim, delta *message.StateDelta, base store.Index, sources []store.Index) (state store.Index, unknown []message.ShortTag) {
	changes, unknown := slices.Clone(delta.Changes), slices.Clone(delta.Tags)
	for ; len(unknown) > 0 && len(sources) > 0; sources = sources[1:] {
		for _, entry := range listNewer(sources[0], base, claim.Ref.Prefix, maxUnstoredCount) {
			if position := slices.Index(unknown, computeEntryTag(claim.Root, entry)); position >= 0 {
				changes, unknown = append(changes, entry), slices.Delete(unknown, position, position+1)
			}
		}
	}
	return statesync.ApplyChanges(base, changes), unknown
}
