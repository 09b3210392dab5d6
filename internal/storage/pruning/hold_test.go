package pruning_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
)

const holdTestInterval = 4 * time.Minute

// expiringRange is one group that has measured the right time, and holds a named record and a blob that live for a day.
type expiringRange struct {
	*cluster.Cluster
	records []*record.Record
}

func startExpiringRange(t *testing.T, peerCount, groupSize int) *expiringRange {
	r := &expiringRange{Cluster: cluster.Start(t, cluster.Options{PeerCount: peerCount, GroupSize: groupSize, RootKey: cluster.RootKey.ID(), AdjustTiming: []func(*ring.Timing){
		cluster.DisableResizes, func(timing *ring.Timing) { timing.ListInterval = holdTestInterval },
	}})}
	r.records = []*record.Record{r.putDraft(record.Record{Name: "live"}, day), r.putDraft(record.Record{Kind: record.KindBlob}, day)}
	r.RunFor(2 * holdTestInterval)
	return r
}

func (r *expiringRange) putDraft(draft record.Record, lifetime time.Duration) (saved *record.Record) {
	draft.Value = []byte("value")
	r.Client.Client.Put(cluster.OwnerKey, draft, lookup.WriteOptions{Lifetime: lifetime}, func(result *record.Record, err error) {
		require.NoError(r.T, err)
		saved = result
	})
	r.RunFor(lookup.DefaultTimeout)
	return saved
}

func (r *expiringRange) runWithClockOffset(offset time.Duration, intervalCount int) {
	for _, peer := range r.Peers {
		peer.Host.SetClockOffset(offset)
	}
	r.RunFor(time.Duration(intervalCount) * holdTestInterval)
}

// countCopies returns how many values of records the members hold.
func (r *expiringRange) countCopies(records ...*record.Record) (copyCount int) {
	for _, peer := range r.ListMembers(r.WaitUntilHealthy(holdTestInterval)[0]) {
		for _, expected := range records {
			if entry, isHeld := peer.Node.Groups.Store().Lookup(expected.Key()); isHeld && !entry.Pruned {
				copyCount++
			}
		}
	}
	return copyCount
}

func (r *expiringRange) restartWithClockOffset(index int, offset time.Duration) {
	r.restartPeer(index, offset)
	r.runWithClockOffset(offset, 1)
}

// restartPeer sets the offset of the new host's clock before its peer reads it.
func (r *expiringRange) restartPeer(index int, clockOffset time.Duration) {
	r.WrapTransport = func(peer *cluster.Peer, transport rpc.Transport) rpc.Transport {
		peer.Host.SetClockOffset(clockOffset)
		return transport
	}
	cluster.CrashPeers(r.Peers[index : index+1])
	r.RestartPeers(r.Peers[index : index+1])
}

// Some newcomers have measured the time in an earlier slot, and others never have.
func TestNewcomersDuringAStepOfAllClocksCopyAndKeepLiveValues(t *testing.T) {
	slowtest.Skip(t)
	for _, peerCount := range []int{6, 12, 40} {
		t.Run(fmt.Sprint(peerCount, " peers"), func(t *testing.T) {
			r := startExpiringRange(t, peerCount, 4)
			r.runWithClockOffset(30*day, 14)
			require.Equal(t, 4*len(r.records), r.countCopies(r.records...))
		})
	}
}

func TestMembersThatRestartDuringAStepOfAllClocksTakeOverTheRestOfTheHold(t *testing.T) {
	slowtest.Skip(t)
	r := startExpiringRange(t, 7, 7)
	for index := range 14 {
		r.restartWithClockOffset(index%7, 30*day)
	}
	require.Equal(t, 7*len(r.records), r.countCopies(r.records...))
	for index := range 4 {
		r.restartWithClockOffset(index, 30*day)
	}
	require.Zero(t, r.countCopies(r.records...), "restarts have extended the hold")
}

func TestHoldOfASuspendedMinorityIsNotTakenOver(t *testing.T) {
	slowtest.Skip(t)
	r := startExpiringRange(t, 7, 7)
	for _, peer := range r.Peers[:3] {
		peer.Host.Suspend()
		r.RunFor(3 * holdTestInterval)
		peer.Host.Resume()
		r.RunFor(holdTestInterval)
	}
	r.restartWithClockOffset(6, 0)
	short := r.putDraft(record.Record{Name: "short"}, time.Minute)
	r.RunFor(holdTestInterval)
	require.Equal(t, 3, r.countCopies(short), "only the suspended members erase late")
}

func TestRestartedMemberAsksItsWholeGroupOnlyDuringAStep(t *testing.T) {
	slowtest.Skip(t)
	// A member asks at its start, and with its first measurement.
	const groupSize, sampleSize, queryCount = 16, 12, 2
	r := startExpiringRange(t, groupSize, groupSize)
	requestCounts := map[int]int{}
	r.IsWithheld = func(sender *cluster.Peer, m message.Message) bool {
		if _, isRequest := m.(*message.ErasureHoldRequest); isRequest {
			requestCounts[sender.Index]++
		}
		return false
	}
	r.restartWithClockOffset(0, 0)
	require.InDelta(t, queryCount*sampleSize, requestCounts[0], queryCount)
	r.restartWithClockOffset(1, 30*day)
	require.GreaterOrEqual(t, requestCounts[1], queryCount*(groupSize-1))
	require.Equal(t, groupSize*len(r.records), r.countCopies(r.records...))
}

// The spare peers have never measured the network time, and the members that have the hold are in another configuration.
func TestResetDuringAStepOfAllClocksKeepsLiveValues(t *testing.T) {
	slowtest.Skip(t)
	r := startExpiringRange(t, 7, 7)
	r.AddPeers(60)
	r.RunFor(70 * time.Second)
	r.runWithClockOffset(30*day, 0)
	r.Reset(nil, keyspace.Prefix{}, 0)
	r.RunFor(2 * holdTestInterval)
	require.Equal(t, 7*len(r.records), r.countCopies(r.records...))
}

// All members restart before the first of them measures the network time again.
func TestQuickRollingRestartDuringAStepOfAllClocksKeepsLiveValues(t *testing.T) {
	slowtest.Skip(t)
	r := startExpiringRange(t, 7, 7)
	r.runWithClockOffset(30*day, 0)
	for index := range r.Peers {
		r.restartPeer(index, 30*day)
		r.RunFor(2 * time.Second)
	}
	r.RunFor(2 * holdTestInterval)
	require.Equal(t, 7*len(r.records), r.countCopies(r.records...))
}

// All running members restart before the first request to the dead one times out.
func TestRollingRestartBesideADeadMemberDuringAStepOfAllClocksKeepsLiveValues(t *testing.T) {
	slowtest.Skip(t)
	r := startExpiringRange(t, 7, 7)
	cluster.CrashPeers(r.Peers[6:])
	r.runWithClockOffset(30*day, 0)
	for index := range 6 {
		r.restartPeer(index, 30*day)
		r.RunFor(700 * time.Millisecond)
	}
	r.RunFor(2 * holdTestInterval)
	r.restartWithClockOffset(6, 30*day)
	require.Equal(t, 7*len(r.records), r.countCopies(r.records...))
}

// The spare peers have neither seen the step nor asked a group for its hold.
func TestKnownBugResetToPeersThatStartedDuringAStepOfAllClocksErasesLiveValues(t *testing.T) {
	slowtest.Skip(t)
	r := startExpiringRange(t, 7, 7)
	r.AddPeers(60)
	r.RunFor(70 * time.Second)
	r.runWithClockOffset(30*day, 0)
	for index := 7; index < len(r.Peers); index++ {
		r.restartPeer(index, 30*day)
	}
	r.RunFor(10 * time.Second)
	require.Equal(t, 7*len(r.records), r.countCopies(r.records...))
	r.Reset(nil, keyspace.Prefix{}, 0)
	r.RunFor(2 * holdTestInterval)
	knownbug.ExpectMiss(t, "copies of live values", r.countCopies(r.records...), 7*len(r.records), 0)
}
