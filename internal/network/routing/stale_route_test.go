package routing_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/tracing"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

// staleRouteAge is the documented time after which an unconfirmed route is only a hint.
const staleRouteAge = time.Hour

func TestFormerMembersCannotHoldReadInExpiredRoute(t *testing.T) {
	for _, colluderCount := range []int{1, 2, 21} {
		c := static.New(t)
		bootstrap, former := c.AddClient(routing.Options{}), c.AddMembers(64)
		c.Parameters.Bootstrap = []ring.Contact{{Address: bootstrap.Address()}}
		static.PutBehindNAT(former[24:]...)
		static.Corrupt(former[:colluderCount], static.ClaimRecord(nil))
		static.KillPeers(former[colluderCount:])
		reader := c.AddIdleReader(c.Certify("*", 0, former), staleRouteAge+time.Minute)

		members, saved := c.AddMembers(64), c.SignValue("presence", 1)
		static.PutBehindNAT(members[24:]...)
		bootstrap.Router.Add(c.StartGroup("*", 1, members))
		c.StoreRecord(saved, members)
		// The read must finish in its first round.
		var steps []string
		result := static.Await(c, func(onDone func(lookup.GetResult)) {
			reader.Client.Get(saved.Key(), lookup.GetOptions{Trace: func(event tracing.Event) { steps = append(steps, event.Detail) }}, onDone)
		})
		require.Equal(t, lookup.GetResult{Record: saved}, result)
		require.False(t, slices.ContainsFunc(steps, func(step string) bool { return strings.HasSuffix(step, "in round 1") }), "%d colluders: %q", colluderCount, steps)
	}
}

// addRetiredRoutes makes colluders vote in the configuration of proofs, which are indexed by epoch,
// that follows the requested one, and answer each route request with a later one.
func addRetiredRoutes(colluders []*static.Peer, proofs []*ring.Proof) {
	getNext := func(epoch uint64) *ring.Proof { return proofs[min(int(epoch)+1, len(proofs)-1)] }
	static.Corrupt(colluders, func(query message.Query) (message.Vote, *record.Record) {
		return message.Vote{Status: message.VoteVersion, Ref: getNext(query.Header().Ref.Epoch).Config().Ref}, nil
	})
	served := proofs[0]
	for _, p := range colluders {
		castVote := p.Intercept
		p.Intercept = func(request *rpc.Request) bool {
			switch m := request.Message.(type) {
			case *message.RouteRequest:
				served = getNext(served.Config().Epoch)
				if m.Exact != nil {
					served = proofs[m.Exact.Epoch]
				}
				request.Reply(m.BuildReply(served))
			case *message.ReferralRequest:
				request.Reply(&message.Referral{Rows: []message.Row{{Prefix: m.Targets[0]}}})
			default:
				return castVote(request)
			}
			return true
		}
	}
}

func TestFormerMembersCannotFeedRetiredRoutes(t *testing.T) {
	for _, colluderCount := range []int{1, 21} {
		c := static.New(t)
		bootstrap, former := c.AddClient(routing.Options{}), c.AddMembers(64)
		c.Parameters.Bootstrap = []ring.Contact{{Address: bootstrap.Address()}}
		static.PutBehindNAT(former[24:]...)
		static.KillPeers(former[colluderCount:])
		var retired []*ring.Proof
		for epoch := range uint64(100) {
			retired = append(retired, c.Certify("*", epoch, former, setListAge(c, 24*time.Hour)))
		}
		addRetiredRoutes(former[:colluderCount], retired)

		members, saved := c.AddMembers(64), c.SignValue("presence", 1)
		bootstrap.Router.Add(c.StartGroup("*", 200, members))
		c.StoreRecord(saved, members)
		c.RequireRecord(c.AddReader(retired[0]), saved)
		// This route seems current, like one that a walk got from a colluder.
		c.RequireRecord(c.AddIdleReader(retired[0], 0), saved)
	}
}

func setListAge(c *static.Cluster, age time.Duration) func(*ring.Config) {
	return func(config *ring.Config) { config.ListNumber = uint64(c.WallTime().Add(-age).UnixMilli()) }
}

func TestSavedRouteHasTheAgeOfItsList(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	for age, isExpired := range map[time.Duration]bool{-48 * time.Hour: false, staleRouteAge - time.Minute: false, staleRouteAge + time.Minute: true} {
		reader := c.AddReader(c.Certify("*", 1, members, setListAge(c, age)))
		require.Equal(t, isExpired, reader.Router.FindRoute(keyspace.Key{}).IsExpired(reader.Now()), "age %v", age)
	}
}

func TestOnlyExpiredRouteStartsWalkAndStillServesWithoutIt(t *testing.T) {
	for idleTime, isWalkExpected := range map[time.Duration]bool{staleRouteAge - time.Minute: false, staleRouteAge + time.Minute: true} {
		c := static.New(t)
		bootstrap, members, saved := c.AddClient(routing.Options{}), c.AddMembers(7), c.SignValue("presence", 1)
		c.Parameters.Bootstrap = []ring.Contact{{ID: bootstrap.Endpoint.Self(), Address: bootstrap.Address()}}
		bootstrap.Kill()
		c.StoreRecord(saved, members)
		reader := c.AddIdleReader(c.StartGroup("*", 1, members), idleTime)
		c.RequireRecord(reader, saved)
		requestCount := reader.Endpoint.Stats().Sent["referral_request"].Datagrams
		require.Equal(t, isWalkExpected, requestCount > 0, "idle for %v", idleTime)

		// The quorum has confirmed the route.
		c.RequireRecord(reader, saved)
		require.Equal(t, requestCount, reader.Endpoint.Stats().Sent["referral_request"].Datagrams)
	}
}

func TestBootstrapPeerReplacesARouteWhoseMembersAreGone(t *testing.T) {
	c := static.New(t)
	former, members, saved := c.AddMembers(7), c.AddMembers(7), c.SignValue("presence", 1)
	static.KillPeers(former)
	proof := c.StartGroup("*", 9, members)
	c.StoreRecord(saved, members)
	// Only a seed peer of the bootstrap peer knows the current members.
	bootstrap := c.AddClient(routing.Options{IsPeer: true, ListSeedPeers: func() []ring.Contact {
		return []ring.Contact{proof.Config().Contact(0)}
	}})
	bootstrap.Router.Add(c.Certify("*", 1, former))
	c.Parameters.Bootstrap = []ring.Contact{{Address: bootstrap.Address()}}
	c.RunFor(time.Minute)
	c.RequireRecord(c.AddReader(), saved)
}
