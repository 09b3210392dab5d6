package routing_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestWalkFetchesOnlyTheLastRoute(t *testing.T) {
	c := static.New(t)
	proofs, groups := c.StartRing(3)
	saved := c.SignValue("presence", 1)
	index := int(saved.Key()[0] >> 5)
	c.StoreRecord(saved, groups[index])
	c.Parameters.Bootstrap = []ring.Contact{{Address: groups[index^7][0].Address()}}
	reader := c.AddReader()
	c.RequireRecord(reader, saved)
	require.Equal(t, []string{proofs[index].Config().String()}, listRefs(reader.Router))
	require.EqualValues(t, 1, reader.Endpoint.Stats().Sent["route_request"].Messages)
}

func TestReadSurvivesFalseReferrals(t *testing.T) {
	referrals := map[string]func(c *static.Cluster, target keyspace.Prefix) *message.Referral{
		"empty": func(*static.Cluster, keyspace.Prefix) *message.Referral { return &message.Referral{} },
		"no entry": func(_ *static.Cluster, target keyspace.Prefix) *message.Referral {
			return &message.Referral{Rows: []message.Row{{Prefix: target}}}
		},
		"no address": func(_ *static.Cluster, target keyspace.Prefix) *message.Referral {
			return &message.Referral{Rows: []message.Row{{Prefix: target, Entries: make([]ring.Contact, 3)}}}
		},
		"absent monitors": func(c *static.Cluster, target keyspace.Prefix) *message.Referral {
			row := message.Row{Prefix: target}
			for range message.MaxRowEntries {
				row.Entries = append(row.Entries, ring.Contact{ID: static.MakeKey(c.Random().Uint64()).ID(), Address: virtual.MakeAddress(1 << 19)})
			}
			return &message.Referral{Rows: []message.Row{row}}
		},
	}
	for name, buildReferral := range referrals {
		t.Run(name, func(t *testing.T) {
			c := static.New(t)
			proofs, groups := c.StartRing(3)
			saved := c.SignValue("presence", 1)
			c.StoreRecord(saved, slices.Concat(groups...))
			for _, members := range groups {
				static.Corrupt(members[:1], static.ClaimRecord(nil))
				static.ServeReferral(members[:1], func(target keyspace.Prefix) *message.Referral { return buildReferral(c, target) })
			}
			for _, start := range proofs {
				c.RequireRecord(c.AddReader(start), saved)
				_, err := resolve(c, c.AddReader(start), saved.Key(), false)
				require.NoError(t, err)
			}
		})
	}
}

func TestGetNeverSharesEarlyVotesThatPrecedeIt(t *testing.T) {
	c, members, proof, old := static.StartHomeGroup(t)
	c.Parameters.Bootstrap = []ring.Contact{proof.Config().Contact(0)}
	// The route arrives long after the votes.
	for _, member := range members {
		member.Intercept = func(request *rpc.Request) bool {
			_, isRouteRequest := request.Message.(*message.RouteRequest)
			if isRouteRequest {
				c.After(time.Second, func() { member.Mux.Dispatch(request) })
			}
			return isRouteRequest
		}
	}
	reader, latest := c.AddReader(), c.SignValue("presence", 2)
	reader.Client.Get(old.Key(), lookup.GetOptions{}, func(lookup.GetResult) {})
	c.RunFor(700 * time.Millisecond)
	require.NotZero(t, static.CountSent(members, "read_result"))
	require.Empty(t, reader.Router.Routes())
	c.StoreRecord(latest, members)
	c.RequireRecord(reader, latest)
}

func TestBurstReplacesSavedRouteWhoseMembersAreGone(t *testing.T) {
	c, members, proof, _ := static.StartHomeGroup(t)
	c.Parameters.Bootstrap = []ring.Contact{{Address: proof.Config().Contact(0).Address}}
	former := c.AddMembers(64)
	static.PutBehindNAT(former[24:]...)
	static.KillPeers(former[10:])
	burst := c.StartBurst(c.AddReader(c.Certify("*", 0, former)), members)
	c.RunFor(lookup.DefaultTimeout + time.Second)
	burst.RequireRecords(c)
}

func TestSearchAsksTwoSourcesAfterASilentOne(t *testing.T) {
	c, members, proof, saved := static.StartHomeGroup(t)
	c.Parameters.Bootstrap = nil
	for _, p := range members[:routing.MaxWidth] {
		c.Parameters.Bootstrap = append(c.Parameters.Bootstrap, ring.Contact{ID: p.Endpoint.Self(), Address: p.Address()})
	}
	var queriedAt []time.Duration
	for slot := range proof.Config().Monitors().All() {
		members[slot].Intercept = func(request *rpc.Request) bool {
			if _, isFetch := request.Message.(*message.RouteRequest); !isFetch {
				return false
			}
			queriedAt = append(queriedAt, c.Now())
			return len(queriedAt) <= 2
		}
	}
	c.RequireRecord(c.AddReader(), saved)
	require.Less(t, queriedAt[2]-queriedAt[1], rpc.TimeoutMargin, "the hedge went to one source")
}
