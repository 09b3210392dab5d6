package checkpoint

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/syncgroup"
)

const (
	groupSize    = 64
	quorum       = 43
	faultLimit   = groupSize - quorum
	restartDelay = 5 * time.Second
)

// fixture is a handoff in which a newcomer replaces the last member. Members rank in slot order.
type fixture struct {
	*syncgroup.Group
	members                []*syncgroup.Peer
	newcomer               *syncgroup.Peer
	services               map[*syncgroup.Peer]*Service
	predecessor, successor *ring.Config
	forbidsDiscarding      bool
}

func newFixture(t *testing.T, seed uint64, size int, records ...*record.Record) *fixture {
	f := &fixture{Group: syncgroup.New(t, seed), services: map[*syncgroup.Peer]*Service{}}
	f.members, f.newcomer = f.AddPeers(size, records...), f.AddPeer(records...)
	f.predecessor = syncgroup.BuildConfig(f.members...)
	f.successor = syncgroup.BuildConfig(append(slices.Clone(f.members[:size-1]), f.newcomer)...)
	for _, p := range f.Peers {
		f.services[p] = New(Options{Sync: p.Service, Key: p.Key, RestartDelay: restartDelay, Retention: time.Minute})
	}
	return f
}

func (f *fixture) freezeMembers(members []*syncgroup.Peer) (cancels []env.Cancel) {
	for _, p := range members {
		cancels = append(cancels, f.services[p].Offer(f.predecessor, f.successor, func(keyspace.Key) bool { return !f.forbidsDiscarding }))
	}
	return cancels
}

// startTakeovers returns a function that reports whether all of peers are done.
func (f *fixture) startTakeovers(peers ...*syncgroup.Peer) (isDone func() bool) {
	remainingCount := len(peers)
	for _, p := range peers {
		f.services[p].TakeOver(f.predecessor, f.successor, func() { remainingCount-- })
	}
	return func() bool { return remainingCount == 0 }
}

// runHandoff returns the time until the continuing ones of members and the newcomer have stored a checkpoint.
func (f *fixture) runHandoff(members []*syncgroup.Peer) time.Duration {
	f.freezeMembers(members)
	continuing := slices.DeleteFunc(slices.Clone(members), func(p *syncgroup.Peer) bool { return f.successor.FindSlot(p.Contact.ID) < 0 })
	return f.WaitUntil(f.startTakeovers(append(continuing, f.newcomer)...))
}

func (f *fixture) nameRoot(index store.Index) message.CheckpointRoot {
	return message.CheckpointRoot{Scope: BuildScope(f.predecessor, f.successor), Root: ring.Hash(index.Digest(keyspace.Prefix{}))}
}

// requestSignature reports whether member signs index when proposer asks it to.
func (f *fixture) requestSignature(proposer, member *syncgroup.Peer, index store.Index) (isSigned bool) {
	isDone := false
	proposer.Publish(f.nameRoot(index), index, nil)
	proposal := &message.CheckpointProposal{CheckpointRoot: f.nameRoot(index)}
	rpc.Call(proposer.Transport, member.Contact, proposal, rpc.CallOptions{Timeout: callTimeout}, func(_ *message.CheckpointSignature, err error) {
		isDone, isSigned = true, err == nil
	})
	f.WaitUntil(func() bool { return isDone })
	return isSigned
}

func (f *fixture) buildCheckpoint(index store.Index, successor *ring.Config, signerCount int) *message.Checkpoint {
	checkpoint := &message.Checkpoint{CheckpointRoot: f.nameRoot(index)}
	certificate := &checkpoint.Certificate
	certificate.Claim = BuildClaim(successor.DecisionHash(), checkpoint.Root)
	for slot, member := range f.members[:signerCount] {
		signature := ring.SignStatement(member.Key, f.predecessor.Hash(), slot, certificate.Claim).Signature
		certificate.Signers, certificate.Signatures = certificate.Signers.With(slot), append(certificate.Signatures, signature)
	}
	return checkpoint
}

// distributeRecords gives each record to a random number of random members.
func (f *fixture) distributeRecords(records []*record.Record) {
	for _, r := range records {
		for _, slot := range f.Random().Perm(len(f.members))[:1+f.Random().IntN(len(f.members))] {
			syncgroup.PutRecords(f.members[slot:slot+1], r)
		}
	}
}

func TestDatagramsGrowLinearlyWithTheGroup(t *testing.T) {
	slowtest.Skip(t)
	common := syncgroup.SignRecords(t, 2000, 1, 0)
	for changeCount, maxDatagramsPerMember := range map[int]uint64{0: 30, 30: 200} {
		for _, size := range []int{16, 32, groupSize} {
			f := newFixture(t, 1, size, common...)
			f.distributeRecords(syncgroup.SignRecords(t, changeCount, 2, 1000))
			duration := f.runHandoff(f.members)
			datagramCount, byteCount := f.CountTraffic()
			t.Logf("%d members, %d changes: %d datagrams, %d bytes, %s", size, changeCount, datagramCount, byteCount, duration)
			require.Less(t, datagramCount, maxDatagramsPerMember*uint64(size))
		}
	}
}

func TestHandoffWithHundredsOfDifferencesNeedsNoFallback(t *testing.T) {
	slowtest.Skip(t)
	records := syncgroup.SignRecords(t, 2200, 1, 1000)
	f := newFixture(t, 1, groupSize, records[200:]...)
	f.distributeRecords(records[:200])
	proposers, fallbackCount := map[identity.ID]bool{}, 0
	for _, p := range f.members {
		p.OnRequest = func(request *rpc.Request) {
			switch request.Message.(type) {
			case *message.CheckpointProposal:
				proposers[request.From] = true
			case *message.KeyFilterRequest, *message.CheckpointRequest:
				fallbackCount++
			}
		}
	}
	f.runHandoff(f.members)
	require.Len(t, proposers, 1)
	require.Less(t, fallbackCount, groupSize)
}

// Of the 43 members that acknowledged, 21 collude and discard the write. Of the 22 honest ones, up to 21 are silent.
func TestCheckpointKeepsASavedWrite(t *testing.T) {
	slowtest.Skip(t)
	old, saved := syncgroup.SignRecords(t, 100, 1, 10), syncgroup.SignRecords(t, 400, 2, 10)
	for seed, silentCount := range []int{0, 1, 10, faultLimit} {
		f := newFixture(t, uint64(seed), groupSize, old...)
		f.LossRate = 0.02
		members := slices.Clone(f.members)
		f.Random().Shuffle(groupSize, func(a, b int) { members[a], members[b] = members[b], members[a] })
		syncgroup.PutRecords(members[:faultLimit+1], saved...)
		syncgroup.SilencePeers(members[:silentCount])
		f.runHandoff(members[silentCount:])
		for _, p := range append(members[silentCount:], f.newcomer) {
			if f.successor.FindSlot(p.Contact.ID) >= 0 {
				p.RequireHolds(saved...)
			}
		}
	}
}

func TestHandoffOfManyPartialUpdatesSendsLittleTwice(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	for seed := range uint64(4) {
		require.Less(t, measureHandoffOverhead(t, seed+1), 2.7)
	}
}

// measureHandoffOverhead returns the bytes that a handoff sends for each byte that its members lack.
// Updates cannot be pruned, so all members must obtain a large index and many rare records.
func measureHandoffOverhead(t *testing.T, seed uint64) float64 {
	const updateCount, valueSize = 800, 1000
	f := newFixture(t, seed, groupSize, syncgroup.SignRecords(t, updateCount, 1, valueSize)...)
	f.LossRate = 0.01
	updates := syncgroup.SignRecords(t, updateCount, 2, valueSize)
	f.distributeRecords(updates)
	syncgroup.PutRecords(f.members[:quorum], updates[:10]...)
	duration := f.runHandoff(f.members)
	_, byteCount := f.CountTraffic()
	t.Logf("%d updates: %d bytes, %s", updateCount, byteCount, duration)
	f.newcomer.RequireHolds(updates[:10]...)
	const missingBytes = groupSize * updateCount / 2 * valueSize
	return float64(byteCount) / missingBytes
}

func TestHandoffEndsAlthoughAllCollectorsAreSilent(t *testing.T) {
	// A group reports a stall after 40 s. The handoff of a merge is urgent.
	for origin, maxDuration := range map[ring.Origin]time.Duration{ring.OriginChange: 30 * time.Second, ring.OriginMerge: 20 * time.Second} {
		f, saved := newFixture(t, 1, groupSize), syncgroup.SignRecords(t, 10, 1, 10)
		f.successor.Origin = origin
		syncgroup.PutRecords(f.members[:quorum], saved...)
		syncgroup.SilencePeers(f.members[:collectorCount+1])
		require.Less(t, f.runHandoff(f.members[collectorCount+1:]), maxDuration, "origin %d", origin)
		f.newcomer.RequireHolds(saved...)
	}
}

func TestRecordsOfColludersStayOutOfTheCheckpoint(t *testing.T) {
	slowtest.Skip(t)
	f, records := newFixture(t, 1, groupSize), syncgroup.SignRecords(t, 1054, 1, 10)
	f.distributeRecords(records[:30])
	syncgroup.PutRecords(f.members[quorum:], records[30:]...)
	f.runHandoff(f.members)
	require.LessOrEqual(t, f.newcomer.CountRecords(), 30)
}

// The member keeps comparing while the call lasts, so it may sign as soon as its limit has grown.
func TestMemberSignsTooManyNewRecordsOnlyAfterItsLimitHasGrown(t *testing.T) {
	const newCount = 2 * minMissingLimit
	f := newFixture(t, 1, 10)
	member := f.members[8:9]
	syncgroup.PutRecords(member, syncgroup.SignRecords(t, 20, 2, 0)...)
	f.freezeMembers(member)
	frozenAt := f.Now()
	f.requestSignature(f.members[0], member[0], f.AddPeer(syncgroup.SignRecords(t, newCount, 3, 0)...).Store.Snapshot())
	require.GreaterOrEqual(t, f.Now()-frozenAt, (newCount-minMissingLimit)*time.Second/missingLimitRate, "time until the answer")
}

func TestSigningRules(t *testing.T) {
	older, held := syncgroup.SignRecords(t, 1, 1, 0), syncgroup.SignRecords(t, 20, 2, 0)
	newer := syncgroup.SignRecords(t, 2*minMissingLimit, 3, 0)
	for name, test := range map[string]struct {
		proposed     []*record.Record
		proposerRank int
		sourceState  uint8
		age          time.Duration
		isSigned     bool
	}{
		"equal root":               {held, 0, statesync.SourceRunning, 0, true},
		"newer versions":           {newer[:30], 0, statesync.SourceRunning, 0, true},
		"omitted key":              {held[1:], 0, statesync.SourceRunning, 0, false},
		"older version":            {slices.Concat(older, held[1:]), 0, statesync.SourceRunning, 0, false},
		"as many records, later":   {newer, 0, statesync.SourceRunning, 3 * time.Second, true},
		"proposer before its turn": {held, 5, statesync.SourceRunning, 0, false},
		"proposer in its turn":     {held, 5, statesync.SourceRunning, computeStartDelay(5, false), true},
		"restarted member":         {held, 0, statesync.SourceRestarted, 0, false},
		"restarted member, later":  {held, 0, statesync.SourceRestarted, restartDelay, true},
		"member that has promised": {held, 0, statesync.SourceRefused, time.Minute, false},
	} {
		f := newFixture(t, 1, 10)
		proposer, member := f.members[test.proposerRank], f.members[8:9]
		syncgroup.PutRecords(member, held...)
		member[0].SourceState = test.sourceState
		f.freezeMembers(member)
		f.RunFor(test.age)
		require.Equal(t, test.isSigned, f.requestSignature(proposer, member[0], f.AddPeer(test.proposed...).Store.Snapshot()), name)
	}
}

func TestMemberThatCatchesUpWhileFrozenVouchesForItsNewState(t *testing.T) {
	f, saved := newFixture(t, 1, 10), syncgroup.SignRecords(t, 1, 1, 0)
	member := f.members[8:9]
	member[0].SourceState = statesync.SourceRestarted
	f.freezeMembers(member)
	f.RunFor(time.Second)
	syncgroup.PutRecords(member, saved...)
	member[0].SourceState = statesync.SourceRunning
	require.False(t, f.requestSignature(f.members[0], member[0], store.Index{}))
	require.True(t, f.requestSignature(f.members[1], member[0], member[0].Store.Snapshot()))
}

func TestTakeoverNeedsAQuorumOnItsRootAndSuccessor(t *testing.T) {
	f := newFixture(t, 1, groupSize, syncgroup.SignRecords(t, 1, 1, 0)...)
	index, isDone := f.newcomer.Store.Snapshot(), f.startTakeovers(f.newcomer)
	f.members[0].Publish(f.nameRoot(index), index, nil)
	isAccepted := func(checkpoint *message.Checkpoint) bool {
		checkpoint.CheckpointRoot = f.nameRoot(index)
		f.members[0].Transport.Send(f.newcomer.Contact, checkpoint)
		return f.RunUntil(10*time.Second, isDone)
	}
	require.False(t, isAccepted(f.buildCheckpoint(index, f.successor, quorum-1)))
	require.False(t, isAccepted(f.buildCheckpoint(index, f.predecessor, quorum)))
	require.False(t, isAccepted(f.buildCheckpoint(store.Index{}, f.successor, quorum)))
	require.True(t, isAccepted(f.buildCheckpoint(index, f.successor, quorum)))
}

func TestCheckpointWithAnUnavailableRecordDoesNotBlockTheHandoff(t *testing.T) {
	f, saved := newFixture(t, 1, groupSize), syncgroup.SignRecords(t, 10, 1, 10)
	syncgroup.PutRecords(f.members[:groupSize/2], saved...)
	colluder := f.members[0]
	index := colluder.Store.Snapshot().With(store.Entry{Version: record.Version{Sequence: 1}})
	colluder.Publish(f.nameRoot(index), index, nil)
	f.freezeMembers(f.members[1:])
	isDone := f.startTakeovers(f.Peers[1:]...)
	for _, p := range f.Peers[1:] {
		colluder.Transport.Send(p.Contact, f.buildCheckpoint(index, f.successor, quorum))
	}
	require.Less(t, f.WaitUntil(isDone), 4200*time.Millisecond)
	f.newcomer.RequireHolds(saved...)
}

func TestLateMemberNeedsOnePeerUntilTheRetentionEnds(t *testing.T) {
	f, saved := newFixture(t, 1, 4), syncgroup.SignRecords(t, 50, 1, 10)
	syncgroup.PutRecords(f.members, saved...)
	cancels := f.freezeMembers(f.members)
	f.WaitUntil(f.startTakeovers(f.members[0]))
	for _, cancel := range cancels {
		cancel()
	}
	syncgroup.SilencePeers(f.members[1:])
	syncgroup.PutRecords(f.members, syncgroup.SignRecords(t, 5, 2, 10)...)
	f.RunFor(time.Second)
	f.WaitUntil(f.startTakeovers(f.newcomer))
	f.newcomer.RequireHolds(saved...)
	f.RunFor(2 * time.Minute)
	for _, service := range f.services {
		require.Empty(t, service.handoffs)
	}
}

func TestSignerGivesUpOnARootThatNobodyServes(t *testing.T) {
	f := newFixture(t, 1, 10)
	member := f.members[8]
	f.freezeMembers([]*syncgroup.Peer{member})
	proposal := &message.CheckpointProposal{CheckpointRoot: f.nameRoot(store.Index{}.With(store.Entry{Version: record.Version{Sequence: 1}}))}
	f.members[0].Transport.Send(member.Contact, proposal)
	pending := &f.services[member].handoffs[proposal.Scope].signer.proposals[0]
	f.WaitUntil(func() bool { return pending.cancel != nil })
	require.True(t, f.RunUntil(5*time.Minute, func() bool { return pending.cancel == nil }))
}
