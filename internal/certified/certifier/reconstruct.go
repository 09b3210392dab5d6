package certifier

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/statesync"
	"pollen.example/pollen/internal/store"
)

const (
	// maxWaitingProposals is the number of one collector's proposals that can wait for a comparison.
	maxWaitingProposals = 16
	// comparisonsPerHolder is the expected number of members that compare with one holder of a state in a period.
	comparisonsPerHolder = 2
	// holderDelay lets the proposal reach a holder before the comparison does.
	holderDelay = 150 * time.Millisecond
	// firstRetryDelay and maxRetryDelay space the comparisons of a member for which they fail.
	firstRetryDelay = 500 * time.Millisecond
	maxRetryDelay   = time.Minute
)

// comparisonState concerns the proposals whose states a member cannot derive from the ones that it holds.
type comparisonState struct {
	// waiting holds each collector's proposals, from that of the running comparison on.
	waiting          map[identity.ID][]waitingProposal
	drawnAt, retryAt time.Duration
	failureCount     int
}

type waitingProposal struct {
	proposal *message.StateProposal
	onDone   func()
}

// reconstructState runs onDone, possibly at once, when the history of g holds the state of proposal or
// the attempt has failed. It does not run for a proposal that a later one supersedes meanwhile.
func (c *Certifier) reconstructState(g *group, collector identity.ID, proposal *message.StateProposal, onDone func()) {
	waiting := g.comparisons.waiting[collector]
	if collector == c.Key.ID() || c.reconstructLocally(g, collector, proposal) || len(waiting) == 0 && !c.startComparison(g, collector, proposal) {
		onDone()
		return
	}
	g.comparisons.waiting[collector] = append(waiting[:min(len(waiting), maxWaitingProposals-1)], waitingProposal{proposal, onDone})
}

// reconstructLocally reports whether the changes of proposal turn some local index into its state.
func (c *Certifier) reconstructLocally(g *group, collector identity.ID, proposal *message.StateProposal) bool {
	bases := []store.Index{g.states.findLast(collector)}
	if position := slices.IndexFunc(g.states, func(s *proposedState) bool { return [4]byte(s.root[:]) == proposal.CertifiedTag }); position >= 0 {
		c.addState(g, collector, g.states[position].index)
	}
	for _, s := range slices.Backward(g.states) {
		bases = append(bases, s.index)
	}
	bases = append(bases, c.Store.Snapshot())
	for _, p := range c.checkpoints[max(0, len(c.checkpoints)-maxStatesPerProposer):] {
		bases = append(bases, p.index)
	}
	for _, base := range bases {
		if state := statesync.ApplyChanges(base, proposal.Changes); state.Digest(g.config.Prefix) == proposal.Claim.Root {
			c.admitState(g, collector, state)
			return true
		}
	}
	return false
}

// admitState adds state to the history, unless too many of its entries may be invented.
func (c *Certifier) admitState(g *group, collector identity.ID, state store.Index) {
	proposedCount, _ := state.Usage(g.config.Prefix)
	if storedCount, _ := c.Store.Usage(g.config.Prefix); proposedCount <= storedCount+maxUnstoredCount {
		c.addState(g, collector, state)
	}
}

// startComparison reports whether the member compares its index with a holder of the proposed state. If
// many lack that state, only a random few do so at first, or all their comparisons would time out together.
func (c *Certifier) startComparison(g *group, collector identity.ID, proposal *message.StateProposal) bool {
	s, now, config := &g.comparisons, c.Env.Now(), c.findConfig(proposal.Claim.Ref)
	if config == nil || now < s.retryAt {
		return false
	}
	holders := slices.Collect((proposal.Holders & config.AllSlots()).With(config.FindSlot(collector)).Without(config.FindSlot(c.Key.ID())).All())
	if lackingCount, capacity := config.Size()-len(holders), comparisonsPerHolder*(1+len(holders)); lackingCount > capacity {
		if env.IsRecent(s.drawnAt, now, c.getPeriod(config)/2) {
			return false
		}
		if s.drawnAt = now; c.Env.Random().IntN(lackingCount) >= capacity {
			return false
		}
	}
	source := config.Contact(holders[c.Env.Random().IntN(len(holders))])
	c.Env.After(holderDelay, func() { c.compareState(g, collector, source, proposal) })
	return true
}

func (c *Certifier) compareState(g *group, collector identity.ID, source ring.Contact, proposal *message.StateProposal) {
	s, prefix := &g.comparisons, g.config.Prefix
	base := statesync.ApplyChanges(mergeState(c.Store.Snapshot(), g.states.findLast(collector), prefix), proposal.Changes)
	c.Sync.Compare(statesync.Comparison{
		Source: source, Prefix: prefix, Base: base, Root: new(ring.Hash(proposal.Claim.Root)),
		MaxNewerCount: maxUnstoredCount, FailureCount: 1 + min(s.failureCount, 1),
	}, func(difference statesync.Difference, err error) {
		if err == nil {
			c.admitState(g, collector, statesync.ApplyChanges(base, difference.Changes))
		}
		if _, found := g.states.find(proposal.Claim.Root); found {
			s.failureCount = 0
		} else {
			s.retryAt = c.Env.Now() + ratelimit.ComputeBackoff(firstRetryDelay, maxRetryDelay, s.failureCount)
			s.failureCount++
		}
		waiting := s.waiting[collector]
		delete(s.waiting, collector)
		for _, later := range waiting[1:] {
			c.reconstructLocally(g, collector, later.proposal)
		}
		waiting[len(waiting)-1].onDone()
	})
}
