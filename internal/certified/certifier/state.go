package certifier

import (
	"slices"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/statesync"
	"pollen.example/pollen/internal/store"
)

const (
	maxStates = 24
	// maxStatesPerProposer keeps faulty monitors from displacing the states of the collector.
	maxStatesPerProposer = 6
	// maxUnstoredCount limits the entries of a state that are newer than the local store.
	maxUnstoredCount = 2048
)

// stateHistory holds the recently proposed states of one prefix, in the order of their arrival.
type stateHistory []*proposedState

type proposedState struct {
	root              store.Digest
	index             store.Index
	proposer          identity.ID
	cancelPublication env.Cancel
}

func (h *stateHistory) add(proposer identity.ID, prefix keyspace.Prefix, index store.Index) *proposedState {
	added, keptCount := &proposedState{root: index.Digest(prefix), index: index, proposer: proposer}, 1
	for position, s := range slices.Backward(*h) {
		if s.proposer != proposer {
			continue
		}
		if s.root == added.root || keptCount == maxStatesPerProposer {
			h.remove(position)
		} else {
			keptCount++
		}
	}
	h.truncate(maxStates - 1)
	*h = append(*h, added)
	return added
}

// truncate forgets all but the last count states.
func (h *stateHistory) truncate(count int) {
	for len(*h) > count {
		h.remove(0)
	}
}

func (h *stateHistory) remove(position int) {
	removed := (*h)[position]
	*h = slices.Delete(*h, position, position+1)
	if _, isShared := h.find(removed.root); !isShared {
		removed.cancelPublication()
	}
}

func (h stateHistory) find(root store.Digest) (store.Index, bool) {
	for _, s := range h {
		if s.root == root {
			return s.index, true
		}
	}
	return store.Index{}, false
}

// findTagged returns the state that the first possible one of tags names.
func (h stateHistory) findTagged(tags ...message.ShortTag) (store.Index, bool) {
	for _, tag := range tags {
		for _, s := range slices.Backward(h) {
			if getStateTag(s.root) == tag {
				return s.index, true
			}
		}
	}
	return store.Index{}, false
}

// listTags returns StateVote.Held.
func (h stateHistory) listTags() (tags []message.ShortTag) {
	for _, s := range slices.Backward(h) {
		if tag := getStateTag(s.root); len(tags) < message.MaxHeldStates && !slices.Contains(tags, tag) {
			tags = append(tags, tag)
		}
	}
	return tags
}

// findLast returns the last state of proposer, or else the last one of all, or else the empty one.
func (h stateHistory) findLast(proposer identity.ID) (index store.Index) {
	isOwn := false
	for _, s := range h {
		if !isOwn || s.proposer == proposer {
			index, isOwn = s.index, s.proposer == proposer
		}
	}
	return index
}

// mergeState returns stored, whose memory it shares, with the newer versions of state.
func mergeState(stored, state store.Index, prefix keyspace.Prefix) store.Index {
	return statesync.ApplyChanges(stored, listNewer(state, stored, prefix, maxUnstoredCount))
}

// listNewer returns up to limit entries of prefix that are newer in index than in base.
func listNewer(index, base store.Index, prefix keyspace.Prefix, limit int) (newer []statesync.Entry) {
	for entry := range index.Diff(base, prefix) {
		if held, _ := base.Lookup(entry.Key); entry.Version.Compare(held.Version) > 0 {
			if newer = append(newer, statesync.Entry{Key: entry.Key, Version: entry.Version}); len(newer) == limit {
				break
			}
		}
	}
	return newer
}

// addState adds index to the history of g, and lets other members compare with it.
func (c *Certifier) addState(g *group, proposer identity.ID, index store.Index) {
	added := g.states.add(proposer, g.config.Prefix, index)
	added.cancelPublication = c.Sync.Publish(message.CheckpointRoot{Root: ring.Hash(added.root)}, index, nil)
}
