package collection_test

import (
	"fmt"
	"testing"
	"time"

	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

// The read keeps the old votes of its first round, which are no quorum, and every later vote is newer.
func TestRetryFetchesVersionWrittenAfterFirstRound(t *testing.T) {
	const runningCount = 46
	for _, oldVoteCount := range []int{9, 20, 30, 39, 42} {
		t.Run(fmt.Sprint(oldVoteCount, " old votes"), func(t *testing.T) {
			c := static.New(t)
			members := c.AddMembers(64)
			reader := c.AddReader(c.StartGroup("*", 1, members))
			older, newer := c.SignValue("name", 1), c.SignValue("name", 2)
			c.StoreRecord(older, members)
			static.KillPeers(members[runningCount:])
			late := members[oldVoteCount:runningCount]
			for _, p := range late {
				p.Intercept = func(*rpc.Request) bool { return true }
			}
			reader.After(2*time.Second, func() {
				c.StoreRecord(newer, members[:runningCount])
				for _, p := range late {
					p.Intercept = nil
				}
			})
			c.RequireRecord(reader, newer)
		})
	}
}
