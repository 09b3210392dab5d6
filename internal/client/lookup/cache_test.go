package lookup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// readOtherKeys makes reader return 600 records of members, which is far fewer than maxMinVersions.
func readOtherKeys(c *static.Cluster, reader *static.Peer, members []*static.Peer) {
	for index := range 600 {
		other := c.SignValue(fmt.Sprint("other", index), 1)
		c.StoreRecord(other, members)
		c.RequireRecord(reader, other)
	}
}

// fillRecordCache evicts the confirmed records of reader, but not their minimum versions.
func fillRecordCache(c *static.Cluster, reader *static.Peer) {
	value := make([]byte, record.MaxValueSize)
	for index := range lookup.MaxConfirmedBytes / record.MaxValueSize {
		other := &record.Record{Name: fmt.Sprint("large", index), Sequence: 1, Value: value}
		reader.Client.Remember(other, true)
	}
	require.InDelta(c.T, lookup.MaxConfirmedBytes/(record.MaxValueSize+lookup.CachedRecordOverhead), reader.Client.CountConfirmed(), 20)
}

func TestOwnerWritesAgainInANewEra(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	owner := c.AddReader(c.StartGroup("*", 1, members))
	lost := c.Put(owner, record.Record{Name: "presence"})
	fillRecordCache(c, owner)

	static.KillPeers(members)
	owner.Router.Add(c.StartGroup("*", 2, c.AddMembers(4), func(config *ring.Config) { config.Era = 1 }))
	require.ErrorIs(t, c.Get(owner, lost.Key()).Err, lookup.ErrReopened)
	require.EqualValues(t, 1, c.Put(owner, record.Record{Name: "presence"}).Era())
}

// loseVersionAfterRead returns a reader, and a version that it has read before runBetween and that its group has then lost.
func loseVersionAfterRead(c *static.Cluster, runBetween func(reader *static.Peer, members []*static.Peer)) (*static.Peer, *record.Record) {
	members, successors := c.AddMembers(4), c.AddMembers(4)
	reader, unsynced := c.AddReader(c.StartGroup("*", 1, members)), c.SignValue("presence", 2)
	c.StoreRecord(unsynced, members)
	c.RequireRecord(reader, unsynced)
	runBetween(reader, members)

	static.KillPeers(members)
	c.StoreRecord(c.SignValue("presence", 1), successors)
	reader.Router.Add(c.StartGroup("*", 2, successors))
	return reader, unsynced
}

func TestReaderKeepsAVersionThatAllMembersHaveLost(t *testing.T) {
	c := static.New(t)
	reader, unsynced := loseVersionAfterRead(c, func(reader *static.Peer, members []*static.Peer) { readOtherKeys(c, reader, members) })
	c.RequireRecord(reader, unsynced)
	require.Greater(t, c.Put(reader, record.Record{Name: "presence"}).Sequence, unsynced.Sequence)
}

func TestReaderWithAFullCacheReadsAKeyWhoseVersionWasLost(t *testing.T) {
	c := static.New(t)
	reader, unsynced := loseVersionAfterRead(c, func(reader *static.Peer, _ []*static.Peer) { fillRecordCache(c, reader) })
	result := c.Get(reader, unsynced.Key())
	require.Contains(t, []*record.Record{nil, unsynced}, result.Record)
	knownbug.ExpectFailure(t, "unavailable", func(t require.TestingT) {
		require.NoError(t, result.Err)
	}, func() {
		saved := c.Put(reader, record.Record{Name: "presence"})
		require.Greater(t, saved.Sequence, unsynced.Sequence)
		c.RequireRecord(reader, saved)
	})
}

func TestReadAndWatchSayThatTheirVersionWasLost(t *testing.T) {
	c := static.New(t)
	reader, unsynced := loseVersionAfterRead(c, func(reader *static.Peer, _ []*static.Peer) { fillRecordCache(c, reader) })
	var latest lookup.GetResult
	reader.Client.Watch(unsynced.Key(), func(result lookup.GetResult) { latest = result })
	c.RunFor(time.Minute)
	for _, err := range []error{latest.Err, c.Get(reader, unsynced.Key()).Err} {
		require.ErrorIs(t, err, lookup.ErrVersionLost)
		require.ErrorIs(t, err, lookup.ErrUnavailable)
	}
	saved := c.Put(reader, record.Record{Name: "presence"})
	c.RunFor(time.Minute)
	require.Equal(t, saved, latest.Record)
}
