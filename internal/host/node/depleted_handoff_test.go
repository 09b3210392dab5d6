package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/group"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/checkpoint"
	"pollen.example/pollen/internal/testnet/adversary"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// 12 of 64 members crash. At the freeze, the stores differ by 10 records, and the first proposers crash or collude.
func TestFaultyProposersCauseNoRecoveryOfADepletedGroup(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	for _, test := range []struct{ crashCount, colluderCount int }{{2, 0}, {0, 1}} {
		for seed := range uint64(2) {
			runDepletedHandoff(t, seed+1, test.crashCount, test.colluderCount)
		}
	}
}

func runDepletedHandoff(t *testing.T, seed uint64, crashCount, colluderCount int) {
	c := cluster.New(t, cluster.Options{Seed: seed, PeerCount: 90, GroupSize: 64, AdjustTiming: []func(*ring.Timing){cluster.DisableRotation, cluster.DisableResizes}})
	colluders := map[*cluster.Peer]*adversary.Colluder{}
	c.WrapTransport = func(peer *cluster.Peer, transport rpc.Transport) rpc.Transport {
		colluders[peer] = adversary.New(c.Parameters)
		return colluders[peer].Wrap(peer.Host, peer.Key, transport)
	}
	c.SetDelay(40 * time.Millisecond)
	c.AddPeers(90)
	config := c.WaitUntilHealthy(time.Minute)[0]
	c.RunFor(time.Minute)
	members := c.ListMembers(config)
	slices.SortFunc(members, func(a, b *cluster.Peer) int { return config.FindSlot(a.Key.ID()) - config.FindSlot(b.Key.ID()) })
	successor := *config
	successor.Members = nil
	var victims, survivors []*cluster.Peer
	for slot, peer := range members {
		if len(victims) < 12 && slot%5 == 0 {
			victims = append(victims, peer)
		} else {
			survivors, successor.Members = append(survivors, peer), append(successor.Members, config.Members[slot])
		}
	}
	ranking := checkpoint.RankMembers(config, &successor)
	for _, slot := range ranking[:colluderCount] {
		colluders[members[slot]].Attach(members[slot].Node)
		colluders[members[slot]].SetPlan(adversary.Plan{Strategies: []string{"stale_root"}, TargetKeys: []keyspace.Key{{}}})
	}
	c.StoreRecords(members, 100, 100)
	cluster.CrashPeers(victims)
	// Writes in progress.
	for index := 0; !c.HasMembership(func(s group.Status) bool { return s.State == "frozen" }); index++ {
		if index%10 == 0 {
			r, _ := record.Sign(record.Record{Name: cluster.BuildName(index / 10 % 10), Sequence: uint64(index + 1), Value: []byte("v")}, c.Parameters.ID, cluster.OwnerKey)
			for _, offset := range c.Random().Perm(len(survivors))[:25] {
				_, _ = survivors[offset].Groups.Store().Put(r)
			}
		}
		c.RunFor(10 * time.Millisecond)
	}
	frozenAt := c.Now()
	for _, slot := range ranking[:crashCount] {
		members[slot].Host.Kill()
	}
	c.WaitUntil(5*time.Minute, func() bool {
		return c.HasMembership(func(s group.Status) bool { return s.Config.Compare(config.Ref) > 0 && s.Active })
	})
	duration := c.Now() - frozenAt
	c.RunFor(20 * time.Second)
	require.Zero(t, c.FindMaxGeneration(), "%d crashes, %d colluders, seed %d: active after %s", crashCount, colluderCount, seed, duration)
}
