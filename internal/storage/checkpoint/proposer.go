package checkpoint

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/fanout"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/storage/store"
)

const (
	// proposerInterval separates the first merges of two proposers. It covers a merge with some hundred differences.
	proposerInterval = 4 * stepDelay
	// minProposalInterval is the least time between two merges of one proposer. The time grows with the
	// age of the freeze, so that a merge of any size ends in time at last.
	minProposalInterval = 2 * callTimeout
)

// proposer merges the frozen states and proposes the result, until the local peer has stored a checkpoint.
type proposer struct {
	handoff      *handoff
	signer       *signer
	startDelay   time.Duration
	attemptCount int
	hasYielded   bool
	// cancels holds the running timer, merge or calls.
	cancels []env.Cancel
}

// computeStartDelay returns the time from the freeze to the first merge of the member with rank. In an urgent handoff the
// gaps start small and grow, because each further proposer makes it likelier that the group is slow and not faulty.
func computeStartDelay(rank int, isUrgent bool) time.Duration {
	if isUrgent {
		return stepDelay + stepDelay*time.Duration(rank*(rank+8))/8
	}
	return stepDelay + proposerInterval*time.Duration(rank)
}

func startProposer(g *signer) *proposer {
	p := &proposer{handoff: g.handoff, signer: g, startDelay: computeStartDelay(slices.Index(g.ranking, g.slot), g.handoff.isUrgent())}
	p.scheduleMerge(p.startDelay)
	return p
}

// skipFirstStep stops waiting for a checkpoint of the members' own roots.
func (p *proposer) skipFirstStep() {
	if p.attemptCount == 0 && !p.hasYielded {
		p.stop()
		p.scheduleMerge(max(p.startDelay-stepDelay-p.signer.getAge(), 0))
	}
}

// scheduleMerge extends each stepDelay of delay for the load, so that the proposers keep their distance.
func (p *proposer) scheduleMerge(delay time.Duration) {
	wait := 2 * overload.Reply * overload.Wait(delay/stepDelay)
	p.cancels = append(p.cancels, p.handoff.startFallbackTimer(delay, wait, p.startMerge))
}

// computeYieldDelay returns the time for which the member leaves its first merge to the next proposers. A merge costs about 2,000
// datagrams, which stall an overloaded processor, and it fails while the store is incomplete.
func (p *proposer) computeYieldDelay() time.Duration {
	h := p.handoff
	switch {
	case p.hasYielded:
		return 0
	case h.sync.IsCopying(h.predecessor.Prefix):
		return 2 * minProposalInterval
	case fanout.ComputeOwnExcessLevel(h.env, h.transport, h.predecessor) >= 0.5 && !h.isUrgent():
		return minProposalInterval
	}
	return 0
}

func (p *proposer) startMerge() {
	h, age := p.handoff, p.signer.getAge()
	if h.stored != nil {
		p.stop()
		return
	}
	// A merge that has not ended starts again too, with a higher limit and with sources that have pruned.
	p.stop()
	if remaining := p.signer.mergeDueAt - h.env.Now(); remaining > 0 && !h.isUrgent() {
		p.cancels = append(p.cancels, h.startFallbackTimer(remaining, 0, p.startMerge))
		return
	}
	if delay := p.computeYieldDelay(); delay > 0 {
		p.hasYielded = true
		p.scheduleMerge(delay)
		return
	}
	p.scheduleMerge(minProposalInterval + 2*age)
	h.log("checkpoint merge started")
	p.attemptCount++
	base := h.sync.Store.Snapshot()
	differences := make([][]statesync.Entry, h.predecessor.Size())
	p.cancels = append(p.cancels, h.sync.Merge(statesync.Merge{
		Sources: h.predecessor, BuildScope: func() statesync.Scope { return h.scope }, Prefix: h.predecessor.Prefix,
		// Colluders may count as sources and then not sign. Later merges wait longer for more sources.
		Threshold: h.predecessor.Quorum(), SpareCount: h.predecessor.FaultLimit()/2 + 2*int(age/stepDelay),
		Grace: min(stepDelay+age/8, callTimeout), Age: age, MaxRecordCount: p.signer.computeMissingLimit(),
		// Signers refuse a root that a sketch has left incomplete, so later merges are exact.
		IsApproximate: p.attemptCount == 1,
		OnCompared: func(slot int, difference statesync.Difference) {
			if len(difference.Changes) <= message.MaxSymbolCount {
				differences[slot] = difference.Changes
			}
		},
	}, func() {
		merged := h.sync.Store.Snapshot()
		propose := func() {
			p.propose(merged, buildHints(merged, statesync.ListChanges(merged, base, h.predecessor.Prefix), differences))
		}
		if h.selectCheckpoint() == nil {
			propose()
		} else {
			// A checkpoint has come during the merge, and all members are fetching its records.
			p.cancels = append(p.cancels, h.startFallbackTimer(0, 0, propose))
		}
	}))
}

// buildHints returns the entries of merged that the proposer lacked, and those that most sources lack.
// Every member receives them, so a member that lacks rarer ones finds those by a comparison.
func buildHints(merged store.Index, own []statesync.Entry, differences [][]statesync.Entry) (hints []statesync.Entry) {
	lackingCounts := map[keyspace.Key]int{}
	countLacking := func(heldEntries []statesync.Entry, weight int) {
		for _, held := range heldEntries {
			if entry, _ := merged.Lookup(held.Key); entry.Version.Compare(held.Version) > 0 {
				lackingCounts[held.Key] += weight
				if lackingCounts[held.Key] == weight {
					hints = append(hints, statesync.Entry{Key: held.Key, Version: entry.Version})
				}
			}
		}
	}
	countLacking(own, len(differences)/2)
	for _, difference := range differences {
		countLacking(difference, 1)
	}
	hints = slices.DeleteFunc(hints, func(hint statesync.Entry) bool { return lackingCounts[hint.Key] <= len(differences)/16 })
	slices.SortStableFunc(hints, func(a, b statesync.Entry) int { return cmp.Compare(lackingCounts[b.Key], lackingCounts[a.Key]) })
	return hints[:min(len(hints), message.MaxHintCount)]
}

func (p *proposer) propose(index store.Index, hints []statesync.Entry) {
	h, g := p.handoff, p.signer
	if h.stored != nil {
		return
	}
	h.log("checkpoint proposed", "hint_count", len(hints))
	name := message.CheckpointRoot{Scope: h.scope, Root: h.publishRoot(index, hints, h.predecessor.Contact(g.slot)).digest}
	// The collectors come first, and pass the hints on.
	for rank, slot := range g.ranking {
		m := &message.CheckpointProposal{CheckpointRoot: name, HintCount: uint16(len(hints))}
		if rank < len(g.collector.slots) {
			m.Hints = hints
		}
		p.cancels = append(p.cancels, rpc.Call(h.transport, h.predecessor.Contact(slot), m, rpc.CallOptions{Timeout: callTimeout},
			func(signature *message.CheckpointSignature, err error) {
				if err == nil {
					g.collector.addSignature(slot, signature)
				}
			}))
	}
}

func (p *proposer) stop() {
	for _, cancel := range p.cancels {
		cancel()
	}
	p.cancels = nil
}
