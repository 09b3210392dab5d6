package node_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/membership/stored"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
)

const releasedStatesDirectory = "../../../testdata/disk-format-2-marker/states"

// obsoleteStatePrefixes name the entries that a start must delete.
var obsoleteStatePrefixes = []string{
	"dormant/", "group/acceptance", "group/last-restore", "group/reservation", "rival/", "supervisor/adoption",
	"supervisor/dismissal", "supervisor/forgotten-order", "supervisor/history-start", "supervisor/order-signing",
	"supervisor/reserved-order", "supervisor/watermark",
}

// startReleasedStates runs a peer or a supervisor on the state entries in the file at path. It returns the store before
// and after that.
func startReleasedStates(t *testing.T, path string) (before, after *store.Store) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	var states map[string][]byte
	require.NoError(t, json.Unmarshal(data, &states))
	c := cluster.New(t, cluster.Options{PeerCount: 4, GroupSize: 16, RootKey: cluster.RootKey.ID()})
	disk := store.NewMemoryDisk(c.AddHost("writer", c.MakeAddress(1)))
	before = c.OpenStore(disk)
	for name, value := range states {
		before.SetState(name, value)
	}
	before.MarkOriginal()
	isDurable := false
	before.Sync(func() { isDurable = true })
	c.WaitUntil(time.Minute, func() bool { return isDurable })
	if states[stored.KeyStateName] == nil {
		c.RestoreSupervisor(disk.Snapshot())
		c.RunFor(time.Minute)
		return before, c.OpenStore(c.SupervisorDisk)
	}
	peer := c.NewPeer()
	peer.Disk = store.NewMemoryDisk(c.SupervisorHost)
	peer.Disk.Restore(disk.Snapshot())
	c.StartPeer(peer)
	c.RunFor(time.Minute)
	return before, peer.Groups.Store()
}

func TestEveryKindOfReleasedStateOpens(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(releasedStatesDirectory, "*"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			before, after := startReleasedStates(t, path)
			for _, prefix := range obsoleteStatePrefixes {
				require.Empty(t, after.StateNames(prefix))
			}
			if !strings.Contains(path, "incomplete-restore") {
				require.Equal(t, before.State(stored.KeyStateName), after.State(stored.KeyStateName))
			}
		})
	}
}

func TestReleasedIdentitiesThatMayNotVoteBecomeFormerOnes(t *testing.T) {
	for name, keyStateName := range map[string]string{
		"peer-dormant-identity":   "dormant/" + stored.KeyStateName,
		"peer-incomplete-restore": stored.KeyStateName,
	} {
		before, after := startReleasedStates(t, filepath.Join(releasedStatesDirectory, name+".json"))
		require.NotEqual(t, before.State(keyStateName), after.State(stored.KeyStateName), name)
		for _, s := range []*store.Store{before, after} {
			memberships, err := stored.ListSlots(s)
			require.NoError(t, err)
			require.NotEmpty(t, memberships, name)
			for _, membership := range memberships {
				require.True(t, membership.IsFormer, name)
				require.GreaterOrEqual(t, membership.Config.FindSlot(membership.MemberID), 0, name)
			}
		}
	}
}
