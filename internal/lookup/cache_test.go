package lookup

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
)

// readOtherKeys makes reader return 600 records of members, which is far fewer than maxMinVersions.
func (c *cluster) readOtherKeys(reader *testPeer, members []*testPeer) {
	for index := range 600 {
		other := c.signValue(fmt.Sprint("other", index), 1)
		c.storeRecord(other, members)
		c.requireRecord(reader, other)
	}
}

func TestOwnerWritesAgainAfterAReopening(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	owner := c.addReader(c.startGroup("*", 1, members))
	lost := c.put(owner, record.Record{Name: "presence"})
	c.readOtherKeys(owner, members)

	killPeers(members)
	owner.router.Add(c.startGroup("*", 2, c.addMembers(4), func(config *ring.Config) { config.Era = 1 }))
	require.ErrorIs(t, c.get(owner, lost.Key()).Err, ErrReopened)
	require.EqualValues(t, 1, c.put(owner, record.Record{Name: "presence"}).Era())
}

func TestReaderKeepsAVersionThatAllMembersHaveLost(t *testing.T) {
	c := newCluster(t)
	members, successors := c.addMembers(4), c.addMembers(4)
	reader, unsynced := c.addReader(c.startGroup("*", 1, members)), c.signValue("presence", 2)
	c.storeRecord(unsynced, members)
	c.requireRecord(reader, unsynced)
	c.readOtherKeys(reader, members)

	killPeers(members)
	c.storeRecord(c.signValue("presence", 1), successors)
	reader.router.Add(c.startGroup("*", 2, successors))
	c.requireRecord(reader, unsynced)
	require.Greater(t, c.put(reader, record.Record{Name: "presence"}).Sequence, unsynced.Sequence)
}
