package checkpoint

import (
	"slices"
	"sync"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/storage/store"
)

// A colluding proposer can put its own records into a root. A member therefore signs a root only if
// it lacks at most minMissingLimit of its entries, and missingLimitRate more for each second since
// its freeze, so that honest differences of any size pass in the end.
const (
	minMissingLimit  = 256
	missingLimitRate = 128
)

// durationPerHint is the time that a collector needs to send one hint to its share, with half of its upload.
const durationPerHint = 8 * time.Millisecond

// maxAwaitedProposers limits the time for which colluding proposers can postpone the honest ones.
const maxAwaitedProposers = 2

// signer is the role of a frozen member.
type signer struct {
	handoff *handoff
	slot    int
	// frozen holds every version that the member has acknowledged or taken over. It dates from when
	// the member entered sourceState.
	frozen      store.Index
	sourceState uint8
	frozenAt    time.Duration
	ranking     []int
	collector   *collector
	mayDiscard  func(keyspace.Key) bool
	// proposals holds the latest proposal of each slot.
	proposals []proposal
	// mergeDueAt keeps the distance between the proposers that a proposal has postponed, which would otherwise start together.
	mergeDueAt time.Duration
	// awaited are the members whose proposals have postponed the fallbacks.
	awaited                          ring.Slots
	cancelOwnRoot, cancelPublication env.Cancel
}

type proposal struct {
	root       ring.Hash
	receivedAt time.Duration
	// hintDuration is about the time in which the collectors pass the hints on.
	hintDuration time.Duration
	onIndex      indexHandler
	// reply is nil until the member has obtained the index.
	reply  message.Message
	cancel env.Cancel
}

// Offer signs, collects and proposes checkpoints until it is cancelled. The local peer must be a
// member of predecessor, and durably frozen for successor. mayDiscard reports whether no later
// configuration relies on the local record of a key.
func (s *Service) Offer(predecessor, successor *ring.Config, mayDiscard func(keyspace.Key) bool) env.Cancel {
	h, release := s.acquireHandoff(predecessor, successor)
	g := &signer{
		handoff: h, slot: predecessor.FindSlot(h.transport.Self()), frozenAt: h.env.Now(), mayDiscard: mayDiscard,
		ranking: RankMembers(predecessor, successor), proposals: make([]proposal, predecessor.Size()),
	}
	g.collector, h.signer = newCollector(h, g.ranking), g
	proposer, pruner := startProposer(g), startPruner(g)
	g.collector.onDisagreement = proposer.skipFirstStep
	g.cancelOwnRoot = h.env.After(0, func() {
		g.signOwnRoot(0)
		for slot, member := range predecessor.Members {
			if early, exists := s.earlySignatures.Get(earlySignatureKey{h.scope, member.ID}); exists {
				g.collector.addSignature(slot, early)
			}
		}
	})
	return sync.OnceFunc(func() {
		for _, pending := range g.proposals {
			pending.cancel.Stop()
		}
		h.signer = nil
		g.cancelOwnRoot()
		proposer.stop()
		pruner.stop()
		g.cancelPublication.Stop()
		release()
	})
}

func (g *signer) getAge() time.Duration { return g.handoff.env.Now() - g.frozenAt }

// updateFrozenState takes a new snapshot if the member has caught up since the last one, and reports
// whether the member vouches for it now.
func (g *signer) updateFrozenState() bool {
	h := g.handoff
	sourceState := h.sync.GetSourceState(nil, h.scope, h.predecessor.Prefix)
	if sourceState != g.sourceState {
		g.sourceState = sourceState
		g.setFrozenState(h.sync.Store.Snapshot())
	}
	return sourceState == statesync.SourceRunning ||
		sourceState == statesync.SourceRestarted && g.getAge() >= overload.ExtendTimeout(h.transport, h.options.RestartDelay, overload.Fallback)
}

// setFrozenState also makes index what proposers merge, so that the records that a failed proposer
// has fetched are no burden to the next one.
func (g *signer) setFrozenState(index store.Index) {
	g.frozen, g.cancelPublication = index, g.handoff.sync.Publish(message.CheckpointRoot{Scope: g.handoff.scope}, index, nil)
}

// discardKeys removes keys that were never saved in the predecessor's eras. The store keeps those of
// an earlier era, because it may hold the last copy of a write that was saved before a reset.
func (g *signer) discardKeys(keys []keyspace.Key) {
	for _, key := range keys {
		entry, _ := g.frozen.Lookup(key)
		isValidEra := entry.Version.Era() >= g.handoff.predecessor.GetMinEra()
		g.setFrozenState(g.frozen.Without(key))
		if isValidEra && g.mayDiscard(key) {
			g.handoff.sync.Store.Discard(key)
		}
	}
}

// computeMissingLimit returns the number of entries that a root may have beyond the local store.
func (g *signer) computeMissingLimit() int {
	return minMissingLimit + int(g.getAge().Seconds()*missingLimitRate)
}

func (g *signer) signOwnRoot(failureCount int) {
	if g.updateFrozenState() {
		g.sign(g.frozen)
	} else {
		g.cancelOwnRoot = g.handoff.sync.StartRetryTimer(failureCount, func() { g.signOwnRoot(failureCount + 1) })
	}
}

// sign sends the collectors a signature on the root of index, and returns it. It returns a refusal unless
// index covers the frozen state.
func (g *signer) sign(index store.Index) message.Message {
	h := g.handoff
	if !g.updateFrozenState() || !g.isCoveredBy(index) {
		return &message.Ack{}
	}
	digest := h.publishRoot(index, nil, h.predecessor.Contact(g.slot)).digest
	statement := ring.SignStatement(h.options.Key, h.predecessorHash, g.slot, BuildClaim(h.successorHash, digest))
	signature := &message.CheckpointSignature{CheckpointRoot: message.CheckpointRoot{Scope: h.scope, Root: digest}, Signature: statement.Signature}
	for _, slot := range g.collector.slots {
		h.transport.Send(h.predecessor.Contact(slot), signature)
	}
	return signature
}

func (g *signer) isCoveredBy(index store.Index) bool {
	for entry := range g.frozen.Diff(index, g.handoff.predecessor.Prefix) {
		if !index.Covers(entry) && !g.handoff.sync.Store.IsObsolete(entry.Version) {
			return false
		}
	}
	return true
}

func (g *signer) handleProposal(proposer int, m *message.CheckpointProposal, reply func(message.Message)) {
	h, latest := g.handoff, &g.proposals[proposer]
	// The member may have frozen later than the proposer, and may have fewer suspects.
	rank := slices.Index(g.ranking, proposer)
	isDue := min(computeStartDelay(rank, true), computeStartDelay(rank, false)) <= g.getAge()+2*stepDelay
	isRecent := env.IsRecent(latest.receivedAt, h.env.Now(), callTimeout)
	switch {
	case !isDue || isRecent && latest.root != m.Root:
		reply(&message.Ack{})
	case latest.root != m.Root || !isRecent && latest.reply != nil:
		latest.cancel.Stop()
		hintDuration := time.Duration(m.HintCount) * durationPerHint
		if !g.awaited.Has(proposer) && g.awaited.Count() < maxAwaitedProposers {
			g.awaited = g.awaited.With(proposer)
			h.postponeFallbacks(min(stepDelay+5*hintDuration/2, callTimeout))
			if distance := slices.Index(g.ranking, g.slot) - rank; distance > 1 && !h.isUrgent() {
				g.mergeDueAt = h.fallbackAt + time.Duration(distance-1)*proposerInterval
			}
		}
		*latest = proposal{root: m.Root, receivedAt: h.env.Now(), hintDuration: hintDuration}
		latest.onIndex = func(index store.Index, hints []statesync.Entry, source ring.Contact) {
			latest.cancel.Stop()
			// Other members fetch the index from their collector, even if that cannot sign it.
			h.publishRoot(index, hints, source)
			latest.reply = g.sign(index)
			if _, isSigned := latest.reply.(*message.CheckpointSignature); isSigned {
				h.signedProposal = &index
			}
			reply(latest.reply)
		}
		g.resolveProposal(proposer, m)
	case latest.reply != nil:
		reply(latest.reply)
	}
}

// resolveProposal obtains the index of the proposed root.
func (g *signer) resolveProposal(proposer int, m *message.CheckpointProposal) {
	h, own := g.handoff, &g.proposals[proposer]
	current := h.sync.Store.Snapshot()
	missing := statesync.ListNewer(m.Hints, current)
	hinted := statesync.MergeEntries(current, missing)
	switch r := h.findRoot(m.Root); {
	case r != nil && r.cancelPublication != nil:
		g.deliverIndex(m.Root, r.index, nil, h.predecessor.Contact(proposer))
	case len(missing) <= g.computeMissingLimit() && ring.Hash(hinted.Digest(h.predecessor.Prefix)) == m.Root:
		g.deliverIndex(m.Root, hinted, m.Hints, h.predecessor.Contact(proposer))
	case slices.ContainsFunc(g.proposals, func(other proposal) bool { return other.root == m.Root && other.cancel != nil }):
		// The fetch for another proposer of this root may still succeed.
		own.cancel = h.env.After(own.hintDuration, func() { g.fetchProposal(proposer) })
	default:
		g.fetchProposal(proposer)
	}
}

func (g *signer) deliverIndex(digest ring.Hash, index store.Index, hints []statesync.Entry, source ring.Contact) {
	for _, waiting := range g.proposals {
		if waiting.root == digest && waiting.onIndex != nil && waiting.reply == nil {
			waiting.onIndex(index, hints, source)
		}
	}
}

// fetchProposal asks collectors for the index, because the proposer's upload limit would delay it by
// seconds if it served every member. A collector asks the proposer first. A large index keeps all of them
// busy, and then spreads from member to member.
func (g *signer) fetchProposal(proposer int) {
	h, own := g.handoff, &g.proposals[proposer]
	digest, first, second := own.root, g.collector.findCollector(g.slot), g.collector.findCollector(g.slot+1)
	sources, picker := []int{first, second, first, proposer}, h.sync.NewPicker(h.predecessor)
	if slices.Contains(g.collector.slots, g.slot) {
		sources[0] = proposer
	}
	own.cancel = h.startDownload(&download{
		digest: digest, getMaxNewerCount: g.computeMissingLimit, firstDelay: stepDelay/2 + own.hintDuration,
		chooseSource: func(attemptIndex int) ring.Contact {
			if index := attemptIndex % (3 * len(sources)); index < len(sources) {
				return h.predecessor.Contact(sources[index])
			}
			return h.predecessor.Contact(picker.PickSlot(0))
		},
		onIndex: func(index store.Index, hints []statesync.Entry, source ring.Contact) {
			g.deliverIndex(digest, index, hints, source)
		},
		// An honest proposer repeats its proposal.
		onFailure: func() { *own = proposal{} },
	})
}
