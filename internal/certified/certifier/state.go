package certifier

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/statesync"
	"pollen.example/pollen/internal/store"
)

const (
	maxStates = 64
	// stateRetention exceeds the duration of a comparison. Its source must keep the state that long, and the
	// collector needs it as the base of the next delta. Each proposer's last minStatesPerProposer stay longer.
	stateRetention       = 30 * time.Second
	minStatesPerProposer = 3
	// maxUnstoredCount limits the entries of a state that are newer than the local store.
	maxUnstoredCount = 2048
)

// stateHistory holds the recently proposed states of one prefix, in the order of their arrival.
type stateHistory []*proposedState

type proposedState struct {
	root              store.Digest
	index             store.Index
	proposer          identity.ID
	addedAt           time.Duration
	cancelPublication env.Cancel
}

func (h *stateHistory) add(proposer identity.ID, prefix keyspace.Prefix, index store.Index, now time.Duration) *proposedState {
	added, keptCount := &proposedState{root: index.Digest(prefix), index: index, proposer: proposer, addedAt: now}, 1
	for position, s := range slices.Backward(*h) {
		if s.proposer != proposer {
			continue
		}
		if s.root == added.root || keptCount >= minStatesPerProposer && now-s.addedAt > stateRetention {
			h.remove(position)
		} else {
			keptCount++
		}
	}
	if len(*h) == maxStates {
		h.remove(h.findSurplus())
	}
	*h = append(*h, added)
	return added
}

// findSurplus returns the position of the oldest state of the proposer with the most states, so that faulty
// monitors cannot displace those of the collector.
func (h stateHistory) findSurplus() (surplus int) {
	counts := map[identity.ID]int{}
	for _, s := range h {
		counts[s.proposer]++
	}
	for position, s := range h {
		if counts[s.proposer] > counts[h[surplus].proposer] {
			surplus = position
		}
	}
	return surplus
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

// listLast returns the last states of up to count proposers, the newest first.
func (h stateHistory) listLast(count int) (states []store.Index) {
	var proposers []identity.ID
	for _, s := range slices.Backward(h) {
		if len(states) < count && !slices.Contains(proposers, s.proposer) {
			proposers, states = append(proposers, s.proposer), append(states, s.index)
		}
	}
	return states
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

// hasNewerEntries reports whether at least minCount entries of index under prefix are newer than in base.
func hasNewerEntries(index, base store.Index, prefix keyspace.Prefix, minCount int) bool {
	return len(listNewer(index, base, prefix, minCount)) == minCount
}

// addState adds index to the history of g, and lets other members compare with it.
func (c *Certifier) addState(g *group, proposer identity.ID, index store.Index) {
	added := g.states.add(proposer, g.config.Prefix, index, c.Env.Now())
	added.cancelPublication = c.Sync.Publish(message.CheckpointRoot{Root: ring.Hash(added.root)}, index, nil)
}
