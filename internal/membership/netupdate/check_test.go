package netupdate_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestRunningClientReadsRoutesOfANewKey(t *testing.T) {
	c := startCluster(t)
	client := c.startProcess(c.original, false)
	c.readRecord(client, 0)
	// These calls complete the client's first check.
	for slot := range c.original.GroupSize {
		client.Router.Fetch(client.Router.Routes()[0].Base.Contact(slot), client.Router.Routes()[0].Base.Prefix.FirstKey(), nil, func(*routing.Route, error) {})
	}
	c.RunFor(5 * time.Second)
	require.Len(t, client.Router.Routes(), 1)

	c.publishKeys(secondKey, firstKey.ID())
	c.RunFor(time.Minute)
	// Other peers keep the routes of the old key until the next epoch.
	for _, proof := range c.Supervisor.Proofs() {
		for _, p := range c.Peers {
			p.Router.Add(proof)
		}
	}
	require.Zero(t, client.Parameters.Revision)
	for index := range recordCount {
		c.readRecord(client, index)
	}
}

// startAttacker returns the forged proof of a group that holds every key, and whose only member hides updates.
func (c *testNetwork) startAttacker() *ring.Proof {
	attacker := c.startProcess(c.original, false)
	attacker.Transport.SetHandler(func(request *rpc.Request) { request.Reply(&message.NetworkRevision{}) })
	member := ring.Member{ID: attacker.Transport.Self(), Address: attacker.Host.Address()}
	return ring.Countersign(firstKey, &ring.Config{Ref: ring.Ref{Generation: 1000}, NetworkID: c.original.ID, Members: []ring.Member{member}})
}

func TestClientsOnAForgedRouteLearnTheRevocationWithinABound(t *testing.T) {
	slowtest.Skip(t)
	c := startCluster(t)
	forged := c.startAttacker()
	var clients []process
	startClients := func() {
		for range 16 {
			client := c.startProcess(c.original, false)
			client.Router.Add(forged)
			clients = append(clients, client)
		}
	}
	useRoutesFor := func(duration time.Duration) {
		for deadline := c.Now() + duration; c.Now() < deadline; c.RunFor(10 * time.Second) {
			for _, client := range clients {
				client.Router.Fetch(forged.Base.Contact(0), keyspace.Key{}, nil, func(*routing.Route, error) {})
			}
		}
	}
	hasOldRevision := func(client process) bool { return client.Parameters.Revision == 0 }
	startClients()
	useRoutesFor(time.Second)
	c.publishKeys(secondKey)
	useRoutesFor(46 * time.Minute)
	require.False(t, slices.ContainsFunc(clients, hasOldRevision), "running clients")

	startClients()
	useRoutesFor(time.Second)
	require.False(t, slices.ContainsFunc(clients, hasOldRevision), "new clients")
}

func TestClientPassesNoUpdateToARestoredNetwork(t *testing.T) {
	c := startCluster(t)
	replaced := c.original
	require.True(t, replaced.ApplyUpdate(c.signUpdate(secondKey)))
	client := c.startProcess(replaced, false)
	client.Router.Resolve(keyspace.Key{}, false, func(*ring.Proof, error) {})
	c.RunFor(time.Minute)
	require.Zero(t, c.Supervisor.Status().NetworkRevision)
	c.readAllRecords()
}

func TestRevokedSupervisorReportsAnOutageUntilItsKeyIsReplaced(t *testing.T) {
	c := startCluster(t)
	replaced := c.original
	require.True(t, replaced.ApplyUpdate(c.signUpdate(secondKey)))
	c.startProcess(replaced, true)
	c.RunFor(time.Minute)
	group := c.Supervisor.Status().Groups[0]
	require.Equal(t, coordinator.HealthUnavailable, group.Health)
	require.Contains(t, group.NextStep, "replace-key")

	c.published = replaced
	c.publishKeys(makeKey(6))
	c.requireRingServes()
}

func TestUpdateSpreadsWhenAllKnownMembersAreGone(t *testing.T) {
	c := startCluster(t)
	for _, p := range c.Peers {
		p.Host.Kill()
	}
	bootstrap := c.startProcess(c.original, true)
	c.published.Bootstrap = []ring.Contact{{Address: bootstrap.Host.Address()}}
	// With a route, the peer does not ask the supervisor's address.
	bootstrap.Router.Add(c.Supervisor.Proofs()[0])
	c.publishKeys(secondKey)
	c.RunFor(15 * time.Second)
	require.Equal(t, c.published.Revision, bootstrap.Parameters.Revision)
}

func TestKnownBugReplacedMembersServeUntilTheirNextLeaseRequest(t *testing.T) {
	slowtest.Skip(t)
	c := startCluster(t)
	lost := c.Supervisor.Proofs()[0].Base
	members := c.listMembers(lost)
	c.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
		isFromMember := slices.ContainsFunc(members, func(p process) bool { return p.Host == sender })
		if isFromMember == slices.ContainsFunc(members, func(p process) bool { return p.Host.Address() == packet.To }) {
			c.Deliver(virtual.DefaultDelay, packet)
		}
	})
	c.publishKeys(secondKey, firstKey.ID())
	c.waitUntil(time.Hour, func() bool { return c.Supervisor.Status().State == coordinator.StateRunning })
	c.Reset(nil, lost.Prefix, 1)
	c.RunFor(time.Minute)

	// They reach only the supervisor, and address it by its old key.
	c.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
		if sender == c.SupervisorHost || packet.To == c.published.Supervisor.Address {
			c.Deliver(virtual.DefaultDelay, packet)
		}
	})
	reconnectedAt, bound := c.Now(), time.Minute
	require.True(t, c.RunUntil(bound, func() bool {
		return !slices.ContainsFunc(members, func(p process) bool { return p.Groups.FindConfig(lost.Ref) != nil })
	}))
	knownbug.ExpectMiss(t, "time until the members stop", c.Now()-reconnectedAt, 16*time.Second, bound)
}

func TestRepeatedSearchesForTheSupervisorAskFewRandomPeers(t *testing.T) {
	c := startCluster(t)
	c.SupervisorHost.Kill()
	countRevisions := func() (messageCount uint64) {
		for _, p := range c.Peers {
			messageCount += p.Transport.Stats().Sent["network_revision"].Messages
		}
		return messageCount
	}
	previousCount := countRevisions()
	c.RunFor(10 * time.Minute)
	require.Less(t, (countRevisions()-previousCount)/peerCount, uint64(30), "a search after each failed registration takes 34")
}
