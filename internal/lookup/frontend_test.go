package lookup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

func TestTranslatedMonitorsForwardOnlyWhenFrontendsFail(t *testing.T) {
	const translatedCount, reachableCount = 12, 24
	c := newCluster(t)
	members := c.addMembers(64)
	putBehindNAT(members[reachableCount:]...)
	proof := c.startGroup("*", 1, members, func(config *ring.Config) {
		for slot := range translatedCount {
			config.Members[slot].IsTranslated = true
		}
	})
	saved := c.signValue("presence", 1)
	c.storeRecord(saved, members)

	for range 10 {
		reader := c.addReader(proof)
		c.requireRecord(reader, saved)
		c.RunFor(time.Second)
		for _, member := range members[:translatedCount] {
			require.Zero(t, member.endpoint.GetLink(reader.endpoint.Self()).LastReceived)
		}
	}
	for _, member := range members[translatedCount:reachableCount] {
		member.intercept = func(*rpc.Request) bool { return true }
	}
	c.requireRecord(c.addReader(proof), saved)
}
