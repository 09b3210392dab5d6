package lookup

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/routing"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
)

// serveReferral makes peers the fastest, and answer every ReferralRequest with the result of buildReferral.
func serveReferral(peers []*testPeer, buildReferral func(target keyspace.Prefix) *message.Referral) {
	for _, p := range peers {
		previous := p.intercept
		p.delay = time.Millisecond
		p.intercept = func(request *rpc.Request) bool {
			if m, isRequest := request.Message.(*message.ReferralRequest); isRequest {
				request.Reply(buildReferral(m.Target))
				return true
			}
			return previous != nil && previous(request)
		}
	}
}

func TestWalkFetchesOnlyTheLastRoute(t *testing.T) {
	c := newCluster(t)
	proofs, groups := c.startRing(3)
	saved := c.signValue("presence", 1)
	index := int(saved.Key()[0] >> 5)
	c.storeRecord(saved, groups[index])
	c.network.Bootstrap = []ring.Contact{{Address: groups[index^7][0].Address()}}
	reader := c.addReader()
	c.requireRecord(reader, saved)
	require.Equal(t, []string{proofs[index].Config().String()}, listRefs(reader.router))
	require.EqualValues(t, 1, reader.endpoint.Stats().Sent["read"].Messages)
}

func TestReadSurvivesFalseReferrals(t *testing.T) {
	referrals := map[string]func(c *cluster, target keyspace.Prefix) *message.Referral{
		"empty":     func(*cluster, keyspace.Prefix) *message.Referral { return &message.Referral{} },
		"own route": func(*cluster, keyspace.Prefix) *message.Referral { return &message.Referral{HasRoute: true} },
		"no address": func(*cluster, keyspace.Prefix) *message.Referral {
			return &message.Referral{Monitors: make([]ring.Member, 3)}
		},
		"absent monitors": func(c *cluster, target keyspace.Prefix) *message.Referral {
			referral := &message.Referral{Prefix: target}
			for range message.MaxReferralMonitors {
				referral.Monitors = append(referral.Monitors, ring.Member{ID: makeKey(c.Random().Uint64()).ID(), Address: virtual.MakeAddress(1 << 19)})
			}
			return referral
		},
	}
	for name, buildReferral := range referrals {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			proofs, groups := c.startRing(3)
			saved := c.signValue("presence", 1)
			c.storeRecord(saved, slices.Concat(groups...))
			for _, members := range groups {
				corrupt(members[:1], claimRecord(nil))
				serveReferral(members[:1], func(target keyspace.Prefix) *message.Referral { return buildReferral(c, target) })
			}
			for _, start := range proofs {
				c.requireRecord(c.addReader(start), saved)
			}
		})
	}
}

func TestGetNeverSharesEarlyVotesThatPrecedeIt(t *testing.T) {
	c, members, proof, old := startHomeGroup(t)
	c.network.Bootstrap = []ring.Contact{proof.Config().Contact(0)}
	// The route arrives long after the votes.
	members[0].intercept = func(request *rpc.Request) bool {
		_, isRouteRequest := request.Message.(*message.RouteRequest)
		if isRouteRequest {
			c.After(time.Second, func() { members[0].mux.Dispatch(request) })
		}
		return isRouteRequest
	}
	reader, latest := c.addReader(), c.signValue("presence", 2)
	reader.client.Get(old.Key(), GetOptions{}, func(GetResult) {})
	c.RunFor(700 * time.Millisecond)
	require.NotZero(t, members[0].endpoint.Stats().Sent["vote_batch"].Datagrams)
	require.Empty(t, reader.router.Routes())
	c.storeRecord(latest, members)
	c.requireRecord(reader, latest)
}

func TestBurstReplacesSavedRouteWhoseMembersAreGone(t *testing.T) {
	c, members, proof, _ := startHomeGroup(t)
	c.network.Bootstrap = []ring.Contact{{Address: proof.Config().Contact(0).Address}}
	former := c.addMembers(64)
	putBehindNAT(former[24:]...)
	killPeers(former[10:])
	burst := c.startBurst(c.addReader(c.certify("*", 0, former)), members)
	c.RunFor(DefaultTimeout + time.Second)
	burst.requireRecords(c)
}

func TestSearchAsksTwoSourcesAfterASilentOne(t *testing.T) {
	c, members, proof, saved := startHomeGroup(t)
	c.network.Bootstrap = nil
	for _, p := range members[:routing.MaxWidth] {
		c.network.Bootstrap = append(c.network.Bootstrap, ring.Contact{ID: p.endpoint.Self(), Address: p.Address()})
	}
	var askedAt []time.Duration
	for slot := range proof.Config().Monitors().All() {
		members[slot].intercept = func(request *rpc.Request) bool {
			if _, isFetch := request.Message.(*message.RouteRequest); !isFetch {
				return false
			}
			askedAt = append(askedAt, c.Now())
			return len(askedAt) <= 2
		}
	}
	c.requireRecord(c.addReader(), saved)
	require.Less(t, askedAt[2]-askedAt[1], rpc.TimeoutMargin, "the hedge went to one source")
}
