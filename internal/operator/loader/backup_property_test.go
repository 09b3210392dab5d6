package loader_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func isInHandoff(peer *cluster.Peer) bool {
	statuses := peer.Groups.Statuses()
	return len(statuses) > len(peer.Groups.Proofs()) && !statuses[0].Retired
}

// The backup is from any moment of a rotation. The restored and the later peers start in any order.
func TestRestoredRingKeepsItsWritesBesideLaterPeers(t *testing.T) {
	slowtest.Skip(t)
	for _, seed := range []uint64{0, 1, 2, 3, 36, 48} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			size, depth := 4+3*int(seed%2), uint8(seed/2%3)
			rotateOften := func(timing *ring.Timing) { timing.ListInterval = time.Minute }
			o := newOperator(cluster.Start(t, cluster.Options{
				Seed: seed, PeerCount: size<<depth + int(seed%4), GroupSize: size, Depth: depth,
				RootKey: cluster.RootKey.ID(), AdjustTiming: []func(*ring.Timing){cluster.DisableResizes, rotateOften},
			}))
			runUpTo := func(limit time.Duration) { o.RunFor(time.Duration(o.Random().Int64N(int64(limit)))) }
			runUpTo(8 * time.Minute)
			o.RunUntil(time.Minute, func() bool { return slices.ContainsFunc(o.Peers, isInHandoff) })
			runUpTo(300 * time.Millisecond)
			restored, supervisorBackup := slices.Clone(o.Peers), o.SupervisorDisk.Snapshot()
			var backups []store.Snapshot
			for _, peer := range restored {
				backups = append(backups, peer.Disk.Snapshot())
			}
			o.AddPeers(1 + o.Random().IntN(size/2))
			o.RunFor(4 * time.Minute)
			runUpTo(10 * time.Minute)

			cluster.CrashPeers(o.Peers)
			for index, peer := range restored {
				peer.Disk.RestoreFiles(backups[index])
			}
			source := o.exportDisks(restored)
			o.SupervisorDisk.RestoreFiles(supervisorBackup)
			o.RestartSupervisor()
			for _, index := range o.Random().Perm(len(o.Peers)) {
				o.StartPeer(o.Peers[index])
				runUpTo(time.Second << (seed % 4))
			}
			require.NoError(t, o.runReset(buildRestore(source)))
			o.RequireAllSaved()
			o.WriteAll()
			o.RunFor(10 * time.Minute)
			o.RequireAllSaved()
		})
	}
}
