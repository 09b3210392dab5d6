package loader

import (
	"cmp"
	"fmt"
	"slices"

	"pollen.example/pollen/internal/format/ring"
)

// Outcome says what a run has done to a range.
type Outcome string

// The outcomes.
const (
	// OutcomeComplete has every saved write, from a quorum of the sealed members.
	OutcomeComplete Outcome = "complete"
	// OutcomeSurvivors has every saved write if the members beyond ring.Config.MinPromises outnumber the colluders.
	OutcomeSurvivors Outcome = "survivors"
	// OutcomeRollback has the newest versions that were found, and may lack saved writes.
	OutcomeRollback Outcome = "rollback"
	// OutcomeDiscarded has a new era, and only the blobs and revocations that were found.
	OutcomeDiscarded Outcome = "discarded"
	// OutcomeNew is the first group of a range.
	OutcomeNew Outcome = "new"
	// OutcomeStalled was not reset. It precedes a range that was, and so has no orderer for a recovery.
	OutcomeStalled Outcome = "stalled"
)

const membersGoneHint = "restart the other members, or pass --members-gone if they will never return"

// level grades the members that supply a range.
type level uint8

const (
	levelNone level = iota
	levelFew
	levelMinPromises
	levelQuorum
)

// supply describes the members of the worst old group of a range.
type supply struct {
	level                  level
	memberCount, groupSize uint8
	// hasIntactGroup is set if another old group, which is not known to be outdated, has levelMinPromises or more.
	hasIntactGroup bool
	// missingReset is the number of a reset that may have forced a group open, of which no configuration was found.
	missingReset uint32
}

// classifyGroup returns the supply of memberCount members of config, for a new group of era.
func classifyGroup(config *ring.Config, memberCount int, era uint16) supply {
	s := supply{memberCount: uint8(memberCount), groupSize: uint8(config.Size())}
	switch {
	case memberCount == 0 || config.GetMinEra() < era:
	case memberCount >= config.Quorum():
		s.level = levelQuorum
	case memberCount >= config.MinPromises():
		s.level = levelMinPromises
	default:
		s.level = levelFew
	}
	return s
}

func findWorstSupply(supplies ...supply) supply {
	return slices.MinFunc(supplies, func(a, b supply) int {
		return cmp.Or(cmp.Compare(a.level, b.level), cmp.Compare(a.memberCount, b.memberCount))
	})
}

func (s supply) String() string {
	if s.missingReset != 0 {
		return fmt.Sprintf("the group that reset %d may have opened was not found", s.missingReset)
	}
	if s.groupSize == 0 {
		return "no group was found"
	}
	return fmt.Sprintf("%d of %d members answer", s.memberCount, s.groupSize)
}

// chooseOutcome returns the best outcome of r that the request permits with s. It is the only source of
// OutcomeRollback and OutcomeDiscarded: the operator has named r and passed the flag, and the group of r has failed to
// supply it. It runs before the seal, before an era is signed, and again before a rollback commits. See
// spec/reset_scope.pml.
func (l *loader) chooseOutcome(r plannedRange, s supply) (Outcome, error) {
	hasRecords := func() bool {
		_, isArchived := l.findArchivedEra(r)
		return s.level > levelNone || isArchived
	}
	var hint string
	switch {
	case l.IsNewRing && s.groupSize == 0:
		return OutcomeNew, nil
	case l.IsNewRing:
		hint = "the network has a ring, so leave out --new-ring"
	case r.isNewEra:
		return OutcomeDiscarded, nil
	case s.level == levelQuorum:
		return OutcomeComplete, nil
	case s.level == levelMinPromises && l.MembersGone:
		return OutcomeSurvivors, nil
	case s.level == levelMinPromises:
		hint = membersGoneHint
	case !l.isNamed(r.prefix):
		hint = fmt.Sprintf("it would lose writes, so restart its members, or add '%s' to the named ranges %s", r.prefix, l.Prefixes)
	case l.MembersGone && l.AcceptRollback && hasRecords():
		return OutcomeRollback, nil
	case s.hasIntactGroup:
		hint = "restart its members, or pass --members-gone with --accept-rollback: the group before it supplies the range"
	case l.MembersGone && l.DiscardRecords:
		return OutcomeDiscarded, nil
	case hasRecords():
		hint = "restart the members, or pass --members-gone with --accept-rollback (serves the records that were found, " +
			"which may be outdated) or with --discard-records"
	default:
		hint = fmt.Sprintf("restart the members, or pass --members-gone with --accept-rollback and an --archive that has "+
			"the whole range in era %d, or with --discard-records", r.era)
		if s.groupSize == 0 {
			hint = "wait 5 minutes if the supervisor was just restored; otherwise " + hint
		}
	}
	return "", fmt.Errorf("%w for range %s, where %s: %s", ErrNotPermitted, r.prefix, s, hint)
}
