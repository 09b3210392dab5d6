package lookup

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// readOtherKeys makes reader return 600 records of members, which is far fewer than maxMinVersions.
func (c *cluster) readOtherKeys(reader *testPeer, members []*testPeer) {
	for index := range 600 {
		other := c.signValue(fmt.Sprint("other", index), 1)
		c.storeRecord(other, members)
		c.requireRecord(reader, other)
	}
}

// fillRecordCache evicts the confirmed records of reader, but not their minimum versions.
func (c *cluster) fillRecordCache(reader *testPeer) {
	value := make([]byte, record.MaxValueSize)
	for index := range maxConfirmedBytes / record.MaxValueSize {
		other := &record.Record{Name: fmt.Sprint("large", index), Sequence: 1, Value: value}
		reader.client.cache.remember(observation{GetResult: GetResult{Record: other}, isConfirmed: true})
	}
	require.InDelta(c.t, maxConfirmedBytes/(record.MaxValueSize+cachedRecordOverhead), reader.client.cache.confirmed.Len(), 20)
}

func TestOwnerWritesAgainAfterAReopening(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	owner := c.addReader(c.startGroup("*", 1, members))
	lost := c.put(owner, record.Record{Name: "presence"})
	c.fillRecordCache(owner)

	killPeers(members)
	owner.router.Add(c.startGroup("*", 2, c.addMembers(4), func(config *ring.Config) { config.Era = 1 }))
	require.ErrorIs(t, c.get(owner, lost.Key()).Err, ErrReopened)
	require.EqualValues(t, 1, c.put(owner, record.Record{Name: "presence"}).Era())
}

// loseVersionAfterRead returns a reader, and a version that it has read before runBetween and that its group has then lost.
func (c *cluster) loseVersionAfterRead(runBetween func(reader *testPeer, members []*testPeer)) (*testPeer, *record.Record) {
	members, successors := c.addMembers(4), c.addMembers(4)
	reader, unsynced := c.addReader(c.startGroup("*", 1, members)), c.signValue("presence", 2)
	c.storeRecord(unsynced, members)
	c.requireRecord(reader, unsynced)
	runBetween(reader, members)

	killPeers(members)
	c.storeRecord(c.signValue("presence", 1), successors)
	reader.router.Add(c.startGroup("*", 2, successors))
	return reader, unsynced
}

func TestReaderKeepsAVersionThatAllMembersHaveLost(t *testing.T) {
	c := newCluster(t)
	reader, unsynced := c.loseVersionAfterRead(c.readOtherKeys)
	c.requireRecord(reader, unsynced)
	require.Greater(t, c.put(reader, record.Record{Name: "presence"}).Sequence, unsynced.Sequence)
}

func TestReaderWithAFullCacheReadsAKeyWhoseVersionWasLost(t *testing.T) {
	c := newCluster(t)
	reader, unsynced := c.loseVersionAfterRead(func(reader *testPeer, _ []*testPeer) { c.fillRecordCache(reader) })
	result := c.get(reader, unsynced.Key())
	require.Contains(t, []*record.Record{nil, unsynced}, result.Record)
	knownbug.ExpectFailure(t, "unavailable", func(t require.TestingT) { require.NoError(t, result.Err) })
	saved := c.put(reader, record.Record{Name: "presence"})
	require.Greater(t, saved.Sequence, unsynced.Sequence)
	c.requireRecord(reader, saved)
}
