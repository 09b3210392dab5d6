package coordinator_test

import (
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/registration"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

// startRing returns a cluster with one active group of 8 among peerCount peers.
func startRing(t *testing.T, peerCount int) *testNetwork {
	c := newCluster(t, peerCount, 0)
	c.AddPeers(peerCount)
	c.waitForRing(10*time.Second, 1, 8)
	return c
}

func (c *testNetwork) countListings(id identity.ID) (listCount int) {
	for _, list := range c.lists {
		if slices.ContainsFunc(list.Candidates, func(candidate ring.Contact) bool { return candidate.ID == id }) {
			listCount++
		}
	}
	return listCount
}

func TestGenesisWaitsForEnoughPeers(t *testing.T) {
	c := newCluster(t, 30, 2)
	c.AddPeers(29)
	c.RunFor(30 * time.Second)
	require.Equal(t, coordinator.StateAwaitingGenesis, c.Supervisor.Status().State)

	c.AddPeers(1)
	c.waitForRing(5*time.Second, 4, 8)
	c.RunFor(4 * time.Second)
	require.Len(t, c.lists, 4)
	for _, proof := range c.Supervisor.Proofs() {
		assert.Equal(t, ring.OriginGenesis, proof.Base.Origin, "the first list must not end a term")
		assert.NoError(t, proof.Verify(c.Parameters))
		assert.NoError(t, c.lists[proof.Base.ListNumber].Verify(c.Parameters))
	}
}

func TestSingleGroupFollowsPeersOnOneAddress(t *testing.T) {
	c := newCluster(t, 1, 0)
	c.MakeAddress = func(index int) netip.AddrPort {
		return netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(5000+index))
	}
	c.AddPeers(1)
	c.waitForRing(5*time.Second, 1, 1)
	c.AddPeers(9)
	c.waitForRing(40*time.Second, 1, 8)
	c.removePeers(5, 15*time.Second)
	c.waitForRing(time.Minute, 1, 5)
}

// growRing grows a ring from 12 to 60 peers. Each split waits for random rotation, so the duration depends on seed.
func growRing(t *testing.T, seed uint64) (c *testNetwork, duration time.Duration) {
	c = newSeededCluster(t, seed, 12, 0)
	c.AddPeers(12)
	c.waitForRing(10*time.Second, 1, 8)
	startedAt := c.Now()
	c.AddPeers(48)
	c.waitForRing(5*time.Minute, 8, 8)
	return c, c.Now() - startedAt
}

// About one seed in seven exceeds the limit.
func TestKnownBugGrowthOfARingCanTakeOverThreeMinutes(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	var duration time.Duration
	for seed := uint64(1); seed <= 100 && duration <= 3*time.Minute; seed++ {
		_, duration = growRing(t, seed)
	}
	knownbug.ExpectMiss(t, "duration of the growth", duration, 3*time.Minute, 5*time.Minute)
}

func TestRingFollowsPopulation(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	var c *testNetwork
	const seedCount = 13
	var durations []time.Duration
	for seed := uint64(seedCount); seed > 0; seed-- {
		var duration time.Duration
		c, duration = growRing(t, seed)
		durations = append(durations, duration)
	}
	slices.Sort(durations)
	require.Less(t, durations[seedCount/2], 3*time.Minute)
	// Unlike the median, the mean shows a longer tail. It is about 152 s, with a standard error of 6 s.
	var total time.Duration
	for _, duration := range durations {
		total += duration
	}
	require.Less(t, total/seedCount, 175*time.Second)
	c.removePeers(12, 3*time.Second)
	c.RunFor(time.Minute)
	require.Len(t, c.Supervisor.Proofs(), 8, "a loss of 20% must not merge groups")
	c.removePeers(32, 6*time.Second)
	c.waitForRing(4*time.Minute, 2, 8)
}

func TestAnnouncementsNeverDrawAnotherList(t *testing.T) {
	c := startRing(t, 13)
	c.RunFor(3 * time.Second)
	proof := c.Supervisor.Proofs()[0]
	member := c.findPeer(proof.Base.Members[0].ID)
	for range 20 {
		assignment := c.announce(member.Transport, &message.Announcement{Proof: proof})
		require.Equal(t, proof.Base.ListNumber, assignment.List.Number)
	}
	unknownPeer, _ := c.addEndpoint()
	assert.Nil(t, c.announce(unknownPeer, &message.Announcement{Proof: proof}).List)
}

func TestOneNewPeerDrawsNoListWhileThereAreSpareCandidates(t *testing.T) {
	c := startRing(t, 13)
	c.RunFor(3 * time.Second)
	c.WaitUntil(time.Minute, func() bool { return len(c.lists) == 2 })
	c.AddPeers(1)
	c.RunFor(12 * time.Second)
	require.Len(t, c.lists, 2)

	c.AddPeers(1)
	c.WaitUntil(8*time.Second, func() bool { return len(c.lists) == 3 })
}

func TestOnlyProvenServingConfigurationsAreCountersigned(t *testing.T) {
	for name, test := range map[string]struct {
		origin      ring.Origin
		signerCount int
		isAccepted  bool
	}{
		"quorum":       {ring.OriginChange, 6, true},
		"below quorum": {ring.OriginChange, 5, false},
		"yield":        {ring.OriginMergeRelease, 8, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := startRing(t, 10)
			base := c.Supervisor.Proofs()[0]
			next := *base.Base
			next.Epoch, next.Origin, next.Predecessors = 2, test.origin, []ring.Hash{base.Base.Hash()}
			certificate := &ring.Certificate{Claim: ring.Claim{Kind: ring.ClaimPrecommit, Subject: next.Hash()}}
			for slot, member := range base.Base.Members[:test.signerCount] {
				statement := ring.SignStatement(c.findPeer(member.ID).Key, base.Base.Hash(), slot, certificate.Claim)
				certificate.Signers, certificate.Signatures = certificate.Signers.With(slot), append(certificate.Signatures, statement.Signature)
			}
			sender, _ := c.addEndpoint()
			reply := c.announce(sender, &message.Announcement{Proof: base.Extend(ring.Step{Config: &next, Certificate: certificate})})
			assert.Equal(t, test.isAccepted, reply != nil && len(reply.Proof.Steps) == 0 && reply.Proof.Base.Epoch == 2)
			assert.Equal(t, test.isAccepted, c.getFirstConfig().Epoch == 2)
		})
	}
}

// enrollBehindNAT registers a bare endpoint that relay forwards to.
func (c *testNetwork) enrollBehindNAT(relay *cluster.Peer) (identity.ID, *virtual.Host) {
	endpoint, host := c.addEndpoint()
	contact := ring.Contact{ID: endpoint.Self(), Relays: []ring.Contact{{ID: relay.Key.ID(), Address: relay.Host.Address()}}}
	mux := new(rpc.Mux)
	endpoint.SetHandler(mux.Dispatch)
	client := registration.New(host, endpoint, mux, c.Parameters, registration.Options{
		Contact: func() (ring.Contact, bool) { return contact, true }, Proofs: func() []*ring.Proof { return nil },
	})
	var keepAlive func()
	keepAlive = func() {
		endpoint.Call(contact.Relays[0], &message.Ping{}, rpc.CallOptions{Timeout: time.Second}, func(message.Message, error) {})
		host.After(time.Second, keepAlive)
	}
	keepAlive()
	c.WaitUntil(time.Second, client.IsRegistered)
	return contact.ID, host
}

func TestListedPeersAnswerAtTheirRegisteredAddress(t *testing.T) {
	c := startRing(t, 10)
	remainingID, _ := c.enrollBehindNAT(c.Peers[0])
	crashedID, crashed := c.enrollBehindNAT(c.Peers[0])
	movedID, moved := c.enrollBehindNAT(c.Peers[0])
	crashed.Kill()
	// The moved peer stays reachable through its relay, but cannot register its new address.
	moved.SetAddress(virtual.MakeAddress(1000))
	c.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
		if sender != moved || packet.To != c.Parameters.Supervisor.Address {
			c.Deliver(virtual.DefaultDelay, packet)
		}
	})
	c.RunFor(45 * time.Second)
	assert.Positive(t, c.countListings(remainingID))
	assert.Zero(t, c.countListings(crashedID))
	assert.Zero(t, c.countListings(movedID))
}

// In a group of 8, the supervisor needs 5 promises and the operator 3.
func TestOperatorRecoversFromTheFewestPromises(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	c := startRing(t, 13)
	recoverFrom := func(prefix keyspace.Prefix, promiseCount int) (ring.Ref, error) {
		return c.runAction(func(prefix keyspace.Prefix, onDone func(ring.Ref, error)) {
			c.Supervisor.Recover(prefix, promiseCount, onDone)
		}, prefix)
	}
	c.RunFor(3 * time.Second)
	_, err := recoverFrom(keyspace.Prefix{}, 0)
	require.ErrorIs(t, err, coordinator.ErrNotStalled)
	_, err = recoverFrom(keyspace.Prefix{}.Extend(1, 1), 0)
	require.ErrorIs(t, err, coordinator.ErrUnknownRange)

	for _, member := range c.getFirstConfig().Members[:5] {
		c.killPeer(c.findPeer(member.ID))
	}
	c.RunFor(3 * time.Minute)
	require.Zero(t, c.getFirstConfig().Generation)
	for promiseCount, expected := range []error{coordinator.ErrNotStalled, coordinator.ErrPromiseCount, coordinator.ErrPromiseCount} {
		_, err = recoverFrom(keyspace.Prefix{}, promiseCount)
		require.ErrorIs(t, err, expected)
	}
	successor, err := recoverFrom(keyspace.Prefix{}, 3)
	require.NoError(t, err)
	c.waitForRing(time.Minute, 1, 8)
	assert.EqualValues(t, 1, successor.Generation)
	assert.EqualValues(t, 1, c.getFirstConfig().Generation)
}

func (c *testNetwork) getLastListNumber() uint64 {
	return slices.Max(slices.Collect(maps.Keys(c.lists)))
}
