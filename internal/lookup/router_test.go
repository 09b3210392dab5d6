package lookup

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/routing"
	"pollen.example/pollen/internal/rpc"
)

// serveRoute makes peers answer every RouteRequest with proof.
func serveRoute(peers []*testPeer, proof *ring.Proof) {
	for _, p := range peers {
		previous := p.intercept
		p.intercept = func(request *rpc.Request) bool {
			if m, isRouteRequest := request.Message.(*message.RouteRequest); isRouteRequest {
				request.Reply(m.BuildReply(proof))
				return true
			}
			return previous != nil && previous(request)
		}
	}
}

func (c *cluster) resolve(p *testPeer, key keyspace.Key, refresh bool) (proof *ring.Proof, err error) {
	err = await(c, func(onDone func(error)) {
		p.router.Resolve(key, refresh, func(found *ring.Proof, err error) {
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
	c := newCluster(t)
	members, router := c.addMembers(1), c.addReader().router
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
		router.Add(c.certify(step.prefix, step.epoch, members))
		require.Equal(t, step.expected, listRefs(router))
	}
	router.Add(c.certify("1", 6, members, func(config *ring.Config) { config.Origin = ring.OriginMergeRelease }))
	require.Equal(t, []string{"*/0.5"}, listRefs(router))
}

func TestCacheEvictsLeastRecentlyUsedRoute(t *testing.T) {
	c := newCluster(t)
	members, router := c.addMembers(1), c.addClient(routing.Options{MaxRoutes: 2}).router
	for _, prefix := range []string{"00", "01", "10", "11"} {
		router.Add(c.certify(prefix, 1, members))
		c.RunFor(time.Second)
		require.NotNil(t, router.Find(keyspace.Key{}))
	}
	require.Equal(t, []string{"00*/0.1", "11*/0.1"}, listRefs(router))
}

func TestRouterDropsUnprovenCachedRoutes(t *testing.T) {
	c := newCluster(t)
	require.Empty(t, c.addReader(ring.Countersign(c.owner, c.certify("*", 1, c.addMembers(1)).Config())).router.Routes())
}

// startRing starts 2^depth groups of 4. Each member knows only the nearest group for each bit.
func (c *cluster) startRing(depth int) (proofs []*ring.Proof, groups [][]*testPeer) {
	for index := range 1 << depth {
		groups = append(groups, c.addMembers(4))
		proofs = append(proofs, c.certify(fmt.Sprintf("%0*b", depth, index), 1, groups[index]))
		addMemberships(proofs[index], groups[index], true)
	}
	for index, members := range groups {
		for _, p := range members {
			for bit := range depth {
				p.router.Add(proofs[index^1<<bit])
			}
		}
	}
	return proofs, groups
}

func TestResolveNeedsOneHonestMemberPerHop(t *testing.T) {
	c := newCluster(t)
	proofs, groups := c.startRing(5)
	for index, members := range groups {
		members[0].Kill()
		serveRoute(members[1:2], proofs[0])
		serveRoute(members[2:3], ring.Countersign(c.owner, c.certify("*", 9, groups[index][2:3]).Config()))
	}
	c.network.Bootstrap = []ring.Contact{{Address: groups[0][0].Address()}, {Address: groups[0][3].Address()}}
	for _, expected := range proofs {
		found, err := c.resolve(c.addReader(), expected.Config().Prefix.FirstKey(), false)
		require.NoError(t, err)
		require.Equal(t, expected.Config(), found.Config())
	}
}

func TestResolveTakesAnotherPathAroundDeadGroup(t *testing.T) {
	c := newCluster(t)
	proofs, groups := c.startRing(3)
	killPeers(groups[0b110])
	found, err := c.resolve(c.addReader(proofs[0b110], proofs[0b011]), proofs[0b111].Config().Prefix.FirstKey(), false)
	require.NoError(t, err)
	require.Equal(t, proofs[0b111].Config(), found.Config())
}

func TestResolveFallsBackToSupervisorAndThenFails(t *testing.T) {
	c := newCluster(t)
	proof := c.certify("*", 1, c.addMembers(4))
	supervisor := c.addReader(proof)
	c.network.Supervisor.Address = supervisor.Address()
	c.network.PreviousSupervisorKeys, c.network.Supervisor.ID = append(c.network.PreviousSupervisorKeys, c.supervisor.ID()), supervisor.endpoint.Self()
	c.network.Bootstrap = []ring.Contact{proof.Config().Contact(0)}
	_, err := c.resolve(c.addReader(), keyspace.Key{}, false)
	require.NoError(t, err)
	supervisor.Kill()
	_, err = c.resolve(c.addReader(), keyspace.Key{}, false)
	require.ErrorIs(t, err, ErrUnavailable)
}

func TestGetReplacesRouteWhoseMembersAreGone(t *testing.T) {
	c := newCluster(t)
	proofs, groups := c.startRing(2)
	saved := c.signValue("presence", 1)
	index := int(saved.Key()[0] >> 6)
	successors := c.addMembers(4)
	successor := c.startGroup(proofs[index].Config().Prefix.String(), 9, successors)
	c.storeRecord(saved, successors)
	killPeers(groups[index])
	for _, p := range groups[index^1] {
		p.router.Add(successor)
	}
	c.requireRecord(c.addReader(proofs...), saved)
}

func TestRefreshTransfersOnlyChangedMembers(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(65)
	var learned []*ring.Proof
	reader := c.addClient(routing.Options{
		Routes: []*ring.Proof{c.certify("*", 1, members[:64])}, OnLearn: func(proof *ring.Proof) { learned = append(learned, proof) },
	})
	members[0], members[64] = members[64], members[0]
	next := c.startGroup("*", 2, members[:64])
	for range 2 {
		found, err := c.resolve(reader, keyspace.Key{}, true)
		require.NoError(t, err)
		require.Equal(t, next.Config(), found.Config())
	}
	require.Len(t, learned, 1)
	for _, p := range members {
		require.Less(t, int(p.endpoint.Stats().Sent["route_reply"].Bytes), 500)
	}
}

func TestConcurrentSearchesShareRequests(t *testing.T) {
	c := newCluster(t)
	proofs, _ := c.startRing(1)
	reader, doneCount := c.addReader(proofs[0]), 0
	for index := range 100 {
		reader.router.Resolve(keyspace.Key{byte(128 + index)}, false, func(_ *ring.Proof, err error) {
			require.NoError(t, err)
			doneCount++
		})
	}
	c.RunFor(time.Minute)
	require.Equal(t, 100, doneCount)
	require.LessOrEqual(t, int(reader.endpoint.Stats().Sent["route_request"].Datagrams), 4)
}

func TestFingersCoverEachDigitAndAreRefreshed(t *testing.T) {
	c := newCluster(t)
	proofs, groups := c.startRing(7)
	own := proofs[5].Config().Prefix
	peer := c.addClient(routing.Options{Routes: proofs[5:6], MaintainFingers: true, OwnPrefixes: func() []keyspace.Prefix { return []keyspace.Prefix{own} }})
	c.RunFor(2 * time.Minute)
	for digit := range 64 {
		require.NotNil(t, peer.router.Find(proofs[2*digit+1].Config().Prefix.FirstKey()), "first digit %d", digit)
	}
	require.NotNil(t, peer.router.Find(own.Sibling().FirstKey()))
	require.Len(t, peer.router.SampleContacts(96), 96)

	next := c.startGroup(own.Sibling().String(), 2, groups[4])
	c.RunFor(staleRouteAge/2 + 2*time.Minute)
	require.Equal(t, next.Config(), peer.router.Find(own.Sibling().FirstKey()).Config())
}

func TestSampleOmitsMembersOfUnconfirmedRoutes(t *testing.T) {
	c := newCluster(t)
	proof := c.certify("*", 1, c.addMembers(4))
	router := c.addReader(proof).router
	require.Empty(t, router.SampleContacts(2))
	router.Add(proof)
	require.Len(t, router.SampleContacts(2), 2)
}
