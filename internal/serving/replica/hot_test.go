package replica

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// stubTransport has a fixed queue delay, and counts one-way messages.
type stubTransport struct {
	rpc.Transport
	queueDelay time.Duration
	sendCount  int
}

func (*stubTransport) GetLoadDelay() time.Duration { return 0 }

func (s *stubTransport) GetQueueDelay() time.Duration { return s.queueDelay }

func (s *stubTransport) Send(ring.Contact, message.Message) { s.sendCount++ }

func buildEmptyHint(_ keyspace.Key, tier message.Tier, _ int, _ float64) *message.KeyHot {
	return &message.KeyHot{Tier: tier}
}

func newHotFixture(t *testing.T) (*fixture, *stubTransport) {
	f := newFixture(t)
	stub := &stubTransport{Transport: f.voter.transport}
	f.voter.transport = stub
	f.voter.ServeHotKeys(&f.mux, identity.NewKey(identity.Seed{}), buildEmptyHint)
	return f, stub
}

func TestMemberShedsOnlyHotKeyBeyondItsUploadShare(t *testing.T) {
	f, _ := newHotFixture(t)
	hot, cold := &message.Read{}, &message.Read{Key: keyspace.Key{31: 1}}
	var voteCount int
	hintCounts := map[message.Tier]int{}
	for range 1000 {
		for _, reply := range *f.send(hot) {
			if hint, isHint := reply.(*message.KeyHot); isHint {
				hintCounts[hint.Tier]++
			} else {
				voteCount++
			}
		}
	}
	require.Equal(t, hotReadRate.Burst+1+int(maxVoteBacklog/hotUploadRate.ComputeCost(voteSize)), voteCount)
	rootCount := tierRates[message.TierLeaf].Burst
	require.Equal(t, map[message.Tier]int{message.TierRoot: rootCount, message.TierLeaf: hintRate.Burst - rootCount}, hintCounts)
	require.Equal(t, message.VoteVersion, f.getVote(cold).Status)
	f.RunFor(ratelimit.DetectionDuration)
	require.Equal(t, message.VoteVersion, f.getVote(hot).Status)
}

func TestEntryShedsAPopularKeyWithoutCongestion(t *testing.T) {
	for name, test := range map[string]struct {
		readRate, readerCount, signRate int
		isFallback, isShed              bool
	}{
		"many readers":                {readRate: 30, readerCount: 100, isShed: true},
		"low rate":                    {readRate: 10, readerCount: 100},
		"low rate beside roots":       {readRate: 10, readerCount: 100, signRate: 20, isShed: true},
		"rare reads beside roots":     {readRate: 1, readerCount: 100, signRate: 15},
		"few readers that poll":       {readRate: 30, readerCount: recentReaderCount},
		"readers without aggregators": {readRate: 30, readerCount: 100, isFallback: true},
	} {
		f, _ := newHotFixture(t)
		read, isShed := &message.SharedRead{IsFallback: test.isFallback}, false
		read.Keys = []keyspace.Key{{}}
		for index := range 5 * test.readRate {
			request := &rpc.Request{From: identity.ID{1, byte(index % test.readerCount)}, Reply: func(reply message.Message) {
				require.Equal(t, &message.KeyHot{Tier: message.TierInnerLeaf}, reply, name)
			}}
			isShed = f.voter.ShedSharedRead(request, read)
			for range test.signRate / test.readRate {
				f.send(&message.SignRequest{})
			}
			f.RunFor(time.Second / time.Duration(test.readRate))
		}
		require.Equal(t, test.isShed, isShed, name)
		read.Keys = []keyspace.Key{{0: 1}}
		require.False(t, f.voter.ShedSharedRead(new(rpc.Request), read), "%s: another key with the same last byte", name)
	}
}

func TestOnlyACrowdSendsSharedReadsToTheLastTier(t *testing.T) {
	// The first count stands for the reads of a popular key that wait while the entry gets no processor time.
	for readCount, expected := range map[int]message.Tier{60: message.TierInnerLeaf, 115: message.TierLeaf} {
		f, _ := newHotFixture(t)
		read, tier := new(message.SharedRead), message.TierRoot
		read.Keys = []keyspace.Key{{}}
		for range readCount {
			f.voter.ShedSharedRead(&rpc.Request{Reply: func(reply message.Message) { tier = reply.(*message.KeyHot).Tier }}, read)
		}
		require.Equal(t, expected, tier, "%d reads at once", readCount)
	}
}

func TestClockQueryIsNotShedWithAHotKey(t *testing.T) {
	f, _ := newHotFixture(t)
	for range 1000 {
		f.send(&message.Read{})
	}
	require.Empty(t, *f.send(&message.Read{Key: keyspace.Key{0: 1}}), "a key with the same last byte is served")
	replies := *f.send(&message.Read{Key: keyspace.Key{0: 1}, Deadline: 1})
	require.Len(t, replies, 1, "the clock query has no reply")
	require.IsType(t, &message.VoteReply{}, replies[0])
}

func TestHintsNameTheFirstTierThatCanServeTheRate(t *testing.T) {
	for rate, expected := range map[int]message.Tier{25: message.TierRoot, 200: message.TierInnerLeaf, 1000: message.TierLeaf} {
		var meter readMeter
		var tier message.Tier
		for index := range 2 * rate {
			tier = meter.chooseTier(time.Duration(index) * time.Second / time.Duration(rate))
		}
		require.Equal(t, expected, tier, "%d shed reads a second", rate)
	}
}

func TestOnlyCongestedMemberShedsFallback(t *testing.T) {
	f, stub := newHotFixture(t)
	fallback := &message.Read{IsFallback: true}
	for range 1000 {
		require.Equal(t, message.VoteVersion, f.getVote(fallback).Status)
	}
	stub.queueDelay = time.Second
	require.IsType(t, &message.KeyHot{}, (*f.send(fallback))[0])
	require.Equal(t, message.VoteVersion, f.getVote(&message.Read{Key: keyspace.Key{31: 1}}).Status)
}

func TestMappingsToAggregatorsAreBoundedAndPublic(t *testing.T) {
	f, stub := newHotFixture(t)
	for slot := range f.membership.Config.Members {
		f.membership.Config.Members[slot].Address = netip.MustParseAddrPort("192.0.2.1:1")
	}
	for _, address := range []string{"127.0.0.1:1", "10.0.0.1:1", "224.0.0.1:1"} {
		require.Len(t, *f.send(&message.SignRequest{Address: netip.MustParseAddrPort(address)}), 1)
	}
	require.Zero(t, stub.sendCount)
	for range 1000 {
		f.send(&message.SignRequest{Address: netip.MustParseAddrPort("192.0.2.2:1")})
	}
	require.Equal(t, mappingRate.Burst, stub.sendCount)
}

// sendSharedReads has readRate new clients a second read one key for secondCount seconds. It returns the hints of the last one.
func sendSharedReads(t *testing.T, readRate, secondCount int) (hints []*message.KeyHot) {
	f, _ := newHotFixture(t)
	f.voter.reads.buildHint = func(_ keyspace.Key, tier message.Tier, count int, _ float64) *message.KeyHot {
		return &message.KeyHot{Tier: tier, Aggregators: make([]ring.Member, count)}
	}
	read := new(message.SharedRead)
	read.Keys = []keyspace.Key{{}}
	for index := range secondCount * readRate {
		if index == (secondCount-1)*readRate {
			hints = nil
		}
		reply := func(hint message.Message) { hints = append(hints, hint.(*message.KeyHot)) }
		f.voter.ShedSharedRead(&rpc.Request{From: identity.ID{byte(index)}, Reply: reply}, read)
		f.RunFor(time.Second / time.Duration(readRate))
	}
	return hints
}

func TestHintsGetShorterBeforeTheyNameTheLastTier(t *testing.T) {
	for readRate, expected := range map[int]*message.KeyHot{
		150: {Tier: message.TierInnerLeaf, Aggregators: make([]ring.Member, message.MaxSuggestions)},
		350: {Tier: message.TierInnerLeaf, Aggregators: make([]ring.Member, 1)},
		500: {Tier: message.TierLeaf, Aggregators: make([]ring.Member, 1)},
	} {
		require.Equal(t, expected, sendSharedReads(t, readRate, 4)[0], "%d reads a second", readRate)
	}
}

func TestOnsetOfACrowdGetsTheLastTier(t *testing.T) {
	hints := sendSharedReads(t, 350, 1)
	require.Equal(t, message.TierLeaf, hints[len(hints)-1].Tier)
}

// The clients of one region choose the same entries, so one entry can get most reads of a key.
func TestKnownBugEntryIgnoresReadsOfAKeyAbove400ASecond(t *testing.T) {
	const readRate = 800
	knownbug.ExpectMiss(t, "reads that get a hint in one second", len(sendSharedReads(t, readRate, 4)), readRate, 390)
}
