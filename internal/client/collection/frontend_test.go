package collection_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

func TestTranslatedMonitorsForwardOnlyWhenFrontendsFail(t *testing.T) {
	const translatedCount, reachableCount = 12, 24
	c := static.New(t)
	members := c.AddMembers(64)
	static.PutBehindNAT(members[reachableCount:]...)
	proof := c.StartGroup("*", 1, members, func(config *ring.Config) {
		for slot := range translatedCount {
			config.Members[slot].IsTranslated = true
		}
	})
	saved := c.SignValue("presence", 1)
	c.StoreRecord(saved, members)

	for range 10 {
		reader := c.AddReader(proof)
		c.RequireRecord(reader, saved)
		c.RunFor(time.Second)
		for _, member := range members[:translatedCount] {
			require.Zero(t, member.Endpoint.GetLink(reader.Endpoint.Self()).LastReceived)
		}
	}
	for _, member := range members[translatedCount:reachableCount] {
		member.Intercept = func(*rpc.Request) bool { return true }
	}
	c.RequireRecord(c.AddReader(proof), saved)
}
