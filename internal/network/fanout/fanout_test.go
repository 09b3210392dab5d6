package fanout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
)

// fakeTransport supplies round-trip times and the load signal.
type fakeTransport struct {
	rpc.Transport
	rtts      map[identity.ID]time.Duration
	loadDelay time.Duration
}

func (t *fakeTransport) GetLink(id identity.ID) rpc.Link { return rpc.Link{RTT: t.rtts[id]} }
func (t *fakeTransport) GetLoadDelay() time.Duration     { return t.loadDelay }
func (*fakeTransport) GetQueueDelay() time.Duration      { return 0 }

func TestLoadThatRisesDuringTheWaitExtendsItUpToALimit(t *testing.T) {
	for loadDelay, expected := range map[time.Duration]time.Duration{
		0: time.Second, 100 * time.Millisecond: 1400 * time.Millisecond, time.Minute: time.Second + maxLoadExtension,
	} {
		network, signal := virtual.New(1), new(fakeTransport)
		host := network.AddHost("client", virtual.MakeAddress(1))
		startedAt, waits := host.Now(), []time.Duration{}
		hedger := NewHedger(host, signal, func() { waits = append(waits, host.Now()-startedAt) })
		hedger.Add(time.Millisecond).End()
		request := hedger.Add(time.Second)
		signal.loadDelay = loadDelay
		network.RunFor(time.Minute)
		require.False(t, request.IsPending())
		require.Len(t, waits, 1)
		require.InDelta(t, expected, waits[0], float64(timerResolution))
	}
}

func TestFailedPeerRanksLastForADoublingTime(t *testing.T) {
	network, near, far := virtual.New(1), identity.ID{1}, identity.ID{2}
	links := &fakeTransport{rtts: map[identity.ID]time.Duration{near: time.Millisecond, far: Penalty}}
	ranker := NewRanker(network.AddHost("client", virtual.MakeAddress(1)), links)
	config := &ring.Config{Members: []ring.Member{{ID: near}, {ID: far}}}
	for _, avoidance := range []time.Duration{minAvoidance, 2 * minAvoidance} {
		ranker.AddOutcome(near, false)
		network.RunFor(avoidance - time.Second)
		require.Equal(t, []int{1, 0}, ranker.Rank(config, config.AllSlots(), nil))
		network.RunFor(time.Second)
		require.Equal(t, []int{0, 1}, ranker.Rank(config, config.AllSlots(), nil))
	}
}

func TestPeerCannotInflateItsTimeout(t *testing.T) {
	links := &fakeTransport{rtts: map[identity.ID]time.Duration{{1}: time.Minute}}
	ranker := NewRanker(virtual.New(1).AddHost("client", virtual.MakeAddress(1)), links)
	require.Less(t, ranker.EstimateTimeout(identity.ID{1}), 2*time.Second)
}
