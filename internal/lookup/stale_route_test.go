package lookup

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/routing"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/tracing"
)

// staleRouteAge is the documented time after which an unconfirmed route is only a hint.
const staleRouteAge = time.Hour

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
		bootstrap, former := c.addClient(routing.Options{}), c.addMembers(64)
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
			reader.client.Get(saved.Key(), GetOptions{Trace: func(event tracing.Event) { steps = append(steps, event.Detail) }}, onDone)
		})
		require.Equal(t, GetResult{Record: saved}, result)
		require.False(t, slices.ContainsFunc(steps, func(step string) bool { return strings.HasSuffix(step, "in round 1") }), "%d colluders: %q", colluderCount, steps)
	}
}

// feedRetiredRoutes makes colluders vote in the configuration of proofs, which are indexed by epoch,
// that follows the requested one, and answer each route request with a later one.
func feedRetiredRoutes(colluders []*testPeer, proofs []*ring.Proof) {
	getNext := func(epoch uint64) *ring.Proof { return proofs[min(int(epoch)+1, len(proofs)-1)] }
	corrupt(colluders, func(query message.Query) (message.Vote, *record.Record) {
		return message.Vote{Status: message.VoteVersion, Ref: getNext(query.Header().Ref.Epoch).Config().Ref}, nil
	})
	served := proofs[0]
	for _, p := range colluders {
		castVote := p.intercept
		p.intercept = func(request *rpc.Request) bool {
			switch m := request.Message.(type) {
			case *message.RouteRequest:
				if served = getNext(served.Config().Epoch); m.Exact != nil {
					served = proofs[m.Exact.Epoch]
				}
				request.Reply(m.BuildReply(served))
			case *message.ReferralRequest:
				request.Reply(&message.Referral{HasRoute: true})
			default:
				return castVote(request)
			}
			return true
		}
	}
}

func TestFormerMembersCannotFeedRetiredRoutes(t *testing.T) {
	for _, colluderCount := range []int{1, 21} {
		c := newCluster(t)
		bootstrap, former := c.addClient(routing.Options{}), c.addMembers(64)
		c.network.Bootstrap = []ring.Contact{{Address: bootstrap.Address()}}
		putBehindNAT(former[24:]...)
		killPeers(former[colluderCount:])
		var retired []*ring.Proof
		for epoch := range uint64(100) {
			retired = append(retired, c.certify("*", epoch, former, c.setListAge(24*time.Hour)))
		}
		feedRetiredRoutes(former[:colluderCount], retired)

		members, saved := c.addMembers(64), c.signValue("presence", 1)
		bootstrap.router.Add(c.startGroup("*", 200, members))
		c.storeRecord(saved, members)
		c.requireRecord(c.addReader(retired[0]), saved)
		// This route seems current, like one that a walk got from a colluder.
		c.requireRecord(c.addIdleReader(retired[0], 0), saved)
	}
}

func (c *cluster) setListAge(age time.Duration) func(*ring.Config) {
	return func(config *ring.Config) { config.ListNumber = uint64(c.WallTime().Add(-age).UnixMilli()) }
}

func TestSavedRouteHasTheAgeOfItsList(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	for age, isExpired := range map[time.Duration]bool{-clockError: false, staleRouteAge - time.Minute: false, staleRouteAge + time.Minute: true} {
		reader := c.addReader(c.certify("*", 1, members, c.setListAge(age)))
		require.Equal(t, isExpired, reader.router.FindRoute(keyspace.Key{}).IsExpired(reader.Now()), "age %v", age)
	}
}

func TestOnlyExpiredRouteStartsWalkAndStillServesWithoutIt(t *testing.T) {
	for idleTime, isWalkExpected := range map[time.Duration]bool{staleRouteAge - time.Minute: false, staleRouteAge + time.Minute: true} {
		c := newCluster(t)
		bootstrap, members, saved := c.addClient(routing.Options{}), c.addMembers(7), c.signValue("presence", 1)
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

func TestFailedSearchMakesBootstrapPeerRepairItsRoute(t *testing.T) {
	c := newCluster(t)
	former, members, saved := c.addMembers(7), c.addMembers(7), c.signValue("presence", 1)
	killPeers(former)
	proof := c.startGroup("*", 9, members)
	c.storeRecord(saved, members)
	// Only a seed peer of the bootstrap peer knows the current members, and its finger is not due.
	bootstrap := c.addClient(routing.Options{MaintainFingers: true, ListSeedPeers: func() []ring.Contact {
		return []ring.Contact{proof.Config().Contact(0)}
	}})
	bootstrap.router.Add(c.certify("*", 1, former))
	c.network.Bootstrap = []ring.Contact{{Address: bootstrap.Address()}}
	c.RunFor(time.Minute)
	c.requireRecord(c.addReader(), saved)
}
