package lookup

import (
	"fmt"
	"testing"
	"time"

	"pollen.example/pollen/internal/rpc"
)

// The read keeps the old votes of its first round, which are no quorum, and every later vote is newer.
func TestRetryFetchesVersionWrittenAfterFirstRound(t *testing.T) {
	const runningCount = 46
	for _, oldVoteCount := range []int{9, 20, 30, 39, 42} {
		t.Run(fmt.Sprint(oldVoteCount, " old votes"), func(t *testing.T) {
			c := newCluster(t)
			members := c.addMembers(64)
			reader := c.addReader(c.startGroup("*", 1, members))
			older, newer := c.signValue("name", 1), c.signValue("name", 2)
			c.storeRecord(older, members)
			killPeers(members[runningCount:])
			late := members[oldVoteCount:runningCount]
			for _, p := range late {
				p.intercept = func(*rpc.Request) bool { return true }
			}
			reader.After(2*time.Second, func() {
				c.storeRecord(newer, members[:runningCount])
				for _, p := range late {
					p.intercept = nil
				}
			})
			c.requireRecord(reader, newer)
		})
	}
}
