package rounds_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

// linkDelay adds 650 ms to each round trip of a peer.
const linkDelay = 325 * time.Millisecond

// congestLinks delays peers, and lets each measure that with requests of its own.
func (g *testGroup) congestLinks(peers ...*static.Peer) {
	for _, p := range peers {
		p.Delay += linkDelay
		for slot := range g.proof.Config().Monitors().All() {
			p.Endpoint.Call(g.proof.Config().Contact(slot), &message.Ping{}, rpc.CallOptions{Once: true}, func(message.Message, error) {})
		}
	}
	g.RunFor(2 * time.Second)
}

func TestCongestedEntryLeadsNoRoundUntilItRecovers(t *testing.T) {
	g := startGroup(t)
	index := g.findNearLeader()
	congested := g.members[index : index+1]
	g.congestLinks(congested...)
	g.runReads(1, time.Second)
	latencies, _ := g.runReads(warmUpReadCount, 100*time.Millisecond)
	require.Less(t, slices.Max(latencies), maxIdleLatency)
	require.Zero(t, static.CountSent(congested, "round")+static.CountSent(congested, "read_ack"))

	congested[0].Delay = oneWayDelay
	g.RunFor(time.Minute)
	g.runReads(1, time.Second)
	require.Positive(t, static.CountSent(congested, "round"))
}

func TestGroupOfCongestedMonitorsStillServesReads(t *testing.T) {
	g := startGroup(t)
	var monitors []*static.Peer
	for slot := range g.proof.Config().Monitors().All() {
		monitors = append(monitors, g.members[slot])
	}
	g.congestLinks(monitors...)
	g.runReads(warmUpReadCount, time.Second)
}

// A quorum needs members with congested links, so each round outlasts the usual timeout of a client.
func TestSlowQuorumCausesNoRetry(t *testing.T) {
	g := startGroup(t)
	for _, p := range g.members[35:] {
		p.Delay += linkDelay
	}
	g.runReads(warmUpReadCount, 2*time.Second)
	reader := g.addReader()
	g.RequireRecord(reader, g.records[0])
	require.LessOrEqual(t, reader.Endpoint.Stats().Sent["shared_read"].Datagrams, uint64(5), "four entries, and the request for the record")
}
