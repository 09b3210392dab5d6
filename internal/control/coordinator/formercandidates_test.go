package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
)

func TestShortListNamesDepartedPeers(t *testing.T) {
	c := newCluster(t, 20, 0)
	c.AddPeers(20)
	c.WaitUntil(time.Minute, func() bool { return len(c.lists) > 0 })
	config := c.getFirstConfig()
	for _, p := range slices.Clone(c.Peers) {
		if config.FindSlot(p.Key.ID()) < 1 {
			c.killPeer(p)
		}
	}
	var short *ring.CandidateList
	c.WaitUntil(10*time.Minute, func() bool {
		for _, list := range c.lists {
			if int(list.Size) < config.Size() {
				short = list
			}
		}
		return short != nil
	})
	isDeparted := func(candidate ring.Contact) bool { return config.FindSlot(candidate.ID) < 1 }
	require.True(t, slices.ContainsFunc(short.Candidates, isDeparted))
}
