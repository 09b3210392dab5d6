package faultinjection

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestViolationWithTooManyColludersIsNotAFailure(t *testing.T) {
	slowtest.Skip(t)
	// A run ends at its first violation, which can also be the loss of the promise of a write.
	var violations string
	for seed := uint64(1); seed <= 64 && !strings.Contains(violations, "saved write lost"); seed++ {
		r := newRun(seed, nil)
		r.groupSize, r.colluderSlots, r.minimalWrites = 4, 2, true
		r.tactics, r.faults = []string{"ack_then_discard", "deny_existence"}, nil
		result := r.execute()
		require.Contains(t, result.BrokenAssumption, "has 2 faulty members of 4")
		require.False(t, result.IsFailure())
		require.NotEmpty(t, result.ExcusedViolation)
		violations += result.ExcusedViolation + "\n"
	}
	require.Contains(t, violations, "saved write lost")
}

func TestGroupWithoutHonestMajorityIsOutsideTheAssumptions(t *testing.T) {
	r := newRun(1, nil)
	r.groupSize, r.genesisDepth, r.colluderSlots = 4, 0, 0
	r.faults = []fault{{"erase_all_but_one", func(r *run) bool {
		for _, member := range r.monitor.ListCurrent()[0].Members[1:] {
			for _, m := range r.machines {
				if m.id == member.ID {
					r.eraseDisk(m)
				}
			}
		}
		return true
	}}}
	result := r.execute()
	require.Contains(t, result.BrokenAssumption, "honest members left")
	require.False(t, result.IsFailure())
	require.Positive(t, result.OutcomeCounts["reset_rollback"]+result.OutcomeCounts["reset_survivors"])
}

func TestBrokenAssumptionExcusesOnlyItsOwnRange(t *testing.T) {
	r, lower := newRun(1, nil), keyspace.Prefix{Length: 1}
	r.genesisDepth, r.colluderSlots, r.faults = 1, 0, nil
	r.monitor.ReportBrokenAssumption(lower, "the lower half has too many colluders")
	for _, half := range []keyspace.Prefix{lower, lower.Sibling()} {
		r.monitor.RecordSaved(half.FirstKey(), record.Version{Sequence: 1})
	}
	result := r.execute()
	require.Regexp(t, "saved write lost.* key 00000000", result.ExcusedViolation)
	require.Regexp(t, "saved write lost.* key 80000000", result.Violation)
	require.True(t, result.IsFailure())
}

func TestGroupThatTheProductHasWeakenedIsAFailure(t *testing.T) {
	r := newRun(1, nil)
	r.groupSize, r.genesisDepth, r.colluderSlots, r.faults, r.tactics = 4, 0, 2, nil, nil
	// The second colluder has a slot that its list would not have given it.
	r.monitor.SetGroupLimits(4, 1, r.areOtherPeersCutOff)
	r.startNetwork()
	r.waitUntil(faultDuration, func() bool { return false })
	require.Regexp(t, "weakened group: .* has 2 faulty members of 4", r.monitor.Findings().Violation)
}

func TestNoBrokenAssumptionExcusesAWeakenedGroup(t *testing.T) {
	r := newRun(1, nil)
	r.groupSize, r.genesisDepth, r.colluderSlots, r.faults, r.tactics = 4, 0, 2, nil, nil
	r.monitor.SetGroupLimits(4, 1, r.areOtherPeersCutOff)
	r.monitor.ReportBrokenAssumption(keyspace.Prefix{}, "the ring was recovered from too few honest members")
	r.startNetwork()
	r.waitUntil(faultDuration, func() bool { return false })
	require.Contains(t, r.monitor.Findings().Violation, "weakened group")
}

// A group of 10 with 3 colluders needs 4 honest survivors.
func TestRecoveryIsExcusedOnlyByItsRealSurvivors(t *testing.T) {
	slowtest.Skip(t)
	for colluderCrashCount, honestCrashCount := range map[int]int{0: 4, 3: 1} {
		r := newRun(1, nil)
		r.groupSize, r.genesisDepth, r.colluderSlots, r.tactics, r.lossShare, r.hasNAT = 10, 0, 3, nil, 0, false
		r.startNetwork()
		r.waitUntil(faultDuration, func() bool { return len(r.monitor.ListConverged()) > 0 })
		members := r.monitor.ListCurrent()[0].Members
		for _, m := range r.machines {
			if slot := r.monitor.ListCurrent()[0].FindSlot(m.id); slot >= 0 && (slot < colluderCrashCount || slot >= len(members)-honestCrashCount) {
				r.crash(m)
			}
		}
		isRecovered := func() bool { return r.monitor.Findings().ConfigCounts[ring.OriginRecovery] > 0 }
		r.waitUntil(convergenceTimeout, isRecovered)
		require.True(t, isRecovered())
		require.Equal(t, honestCrashCount == 4, r.monitor.Findings().BrokenAssumption != "", r.monitor.Findings().BrokenAssumption)
	}
}

func TestScriptedSupervisorLetsAGroupWriteAfterAPowerCut(t *testing.T) {
	r := newRun(1, nil)
	r.genesisDepth, r.colluderSlots, r.listInterval = 0, 0, time.Hour
	r.faults = []fault{{"power_cut", (*run).cutPower}}
	require.Empty(t, r.execute().Violation)
}

func TestNoFaultExcusesAForgedRead(t *testing.T) {
	r := newRun(1, nil)
	r.monitor.ReportBrokenAssumption(keyspace.Prefix{}, "the ring has too many colluders")
	forged := &record.Record{Name: "name", Sequence: 1}
	r.checkResult(forged.Key(), lookup.GetResult{Record: forged}, r.network.WallTime())
	require.Contains(t, r.monitor.Findings().Violation, "forged read")
}

func TestOnlyASuccessorWithoutAMajorityIsTheOpenBug(t *testing.T) {
	for name, erasedCount := range map[string]int{"majority": 1, "no majority": 2} {
		r := newRun(1, nil)
		r.groupSize, r.genesisDepth, r.colluderSlots = 4, 0, 0
		r.startNetwork()
		r.waitUntil(faultDuration, func() bool { return len(r.monitor.ListConverged()) > 0 })
		current := r.monitor.ListCurrent()[0]
		ordered := &ring.Config{Ref: current.Ref, Predecessors: []ring.Hash{current.Hash()}, Members: slices.Clone(current.Members)}
		for slot := range erasedCount {
			ordered.Members[slot].ID = identity.ID{byte(slot + 1)}
			r.eraseIdentity(ordered.Members[slot].ID)
		}
		r.orderedConfigs = append(r.orderedConfigs, ordered)
		r.resetStalledRanges([]keyspace.Prefix{{}}, -resetDelay)
		require.Equal(t, erasedCount == 2, r.monitor.Findings().OpenBug != "", name)
		require.Equal(t, erasedCount == 2, len(r.commands) > 0, "the operator resets the range: %s", name)
		r.reportUnavailability("no convergence", []keyspace.Prefix{{}})
		require.True(t, r.monitor.Findings().IsFailure(), name)
	}
}

func TestLostMajorityExcusesNoWrongAnswer(t *testing.T) {
	r := newRun(1, nil)
	r.groupSize, r.genesisDepth, r.colluderSlots = 4, 0, 0
	r.startNetwork()
	r.waitUntil(faultDuration, func() bool { return len(r.monitor.ListConverged()) > 0 })
	for _, member := range r.monitor.ListCurrent()[0].Members[1:] {
		r.eraseIdentity(member.ID)
	}
	r.monitor.RecordSaved(keyspace.Key{}, record.Version{Sequence: 1})
	require.Contains(t, r.monitor.Findings().BrokenAssumption, "honest members left")
	require.Contains(t, r.monitor.Findings().Violation, "saved write lost")
}

func TestShortListExcusesOnlyTheLossOfPeers(t *testing.T) {
	for name, test := range map[string]struct{ hasLostPeers, isSupervisorCutOff, isGroupCutOff bool }{
		"all peers run":                            {},
		"only the new members run":                 {hasLostPeers: true},
		"only the supervisor misses the others":    {isSupervisorCutOff: true},
		"only the group misses the others":         {isGroupCutOff: true},
		"the supervisor and the group miss others": {isSupervisorCutOff: true, isGroupCutOff: true},
	} {
		r := newRun(1, nil)
		r.groupSize, r.genesisDepth, r.colluderSlots, r.hasProductSupervisor, r.tactics = 7, 0, 2, true, nil
		r.keepsFullGroups = false
		r.monitor.SetGroupLimits(r.groupSize, r.colluderSlots, r.areOtherPeersCutOff)
		r.startNetwork()
		r.waitUntil(2*registrationDelay, func() bool { return false })
		// The last machines are the colluders.
		dropped, kept := r.machines[:len(r.machines)-minGroupSize], r.machines[len(r.machines)-minGroupSize:]
		config := &ring.Config{Ref: ring.Ref{Epoch: 9}, NetworkID: r.ring.ID, ListNumber: 1 << 62}
		list := &ring.CandidateList{Number: config.ListNumber, Size: minGroupSize}
		for _, m := range kept {
			config.Members = append(config.Members, m.getContact().ToMember())
		}
		for index := range list.ReserveStart() {
			list.Candidates = append(list.Candidates, kept[index%len(kept)].getContact())
		}
		list.Sign(r.ring.ID, r.products[0].key)
		for _, m := range dropped {
			if test.hasLostPeers {
				r.crash(m)
			}
			cut := &partition{senders: endpointSet(0).With(m.index)}
			if test.isGroupCutOff {
				cut.receivers = allEndpoints.Without(supervisorIndex)
			}
			if test.isSupervisorCutOff {
				cut.receivers = cut.receivers.With(supervisorIndex)
			}
			r.partitions = append(r.partitions, cut)
		}
		r.recordListSize(&message.Assignment{List: list})
		r.monitor.CheckFaultLimit(config)
		isPartitioned := test.isSupervisorCutOff && test.isGroupCutOff
		require.Equal(t, isPartitioned, strings.Contains(r.monitor.Findings().ShrunkGroup, "shrunk in a partition"), name)
		require.Equal(t, test.hasLostPeers, r.monitor.Findings().BrokenAssumption != "", name)
		require.Equal(t, !test.hasLostPeers && !isPartitioned, r.monitor.Findings().IsFailure(), name)
	}
}

func TestOnlyTheSlotsOfErasedMembersExplainAShrunkGroup(t *testing.T) {
	for name, test := range map[string]struct {
		erasedCount                int
		keepsFullGroups, isOpenBug bool
	}{
		"the dropped members are erased": {erasedCount: 3, isOpenBug: true},
		"a dropped member runs":          {erasedCount: 2},
		"the group is kept full":         {erasedCount: 3, keepsFullGroups: true},
	} {
		r := newRun(1, nil)
		r.groupSize, r.genesisDepth, r.colluderSlots, r.tactics, r.lossShare, r.hasNAT = 7, 0, 2, nil, 0, false
		r.monitor.SetGroupLimits(r.groupSize, r.colluderSlots, r.areOtherPeersCutOff)
		if test.keepsFullGroups {
			r.monitor.RequireFullGroups()
		}
		r.startNetwork()
		r.waitUntil(faultDuration, func() bool { return len(r.monitor.ListConverged()) > 0 })
		current := r.monitor.ListCurrent()[0]
		for _, member := range current.Members[r.groupSize-test.erasedCount:] {
			r.eraseIdentity(member.ID)
		}
		r.monitor.CheckFaultLimit(&ring.Config{Ref: current.Ref, Predecessors: []ring.Hash{current.Hash()}, Members: current.Members[:4]})
		require.Equal(t, test.isOpenBug, r.monitor.Findings().ShrunkGroup != "", name)
		require.Equal(t, !test.isOpenBug, r.monitor.Findings().IsFailure(), name)
	}
}

func TestManyOpenBugsFailACampaign(t *testing.T) {
	require.NoError(t, (&Summary{SeedCount: 10000, OpenBugs: make([]uint64, 50)}).Check())
	require.ErrorContains(t, (&Summary{SeedCount: 10000, OpenBugs: make([]uint64, 150)}).Check(), "150 of 10000 seeds ended in the open bug")
	require.NoError(t, (&Summary{SeedCount: 10000, ShrunkGroups: make([]uint64, 50)}).Check())
	require.ErrorContains(t, (&Summary{SeedCount: 10000, ShrunkGroups: make([]uint64, 150)}).Check(), "its fault limit in 150 of 10000 seeds")
}
