package loader

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	pollTimeout = 5 * time.Second
	// surveyWorkerCount is the number of groups that are polled at a time.
	surveyWorkerCount = 32
	// sampledPeerCount is the number of members that are asked for their list of resets.
	sampledPeerCount = 8

	missingSupervisorHint = "--members-gone needs every supervisor, since any could let the old members save writes: " +
		`start it, or stop it for good and run "pollen network remove-supervisor"`
)

// surveyed is what the members of one range have answered before the reset.
type surveyed struct {
	prefix keyspace.Prefix
	// route is nil if none was found.
	route *ring.Proof
	// answerCount members run, and servingCount of them vote on reads without requesting a recovery.
	answerCount, servingCount int
	// advancedCount of them do so in a successor.
	advancedCount int
}

// fetchResets loads the plan, and merges its list of resets with those of the supervisors, the bootstrap peers and some
// members. It ends the run unless a supervisor answers, since no new group starts without it.
func (l *loader) fetchResets(onDone func(known *ring.ResetList, conflicting []keyspace.Prefix)) {
	conflictingList := new(ring.ResetList)
	_, planErr := readState(l.Workspace, planName, &l.plan)
	_, conflictErr := readState(l.Workspace, conflictName, conflictingList)
	err := cmp.Or(planErr, conflictErr)
	if err != nil {
		l.finish(err)
		return
	}
	// The search supplies members, and its calls bring a replaced key of the supervisor.
	l.Node.Router.Resolve(l.Prefixes[0].NextKey(), false, func(*ring.Proof, error) {
		supervisors, revision := l.Network.ListSupervisors(), l.Network.Revision
		contacts := slices.Concat(
			supervisors,
			l.Network.Bootstrap,
			l.Node.Router.SampleContacts(sampledPeerCount),
		)
		lists, remainingCount := []*ring.ResetList{l.plan.resets, conflictingList}, len(contacts)
		var supervisorErrs []error
		for index, contact := range contacts {
			l.fetchList(contact, func(list *ring.ResetList, err error) {
				lists, remainingCount = append(lists, list), remainingCount-1
				if index < len(supervisors) && err != nil {
					supervisorErrs = append(supervisorErrs, fmt.Errorf("%w: the supervisor at %s: %w", ErrUnavailable, contact.Address, err))
				}
				switch {
				case remainingCount > 0:
				case len(supervisorErrs) > 0 && l.Network.Revision != revision:
					// The update may have removed the silent supervisors.
					l.fetchResets(onDone)
				case len(supervisorErrs) == len(supervisors):
					l.finish(errors.Join(supervisorErrs...))
				case len(supervisorErrs) > 0 && l.MembersGone:
					l.finish(fmt.Errorf("%w; %s", errors.Join(supervisorErrs...), missingSupervisorHint))
				default:
					lists = append(lists, l.Network.Resets)
					if err := l.checkSignedResets(lists); err != nil {
						l.finish(err)
						return
					}
					onDone(mergeLists(append(lists, l.SignedResets)))
				}
			})
		}
	})
}

// checkSignedResets refuses a reset in SignedResets that is in none of lists, unless the request replaces its ranges anyway.
// Everyone who knew it may be gone, but it may also be that of a rehearsal, and publishing it would seal ranges that serve.
func (l *loader) checkSignedResets(lists []*ring.ResetList) error {
	for _, signed := range l.SignedResets.GetResets() {
		if slices.ContainsFunc(lists, func(list *ring.ResetList) bool { return list.Contains(signed.Number) }) {
			continue
		}
		for _, listed := range signed.Ranges {
			if !listed.Prefix.IsCoveredBy(l.Prefixes) || !l.AcceptRollback && !l.DiscardRecords {
				return fmt.Errorf("%w: the root key has signed reset %d of range %s, which neither the network file nor the running network has. "+
					"If that was a rehearsal, delete the .signed.toml file beside the key. Otherwise use that file as the network file, "+
					"or name the range with --members-gone and --accept-rollback", ErrNotPermitted, signed.Number, listed.Prefix)
			}
		}
	}
	return nil
}

// fetchList passes the verified list of contact, or nil, to onDone.
func (l *loader) fetchList(contact ring.Contact, onDone func(*ring.ResetList, error)) {
	l.Node.Transport.Discover(contact.Address, pollTimeout, func(id identity.ID, err error) {
		if err != nil {
			onDone(nil, err)
			return
		}
		contact.ID = cmp.Or(contact.ID, id)
		request, options := &message.NetworkRevision{Revision: l.Network.Revision}, rpc.CallOptions{Timeout: pollTimeout}
		rpc.Call(l.Node.Transport, contact, request, options, func(reply *message.NetworkRevision, err error) {
			if err == nil && reply.Revision > l.Network.Revision {
				l.Node.FetchNetworkUpdate(contact)
			}
			if err != nil || reply.Resets == nil || reply.Resets.Verify(l.Network) != nil {
				onDone(nil, err)
				return
			}
			onDone(reply.Resets, nil)
		})
	})
}

// mergeLists takes the longest first, so that two lists whose conflict a third has ended cause none.
func mergeLists(lists []*ring.ResetList) (union *ring.ResetList, conflicting []keyspace.Prefix) {
	slices.SortStableFunc(lists, func(a, b *ring.ResetList) int { return len(b.GetResets()) - len(a.GetResets()) })
	for _, list := range lists {
		var added []keyspace.Prefix
		union, added = union.Merge(list)
		conflicting = append(conflicting, added...)
	}
	return union, conflicting
}

// findUnfinishedRanges returns the ranges without a serving group that were last reset together with a requested one.
// A run whose state is lost may have added them, and would otherwise leave them sealed.
func (l *loader) findUnfinishedRanges(known *ring.ResetList, onDone func([]keyspace.Prefix)) {
	var others, unfinished []keyspace.Prefix
	for _, prefix := range l.Prefixes {
		for _, listed := range cmp.Or(known.FindLatest(prefix), &ring.Reset{}).Ranges {
			others = append(others, keyspace.Partition(listed.Prefix, l.Prefixes)...)
		}
	}
	others = keyspace.Union(slices.DeleteFunc(others, l.isNamed))
	visit := func(prefix keyspace.Prefix, route *ring.Proof, onVisited func([]keyspace.Prefix)) env.Cancel {
		if route == nil || route.Config().IsLoading() {
			unfinished = append(unfinished, prefix)
		}
		return l.Env.After(0, func() { onVisited(nil) })
	}
	l.client.Walk(others, surveyWorkerCount, visit, func() { onDone(unfinished) })
}

func (l *loader) isNamed(prefix keyspace.Prefix) bool { return prefix.IsCoveredBy(l.Prefixes) }

// surveyRanges passes the ranges of the first round to onDone, if each has a permitted source: the whole groups of
// the requested and the added prefixes, and the stalled ranges before them.
func (l *loader) surveyRanges(known *ring.ResetList, added []keyspace.Prefix, onDone func([]plannedRange)) {
	l.pollGroups(slices.Concat(l.Prefixes, added), func(polled []surveyed) {
		var ranges []plannedRange
		var errs []error
		for _, s := range polled {
			planned, err := l.planRanges(known, s)
			ranges = append(ranges, planned...)
			if err != nil {
				errs = append(errs, err)
			}
		}
		if len(errs) > 0 {
			l.finish(joinErrors(errs))
			return
		}
		l.checkBeforeSigning(polled, func() {
			l.addStalledRanges(known, ranges, func(extended []plannedRange, _ []Result) { onDone(extended) })
		})
	})
}

// pollGroups asks the members of each group that overlaps prefixes.
func (l *loader) pollGroups(prefixes []keyspace.Prefix, onDone func([]surveyed)) {
	var polled []surveyed
	var gaps []keyspace.Prefix
	visit := func(prefix keyspace.Prefix, route *ring.Proof, onVisited func([]keyspace.Prefix)) env.Cancel {
		if route == nil {
			gaps = append(gaps, prefix)
			return l.Env.After(0, func() { onVisited(nil) })
		}
		l.plan.addProofs([]*ring.Proof{route})
		s := surveyed{prefix: route.Config().Prefix, route: route}
		l.pollMembers(&s, func() {
			polled = append(polled, s)
			onVisited(nil)
		})
		return func() {}
	}
	l.client.Walk(keyspace.Union(prefixes), surveyWorkerCount, visit, func() {
		for _, gap := range keyspace.Union(gaps) {
			polled = append(polled, surveyed{prefix: gap})
		}
		onDone(polled)
	})
}

func (l *loader) pollMembers(s *surveyed, onDone func()) {
	config := s.route.Config()
	remainingCount := config.Size()
	probe, options := &message.VoteProbe{Ref: config.Ref}, rpc.CallOptions{Timeout: pollTimeout}
	for slot := range config.Members {
		rpc.Call(l.driver.GetTransport(), config.Contact(slot), probe, options, func(reply *message.VoteProbeReply, err error) {
			if err == nil {
				s.addReply(reply)
			}
			remainingCount--
			if remainingCount == 0 {
				onDone()
			}
		})
	}
}

func (s *surveyed) addReply(reply *message.VoteProbeReply) {
	s.answerCount++
	if (reply.CanRead || reply.VotesPartially) && !reply.IsStalled {
		s.servingCount++
	}
	if reply.HasNewerConfig {
		s.advancedCount++
	}
}

// planRanges cuts s where its era changes, and checks that each part has a permitted source.
func (l *loader) planRanges(known *ring.ResetList, s surveyed) (ranges []plannedRange, err error) {
	var boundaries []keyspace.Prefix
	if s.route == nil {
		boundaries = slices.Concat(l.listDefaultPrefixes(s.prefix), listResetPrefixes(known))
	}
	for _, prefix := range keyspace.Partition(s.prefix, boundaries) {
		r, found, latest := plannedRange{prefix: prefix, era: known.GetMinEra(prefix)}, supply{}, known.FindLatest(prefix)
		// The sealed members of an unfinished reset are found only after the next one, which interrupts nothing.
		isUnfinished := latest != nil
		switch {
		case s.route != nil:
			config := s.route.Config()
			r.era = max(r.era, config.GetMinEra())
			found, isUnfinished = classifyGroup(config, s.answerCount, r.era), config.IsLoading()
		case isUnfinished && l.mayHaveForcedOpen(known, latest, prefix):
			found, isUnfinished = supply{level: levelFew, missingReset: latest.Number}, false
		}
		ranges = append(ranges, r)
		if !isUnfinished {
			_, outcomeErr := l.chooseOutcome(r, found)
			err = cmp.Or(err, outcomeErr)
		}
	}
	return ranges, err
}

// addStalledRanges adds each stalled range whose arbiter is among ranges or has been reset, since nobody could
// order its recovery. It passes those that would lose writes to onDone as results.
func (l *loader) addStalledRanges(known *ring.ResetList, ranges []plannedRange, onDone func([]plannedRange, []Result)) {
	var preceding []keyspace.Prefix
	prefixes := listPrefixes(ranges)
	for _, result := range l.results {
		prefixes = append(prefixes, result.Prefix)
	}
	prefixes = keyspace.Union(prefixes)
	for _, prefix := range prefixes {
		previous := keyspace.Prefix{Bits: prefix.Bits - 1, Length: keyspace.MaxPrefixLength}.Truncate(ring.MaxDepth)
		if !previous.IsCoveredBy(prefixes) {
			preceding = append(preceding, previous)
		}
	}
	l.pollGroups(preceding, func(polled []surveyed) {
		extended := slices.Clone(ranges)
		var stalled []Result
		for _, s := range slices.DeleteFunc(polled, func(s surveyed) bool { return !s.isStalled() }) {
			planned, err := l.planRanges(known, s)
			if err == nil {
				extended = append(extended, planned...)
				continue
			}
			stalled = append(stalled, Result{
				Prefix: s.prefix, Era: s.route.Config().Era, Outcome: OutcomeStalled,
				MemberCount: uint8(s.answerCount), GroupSize: uint8(s.route.Config().Size()),
			})
		}
		if len(extended) == len(ranges) {
			onDone(ranges, stalled)
			return
		}
		l.addStalledRanges(known, extended, onDone)
	})
}

func (s *surveyed) lacksQuorum() bool {
	return s.route == nil || s.answerCount < s.route.Config().Quorum()
}

func (s *surveyed) isStalled() bool {
	if s.route == nil {
		return false
	}
	config := s.route.Config()
	return !config.IsLoading() && s.servingCount < config.Quorum() && s.advancedCount <= config.FaultLimit()
}
