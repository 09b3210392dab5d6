package lookup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/knownbug"
)

func TestRunningClientReadsAgainAfterARestoreHasUndoneAReopening(t *testing.T) {
	c := newCluster(t)
	reopened := c.addMembers(4)
	owner := c.addReader(c.startGroup("*", 1, reopened, func(config *ring.Config) { config.Era = 1 }))
	c.put(owner, record.Record{Name: "presence"})
	killPeers(reopened)
	members := c.addMembers(4)
	restored := c.startGroup("*", 2, members)
	c.storeRecord(c.signValue("presence", 1), members)
	owner.router.Add(restored)

	saved := c.put(owner, record.Record{Name: "presence"})
	c.requireRecord(c.addReader(restored), saved)
	result := c.get(owner, saved.Key())
	require.Contains(t, []*record.Record{nil, saved}, result.Record)
	knownbug.ExpectFailure(t, "unavailable", func(t require.TestingT) { require.NoError(t, result.Err) })
}
