package lookup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/knownbug"
)

func TestRunningClientReadsAgainAfterARestoreHasUndoneAReopening(t *testing.T) {
	c := static.New(t)
	reopened := c.AddMembers(4)
	owner := c.AddReader(c.StartGroup("*", 1, reopened, func(config *ring.Config) { config.Era = 1 }))
	c.Put(owner, record.Record{Name: "presence"})
	static.KillPeers(reopened)
	members := c.AddMembers(4)
	restored := c.StartGroup("*", 2, members)
	c.StoreRecord(c.SignValue("presence", 1), members)
	owner.Router.Add(restored)

	saved := c.Put(owner, record.Record{Name: "presence"})
	c.RequireRecord(c.AddReader(restored), saved)
	result := c.Get(owner, saved.Key())
	require.Contains(t, []*record.Record{nil, saved}, result.Record)
	knownbug.ExpectFailure(t, "unavailable", func(t require.TestingT) { require.NoError(t, result.Err) })
}
