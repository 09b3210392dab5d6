package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/group"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
)

const (
	// In a group of 16, a quorum of 11 that includes 5 faulty members leaves a saved promise at 6 honest ones.
	// Each quorum then has at least one of those.
	honestHolderCount = 6
	stagedNameCount   = 60
	// promisedSequence is above every clock, so a writer cannot outrank it by chance.
	promisedSequence = 1<<51 + 1<<40
	stagedLifetime   = 10 * time.Second
)

// stagedPromise is a saved promise or fence. The first coveredCount of its holders get covering too.
type stagedPromise struct {
	promise, covering *record.Record
	holders           []*testPeer
	coveredCount      int
}

// promiseNetwork runs no anti-entropy until requireConvergence, so only the transfer under test spreads the promises.
type promiseNetwork struct {
	*cluster.Cluster
	configs []*ring.Config
	members []*testPeer
	staged  []stagedPromise
}

func startPromiseNetwork(t *testing.T, depth uint8) *promiseNetwork {
	n := &promiseNetwork{Cluster: cluster.Start(t, cluster.Options{
		PeerCount: 36, GroupSize: 16, Depth: depth, RootKey: cluster.RootKey.ID(),
		AdjustTiming: []func(*ring.Timing){cluster.DisableResizes, cluster.DisableRotation},
	})}
	n.RunFor(time.Minute)
	n.configs = n.WaitUntilHealthy(time.Minute)
	n.members = n.ListMembers(n.configs[0])
	// Only the members of a range run no anti-entropy. The copy of another peer ends with a request of the same form.
	n.IsCallDropped = func(peer *testPeer, _ ring.Contact, m message.Message) bool {
		request, isRequest := m.(*message.SummaryRequest)
		return isRequest && request.SymbolEnd > 0 && request.Scope.Source == request.Scope.Successor &&
			slices.ContainsFunc(peer.Groups.Proofs(), func(proof *ring.Proof) bool { return proof.Config().Prefix.Covers(request.Prefix) })
	}
	return n
}

func (n *promiseNetwork) sign(draft record.Record) *record.Record {
	signed, err := record.Sign(draft, n.Parameters.ID, cluster.OwnerKey)
	require.NoError(n.T, err)
	return signed
}

func (n *promiseNetwork) storeAt(peers []*testPeer, r *record.Record) {
	for _, peer := range peers {
		_, err := peer.Groups.Store().Put(r)
		require.NoError(n.T, err)
	}
}

// planPromises chooses the promises of prefix, and their holders among candidates. A covering record has the version of
// its promise or a higher one, and may expire.
func (n *promiseNetwork) planPromises(prefix keyspace.Prefix, candidates []*testPeer) {
	for index := range stagedNameCount {
		draft := record.Record{Name: fmt.Sprint("promised", index), Sequence: promisedSequence, Value: []byte("value")}
		if !prefix.Contains(cluster.DeriveKey(draft.Name)) {
			continue
		}
		role := record.RolePromise
		if index%5 == 0 {
			role = record.RoleFence
		}
		if index%3 == 0 {
			draft.ExpiresAt = uint64(n.WallTime().Add(stagedLifetime).Unix())
		}
		promise, err := n.sign(draft).BuildPromise(n.Parameters.ID, role, 1)
		require.NoError(n.T, err)
		draft.Sequence += uint64(index % 2)
		staged := stagedPromise{promise: promise, covering: n.sign(draft), coveredCount: index % (honestHolderCount + 1)}
		for _, position := range n.SupervisorHost.Random().Perm(len(candidates))[:honestHolderCount] {
			staged.holders = append(staged.holders, candidates[position])
		}
		n.staged = append(n.staged, staged)
	}
}

func (n *promiseNetwork) storeSyncedPromises() {
	for _, config := range n.configs {
		n.planPromises(config.Prefix, n.ListMembers(config))
	}
	for _, staged := range n.staged {
		n.storeAt(staged.holders, staged.promise)
	}
	n.syncStores()
}

func (n *promiseNetwork) syncStores() {
	for _, config := range n.configs {
		for _, peer := range n.ListMembers(config) {
			peer.Groups.Store().Sync(func() {})
		}
	}
	n.RunFor(2 * time.Second)
}

func (n *promiseNetwork) storeCoveringRecords() {
	for _, staged := range n.staged {
		n.storeAt(staged.holders[:staged.coveredCount], staged.covering)
	}
}

func (s stagedPromise) isHeldBy(peer *testPeer) bool {
	return peer.Groups.Store().FindCovering(s.promise.Key()).Version.Compare(s.promise.Version()) >= 0
}

// startHandoff replaces the first replacedCount members.
func (n *promiseNetwork) startHandoff(replacedCount int) {
	members := slices.Clone(n.configs[0].Members)
	for index, newcomer := range cluster.ToMembers(n.ListSparePeers(n.configs[0])[:replacedCount]) {
		members[n.configs[0].FindSlot(n.members[index].Key.ID())] = newcomer
	}
	n.SendDecision(n.configs[0], func(next *ring.Config) { next.Members = members })
}

func (n *promiseNetwork) waitForSuccessor() {
	n.WaitUntilHealthy(5*time.Minute, func(configs []*ring.Config) bool { return configs[0].Ref != n.configs[0].Ref })
}

// startSlowHandoff leaves the members frozen. Each holds records that no other does, so they soon prune.
func (n *promiseNetwork) startSlowHandoff() (rareKey keyspace.Key) {
	for index := range 8 * len(n.members) {
		rare := n.sign(record.Record{Name: fmt.Sprint("rare", index), Sequence: 1})
		n.storeAt(n.members[index/8:][:1], rare)
		rareKey = rare.Key()
	}
	n.IsWithheld = func(_ *testPeer, m message.Message) bool {
		_, isFilterRequest := m.(*message.KeyFilterRequest)
		return isFilterRequest || cluster.CarriesCheckpointVote(m) || isTakeoverComparison(m)
	}
	n.startHandoff(2)
	n.RunFor(time.Second)
	return rareKey
}

// isTakeoverComparison selects the merges of proposers, which would spread all records before the pruning.
func isTakeoverComparison(m message.Message) bool {
	request, isRequest := m.(*message.SummaryRequest)
	return isRequest && request.SymbolEnd > 0
}

func (n *promiseNetwork) finishSlowHandoff(rareKey keyspace.Key) {
	n.IsWithheld = func(_ *testPeer, m message.Message) bool {
		return cluster.CarriesCheckpointVote(m) || isTakeoverComparison(m)
	}
	n.WaitUntil(20*time.Second, func() bool {
		_, isStored := n.members[len(n.members)-1].Groups.Store().Lookup(rareKey)
		return !isStored
	})
	n.IsWithheld = nil
	n.waitForSuccessor()
}

func (n *promiseNetwork) restartMembers() {
	cluster.CrashPeers(n.members)
	n.RestartPeers(n.members)
	n.WaitUntilHealthy(5 * time.Minute)
}

// requirePromises requires that each quorum has a holder of each promise, and that a writer outranks it.
func (n *promiseNetwork) requirePromises() {
	for _, config := range n.WaitUntilHealthy(time.Minute) {
		for _, staged := range n.staged {
			if !config.Prefix.Contains(staged.promise.Key()) {
				continue
			}
			lacking := slices.DeleteFunc(n.ListMembers(config), staged.isHeldBy)
			require.Less(n.T, len(lacking), config.Quorum(), "members that lack %q", staged.promise.Name)
			isDone := false
			n.Client.Client.GetNextSequence(staged.promise.NameKey(), time.Minute, func(sequence uint64, err error) {
				require.NoError(n.T, err)
				require.Greater(n.T, sequence, staged.promise.Sequence)
				isDone = true
			})
			require.True(n.T, n.RunUntil(2*time.Minute, func() bool { return isDone }))
		}
	}
}

// requireConvergence starts anti-entropy, which must make the stores equal and then transfer nothing.
func (n *promiseNetwork) requireConvergence() {
	n.IsCallDropped = nil
	n.WaitUntil(20*time.Minute, func() bool {
		configs := n.ListHealthyGroups()
		return len(configs) > 0 && !slices.ContainsFunc(configs, func(config *ring.Config) bool {
			members := n.ListMembers(config)
			expected := members[0].Groups.Store().Digest(config.Prefix)
			return slices.ContainsFunc(members, func(peer *testPeer) bool {
				return peer.Groups.Store().Digest(config.Prefix) != expected
			})
		})
	})
	n.RunFor(time.Minute)
	countTransfers := func() int { return n.CountDatagrams("write") + n.CountDatagrams("record_batch_request") }
	previousCount := countTransfers()
	n.RunFor(2 * time.Minute)
	require.Equal(n.T, previousCount, countTransfers())
}

func TestPartlyCoveredPromiseOfABareQuorumSurvives(t *testing.T) {
	slowtest.Skip(t)
	for name, test := range map[string]struct {
		depth uint8
		// mayDiverge is set where TestKnownBugRepairRepeatsAPromiseThatNoMemberStores applies.
		mayDiverge bool
		run        func(*promiseNetwork)
	}{
		"handoff": {run: func(n *promiseNetwork) {
			n.startHandoff(8)
			n.waitForSuccessor()
		}},
		"checkpoint with discards": {run: func(n *promiseNetwork) { n.finishSlowHandoff(n.startSlowHandoff()) }},
		"expiry and handoff": {mayDiverge: true, run: func(n *promiseNetwork) {
			n.RunFor(2 * stagedLifetime)
			for _, peer := range n.members {
				peer.Groups.Store().PruneExpired(uint64(n.WallTime().Unix()))
			}
			n.startHandoff(8)
			n.waitForSuccessor()
		}},
		"catch-up with an empty range": {run: func(n *promiseNetwork) {
			peer := n.members[0]
			peer.Groups.Store().DeleteOutside(nil)
			peer.Groups.Store().Sync(func() {})
			n.RunFor(2 * time.Second)
			cluster.CrashPeers(n.members[:1])
			n.StartPeer(peer)
			n.WaitUntilHealthy(time.Minute)
		}},
		"recovery": {run: func(n *promiseNetwork) {
			crashed := n.members[:7]
			cluster.CrashPeers(crashed)
			// The recovery tolerates fewer faulty members than the staging assumes.
			n.staged = slices.DeleteFunc(n.staged, func(staged stagedPromise) bool {
				return !slices.ContainsFunc(staged.holders, func(peer *testPeer) bool { return peer.Host.IsRunning() })
			})
			n.waitForSuccessor()
			require.Positive(n.T, n.FindMaxGeneration())
		}},
		"power loss before the sync of the records": {run: func(n *promiseNetwork) {
			for _, peer := range n.members[:8] {
				peer.Groups.Store().Sync(func() {})
			}
			n.RunFor(time.Millisecond)
			n.restartMembers()
		}},
		"compaction": {run: func(n *promiseNetwork) {
			const versionCount = 64
			value := make([]byte, record.MaxValueSize)
			for index := range uint64(versionCount) {
				n.storeAt(n.members, n.sign(record.Record{Name: "replaced", Sequence: 1 + index, Value: value}))
			}
			n.RunFor(5 * time.Second)
			require.Less(n.T, n.members[0].Disk.Size(), int64(versionCount*len(value)/2))
			n.restartMembers()
		}},
		"split": {run: func(n *promiseNetwork) {
			n.SendList(n.configs[0], ring.ResizeSplit, n.ListSparePeers(n.configs[0]))
			n.WaitUntilHealthy(10*time.Minute, cluster.HasGroupCount(2))
		}},
		"merge": {depth: 1, run: func(n *promiseNetwork) {
			n.OrderMerges(n.configs)
			n.WaitUntilHealthy(10*time.Minute, cluster.HasGroupCount(1))
		}},
		"reset": {run: func(n *promiseNetwork) {
			n.Reset(nil, keyspace.Prefix{}, 0)
			n.waitForSuccessor()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n := startPromiseNetwork(t, test.depth)
			n.storeSyncedPromises()
			n.storeCoveringRecords()
			test.run(n)
			n.requirePromises()
			if !test.mayDiverge {
				n.requireConvergence()
			}
		})
	}
}

// A quorum of the frozen members lacks each name, so the pruning would discard the records on which joint votes rely.
func TestPromiseSurvivesIfJointVotesRelyOnItsCoveringRecord(t *testing.T) {
	slowtest.Skip(t)
	n := startPromiseNetwork(t, 0)
	n.planPromises(keyspace.Prefix{}, n.members[2:])
	// No member accepts a fence that its record has reached.
	n.staged = slices.DeleteFunc(n.staged, func(s stagedPromise) bool { return s.promise.Role == record.RoleFence })
	n.storeCoveringRecords()
	rareKey := n.startSlowHandoff()
	require.True(t, n.HasMembership(func(status group.Status) bool { return status.State == "frozen" }))
	for _, staged := range n.staged {
		header, voteCount := message.QueryHeader{Ref: n.configs[0].Ref}, 0
		write := &message.Write{QueryHeader: header, Records: []*record.Record{staged.promise}}
		for _, holder := range staged.holders {
			options := rpc.CallOptions{Timeout: time.Second}
			n.Client.Transport.Call(holder.Status().Contact, write, options, func(reply message.Message, err error) {
				require.NoError(t, err)
				voteReply, _ := message.UnpackVoteReply(reply)
				require.Equal(t, message.VoteJointSaved, voteReply.Status)
				voteCount++
			})
		}
		require.True(t, n.RunUntil(2*time.Second, func() bool { return voteCount == honestHolderCount }))
	}
	n.finishSlowHandoff(rareKey)
	n.requirePromises()
	n.requireConvergence()
}

// Anti-entropy fetches only what three members hold. It pushes no pruned record, and a member stores no pushed promise
// or fence that its record has reached.
func TestKnownBugRepairRepeatsAPromiseThatNoMemberStores(t *testing.T) {
	slowtest.Skip(t)
	roles := map[string]record.Role{"rare fence": record.RoleFence, "rare pruned record": record.RolePromise}
	for name, role := range roles {
		t.Run(name, func(t *testing.T) {
			n := startPromiseNetwork(t, 0)
			n.IsCallDropped = nil
			signed := n.sign(record.Record{Name: "name", Sequence: 1, ExpiresAt: 2})
			promise, err := signed.BuildPromise(n.Parameters.ID, role, 1)
			require.NoError(t, err)
			if role == record.RoleFence {
				n.storeAt(n.members, n.sign(record.Record{Name: "name", Sequence: 2}))
				n.storeAt(n.members[:1], promise)
			} else {
				n.storeAt(n.members, promise)
				n.storeAt(n.members[:1], signed.Prune())
			}
			n.RunFor(5 * time.Minute)
			previousCount := n.CountDatagrams("write")
			n.RunFor(10 * time.Minute)
			knownbug.ExpectMiss(t, "pushes in 10 minutes", n.CountDatagrams("write")-previousCount, 0, 120)
		})
	}
}
