package reset_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/control/reset"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/group"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/testseed"
)

func isFrozen(status group.Status) bool { return status.State == "frozen" }

func listSourceRefs(l *cluster.Loader) (refs []ring.Ref) {
	for _, source := range l.Sources.Groups {
		refs = append(refs, source.Config.Ref)
	}
	return refs
}

// sealWidening signs resets until one covers all that it must, and returns its loader with the lowest count of sealed
// members.
func sealWidening(
	c *cluster.Cluster,
	previous *ring.ResetList,
	prefix keyspace.Prefix,
) (l *cluster.Loader, sealedCount int) {
	var starts []*ring.Proof
	for {
		l = c.SignReset(previous, prefix, 0)
		l.Starts = append(l.Starts, starts...)
		l.Publish()
		sealedCount = l.Seal()
		if l.Sources.RequiredPrefix == prefix {
			return l, sealedCount
		}
		previous, prefix, starts = l.Resets, l.Sources.RequiredPrefix, l.Sources.Proofs
	}
}

// The successor has none of the old members, and answers reads although those have not retired.
func TestResetSealsASuccessorThatOnlyFrozenMembersKnow(t *testing.T) {
	c := startRing(t, 30, 0)
	old := c.FindHealthyGroup(wholeRing)
	l := c.SignReset(nil, wholeRing, 0)
	l.Host.Pause()
	c.WithholdReady(func(*cluster.Peer) bool { return true })
	successor := c.SendDecision(
		old,
		func(next *ring.Config) { next.Members = cluster.ToMembers(c.ListSparePeers(old)[:groupSize]) },
	)
	c.WaitUntil(time.Minute, func() bool {
		return c.HasMembership(func(s group.Status) bool { return s.Config.Ref == successor.Ref && s.Ready })
	})
	require.True(t, c.HasMembership(isFrozen))

	l.Host.Resume()
	require.Equal(t, groupSize, l.Seal())
	require.Len(t, l.Sources.Groups, 2)
	c.Faults = cluster.Faults{}
	l.Publish()
	l.Finish()
	c.RequireAllSaved()
}

func TestResetFromAnOutdatedRouteFollowsTheSuccessors(t *testing.T) {
	slowtest.Skip(t)
	c := startRing(t, 30, 0)
	old, outdated := c.FindHealthyGroup(wholeRing), c.Supervisor.Proofs()
	c.SupervisorHost.Kill()
	c.SendDecision(old, func(next *ring.Config) { next.Members = cluster.ToMembers(c.ListSparePeers(old)[:groupSize]) })
	hasMoved := func(configs []*ring.Config) bool { return configs[0].Epoch > old.Epoch }
	current := c.WaitUntilHealthy(time.Minute, hasMoved)[0]
	c.WriteAll()
	cluster.CrashPeers(c.ListMembers(old)[1:])

	l := c.SignReset(nil, wholeRing, 0)
	l.Starts = outdated
	require.Equal(t, groupSize, l.Seal(), "the activation spares the old members")
	require.Equal(t, current.Ref, l.Sources.Groups[0].Config.Ref)
	c.RestartSupervisor()
	l.Publish()
	l.Finish()
	c.RequireAllSaved()
}

func TestSuccessorThatIsNotActiveNeedsItsPredecessor(t *testing.T) {
	c := startRing(t, 30, 0)
	old := c.FindHealthyGroup(wholeRing)
	c.IsWithheld = func(_ *cluster.Peer, m message.Message) bool { return cluster.CarriesCheckpointVote(m) }
	successor := c.SendDecision(
		old,
		func(next *ring.Config) { next.Members = cluster.ToMembers(c.ListSparePeers(old)[:groupSize]) },
	)
	c.RunFor(time.Second)
	l := c.SignReset(nil, wholeRing, 0)
	l.Starts = []*ring.Proof{ring.Countersign(c.SupervisorKey, successor)}
	require.Equal(t, groupSize, l.Seal())
	require.ElementsMatch(t, []ring.Ref{old.Ref, successor.Ref}, listSourceRefs(l))
	c.Faults = cluster.Faults{}
	l.Publish()
	l.Finish()
	c.RequireAllSaved()
}

func TestResetSealsARecoveryThatOnlyOneMemberHasPromised(t *testing.T) {
	c := startRing(t, 30, 0)
	old := c.FindHealthyGroup(wholeRing)
	plan := cluster.BuildRecovery(old)
	plan.Config.Members = cluster.ToMembers(c.ListSparePeers(old)[:groupSize])
	promiser := c.ListMembers(old)[0]
	c.IsWithheld = func(peer *cluster.Peer, _ message.Message) bool { return peer == promiser }
	c.Client.Transport.Send(
		promiser.Status().Contact,
		&message.Description{Succession: plan, Order: ring.SignOrder(c.SupervisorKey, plan.Config, 0)},
	)
	c.WaitUntil(time.Second, func() bool { return c.HasMembership(isPromised) })

	l := c.SignReset(nil, wholeRing, 0)
	require.Equal(t, groupSize, l.Seal())
	require.ElementsMatch(t, []ring.Ref{old.Ref, plan.Config.Ref}, listSourceRefs(l))
}

func TestResetOfAnArbiterSealsTheRecoveryThatItHasOrdered(t *testing.T) {
	c := startRing(t, 60, 1)
	c.RunFor(time.Minute)
	crashed := c.ListMembers(c.FindHealthyGroup(lowerHalf))[:4]
	cluster.CrashPeers(crashed)
	require.True(t, c.RunUntil(5*time.Minute, func() bool { return c.HasMembership(isPromised) }))
	c.IsWithheld = func(_ *cluster.Peer, m message.Message) bool {
		return cluster.FindStatement(m, ring.ClaimPromise) != nil
	}
	c.RunFor(10 * time.Millisecond)

	l := c.SignReset(nil, wholeRing, 0)
	require.Equal(t, groupSize-len(crashed), l.Seal())
	isRecovery := func(source reset.Source) bool { return source.Config.Origin == ring.OriginRecovery }
	require.True(t, slices.ContainsFunc(l.Sources.Groups, isRecovery))
}

// The members have heard of the split through the countersignature of the lower half, which proves no upper half.
func TestResetSealsBothHalvesOfASplitOfWhichOneHasAProof(t *testing.T) {
	c := startRing(t, 30, 0)
	old := c.FindHealthyGroup(wholeRing)
	lower := *old
	lower.Origin, lower.Prefix, lower.Epoch, lower.Predecessors = ring.OriginSplit, lowerHalf, old.Epoch+1, []ring.Hash{
		old.Hash(),
	}
	c.IsWithheld = func(_ *cluster.Peer, m message.Message) bool { return cluster.CarriesCheckpointVote(m) }
	c.SendToRange(lowerHalf.FirstKey(), &message.Description{
		Succession: ring.Succession{
			Config:       &lower,
			Predecessors: []*ring.Config{old},
		},
		Proof: ring.Countersign(c.SupervisorKey, &lower),
	})
	c.WaitUntil(time.Second, func() bool { return c.HasMembership(isFrozen) })

	l := c.SignReset(nil, wholeRing, 0)
	require.Equal(t, groupSize, l.Seal())
	require.ElementsMatch(t, []ring.Ref{old.Ref, lower.Ref, lower.OtherHalf().Ref}, listSourceRefs(l))
}

func TestResetOfAHalfWidensDuringAMerge(t *testing.T) {
	slowtest.Skip(t)
	for _, half := range []keyspace.Prefix{lowerHalf, upperHalf} {
		t.Run(half.String(), func(t *testing.T) {
			c := startRing(t, 30, 1)
			c.RunFor(time.Minute)
			isMerge := func(s group.Status) bool { return s.Config.Origin == ring.OriginMerge }
			c.IsWithheld = func(_ *cluster.Peer, m message.Message) bool {
				return cluster.CarriesCheckpointVote(m) && c.HasMembership(isMerge)
			}
			// A list of the supervisor would withdraw the order.
			c.SupervisorHost.Pause()
			c.OrderMerges(c.WaitUntilHealthy(time.Second))
			c.WaitUntil(5*time.Minute, func() bool { return c.HasMembership(isMerge) })
			c.SupervisorHost.Resume()

			l, sealedCount := sealWidening(c, nil, half)
			require.Equal(t, wholeRing, l.Prefix)
			require.Equal(t, groupSize, sealedCount)
			c.Faults = cluster.Faults{}
			l.Finish()
			c.RequireAllSaved()
		})
	}
}

// writer puts increasing numbers into all records, one put per name at a time.
type writer struct {
	*cluster.Cluster
	// savedNumbers holds the highest acknowledged number of each name.
	savedNumbers map[string]int
	lastNumber   int
	pendingCount int
	isStopped    bool
}

func (w *writer) putNext(name string) {
	if w.isStopped {
		w.pendingCount--
		return
	}
	w.lastNumber++
	number, options := w.lastNumber, lookup.WriteOptions{Timeout: 5 * time.Second}
	w.Client.Client.Put(
		cluster.OwnerKey,
		record.Record{Name: name, Value: []byte(strconv.Itoa(number))},
		options,
		func(_ *record.Record, err error) {
			if err == nil {
				w.savedNumbers[name] = number
			}
			w.SupervisorHost.After(300*time.Millisecond, func() { w.putNext(name) })
		},
	)
}

// requireNoLoss stops the puts, and requires of each name a number at least as high as the acknowledged one.
func (w *writer) requireNoLoss() {
	w.isStopped = true
	w.WaitUntil(time.Minute, func() bool { return w.pendingCount == 0 })
	for name, saved := range w.savedNumbers {
		result := w.Get(name)
		require.NoError(w.T, result.Err)
		number, err := strconv.Atoi(string(result.Record.Value))
		require.NoError(w.T, err)
		require.GreaterOrEqual(w.T, number, saved, name)
	}
}

func startWriter(c *cluster.Cluster) *writer {
	w := &writer{Cluster: c, savedNumbers: map[string]int{}, pendingCount: 8}
	for index := range w.pendingCount {
		w.putNext(cluster.BuildName(index))
	}
	return w
}

// Each reset begins at a random moment of a transition, and the last acknowledged write of each name must survive it.
func TestResetDuringAnyTransitionLosesNoWrite(t *testing.T) {
	slowtest.Skip(t)
	transitions := map[string]func(c *cluster.Cluster, halves []*ring.Config) (hasBegun func(group.Status) bool){
		"handoff": func(c *cluster.Cluster, halves []*ring.Config) func(group.Status) bool {
			c.StopPeers(c.ListMembers(halves[1])[:2])
			return isFrozen
		},
		"split": func(c *cluster.Cluster, halves []*ring.Config) func(group.Status) bool {
			c.SendList(halves[1], ring.ResizeSplit, c.ListMembers(halves[1]))
			return isFrozen
		},
		"merge": func(c *cluster.Cluster, halves []*ring.Config) func(group.Status) bool {
			c.SupervisorHost.Pause()
			c.OrderMerges(halves)
			return func(s group.Status) bool {
				return isFrozen(s) && s.Config.Prefix == upperHalf
			}
		},
		"recovery": func(c *cluster.Cluster, halves []*ring.Config) func(group.Status) bool {
			cluster.CrashPeers(c.ListMembers(halves[1])[:4])
			return func(s group.Status) bool { return s.State == "promised" }
		},
	}
	for name, begin := range transitions {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				c := startRing(t, 40, 1)
				random := rand.New(rand.NewPCG(testseed.Get(t, seed), 0))
				c.RunFor(time.Minute)
				w := startWriter(c)
				hasBegun := begin(c, c.WaitUntilHealthy(time.Second))
				require.True(t, c.RunUntil(5*time.Minute, func() bool { return c.HasMembership(hasBegun) }))
				c.SupervisorHost.Resume()
				c.RunFor(time.Duration(random.Int64N(int64(seed+1) * int64(8*time.Millisecond))))

				prefixes := []keyspace.Prefix{upperHalf}
				expectedCount := quorum
				switch name {
				case "split":
					prefixes = append(prefixes, upperHalf.Extend(0, 1))
				case "merge":
					prefixes = append(prefixes, lowerHalf)
				case "recovery":
					expectedCount = groupSize - 4
				}
				l, sealedCount := sealWidening(c, nil, prefixes[random.IntN(len(prefixes))])
				require.GreaterOrEqual(t, sealedCount, expectedCount)
				l.Finish()
				w.requireNoLoss()
				c.WriteAll()
				require.False(t, slices.ContainsFunc(c.WaitUntilHealthy(5*time.Minute), (*ring.Config).IsLoading))
			})
		}
	}
}
