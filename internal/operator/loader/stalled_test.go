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
