package certified_test

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/certified/bls"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/statesync"
	"pollen.example/pollen/internal/testnet/virtual"
)

func (f *fixture) fetchReply() *message.CertifiedReply {
	return callProcess[*message.CertifiedReply](f, f.client, f.members[groupSize-1], &message.CertifiedRead{})
}

// listProposers returns the slot of the sender of each proposal in five periods.
func (f *fixture) listProposers() []int {
	f.proposers = nil
	f.RunFor(2 * lifetime)
	return f.proposers
}

func (f *fixture) replaceMembers(slots ...int) {
	for _, slot := range slots {
		f.members[slot].Kill()
		f.members[slot] = f.startMember()
	}
	f.startEpoch()
}

func TestStandbysReplaceFailedCollectorsWithoutAGap(t *testing.T) {
	f := newFixture(t)
	slot := f.listProposers()[0]
	f.members[slot].Kill()
	f.members[(slot+1)%groupSize].Kill()
	f.requireSequence("a", 0, 2*lifetime)
	require.Equal(t, slices.Repeat([]int{(slot + 2) % groupSize}, 5), f.listProposers())
}

func TestSlowRoundsLeaveOneCollector(t *testing.T) {
	f := newFixture(t)
	f.SetLink(func(_ *virtual.Host, packet virtual.Packet) { f.Deliver(450*time.Millisecond, packet) })
	f.RunFor(4 * lifetime)
	require.Len(t, slices.Compact(f.listProposers()), 1)
}

func TestOneMonitorAtATimeTriesUntilTheQuorumReturns(t *testing.T) {
	f := newFixture(t)
	dropRequests[*message.StateProposal](f.members[:3]...)
	f.RunFor(4 * lifetime)
	require.LessOrEqual(t, len(f.listProposers()), 6)
	dropRequests[*message.Ping](f.members[:3]...)
	f.RunFor(lifetime)
	f.requireSequence("a", 0, lifetime)
}

func TestCollectorExcludesInvalidShares(t *testing.T) {
	f := newFixture(t)
	rewriteReplies(f.members[3:4], func(*message.StateVote) *message.StateVote { return &message.StateVote{Share: &bls.Share{1}} })
	wrongShare := bls.DeriveKey([32]byte{}).Sign(nil)
	rewriteReplies(f.members[4:5], func(*message.StateVote) *message.StateVote { return &message.StateVote{Share: &wrongShare} })
	f.requireSequence("a", 0, 2*lifetime)
}

func TestWritesToSingleMembersDoNotStopCertificates(t *testing.T) {
	f := newFixture(t)
	writeCount := 0
	env.Repeat(f.client, 100*time.Millisecond, func() {
		writeCount++
		f.storeRecord(strconv.Itoa(writeCount), 1, f.members[writeCount%groupSize])
	})
	f.requireSequence("a", 0, 2*lifetime)
	f.members[f.listProposers()[0]].Kill()
	f.requireSequence("a", 0, 2*lifetime)
}

func TestStoresThatDifferFromTheStartAreCertified(t *testing.T) {
	f := newIdleFixture(t, groupSize)
	for index := range 300 {
		f.storeRecord(strconv.Itoa(index), 1, f.members...)
	}
	for index, member := range f.members {
		f.storeRecord(strconv.Itoa(index), 2, member)
	}
	f.storeRecord("saved", 1, f.members[2:]...)
	f.startEpoch()
	f.RunFor(2 * lifetime)
	f.requireSequence("saved", 1, lifetime)
}

// inventVersion makes the collector certify a version of "a" that its owner has not signed, and returns the collector.
func (f *fixture) inventVersion() *process {
	f.storeRecord("a", 1, f.members...)
	collector, invented := f.members[f.listProposers()[0]], f.storeRecord("a", 2)
	invented.Signature[0]++
	_, err := collector.store.Put(invented)
	require.NoError(f.t, err)
	f.RunFor(lifetime)
	f.requireNoAnswer("invented version")
	return collector
}

func TestAuditsReplaceACollectorThatInventsAVersion(t *testing.T) {
	f := newFixture(t)
	f.inventVersion()
	for range 20 {
		_, _ = f.readSequence("a")
		f.RunFor(2 * time.Second)
	}
	f.requireSequence("a", 1, 2*lifetime)
}

func TestUncertifiedProposalsDoNotReachTheCollectorsState(t *testing.T) {
	f := newFixture(t)
	colluder, invented := f.members[5], message.EntrySummary{Key: f.storeRecord("a", 1, f.members...).Key()}
	env.Repeat(colluder, 600*time.Millisecond, func() {
		invented.Version.Sequence += 2
		proposal := &message.StateProposal{Delta: &message.StateDelta{Changes: []message.EntrySummary{invented}}}
		// More entries than one round reverts.
		for index := range byte(20) {
			proposal.Delta.Changes = append(proposal.Delta.Changes, message.EntrySummary{Key: keyspace.Key{0, index}, Version: invented.Version})
		}
		proposal.Claim.Ref = f.config.Ref
		proposal.Claim.Root = statesync.ApplyChanges(colluder.store.Snapshot(), proposal.Delta.Changes).Digest(f.config.Prefix)
		for _, member := range f.members {
			colluder.transport.Send(member.getContact(), proposal)
		}
	})
	f.requireSequence("a", 1, 2*lifetime)
}

func TestOldKeyTablesDoNotDisplaceTheCurrentOne(t *testing.T) {
	f := newFixture(t)
	colluder, tag := f.members[5], f.fetchReply().Chain.GetHeader().ComputeTag()
	oldTable := callProcess[*message.KeyTableReply](f, colluder, f.members[0], &message.KeyTableRequest{Requested: tag})
	for slot := range 4 {
		f.replaceMembers(slot)
		f.RunFor(2 * lifetime)
	}
	rpc.Handle(&colluder.mux, func(request *rpc.Request, _ *message.KeyTableRequest) { request.Reply(oldTable) })
	env.Repeat(colluder, 500*time.Millisecond, func() {
		for _, member := range f.members {
			colluder.transport.Send(member.getContact(), &message.StateCertificate{Header: tag})
		}
	})
	f.supervisor.Kill()
	f.requireSequence("a", 0, 2*lifetime)
}

func TestNextCollectorRevertsAnInventedVersion(t *testing.T) {
	f := newFixture(t)
	f.inventVersion().Kill()
	f.RunFor(2 * lifetime)
	f.requireSequence("a", 1, 0)
}

func TestRoundsPauseDuringSustainedWrites(t *testing.T) {
	f := newFixture(t)
	writeCount := 0
	stopWrites := env.Repeat(f.client, 15*time.Millisecond, func() {
		writeCount++
		f.storeRecord(strconv.Itoa(writeCount), 1, f.members...)
	})
	f.RunFor(2 * lifetime)
	require.Empty(t, f.listProposers())
	stopWrites()
	f.RunFor(3 * lifetime)
	f.requireSequence(strconv.Itoa(writeCount), 1, 0)
}

func TestFailedComparisonsBackOff(t *testing.T) {
	f := newFixture(t)
	requestCount := 0
	rewriteReplies(f.members, func(*message.Summary) *message.Summary { requestCount++; return new(message.Summary) })
	f.storeRecord("a", 1, f.members...)
	f.RunFor(lifetime)
	f.replaceMembers(0)
	f.RunFor(30 * time.Second)
	require.InDelta(t, 4, requestCount, 3)
}

func TestMonitorReplacesACollectorThatHidesItsState(t *testing.T) {
	f := newFixture(t)
	slot := f.listProposers()[0]
	collector, server := f.members[slot], f.members[(slot+1)%groupSize]
	server.filterRequest = func(request *rpc.Request) bool {
		_, isProposal := request.Message.(*message.StateProposal)
		return !isProposal || request.From != collector.key.ID()
	}
	f.storeRecord("a", 1, f.members...)
	f.RunFor(2 * lifetime)
	reply := callProcess[*message.CertifiedReply](f, f.client, server, &message.CertifiedRead{})
	require.Equal(t, server.store.Digest(f.config.Prefix), reply.Certificate.Root)
}

func TestBurstOfWritesIsCertified(t *testing.T) {
	f := newFixture(t)
	for index := range 100 {
		f.storeRecord(strconv.Itoa(index), 1, f.members...)
	}
	f.requireSequence("7", 1, 2*lifetime)
}

func TestMembersWithWrongWallClocksSign(t *testing.T) {
	f := newIdleFixture(t, groupSize)
	for index, member := range f.members[:3] {
		member.SetClockOffset(time.Duration(1+index) * time.Hour)
	}
	f.startEpoch()
	f.RunFor(4 * lifetime)
	reply := f.fetchReply()
	require.Zero(t, reply.Certificate.Signature.Absent.Slots)
	require.InDelta(t, f.WallTime().Unix(), reply.Certificate.WallTime, 5)
}

func TestHeadersFollowTheMembersWithAndWithoutTheSupervisor(t *testing.T) {
	f := newFixture(t)
	f.supervisor.Suspend()
	for slot := range 4 {
		f.replaceMembers(slot)
		f.requireSequence("a", 0, 2*lifetime)
	}
	require.NotEmpty(t, f.fetchReply().Chain.Steps)
	f.supervisor.Resume()
	f.replaceMembers(4, 5)
	f.requireSequence("a", 0, 2*lifetime)
	reply := f.fetchReply()
	require.Empty(t, reply.Chain.Steps)
	require.Zero(t, reply.Certificate.Signature.Absent.Slots)
}

func TestGroupWithoutSpareSignersRepeatsARefusedPassAtOnce(t *testing.T) {
	f := newFixture(t)
	slot := f.listProposers()[0]
	members := slices.Concat(f.members[slot:], f.members[:slot])
	members[5].Kill()
	members[6].Kill()
	f.RunFor(lifetime)
	var proposedAt []time.Duration
	members[1].filterRequest = func(request *rpc.Request) bool {
		if _, isProposal := request.Message.(*message.StateProposal); isProposal && request.From == members[0].key.ID() {
			proposedAt = append(proposedAt, f.Now())
		}
		return true
	}
	require.True(t, f.RunUntil(lifetime, func() bool { return len(proposedAt) == 1 }))
	f.RunFor(100 * time.Millisecond)
	f.storeRecord("a", 1, members[4])
	require.True(t, f.RunUntil(lifetime, func() bool { return len(proposedAt) == 3 }))
	require.Less(t, proposedAt[2]-proposedAt[1], 500*time.Millisecond)
}

func TestMemberThatMissedManyProposalsGetsADelta(t *testing.T) {
	f := newFixture(t)
	slot := f.listProposers()[0]
	absent, writeCount := f.members[(slot+3)%groupSize], 0
	env.Repeat(f.client, time.Second, func() {
		writeCount++
		f.storeRecord(strconv.Itoa(writeCount), 1, f.members[slot])
	})
	f.RunFor(lifetime)
	absent.configs = nil
	f.RunFor(4 * lifetime)
	// A second comparison would fall behind again, so the collector must still hold the member's state.
	dropRequests[*message.SummaryRequest](f.members...)
	absent.configs = f.members[slot].configs
	f.RunFor(lifetime)
	require.Zero(t, f.fetchReply().Certificate.Signature.Absent.Slots)
}

func TestCollectorRepeatsRoundsThatMembersRefuse(t *testing.T) {
	f := newFixture(t)
	slot := f.listProposers()[0]
	rewriteReplies(f.members, func(*message.StateVote) *message.StateVote { return new(message.StateVote) })
	f.RunFor(lifetime)
	require.GreaterOrEqual(t, len(slices.DeleteFunc(f.listProposers(), func(proposer int) bool { return proposer != slot })), 2)
}

func TestFaultyProposalsPauseTheTurnsForALimitedTime(t *testing.T) {
	f := newFixture(t)
	slot := f.listProposers()[0]
	members, proposalCount := slices.Concat(f.members[slot:], f.members[:slot]), 0
	// The faulty monitors start no rounds.
	members[0].configs, members[1].configs = nil, nil
	env.Repeat(f.client, 500*time.Millisecond, func() {
		proposal := new(message.StateProposal)
		proposal.Claim.Ref = f.config.Ref
		proposalCount++
		for _, member := range members[2:] {
			members[1-proposalCount/24%2].transport.Send(member.getContact(), proposal)
		}
	})
	f.RunFor(5 * time.Second)
	f.requireSequence("a", 0, 10*lifetime)
}

func TestProposalOfAStandbyPausesTheTurns(t *testing.T) {
	f := newFixture(t)
	measureTakeover := func(isStandbyAtWork bool) time.Duration {
		f.listProposers()
		f.proposers = nil
		require.True(t, f.RunUntil(lifetime, func() bool { return len(f.proposers) > 0 }))
		members := slices.Concat(f.members[f.proposers[0]:], f.members[:f.proposers[0]])
		// The collector fails just after its round, and the first standby starts none by itself.
		f.RunFor(500 * time.Millisecond)
		members[0].configs, members[1].configs, f.proposers = nil, nil, nil
		failedAt := f.Now()
		if f.RunFor(f.network.Timing.GetCertificatePeriod(lifetime)); isStandbyAtWork {
			proposal := new(message.StateProposal)
			proposal.Claim.Ref = f.config.Ref
			for _, member := range members[2:] {
				members[1].transport.Send(member.getContact(), proposal)
			}
		}
		require.True(t, f.RunUntil(2*lifetime, func() bool { return len(f.proposers) > 0 }))
		members[0].configs, members[1].configs = members[2].configs, members[2].configs
		return f.Now() - failedAt
	}
	require.InDelta(t, 1.2, (measureTakeover(true) - measureTakeover(false)).Seconds(), 0.1)
}

func TestCheckpointIsTheBaseOfTheFirstProposal(t *testing.T) {
	f := newFixture(t)
	f.replaceMembers((f.listProposers()[0] + 3) % groupSize)
	dropRequests[*message.SummaryRequest](f.members...)
	for index := range message.MaxEntryTags + 1 {
		f.storeRecord(strconv.Itoa(index), 1, f.members...)
	}
	for index, member := range f.members {
		member.certifier.AddHandoffState(f.config, member.store.Snapshot())
		f.storeRecord(strconv.Itoa(index), 2, member)
	}
	f.RunFor(lifetime)
	f.requireSequence("100", 1, lifetime)
}

func TestSilentMemberGetsOneProposalInEachRound(t *testing.T) {
	f := newFixture(t)
	silent, proposalCount := f.members[(f.listProposers()[0]+3)%groupSize], 0
	silent.configs, silent.filterRequest = nil, func(request *rpc.Request) bool {
		if _, isProposal := request.Message.(*message.StateProposal); isProposal {
			proposalCount++
		}
		return false
	}
	f.RunFor(2 * lifetime)
	proposalCount = 0
	roundCount := len(f.listProposers())
	require.Equal(t, roundCount, proposalCount)
}

func TestFrozenCollectorAddsAFetchedVersionThatOthersRequire(t *testing.T) {
	f := newFixture(t)
	slot := f.listProposers()[0]
	f.members[slot].frozenIndex = new(f.members[slot].store.Snapshot())
	f.storeRecord("a", 1, f.members...)
	require.Equal(t, []int{slot}, slices.Compact(f.listProposers()))
	f.requireSequence("a", 1, 0)
}
