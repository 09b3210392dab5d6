package lookup

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/ring"
)

// addIdleReader returns a client that confirmed proof idleTime ago.
func (c *cluster) addIdleReader(proof *ring.Proof, idleTime time.Duration) *testPeer {
	reader := c.addReader()
	reader.router.Add(proof)
	c.RunFor(idleTime)
	return reader
}

func TestFormerMembersCannotHoldReadInExpiredRoute(t *testing.T) {
	for _, colluderCount := range []int{1, 2, 21} {
		c := newCluster(t)
		bootstrap, former := c.addClient(RouterOptions{}), c.addMembers(64)
		c.network.Bootstrap = []ring.Contact{{Address: bootstrap.Address()}}
		putBehindNAT(former[24:]...)
		corrupt(former[:colluderCount], claimRecord(nil))
		killPeers(former[colluderCount:])
		reader := c.addIdleReader(c.certify("*", 0, former), staleRouteAge+time.Minute)

		members, saved := c.addMembers(64), c.signValue("presence", 1)
		putBehindNAT(members[24:]...)
		bootstrap.router.Add(c.startGroup("*", 1, members))
		c.storeRecord(saved, members)
		// The read must finish in its first round.
		var steps []string
		result := await(c, func(onDone func(GetResult)) {
			reader.client.Get(saved.Key(), GetOptions{Trace: func(event TraceEvent) { steps = append(steps, event.Detail) }}, onDone)
		})
		require.Equal(t, GetResult{Record: saved}, result)
		require.False(t, slices.ContainsFunc(steps, func(step string) bool { return strings.HasSuffix(step, "in round 1") }), "%d colluders: %q", colluderCount, steps)
	}
}

func TestOnlyExpiredRouteStartsWalkAndStillServesWithoutIt(t *testing.T) {
	for idleTime, isWalkExpected := range map[time.Duration]bool{staleRouteAge - time.Minute: false, staleRouteAge + time.Minute: true} {
		c := newCluster(t)
		bootstrap, members, saved := c.addClient(RouterOptions{}), c.addMembers(7), c.signValue("presence", 1)
		c.network.Bootstrap = []ring.Contact{{ID: bootstrap.endpoint.Self(), Address: bootstrap.Address()}}
		bootstrap.Kill()
		c.storeRecord(saved, members)
		reader := c.addIdleReader(c.startGroup("*", 1, members), idleTime)
		c.requireRecord(reader, saved)
		requestCount := reader.endpoint.Stats().Sent["referral_request"].Datagrams
		require.Equal(t, isWalkExpected, requestCount > 0, "idle for %v", idleTime)

		// The quorum has confirmed the route.
		c.requireRecord(reader, saved)
		require.Equal(t, requestCount, reader.endpoint.Stats().Sent["referral_request"].Datagrams)
	}
}
