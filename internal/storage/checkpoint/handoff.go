package checkpoint

import (
	"crypto/sha256"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/storage/store"
)

const (
	// stepDelay is the time within which a step of a handoff normally ends.
	stepDelay = 600 * time.Millisecond
	// callTimeout is the deadline of a proposal, and the least time between two of one proposer.
	callTimeout = 4 * time.Second
	// maxRootCount is the number of roots from which a new one displaces one without a checkpoint.
	maxRootCount = ring.MaxGroupSize
)

// handoff is what the local peer knows about one handoff, on either side of it.
type handoff struct {
	options                        Options
	env                            env.Env
	transport                      rpc.Transport
	sync                           *statesync.Service
	scope                          message.Scope
	predecessor, successor         *ring.Config
	predecessorHash, successorHash ring.Hash
	referenceCount                 int

	// roots are those that the peer has signed or that have a checkpoint. stored is the first of the
	// latter whose records are all in the store.
	roots  []*root
	stored *root
	// signedProposal is the index of the latest proposal that the peer has signed, or nil. Other roots differ little from it.
	signedProposal *store.Index
	// falseSources have listed other entries than those of a root, or too many.
	falseSources map[identity.ID]bool
	// fallbackAt is when the latest proposal or checkpoint should have succeeded. No merge, poll or pruning starts before.
	fallbackAt time.Duration
	// Either role is nil unless it is running.
	signer   *signer
	takeover *takeover
}

type root struct {
	digest ring.Hash
	// index is valid, and served to other peers, if cancelPublication is set.
	index             store.Index
	cancelPublication env.Cancel
	checkpoint        *message.Checkpoint
	// source is a peer that probably has index and its records.
	source ring.Contact
}

func newHandoff(options Options, predecessor, successor *ring.Config) *handoff {
	return &handoff{
		options: options, env: options.Sync.Env, transport: options.Sync.Transport, sync: options.Sync,
		scope: BuildScope(predecessor, successor), predecessor: predecessor, successor: successor,
		predecessorHash: predecessor.Hash(), successorHash: successor.DecisionHash(), falseSources: map[identity.ID]bool{},
	}
}

// BuildClaim returns what a member signs for root, in a handoff to the given ring.Config.DecisionHash.
// The claim names the successor, so each signer reports that successor in a later recovery.
func BuildClaim(successorHash, root ring.Hash) ring.Claim {
	return ring.Claim{Kind: ring.ClaimCheckpoint, Subject: sha256.Sum256(slices.Concat(successorHash[:], root[:]))}
}

// RankMembers returns the slots of predecessor in the order in which they collect and propose:
// monitors first, because all members reach them, and departing members last. The order rotates
// with the epoch.
func RankMembers(predecessor, successor *ring.Config) (ranking []int) {
	var continuing ring.Slots
	for slot, member := range predecessor.Members {
		if successor.FindSlot(member.ID) >= 0 {
			continuing = continuing.With(slot)
		}
	}
	monitors := predecessor.Monitors()
	for _, class := range []ring.Slots{continuing & monitors, continuing &^ monitors, predecessor.AllSlots() &^ continuing} {
		if slots := slices.Collect(class.All()); len(slots) > 0 {
			first := predecessor.Epoch % uint64(len(slots))
			ranking = slices.Concat(ranking, slots[first:], slots[:first])
		}
	}
	return ranking
}

// IsUrgent reports whether a handoff spends datagrams to save time: writes may wait for it, or the group is low on slack.
func IsUrgent(predecessor, successor *ring.Config, suspects ring.Slots) bool {
	missingCount := max(successor.ListAbsentFrom(predecessor).Count(), suspects.Count())
	return successor.Origin == ring.OriginMerge || 2*missingCount > predecessor.FaultLimit()
}

func (h *handoff) isUrgent() bool {
	return IsUrgent(h.predecessor, h.successor, h.sync.Host.ListSuspects(h.predecessor))
}

// postponeFallbacks gives a step of the handoff duration to end, which a colluder may have chosen.
func (h *handoff) postponeFallbacks(duration time.Duration) {
	if h.isUrgent() {
		duration = min(duration, 2*stepDelay)
	}
	h.fallbackAt = max(h.fallbackAt, h.env.Now()+overload.ExtendTimeout(h.transport, duration, 2*overload.Reply))
}

// startFallbackTimer is overload.StartTimer that also waits for fallbackAt.
func (h *handoff) startFallbackTimer(delay time.Duration, wait overload.Wait, callback func()) env.Cancel {
	var cancel env.Cancel
	var handleExpiry func()
	handleExpiry = func() {
		if remaining := h.fallbackAt - h.env.Now(); remaining > 0 {
			cancel = h.env.After(remaining, handleExpiry)
		} else {
			callback()
		}
	}
	cancel = overload.StartTimer(h.env, h.transport, delay, wait, handleExpiry)
	return func() { cancel() }
}

// listMissing returns the entries of index that the store lacks.
func (h *handoff) listMissing(index store.Index) []statesync.Entry {
	current := h.sync.Store.Snapshot()
	return statesync.ListNewer(statesync.ListChanges(current, index, h.predecessor.Prefix), current)
}

func (h *handoff) findRoot(digest ring.Hash) *root {
	if index := slices.IndexFunc(h.roots, func(r *root) bool { return r.digest == digest }); index >= 0 {
		return h.roots[index]
	}
	return nil
}

func (h *handoff) internRoot(digest ring.Hash, source ring.Contact) *root {
	r := h.findRoot(digest)
	if r == nil {
		h.evictRoot()
		r = &root{digest: digest, source: source}
		h.roots = append(h.roots, r)
	}
	return r
}

// evictRoot forgets the oldest root without a checkpoint, at the limit.
func (h *handoff) evictRoot() {
	if index := slices.IndexFunc(h.roots, func(r *root) bool { return r.checkpoint == nil }); len(h.roots) >= maxRootCount && index >= 0 {
		h.roots[index].cancelPublication.Stop()
		h.roots = slices.Delete(h.roots, index, index+1)
	}
}

// publishRoot records the index of a root, and serves it.
func (h *handoff) publishRoot(index store.Index, hints []statesync.Entry, source ring.Contact) *root {
	r := h.internRoot(ring.Hash(index.Digest(h.predecessor.Prefix)), source)
	if r.cancelPublication == nil {
		r.index, r.cancelPublication = index, h.sync.Publish(message.CheckpointRoot{Scope: h.scope, Root: r.digest}, index, hints)
	}
	return r
}

func (h *handoff) unpublishRoots() {
	for _, r := range h.roots {
		r.cancelPublication.Stop()
	}
}

// acceptCheckpoint verifies and adds a checkpoint from another peer.
func (h *handoff) acceptCheckpoint(checkpoint *message.Checkpoint, sender ring.Contact) {
	if r := h.findRoot(checkpoint.Root); h.stored != nil || r != nil && r.checkpoint != nil {
		return
	}
	claim := BuildClaim(h.successorHash, checkpoint.Root)
	if checkpoint.Scope == h.scope && checkpoint.Certificate.Verify(h.predecessor, claim.Kind, claim.Subject, h.predecessor.Quorum()) == nil {
		h.addCheckpoint(checkpoint, sender)
	}
}

func (h *handoff) addCheckpoint(checkpoint *message.Checkpoint, source ring.Contact) {
	r := h.internRoot(checkpoint.Root, source)
	if r.checkpoint != nil {
		return
	}
	h.log("checkpoint known")
	r.checkpoint = checkpoint
	if h.takeover != nil {
		h.takeover.startDownload(r)
	}
}

// selectCheckpoint returns the checkpoint that another peer is most likely to complete, or nil.
func (h *handoff) selectCheckpoint() *message.Checkpoint {
	if h.stored != nil {
		return h.stored.checkpoint
	}
	for _, index := range h.env.Random().Perm(len(h.roots)) {
		if checkpoint := h.roots[index].checkpoint; checkpoint != nil {
			return checkpoint
		}
	}
	return nil
}

func (h *handoff) log(event string, attributes ...any) {
	h.env.Logger().Debug(event, append([]any{"configuration", h.predecessor.Ref}, attributes...)...)
}
