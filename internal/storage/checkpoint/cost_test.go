package checkpoint

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/syncgroup"
	"pollen.example/pollen/internal/testnet/virtual"
)

// collectSenders returns the set to which each peer that sends a request of the type R to one of peers is added.
func collectSenders[R message.Message](peers []*syncgroup.Peer) map[identity.ID]bool {
	senders := map[identity.ID]bool{}
	for _, p := range peers {
		p.OnRequest = func(request *rpc.Request) {
			if _, matches := request.Message.(R); matches {
				senders[request.From] = true
			}
		}
	}
	return senders
}

func TestSecondProposalCostsOnlyItsDifferenceAndAddsNothingToTheLimit(t *testing.T) {
	f, records := newFixture(t, 1, 10), syncgroup.SignRecords(t, 1500, 1, 0)
	member := f.members[9]
	syncgroup.SilencePeers(f.members[3:9])
	f.freezeMembers([]*syncgroup.Peer{member})
	propose := func(proposer *syncgroup.Peer, recordCount int) (isSigned bool, byteCount uint64) {
		syncgroup.PutRecords([]*syncgroup.Peer{proposer}, records[:recordCount]...)
		index := proposer.Store.Snapshot()
		for _, collector := range f.members[:3] {
			collector.Publish(f.nameRoot(index), index, statesync.ListChanges(store.Index{}, index, keyspace.Prefix{})[:250])
		}
		_, before := f.CountTraffic()
		isSigned = f.requestSignature(proposer, member, index)
		_, after := f.CountTraffic()
		return isSigned, after - before
	}
	isSigned, firstSize := propose(f.members[0], 250)
	require.True(t, isSigned)
	f.RunFor(2 * time.Second)
	isSigned, secondSize := propose(f.members[1], 255)
	require.True(t, isSigned)
	require.Less(t, secondSize, firstSize/2)

	f.RunFor(2 * time.Second)
	computeLimit := f.services[member].handoffs[BuildScope(f.predecessor, f.successor)].signer.computeMissingLimit
	recordCount := computeLimit() + 250
	isSigned, _ = propose(f.members[2], recordCount)
	require.False(t, isSigned && computeLimit() < recordCount)
}

func TestTakeoverAsksNoReplacedMemberForRecords(t *testing.T) {
	f := newFixture(t, 1, 16)
	f.distributeRecords(syncgroup.SignRecords(t, 100, 1, 10))
	f.freezeMembers(f.members)
	f.RunFor(3 * time.Second)
	requesters := collectSenders[*message.RecordBatchRequest](f.members[15:])
	f.WaitUntil(f.startTakeovers(f.members[:15]...))
	require.Empty(t, requesters)
}

func TestOnlyAFetchThatAdvancesPostponesFurtherMerges(t *testing.T) {
	isPostponedAfter := func(progressDuration, duration time.Duration) bool {
		f, records := newFixture(t, 1, 10), syncgroup.SignRecords(t, 2000, 1, 0)
		index := f.AddPeer(records...).Store.Snapshot()
		f.members[0].Publish(f.nameRoot(index), index, nil)
		f.startTakeovers(f.members[1])
		f.members[0].Transport.Send(f.members[1].Contact, f.buildCheckpoint(index, f.successor, 10))
		for elapsed := time.Duration(0); elapsed < duration; elapsed += time.Second {
			f.RunFor(time.Second)
			if storedCount := len(records) / 6; elapsed < progressDuration {
				syncgroup.PutRecords(f.members[1:2], records[:storedCount]...)
				records = records[storedCount:]
			}
		}
		return f.services[f.members[1]].handoffs[BuildScope(f.predecessor, f.successor)].fallbackAt > f.members[1].Env.Now()
	}
	require.True(t, isPostponedAfter(time.Minute, 14*time.Second))
	require.False(t, isPostponedAfter(5*time.Second, 14*time.Second))
	require.False(t, isPostponedAfter(time.Minute, 25*time.Second), "a colluder can feign progress")
}

func TestOverloadedOrCopyingMemberLeavesTheProposalToTheNext(t *testing.T) {
	for name, prepare := range map[string]func(*fixture){
		"overloaded": func(f *fixture) {
			syncgroup.ShareBusyCore(f.Network, 0.95, f.members[0].Env.(*virtual.Host))
			for _, p := range f.members[1:] {
				p.Transport.Send(f.members[0].Contact, &message.Heartbeat{ProcessorPercent: 1})
			}
			f.RunFor(time.Second)
		},
		"copying": func(f *fixture) {
			source := f.AddPeer()
			source.IsSilent = true
			config := syncgroup.BuildConfig(source)
			f.members[0].Copy(keyspace.Prefix{}, func() (*ring.Config, statesync.Scope) { return config, statesync.Scope{} }, func() {})
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, 16)
			f.distributeRecords(syncgroup.SignRecords(t, 20, 1, 10))
			prepare(f)
			proposers := collectSenders[*message.CheckpointProposal](f.members)
			f.runHandoff(f.members)
			require.Equal(t, map[identity.ID]bool{f.members[1].Contact.ID: true}, proposers)
		})
	}
}

func TestDownloadsAskASourceOfAFalseIndexOnlyOnce(t *testing.T) {
	f, records := newFixture(t, 1, 10), syncgroup.SignRecords(t, 20, 1, 0)
	member, colluder := f.members[8], f.members[0]
	f.freezeMembers([]*syncgroup.Peer{member})
	falseIndex, downloadCount := f.AddPeer(records...).Store.Snapshot(), 0
	colluder.OnRequest = func(request *rpc.Request) {
		if m, isSummary := request.Message.(*message.SummaryRequest); isSummary && m.SymbolEnd > 0 {
			downloadCount++
		}
	}
	for rank, proposer := range f.members[1:3] {
		f.RunFor(2 * time.Second)
		syncgroup.PutRecords([]*syncgroup.Peer{proposer}, records[:1+rank]...)
		colluder.Publish(f.nameRoot(proposer.Store.Snapshot()), falseIndex, nil)
		require.True(t, f.requestSignature(proposer, member, proposer.Store.Snapshot()))
	}
	require.Equal(t, 1, downloadCount)
}

func TestProposersKeepTheirDistanceAfterAFalseProposal(t *testing.T) {
	f := newFixture(t, 1, groupSize)
	f.distributeRecords(syncgroup.SignRecords(t, 200, 1, 1000))
	colluder := f.members[0]
	colluder.IsSilent = true
	colluder.Env.After(1400*time.Millisecond, func() {
		for _, p := range f.members[1:] {
			colluder.Transport.Send(p.Contact, &message.CheckpointProposal{CheckpointRoot: f.nameRoot(colluder.Store.Snapshot()), HintCount: 150})
		}
	})
	mergeStarts := map[identity.ID]time.Duration{}
	f.members[10].OnRequest = func(request *rpc.Request) {
		if m, isSummary := request.Message.(*message.SummaryRequest); isSummary && m.Root == nil && mergeStarts[request.From] == 0 {
			mergeStarts[request.From] = f.Now()
		}
	}
	f.runHandoff(f.members[1:])
	require.NotZero(t, mergeStarts[f.members[1].Contact.ID])
	if second, hasStarted := mergeStarts[f.members[2].Contact.ID]; hasStarted {
		require.Greater(t, second-mergeStarts[f.members[1].Contact.ID], proposerInterval-stepDelay)
	}
}

func TestTakeoverYieldsToLookupsUnlessItIsUrgent(t *testing.T) {
	for replacedCount, expected := range map[int]bool{2: true, 3: false} {
		f := newFixture(t, 1, 16)
		f.successor = syncgroup.BuildConfig(append(f.members[:16-replacedCount:16-replacedCount], f.AddPeers(replacedCount)...)...)
		f.distributeRecords(syncgroup.SignRecords(t, 100, 1, 10))
		f.freezeMembers(f.members)
		f.RunFor(5 * time.Second)
		flags := map[bool]bool{}
		for _, p := range f.members {
			p.OnRequest = func(request *rpc.Request) {
				if m, isFetch := request.Message.(*message.RecordBatchRequest); isFetch && request.From == f.members[10].Contact.ID {
					flags[m.IsBackground] = true
				}
			}
		}
		f.WaitUntil(f.startTakeovers(f.members[:11]...))
		require.Equal(t, map[bool]bool{expected: true}, flags)
	}
}
