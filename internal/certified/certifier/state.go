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
	maxStates = 12
	// maxStatesPerProposer keeps faulty monitors from displacing the states of the collector.
	maxStatesPerProposer = 3
	// maxUnstoredCount limits the entries of a state that are newer than the local store.
	maxUnstoredCount = 512
)

// stateHistory holds the recently proposed states of one prefix, in the order of their arrival.
type stateHistory []*proposedState

type proposedState struct {
	root     store.Digest
	index    store.Index
	proposer identity.ID
	// cancelPublication is set if the local peer has proposed the state.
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
	(*h)[position].cancelPublication.Stop()
	*h = slices.Delete(*h, position, position+1)
}

func (h stateHistory) find(root store.Digest) (store.Index, bool) {
	for _, s := range h {
		if s.root == root {
			return s.index, true
		}
	}
	return store.Index{}, false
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

// reconstructState runs onDone, possibly at once, when the history of g holds the state of proposal or
// the attempt has failed. While a comparison runs, only the collector's last proposal waits for it.
func (c *Certifier) reconstructState(g *group, collector ring.Contact, proposal *message.StateProposal, onDone func()) {
	prefix := g.config.Prefix
	if collector.ID == c.Key.ID() || c.reconstructLocally(g, collector.ID, proposal) {
		onDone()
		return
	}
	if _, isComparing := g.afterComparison[collector.ID]; isComparing {
		g.afterComparison[collector.ID] = func() { c.reconstructState(g, collector, proposal, onDone) }
		return
	}
	g.afterComparison[collector.ID] = onDone
	base := statesync.ApplyChanges(mergeState(c.Store.Snapshot(), g.states.findLast(collector.ID), prefix), proposal.Changes)
	c.Sync.Compare(statesync.Comparison{
		Source: collector, Prefix: prefix, Base: base, Root: new(ring.Hash(proposal.Claim.Root)), MaxNewerCount: maxUnstoredCount, FailureCount: 2,
	}, func(difference statesync.Difference, err error) {
		if err == nil {
			c.admitState(g, collector.ID, statesync.ApplyChanges(base, difference.Changes))
		}
		resume := g.afterComparison[collector.ID]
		delete(g.afterComparison, collector.ID)
		resume()
	})
}

// reconstructLocally reports whether the changes of proposal turn some local index into its state.
func (c *Certifier) reconstructLocally(g *group, proposer identity.ID, proposal *message.StateProposal) bool {
	var bases []store.Index
	for _, s := range slices.Backward(g.states) {
		bases = append(bases, s.index)
	}
	bases = append(bases, c.Store.Snapshot())
	for _, p := range c.checkpoints[max(0, len(c.checkpoints)-maxStates):] {
		bases = append(bases, p.index)
	}
	for _, base := range bases {
		if state := statesync.ApplyChanges(base, proposal.Changes); state.Digest(g.config.Prefix) == proposal.Claim.Root {
			c.admitState(g, proposer, state)
			return true
		}
	}
	return false
}

// admitState adds state to the history, unless too many of its entries may be invented.
func (c *Certifier) admitState(g *group, proposer identity.ID, state store.Index) {
	if len(listNewer(state, c.Store.Snapshot(), g.config.Prefix, maxUnstoredCount+1)) <= maxUnstoredCount {
		g.states.add(proposer, g.config.Prefix, state)
	}
}
