package statesync

import (
	"errors"
	"slices"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

const (
	// maxRepairCount limits the records that one session fetches on the word of two partners, and so what three colluders can inject.
	maxRepairCount = 128
	// maxRepairFailures is more than colluders are likely to cause in a row.
	maxRepairFailures = 3
	// pushBatchSize is small, because a member refuses a write as a whole.
	pushBatchSize = 4
)

// Repairer runs anti-entropy for one range. The zero Repairer is ready for use.
//
// A session fetches only what three members hold: its partner, that of the previous session, and the
// supplier. What the partner lacks it charges to the record's sender in Service.Debts, and sends as an ordinary
// write. So a write that reached few members is completed, and a member can add no more than any client could.
type Repairer struct {
	isRunning bool
	// failureCount counts the consecutive sessions whose difference was too large for a sketch.
	failureCount int
	cancelCopy   env.Cancel
	// holderCounts has the number of consecutive partners, up to the previous one, at which each part of the sketch was newer.
	holderCounts    map[keyspace.Prefix]int
	previousRemotes [2]identity.ID
}

// Repair describes one anti-entropy session with a random member of Config.
type Repair struct {
	Config            *ring.Config
	Scope             Scope
	MayFetch, MayPush bool
	// OnDifference, if set, runs after a session whose partner's store differed. newerCount of its records were newer.
	OnDifference func(newerCount int)
}

// Start runs a session, unless one is running.
func (r *Repairer) Start(s *Service, options Repair) {
	if r.isRunning {
		return
	}
	r.isRunning = true
	config, picker, listers := options.Config, s.NewPicker(options.Config), ring.Slots(0)
	for _, id := range r.previousRemotes {
		// The smallest groups have too few members for three partners and a supplier.
		if slot := config.FindSlot(id); slot >= 0 && (listers == 0 || config.Size() > 4) {
			listers = listers.With(slot)
		}
	}
	// Colluders are always reachable, and a sender could omit the members that nobody asks. So the partner may be behind a relay.
	remote := (&Picker{Config: config, service: s, untried: config.AllSlots()}).PickSlot(listers)
	startedAt := s.Env.Now()
	var unlisted []keyspace.Prefix
	comparison := Comparison{
		Source: config.Contact(remote), Scope: options.Scope, Base: s.Store.Snapshot(), FailureCount: 2,
		Prefix: config.Prefix, UsesSketch: true, IsApproximate: true,
		// A session fetches nothing that only its partner holds, so it needs no key for that.
		SelectPart: func(part keyspace.Prefix) bool {
			if r.holderCounts[part] == 0 {
				unlisted = append(unlisted, part)
			}
			return r.holderCounts[part] > 0
		},
	}
	s.Compare(comparison, func(difference Difference, err error) {
		newer := ListNewer(difference.Changes, s.Store)
		finishSession := func(error) {
			// A failed session leaves the result of the previous one.
			r.isRunning = false
			if len(difference.Changes)+len(r.holderCounts) > 0 && options.OnDifference != nil {
				options.OnDifference(len(r.holderCounts))
			}
		}
		if err != nil {
			finishSession(err)
			r.handleFailure(s, options, err)
			return
		}
		r.failureCount = 0
		remoteIndex := ApplyChanges(comparison.Base, difference.Changes)
		s.Debts.Settle(config.Prefix, startedAt, func(entry Entry) bool {
			return compareVersion(entry, remoteIndex) > 0 && compareVersion(entry, comparison.Base) <= 0
		})
		excess := slices.DeleteFunc(slices.Clone(difference.Changes), func(entry Entry) bool { return compareVersion(entry, comparison.Base) >= 0 })
		// A partner that lacks more catches up by itself, or the next handoff prunes those records.
		if options.MayPush && !s.Debts.HasDebtor(config.Prefix) && len(excess) <= 2*maxRepairCount {
			s.pushRecords(comparison.Source, config, excess)
		}
		confirmed := r.confirmEntries(newer, config.Prefix, comparison.Source.ID)
		for _, part := range unlisted {
			r.holderCounts[part] = 1
		}
		if options.MayFetch && len(confirmed) > 0 {
			s.fetchConfirmed(confirmed, picker, listers.With(remote), nil, finishSession)
		} else {
			finishSession(nil)
		}
	})
}

// handleFailure copies the range once several partners have differed by more than a session can find.
func (r *Repairer) handleFailure(s *Service, options Repair, err error) {
	if !errors.Is(err, ErrWorkLimit) || !options.MayFetch {
		return
	}
	r.failureCount++
	if r.failureCount == maxRepairFailures {
		r.isRunning, r.failureCount = true, 0
		r.cancelCopy = s.Copy(options.Config.Prefix, func() (*ring.Config, Scope) { return options.Config, options.Scope }, func() { r.isRunning = false })
	}
}

// Stop ends a running copy, whose sources would refuse it for ever once they have retired.
func (r *Repairer) Stop() { r.cancelCopy.Stop() }

// confirmEntries returns up to maxRepairCount of newer that the previous partner held too, and all
// that the two previous partners held.
func (r *Repairer) confirmEntries(newer []Entry, prefix keyspace.Prefix, remote identity.ID) (confirmed []Entry) {
	previous := r.holderCounts
	r.holderCounts, r.previousRemotes = map[keyspace.Prefix]int{}, [2]identity.ID{remote, r.previousRemotes[0]}
	for _, entry := range newer {
		part := entry.Key.Prefix(prefix.Length + itemKeyBits)
		holderCount := previous[part] + 1
		r.holderCounts[part] = holderCount
		if holderCount > 2 || holderCount == 2 && len(confirmed) < maxRepairCount {
			confirmed = append(confirmed, entry)
		}
	}
	return confirmed
}

// pushRecords writes a bounded random sample of excess to partner, which may only pretend to lack them.
func (s *Service) pushRecords(remote ring.Contact, config *ring.Config, excess []Entry) {
	s.Env.Random().Shuffle(len(excess), func(a, b int) { excess[a], excess[b] = excess[b], excess[a] })
	for entries := range slices.Chunk(excess[:min(len(excess), maxRepairCount/4)], pushBatchSize) {
		write := &message.Write{QueryHeader: message.QueryHeader{Ref: config.Ref}}
		for _, entry := range entries {
			if r, _ := s.Store.Get(entry.Key); r != nil && !r.Pruned {
				write.Records = append(write.Records, r)
			}
		}
		if len(write.Records) > 0 {
			s.Transport.Send(remote, write)
		}
	}
}
