package routing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

func resolve(c *static.Cluster, p *static.Peer, key keyspace.Key, refresh bool) (proof *ring.Proof, err error) {
	err = static.Await(c, func(onDone func(error)) {
		p.Router.Resolve(key, refresh, func(found *ring.Proof, err error) {
			proof = found
			onDone(err)
		})
	})
	return proof, err
}

func listRefs(router *routing.Router) (refs []string) {
	for _, proof := range router.Routes() {
		refs = append(refs, proof.Config().String())
	}
	return refs
}

func TestCacheFollowsSplitsAndMerges(t *testing.T) {
	c := static.New(t)
	members, router := c.AddMembers(1), c.AddReader().Router
	for _, step := range []struct {
		prefix   string
		epoch    uint64
		expected []string
	}{
		{"*", 1, []string{"*/0.1"}},
		{"0", 2, []string{"*/0.1", "0*/0.2"}},
		{"1", 2, []string{"0*/0.2", "1*/0.2"}},
		{"*", 1, []string{"0*/0.2", "1*/0.2"}},
		{"1", 4, []string{"0*/0.2", "1*/0.4"}},
		{"1", 3, []string{"0*/0.2", "1*/0.4"}},
		{"*", 5, []string{"*/0.5"}},
		{"0", 4, []string{"*/0.5"}},
	} {
		router.Add(c.Certify(step.prefix, step.epoch, members))
		require.Equal(t, step.expected, listRefs(router))
	}
	router.Add(c.Certify("1", 6, members, func(config *ring.Config) { config.Origin = ring.OriginMergeRelease }))
	require.Equal(t, []string{"*/0.5"}, listRefs(router))
}

func TestCacheEvictsLeastRecentlyUsedRoute(t *testing.T) {
	c := static.New(t)
	members, router := c.AddMembers(1), c.AddClient(routing.Options{MaxRoutes: 2}).Router
	for _, prefix := range []string{"00", "01", "10", "11"} {
		router.Add(c.Certify(prefix, 1, members))
		c.RunFor(time.Second)
		require.NotNil(t, router.Find(keyspace.Key{}))
	}
	require.Equal(t, []string{"00*/0.1", "11*/0.1"}, listRefs(router))
}

func TestCacheKeepsHalfItsCapacityOfIdleRoutes(t *testing.T) {
	c := static.New(t)
	members, router := c.AddMembers(1), c.AddReader().Router
	addRoute := func(index uint64) { router.Add(c.Certify(keyspace.Prefix{}.Extend(index, 10).String(), 1, members)) }
	for index := range uint64(700) {
		addRoute(index)
	}
	require.Len(t, router.Routes(), 700)
	c.RunFor(10 * time.Minute)
	require.NotNil(t, router.Find(keyspace.Key{}))
	addRoute(700)
	require.Len(t, router.Routes(), 513)
	require.NotNil(t, router.Find(keyspace.Key{}))
}

func TestRouterDropsUnprovenCachedRoutes(t *testing.T) {
	c := static.New(t)
	require.Empty(t, c.AddReader(ring.Countersign(c.Owner, c.Certify("*", 1, c.AddMembers(1)).Config())).Router.Routes())
}

func TestResolveNeedsOneHonestMemberPerHop(t *testing.T) {
	c := static.New(t)
	proofs, groups := c.StartRing(5)
	for index, members := range groups {
		members[0].Kill()
		static.ServeRoute(members[1:2], proofs[0])
		static.ServeRoute(members[2:3], ring.Countersign(c.Owner, c.Certify("*", 9, groups[index][2:3]).Config()))
	}
	c.Parameters.Bootstrap = []ring.Contact{{Address: groups[0][0].Address()}, {Address: groups[0][3].Address()}}
	for _, expected := range proofs {
		found, err := resolve(c, c.AddReader(), expected.Config().Prefix.FirstKey(), false)
		require.NoError(t, err)
		require.Equal(t, expected.Config(), found.Config())
	}
}

func TestResolveTakesAnotherPathAroundDeadGroup(t *testing.T) {
	c := static.New(t)
	proofs, groups := c.StartRing(3)
	static.KillPeers(groups[0b110])
	found, err := resolve(c, c.AddReader(proofs[0b110], proofs[0b011]), proofs[0b111].Config().Prefix.FirstKey(), false)
	require.NoError(t, err)
	require.Equal(t, proofs[0b111].Config(), found.Config())
}

func TestResolveFallsBackToSupervisorAndThenFails(t *testing.T) {
	c := static.New(t)
	proof := c.Certify("*", 1, c.AddMembers(4))
	supervisor := c.AddReader(proof)
	c.Parameters.Supervisor.Address = supervisor.Address()
	c.Parameters.PreviousSupervisorKeys, c.Parameters.Supervisor.ID = append(c.Parameters.PreviousSupervisorKeys, c.Supervisor.ID()), supervisor.Endpoint.Self()
	c.Parameters.Bootstrap = []ring.Contact{proof.Config().Contact(0)}
	_, err := resolve(c, c.AddReader(), keyspace.Key{}, false)
	require.NoError(t, err)
	supervisor.Kill()
	_, err = resolve(c, c.AddReader(), keyspace.Key{}, false)
	require.ErrorIs(t, err, lookup.ErrUnavailable)
}

func TestGetReplacesRouteWhoseMembersAreGone(t *testing.T) {
	c := static.New(t)
	proofs, groups := c.StartRing(2)
	saved := c.SignValue("presence", 1)
	index := int(saved.Key()[0] >> 6)
	successors := c.AddMembers(4)
	successor := c.StartGroup(proofs[index].Config().Prefix.String(), 9, successors)
	c.StoreRecord(saved, successors)
	static.KillPeers(groups[index])
	for _, p := range groups[index^1] {
		p.Router.Add(successor)
	}
	c.RequireRecord(c.AddReader(proofs...), saved)
}

func TestRefreshTransfersOnlyChangedMembers(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(65)
	var learned []*ring.Proof
	reader := c.AddClient(routing.Options{
		Routes: []*ring.Proof{c.Certify("*", 1, members[:64])}, OnLearn: func(proof *ring.Proof) { learned = append(learned, proof) },
	})
	members[0], members[64] = members[64], members[0]
	next := c.StartGroup("*", 2, members[:64])
	for range 2 {
		found, err := resolve(c, reader, keyspace.Key{}, true)
		require.NoError(t, err)
		require.Equal(t, next.Config(), found.Config())
	}
	require.Len(t, learned, 1)
	for _, p := range members {
		require.Less(t, int(p.Endpoint.Stats().Sent["route_reply"].Bytes), 500)
	}
}

func TestConcurrentSearchesShareRequests(t *testing.T) {
	c := static.New(t)
	proofs, _ := c.StartRing(1)
	reader, doneCount := c.AddReader(proofs[0]), 0
	for index := range 100 {
		reader.Router.Resolve(keyspace.Key{byte(128 + index)}, false, func(_ *ring.Proof, err error) {
			require.NoError(t, err)
			doneCount++
		})
	}
	c.RunFor(time.Minute)
	require.Equal(t, 100, doneCount)
	require.LessOrEqual(t, int(reader.Endpoint.Stats().Sent["route_request"].Datagrams), 4)
}

func TestPeerOfSmallRingKeepsAllRoutesFresh(t *testing.T) {
	c := static.New(t)
	proofs, groups := c.StartRing(4)
	peer := c.AddClient(routing.Options{Routes: proofs[5:6], IsPeer: true})
	c.RunFor(2 * time.Minute)
	require.Len(t, peer.Router.Routes(), 16)
	require.Len(t, peer.Router.SampleContacts(24), 24)

	next := c.StartGroup(proofs[4].Config().Prefix.String(), 2, groups[4])
	c.RunFor(routing.RouteRefreshInterval + 2*time.Minute)
	require.Equal(t, next.Config(), peer.Router.Find(next.Config().Prefix.FirstKey()).Config())
}

func TestSampleOmitsMembersOfUnconfirmedRoutes(t *testing.T) {
	c := static.New(t)
	proof := c.Certify("*", 1, c.AddMembers(4))
	router := c.AddReader(proof).Router
	require.Empty(t, router.SampleContacts(2))
	router.Add(proof)
	require.Len(t, router.SampleContacts(2), 2)
}
