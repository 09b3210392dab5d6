package statesync

import (
	"errors"
	"slices"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	// maxRepairCount limits the records that one session fetches, and so what two colluders can inject.
	maxRepairCount = 64
	// maxRepairDepth limits the bits by which a session narrows the range.
	maxRepairDepth = 10
	// pushBatchSize is small, because a member refuses a write as a whole.
	pushBatchSize = 4
)

// Repairer runs anti-entropy for one range. The zero Repairer is ready for use.
//
// A session fetches only what two members hold. What only the local store holds it sends as an
// ordinary write, under the partner's quota. So a write that reached few members is completed
// instead of staying a difference, and no member can add more than any client could.
type Repairer struct {
	isRunning bool
	// depth narrows the next session to a random part of the range, while the difference is too large for one.
	depth uint8
	// excessCounts are the numbers of local records that the latest partners lacked, in the whole range.
	excessCounts [5]int
}

// EstimateUnsettledCount returns about how many local records most members lack.
func (r *Repairer) EstimateUnsettledCount() int {
	counts := r.excessCounts
	slices.Sort(counts[:])
	return counts[len(counts)/2]
}

// Repair describes one anti-entropy session with a random member of Config.
type Repair struct {
	Config            *ring.Config
	Scope             Scope
	MayFetch, MayPush bool
}

// Start runs a session, unless one is running.
func (r *Repairer) Start(s *Service, options Repair) {
	if r.isRunning {
		return
	}
	r.isRunning = true
	picker, prefix := s.NewPicker(options.Config), options.Config.Prefix
	partner, depth := picker.PickSlot(0), min(r.depth, keyspace.MaxPrefixLength-prefix.Length)
	comparison := Comparison{
		Source: options.Config.Contact(partner), Scope: options.Scope, Base: s.Store.Snapshot(),
		Prefix: prefix.Extend(s.Env.Random().Uint64(), depth), MaxNewerCount: maxRepairCount, FailureCount: 1,
	}
	s.Compare(comparison, func(difference Difference, err error) {
		excess := slices.DeleteFunc(slices.Clone(difference.Changes), func(entry Entry) bool { return compareVersion(entry, comparison.Base) >= 0 })
		switch {
		case errors.Is(err, ErrWorkLimit) || len(excess) > 2*maxRepairCount:
			r.depth = min(depth+1, maxRepairDepth)
		case err == nil && len(difference.Changes) < maxRepairCount/2:
			r.depth = max(depth, 1) - 1
		}
		if err == nil || len(excess) > 0 {
			copy(r.excessCounts[1:], r.excessCounts[:])
			r.excessCounts[0] = len(excess) << depth
		}
		if options.MayPush {
			s.pushRecords(comparison.Source, options.Config, excess)
		}
		newer := ListNewer(difference.Changes, s.Store)
		if r.isRunning = options.MayFetch && len(newer) > 0; r.isRunning {
			s.fetchConfirmed(newer[:min(len(newer), maxRepairCount)], picker, partner, false, func(error) { r.isRunning = false })
		}
	})
}

// pushRecords writes a bounded random sample of excess to partner, which may only pretend to lack them.
func (s *Service) pushRecords(partner ring.Contact, config *ring.Config, excess []Entry) {
	s.Env.Random().Shuffle(len(excess), func(a, b int) { excess[a], excess[b] = excess[b], excess[a] })
	for entries := range slices.Chunk(excess[:min(len(excess), maxRepairCount/2)], pushBatchSize) {
		write := &message.Write{QueryHeader: message.QueryHeader{Ref: config.Ref}}
		for _, entry := range entries {
			if r, _ := s.Store.Get(entry.Key); r != nil && !r.Pruned {
				write.Records = append(write.Records, r)
			}
		}
		if len(write.Records) > 0 {
			s.Transport.Call(partner, write, rpc.CallOptions{Timeout: minTimeout, Once: true}, func(message.Message, error) {})
		}
	}
}
