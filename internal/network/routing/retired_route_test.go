package routing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestRouteIsDroppedAfterTwoSplitsOfItsRange(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	ancestor, descendant, merged := c.Certify("*", 1, members), c.Certify("01*", 3, members), c.Certify("*", 5, members)
	require.Equal(t, []*ring.Proof{descendant}, c.AddReader(ancestor, descendant).Router.Routes())
	require.Equal(t, []*ring.Proof{descendant}, c.AddReader(descendant, ancestor).Router.Routes())
	require.Equal(t, []*ring.Proof{merged}, c.AddReader(descendant, merged).Router.Routes())
}

// A client offers the first route of the ring, a retired one of another page, or one of the peer's page that it then replaces.
func TestOfferOfARetiredRouteDisplacesNoRow(t *testing.T) {
	slowtest.Skip(t)
	r := startPagedRing(t)
	victim, former := r.peers[2], r.AddMembers(4)
	genesis, distant := r.Certify("*", 0, former), r.Certify(r.proofs[100].Config().Prefix.String(), 0, former)
	for _, index := range []int{9, 100} {
		r.replaceGroup(index, r.peers[index/64*48:][:48])
	}
	r.RunFor(time.Hour)
	rowCount, invented := r.countUsableRows(victim), ring.Ref{Prefix: r.proofs[9].Config().Prefix, Epoch: 7}
	for _, offer := range []struct {
		ref   ring.Ref
		proof *ring.Proof
	}{{genesis.Config().Ref, genesis}, {distant.Config().Ref, distant}, {invented, distant}} {
		client := r.AddReader()
		client.Intercept = func(request *rpc.Request) bool {
			request.Reply(request.Message.(*message.RouteRequest).BuildReply(offer.proof))
			return true
		}
		client.Endpoint.Send(ring.Contact{ID: victim.Endpoint.Self(), Address: victim.Address()}, &message.RouteOffer{Ref: offer.ref})
		r.RunFor(time.Second)
		require.Equal(t, rowCount, r.countUsableRows(victim), "after the offer of %s", offer.ref)
	}
}

// The retired group gives as many votes for an old version as it can: those of 21 colluders, and of 21 members that have missed its end.
func TestKnownBugRetiredRouteOfAnUncachedRangeDelaysTheFirstRead(t *testing.T) {
	for _, currentDepth := range []uint8{0, 2} {
		c := static.New(t)
		faulty, honest, former, members := c.AddClient(routing.Options{}), c.AddClient(routing.Options{}), c.AddMembers(64), c.AddMembers(64)
		c.Parameters.Bootstrap = []ring.Contact{{Address: faulty.Address()}, {Address: honest.Address()}}
		old, saved := c.SignValue("presence", 1), c.SignValue("presence", 2)
		retired := c.Certify("*", 0, former)
		static.AddMemberships(retired, former[:42], true)
		c.StoreRecord(old, former)
		static.Corrupt(former[:21], static.ClaimRecord(old))
		static.ServeRoute(former[:21], retired)
		faulty.Delay = time.Millisecond
		faulty.Router.Add(retired)
		honest.Router.Add(c.StartGroup(saved.Key().Prefix(currentDepth).String(), 9, members))
		c.StoreRecord(saved, members)

		reader := c.AddReader()
		require.Equal(t, retired.Config().Ref, static.Await(c, func(onDone func(*routing.Route)) {
			reader.Router.Await(saved.Key(), routing.SearchOptions{}, onDone)
		}).Config.Ref)
		// MeasureLatency also requires the saved version.
		knownbug.ExpectMiss(t, "duration of the first read", c.MeasureLatency(reader, saved), 2*time.Second, 8*time.Second)
		require.Less(t, c.MeasureLatency(reader, saved), time.Second/2, "second read at depth %d", currentDepth)
	}
}
