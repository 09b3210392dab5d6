package loader_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/operator/loader"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// stallAllGroups crashes members until each group has too few for a recovery, and returns one survivor of each.
func (o *operator) stallAllGroups() (survivors []ring.Contact) {
	var groups [][]*cluster.Peer
	for _, config := range o.WaitUntilHealthy(time.Minute) {
		groups = append(groups, o.ListMembers(config))
	}
	for _, peer := range slices.Concat(groups...) {
		isNeeded := func(members []*cluster.Peer) bool {
			return len(members) == minPromises && slices.Contains(members, peer)
		}
		if slices.ContainsFunc(groups, isNeeded) {
			continue
		}
		cluster.CrashPeers([]*cluster.Peer{peer})
		for index := range groups {
			groups[index] = slices.DeleteFunc(groups[index], func(member *cluster.Peer) bool { return member == peer })
		}
	}
	for _, members := range groups {
		require.LessOrEqual(o.T, len(members), groupSize/2)
		survivors = append(survivors, ring.Contact{Address: members[0].Host.Address()})
	}
	return survivors
}

func TestResetOfOneRangeRepairsARingInWhichAllGroupsHaveStalled(t *testing.T) {
	slowtest.Skip(t)
	for name, changeSupervisor := range map[string]func(*operator){
		"running supervisor":   func(*operator) {},
		"restarted supervisor": func(o *operator) { o.RestartSupervisor() },
		"restored supervisor":  func(o *operator) { o.RestoreSupervisor(store.Snapshot{}) },
	} {
		t.Run(name, func(t *testing.T) {
			o := startOperator(t, 80, 2, shortenHeartbeat, shortenLease)
			o.file.Bootstrap = o.stallAllGroups()
			changeSupervisor(o)
			o.RunFor(time.Minute)
			require.Empty(t, o.ListHealthyGroups())
			request := loader.Request{Prefixes: []keyspace.Prefix{{Length: 2}}, MembersGone: true}
			o.requireReset(request, slices.Repeat([]loader.Outcome{loader.OutcomeSurvivors}, 4)...)
			o.RequireAllSaved()
			o.WriteAll()
		})
	}
}

// The lower half is stalled only during the survey, and could serve again without a reset.
func TestKnownBugResetSealsABrieflyStalledRangeWhileTheSupervisorCannotSample(t *testing.T) {
	slowtest.Skip(t)
	o := startOperator(t, 120, 1)
	lower, upper := o.listMembers(0), o.listMembers(1)
	o.file.Bootstrap = []ring.Contact{{Address: lower[0].Host.Address()}, {Address: upper[0].Host.Address()}}
	o.RestoreSupervisor(store.Snapshot{})
	cluster.CrashPeers(upper[minPromises:])
	restarting := slices.DeleteFunc(slices.Clone(lower), func(peer *cluster.Peer) bool { return slices.Contains(upper, peer) })
	restarting = restarting[len(restarting)-minPromises:]
	cluster.CrashPeers(restarting)
	var signedAt time.Duration
	o.runAtStep(loader.StepSign, func() {
		signedAt = o.Now()
		o.RestartPeers(restarting)
	})
	o.startReset(loader.Request{Prefixes: upperHalf, MembersGone: true})
	o.WaitUntil(time.Minute, func() bool { return signedAt != 0 })
	o.RunFor(20 * time.Second)
	name := cluster.BuildName(0)
	for index := 1; !lowerHalf[0].Contains(cluster.DeriveKey(name)); index++ {
		name = cluster.BuildName(index)
	}
	o.WaitUntil(runTimeout, func() bool { return o.Get(name).Err == nil })
	knownbug.ExpectMiss(t, "outage of the lower half", o.Now()-signedAt, time.Minute, 8*time.Minute)
	require.True(t, o.waitForExit())
	require.NoError(t, o.err)
	o.RequireAllSaved()
}
