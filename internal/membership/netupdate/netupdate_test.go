package netupdate_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

// replaceKey revokes the first key before any group has a list of the second.
func (c *testNetwork) replaceKey() {
	c.publishKeys(secondKey, firstKey.ID())
	c.RunFor(time.Minute)
	c.readAllRecords()
	c.publishKeys(secondKey)
	c.RunFor(5 * time.Second)
}

func TestOriginalFileWorksAfterKeyReplacement(t *testing.T) {
	slowtest.Skip(t)
	c := startCluster(t)
	c.replaceKey()
	c.readAllRecords()
	c.writeRecords()
	c.Peers = append(c.Peers, c.startProcess(c.original, true))
	c.RunFor(c.original.Timing.Lease)
	status := c.Supervisor.Status()
	require.Equal(t, peerCount+1, status.PeerCount)
	require.Equal(t, coordinator.StateRunning, status.State)
	c.readAllRecords()
}

func TestUpdateAddsNoRoundTripToColdLookup(t *testing.T) {
	slowtest.Skip(t)
	c := startCluster(t)
	measureColdLookups := func(network ring.Network) (total time.Duration) {
		for index := range recordCount {
			total += c.readRecord(c.startProcess(network, false), index)
		}
		return total / recordCount
	}
	c.replaceKey()
	c.RunFor(c.original.Timing.Lease)
	require.Less(t, measureColdLookups(c.original), measureColdLookups(c.published)+virtual.DefaultDelay)
}

func TestClientWithoutBootstrapPeersFindsTheNewKey(t *testing.T) {
	c := startCluster(t)
	c.replaceKey()
	c.original.Bootstrap = nil
	c.readAllRecords()
	peer := c.startProcess(c.original, true)
	require.True(t, c.RunUntil(10*time.Second, func() bool { return peer.Status().Registered }))
}

func TestRevocationRemovesWhatTheThiefSigned(t *testing.T) {
	slowtest.Skip(t)
	c := startCluster(t)
	client := c.startProcess(c.original, false)
	// The forged group holds every key, so the client's lookups reach no honest peer.
	attacker := c.startProcess(c.original, false)
	attacker.Transport.SetHandler(func(request *rpc.Request) { request.Reply(&message.NetworkRevision{}) })
	member := ring.Member{ID: attacker.Transport.Self(), Address: attacker.Host.Address()}
	forged := &ring.Config{Ref: ring.Ref{Generation: 1000}, NetworkID: c.original.ID, Members: []ring.Member{member}}
	forgedProof := ring.Countersign(firstKey, forged)
	client.Router.Add(forgedProof)

	c.publishKeys(secondKey)
	for deadline := c.Now() + 45*time.Minute; client.Parameters.Revision == 0; c.RunFor(time.Second) {
		require.Less(t, c.Now(), deadline)
		c.RunFor(c.original.Timing.Lease / 2)
		client.Router.Fetch(forged.Contact(0), keyspace.Key{}, nil, func(*routing.Route, error) {})
	}
	for index := range recordCount {
		c.readRecord(client, index)
	}
	require.NotContains(t, client.Router.Routes(), forgedProof)
	for _, p := range append(c.Peers, client) {
		require.ErrorIs(t, forgedProof.Verify(p.Parameters), ring.ErrUnproven)
	}
	c.writeRecords()
}

func TestRevocationRemovesCandidateLists(t *testing.T) {
	c := startCluster(t)
	countLists := func() (listCount int) {
		for _, p := range c.Peers {
			for _, proof := range p.Groups.Proofs() {
				request := &message.ListRequest{Tag: message.NewTag(proof.Config().Hash())}
				rpc.Call(p.Transport, ring.Contact{ID: p.Transport.Self()}, request, rpc.CallOptions{Timeout: time.Second}, func(reply *message.ListReply, err error) {
					require.NoError(t, err)
					if reply.List != nil {
						listCount++
					}
				})
			}
		}
		c.RunFor(time.Second)
		return listCount
	}
	require.Positive(t, countLists())
	c.replaceKey()
	require.Zero(t, countLists())
}

func TestSupervisorWithAnOldFileLearnsTheRevocation(t *testing.T) {
	c := startCluster(t)
	c.publishKeys(secondKey, firstKey.ID())
	backup := c.published
	c.publishKeys(secondKey)
	c.RunFor(time.Minute)
	c.published = backup
	c.RestartSupervisorWithKey(secondKey)
	c.RunFor(time.Second)
	require.Equal(t, backup.Revision+1, c.Supervisor.Status().NetworkRevision)
}

func TestOnlyNewerUpdatesOfTheRootKeyApply(t *testing.T) {
	networkID, attackerKey := [32]byte{1}, makeKey(9)
	sign := func(signer, endorser *identity.Key, revision uint64) *ring.NetworkUpdate {
		update := &ring.NetworkUpdate{Revision: revision, RootKey: signer.ID(), SupervisorKey: secondKey.ID()}
		if endorser != nil {
			update.Endorsement = new(ring.EndorseRootKey(networkID, endorser, signer.ID()))
		}
		update.Sign(networkID, signer)
		return update
	}
	altered := sign(rootKey, nil, 6)
	altered.Bootstrap = []string{"127.0.0.1:1"}
	for name, test := range map[string]struct {
		rootKey    identity.ID
		update     *ring.NetworkUpdate
		isExpected bool
	}{
		"newer":                             {rootKey.ID(), sign(rootKey, nil, 6), true},
		"replayed":                          {rootKey.ID(), sign(rootKey, nil, 5), false},
		"altered":                           {rootKey.ID(), altered, false},
		"signed by the supervisor key":      {rootKey.ID(), sign(firstKey, nil, 6), false},
		"other root key with endorsement":   {rootKey.ID(), sign(attackerKey, firstKey, 6), false},
		"first root key":                    {identity.ID{}, sign(rootKey, firstKey, 6), true},
		"first root key, no endorsement":    {identity.ID{}, sign(attackerKey, nil, 6), false},
		"first root key, false endorsement": {identity.ID{}, sign(attackerKey, attackerKey, 6), false},
	} {
		network := ring.Network{ID: networkID, Supervisor: ring.Contact{ID: firstKey.ID()}, RootKey: test.rootKey, Revision: 5}
		otherNetwork := network
		otherNetwork.ID[0]++
		require.False(t, otherNetwork.ApplyUpdate(test.update), name)
		require.Equal(t, test.isExpected, network.ApplyUpdate(test.update), name)
		require.Equal(t, test.isExpected, network.Supervisor.ID == secondKey.ID(), name)
	}
}
