package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/node"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const certificateLifetime = 3 * time.Second

func startCertifiedNetwork(t *testing.T) *testNetwork {
	return startNetwork(t, 14, 7, 0, func(timing *ring.Timing) { timing.CertificateLifetime = certificateLifetime })
}

// readWithCounts reads name through the network's client, and returns what that added to its counts.
func (n *testNetwork) readWithCounts(name string, options lookup.GetOptions) (result lookup.GetResult, added lookup.CertifiedCounts) {
	before, isDone := n.client.Client.GetCertifiedCounts(), false
	n.client.Client.Get(deriveKey(name), options, func(r lookup.GetResult) { result, isDone = r, true })
	require.True(n.t, n.RunUntil(time.Minute, func() bool { return isDone }))
	require.NoError(n.t, result.Err)
	after := n.client.Client.GetCertifiedCounts()
	return result, lookup.CertifiedCounts{Answered: after.Answered - before.Answered, FellBack: after.FellBack - before.FellBack}
}

func (n *testNetwork) requireReadPath(expected lookup.CertifiedCounts, options lookup.GetOptions) {
	n.t.Helper()
	result, added := n.readWithCounts(buildName(0), options)
	require.Equal(n.t, n.saved[buildName(0)], string(result.Record.Value))
	require.Equal(n.t, expected, added)
}

func TestCertifiedReadsOutliveTheFirstMembersWithoutTheSupervisor(t *testing.T) {
	n := startCertifiedNetwork(t)
	n.requireReadPath(lookup.CertifiedCounts{}, lookup.GetOptions{Quorum: true})
	n.supervisorHost.Kill()
	for _, member := range n.listMembers(n.listHealthyGroups()[0])[:3] {
		crashPeers([]*testPeer{member})
		n.waitUntilHealthy(5 * time.Minute)
		require.NoError(t, n.put(buildName(0)))
		n.requireAllSaved()
		n.requireReadPath(lookup.CertifiedCounts{Answered: 1}, lookup.GetOptions{})
	}
}

func TestReadsFallBackToAQuorumUntilCertificatesReturn(t *testing.T) {
	n := startCertifiedNetwork(t)
	n.isCallDropped = func(_ *testPeer, _ ring.Contact, m message.Message) bool {
		_, isProposal := m.(*message.StateProposal)
		return isProposal
	}
	require.NoError(t, n.put(buildName(0)))
	n.requireAllSaved()
	n.requireReadPath(lookup.CertifiedCounts{FellBack: 1}, lookup.GetOptions{})

	const readCount = 2000
	doneCount := 0
	for range readCount {
		n.client.Client.Get(deriveKey(buildName(0)), lookup.GetOptions{}, func(result lookup.GetResult) {
			require.NoError(t, result.Err)
			doneCount++
		})
	}
	n.RunFor(lookup.DefaultTimeout)
	require.Equal(t, readCount, doneCount)

	n.isCallDropped = nil
	n.RunFor(2 * certificateLifetime)
	n.requireReadPath(lookup.CertifiedCounts{Answered: 1}, lookup.GetOptions{})
}

func TestHandoffsLeaveNoGapInCertificates(t *testing.T) {
	n := startNetwork(t, 20, 10, 0, func(timing *ring.Timing) {
		timing.CertificateLifetime, timing.ListInterval, timing.Heartbeat = 3800*time.Millisecond, 10*time.Second, 2*time.Second
	})
	firstEpoch := n.waitUntilHealthy(time.Minute)[0].Epoch
	for deadline := n.Now() + 2*time.Minute; n.Now() < deadline; n.RunFor(250 * time.Millisecond) {
		n.requireReadPath(lookup.CertifiedCounts{Answered: 1}, lookup.GetOptions{})
	}
	require.GreaterOrEqual(t, n.waitUntilHealthy(time.Minute)[0].Epoch, firstEpoch+10, "not every member was replaced")
}

func TestSupervisorTurnsCertifiedReadsOffAndOn(t *testing.T) {
	n := startNetwork(t, 14, 7, 0, func(timing *ring.Timing) {
		timing.CertificateLifetime, timing.ListInterval, timing.Heartbeat = ring.MaxCertificateLifetime, time.Second, time.Second
	})
	findConfig := func(isMatch func(*ring.Config) bool) func() bool {
		return func() bool {
			return slices.ContainsFunc(n.peers, func(peer *testPeer) bool { return slices.ContainsFunc(peer.Groups.ListReadableConfigs(), isMatch) })
		}
	}
	n.parameters.Timing.CertificateLifetime = 0
	require.True(t, n.RunUntil(time.Minute, findConfig(func(config *ring.Config) bool { return config.CertificateLifetime() == 0 })))
	loweredAt := n.Now()
	require.True(t, n.RunUntil(time.Minute, findConfig(func(config *ring.Config) bool { return config.CommitWait() == 0 })))
	require.Greater(t, n.Now()-loweredAt, ring.MaxCertificateLifetime, "a write could be saved under a valid certificate")
	n.requireReadPath(lookup.CertifiedCounts{FellBack: 1}, lookup.GetOptions{})

	// Epochs had to be shorter than the commit wait so far. Certificates need them to be longer than their period.
	n.parameters.Timing.CertificateLifetime, n.parameters.Timing.ListInterval = certificateLifetime, 10*time.Second
	n.RunFor(time.Minute)
	require.NoError(t, n.put(buildName(0)))
	n.requireReadPath(lookup.CertifiedCounts{Answered: 1}, lookup.GetOptions{})
}

func TestPeersWithoutALifetimeInTheirNetworkFileKeepQuorumReads(t *testing.T) {
	n := startNetwork(t, 14, 7, 0, func(timing *ring.Timing) { timing.ListInterval = 10 * time.Second })
	supervisorParameters := n.parameters
	n.parameters = new(*supervisorParameters)
	crashPeers(n.peers)
	n.restartPeers(n.peers)
	n.waitUntilHealthy(5 * time.Minute)
	supervisorParameters.Timing.CertificateLifetime = certificateLifetime
	n.RunFor(2 * time.Minute)
	require.Zero(t, n.waitUntilHealthy(time.Minute)[0].CommitWait())
}

func TestOnlyAQuorumDecidesNearTheExpiryTime(t *testing.T) {
	n := startCertifiedNetwork(t)
	draft := record.Record{Name: "presence", ExpiresAt: uint64(n.WallTime().Unix()) + 30}
	n.client.Client.Put(ownerKey, draft, lookup.WriteOptions{}, func(_ *record.Record, err error) { require.NoError(t, err) })
	for _, step := range []struct {
		isExpired bool
		path      lookup.CertifiedCounts
	}{{false, lookup.CertifiedCounts{Answered: 1}}, {true, lookup.CertifiedCounts{FellBack: 1}}, {true, lookup.CertifiedCounts{Answered: 1}}} {
		n.RunFor(16 * time.Second)
		require.Equal(t, step.isExpired, n.get(draft.Name).Expired, "accepted: the wrong expiry state")
		_, path := n.readWithCounts(draft.Name, lookup.GetOptions{})
		require.Equal(t, step.path, path)
	}
}

func TestPutOutranksAStoredWriteOfAnotherClient(t *testing.T) {
	n := startCertifiedNetwork(t)
	host := n.AddHost("writer", n.makeAddress(10001))
	writer, err := node.New(node.Options{Env: host, Network: n.parameters, Key: identity.NewKey(identity.Seed{5}), Routes: n.client.Router.Routes()})
	require.NoError(t, err)
	host.SetReceiver(writer.Receive)
	n.RunFor(2 * ring.MaxCertificateLifetime)

	// Each put starts before a certificate holds the previous one.
	sequences := make([]uint64, 10)
	for index := range sequences {
		client, isStored := []*node.Node{writer, n.client}[index%2].Client, false
		options := lookup.WriteOptions{OnStored: func(time.Duration) { isStored = true }}
		client.Put(ownerKey, record.Record{Name: buildName(0)}, options, func(saved *record.Record, err error) {
			require.NoError(t, err)
			sequences[index] = saved.Sequence
		})
		require.True(t, n.RunUntil(time.Minute, func() bool { return isStored }))
	}
	require.True(t, n.RunUntil(time.Minute, func() bool { return !slices.Contains(sequences, 0) }))
	require.True(t, slices.IsSorted(sequences), sequences)
	// These servers hold every write and return it, so the order alone would not reveal a certified read.
	require.Zero(t, writer.Client.GetCertifiedCounts())
}

// busyMonitors answers each certified read with Busy.
type busyMonitors struct {
	rpc.Transport
	env          env.Env
	refusalCount *int
}

func (b busyMonitors) Call(to ring.Contact, m message.Message, options rpc.CallOptions, onReply func(message.Message, error)) env.Cancel {
	if _, isRead := m.(*message.CertifiedRead); isRead {
		*b.refusalCount++
		return b.env.After(time.Millisecond, func() { onReply(&message.Busy{}, nil) })
	}
	return b.Transport.Call(to, m, options, onReply)
}

func TestBusyMonitorsDivertReadsToAllReachableMembersForAWhile(t *testing.T) {
	const groupSize = ring.MaxMonitors + 2
	n := startNetwork(t, groupSize, groupSize, 0, func(timing *ring.Timing) { timing.CertificateLifetime = certificateLifetime })
	host, refusalCount := n.AddHost("reader", n.makeAddress(10001)), 0
	reader, err := node.New(node.Options{
		Env: host, Network: n.parameters, Key: identity.NewKey(identity.Seed{5}), Routes: n.client.Router.Routes(),
		WrapTransport: func(t rpc.Transport) rpc.Transport { return busyMonitors{t, host, &refusalCount} },
	})
	require.NoError(t, err)
	host.SetReceiver(reader.Receive)
	n.client = reader
	for range 2 {
		n.requireReadPath(lookup.CertifiedCounts{FellBack: 1}, lookup.GetOptions{})
		require.Positive(t, refusalCount)
		refusalCount = 0
		n.requireReadPath(lookup.CertifiedCounts{FellBack: 1}, lookup.GetOptions{})
		require.Zero(t, refusalCount)
		n.RunFor(time.Minute)
	}
}
