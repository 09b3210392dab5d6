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
	// maxTagSources is the number of proposers in whose last states a member looks for tagged entries.
	maxTagSources = 3
	// maxCheckpointCandidates is the number of earlier states of the store that a member compares with a root.
	maxCheckpointCandidates = 6
	// comparisonsPerHolder is the expected number of members that compare with one holder of a state in a period.
	comparisonsPerHolder = 2
	// holderDelay lets the proposal reach a holder before the comparison does.
	holderDelay = 150 * time.Millisecond
	// firstRetryDelay and maxRetryDelay space the comparisons of a member for which they fail.
	firstRetryDelay = 500 * time.Millisecond
	maxRetryDelay   = 4 * time.Second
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

// reconstructLocally adds the state of proposal to the history of g, if the member can derive it. Otherwise
// it returns the vote that asks for a better delta, or nil if none would help.
func (c *Certifier) reconstructLocally(g *group, collector identity.ID, proposal *message.StateProposal) (repairRequest *message.StateVote, isHeld bool) {
	claim, stored := &proposal.Claim, c.Store.Snapshot()
	if certified, found := g.states.findTagged(proposal.CertifiedTag); found {
		c.addState(g, collector, certified)
	}
	known, _ := g.states.find(claim.Root)
	candidates := []store.Index{stored, known}
	if delta := proposal.Delta; delta != nil {
		base, hasBase := g.states.findTagged(delta.Base)
		if !hasBase {
			base = stored
		}
		state, unknown := applyDelta(claim, delta, base, append([]store.Index{stored}, g.states.listLast(maxTagSources)...))
		candidates = append(candidates, state)
		if hasBase {
			// Without unknown tags, only a faulty delta misses the root, and that is not worth a comparison.
			repairRequest = &message.StateVote{LacksState: true, Unknown: unknown}
		} else if !hasBase && len(g.states) > 0 {
			repairRequest = &message.StateVote{LacksState: true, Held: g.states.listTags()}
		}
	}
	for _, p := range c.checkpoints[max(0, len(c.checkpoints)-maxCheckpointCandidates):] {
		candidates = append(candidates, p.index)
	}
	for _, state := range candidates {
		if state.Digest(g.config.Prefix) == claim.Root {
			c.admitState(g, collector, state)
			return nil, true
		}
	}
	return repairRequest, false
}

// awaitComparison runs onDone, possibly at once, when the history of g holds the state of proposal or
// the attempt has failed. It does not run for a proposal that a later one supersedes meanwhile.
func (c *Certifier) awaitComparison(g *group, collector identity.ID, proposal *message.StateProposal, onDone func()) {
	waiting := g.comparisons.waiting[collector]
	if len(waiting) == 0 && !c.startComparison(g, collector, proposal) {
		onDone()
		return
	}
	g.comparisons.waiting[collector] = append(waiting[:min(len(waiting), maxWaitingProposals-1)], waitingProposal{proposal, onDone})
}

// admitState adds state to the history, unless too many of its entries may be invented.
func (c *Certifier) admitState(g *group, collector identity.ID, state store.Index) {
	proposedCount, _ := state.Usage(g.config.Prefix)
	if storedCount, _ := c.Store.Usage(g.config.Prefix); proposedCount <= storedCount+maxUnstoredCount {
		c.addState(g, collector, state)
	}
	if g.early != nil {
		c.serveCertificate(g, g.early)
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
	if len(holders) == 0 {
		// The member is the collector, and no longer holds the state that it has proposed.
		return false
	}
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
	base := mergeState(c.Store.Snapshot(), g.states.findLast(collector), prefix)
	c.Sync.Compare(statesync.Comparison{
		Source: source, Prefix: prefix, Base: base, Root: new(ring.Hash(proposal.Claim.Root)),
		MaxNewerCount: maxUnstoredCount, FailureCount: 1 + min(s.failureCount, 2),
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
