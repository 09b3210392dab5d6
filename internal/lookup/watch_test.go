package lookup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// startWatch returns the results that a watch of the name "presence" delivers.
func (c *cluster) startWatch(p *testPeer) *[]GetResult {
	results := new([]GetResult)
	p.client.Watch(record.DeriveKey(c.owner.ID(), "presence"), func(result GetResult) { *results = append(*results, result) })
	c.RunFor(3 * time.Second)
	return results
}

func TestWatchIsNotifiedAcrossReconfigurations(t *testing.T) {
	c := newCluster(t)
	peers := c.addMembers(40)
	proof := c.startGroup("*", 1, peers[:16])
	writer, watcher := c.addReader(proof), c.addReader(proof)
	putBehindNAT(watcher)
	results, expected := c.startWatch(watcher), []GetResult{{}}
	for epoch := 2; epoch < 24; epoch++ {
		expected = append(expected, GetResult{Record: c.put(writer, record.Record{Name: "presence", Value: make([]byte, record.MaxValueSize)})})
		c.RunFor(time.Second)
		require.Equal(t, expected, *results)
		removeMemberships(proof, peers)
		proof = c.startGroup("*", uint64(epoch), peers[epoch:epoch+16])
		c.storeRecord(expected[len(expected)-1].Record, peers[epoch:epoch+16])
		c.RunFor(15 * time.Second)
	}
}

func TestWatchSurvivesFalseNotifications(t *testing.T) {
	runWithAndWithoutNAT(t, func(c *cluster, members []*testPeer, proof *ring.Proof) {
		first, second, forged := c.signValue("presence", 2), c.signValue("presence", 3), *c.signValue("presence", 1)
		forged.Sequence = 9
		c.storeRecord(first, members)
		for _, p := range members {
			p.intercept = func(request *rpc.Request) bool {
				_, isSubscribe := request.Message.(*message.Subscribe)
				for _, r := range []*record.Record{c.signValue("presence", 1), c.signValue("other", 9), &forged} {
					if isSubscribe {
						request.Reply(message.PackVoteReply(message.VoteReply{Vote: message.Vote{Status: message.VoteVersion}}, r))
					}
				}
				return isSubscribe
			}
		}
		results := c.startWatch(c.addReader(proof))
		require.NoError(c.t, c.write(c.addReader(proof), second))
		c.RunFor(2 * pollInterval)
		require.Equal(c.t, []GetResult{{Record: first}, {Record: second}}, *results)
	})
}

func TestWatchReportsExpiryOnce(t *testing.T) {
	c := newCluster(t)
	proof := c.startGroup("*", 1, c.addMembers(4))
	saved := c.put(c.addReader(proof), record.Record{Name: "presence", ExpiresAt: uint64(c.WallTime().Unix() + 10)})
	results := c.startWatch(c.addReader(proof))
	c.RunFor(10 * time.Second)
	expected := []GetResult{{Record: saved}, {Record: saved, Expired: true}}
	require.Equal(t, expected, *results)
	c.RunFor(3 * pollInterval)
	require.Equal(t, expected, *results)
}

func TestWatchCountIsLimited(t *testing.T) {
	c := newCluster(t)
	client := c.addReader().client
	for range MaxWatches {
		client.Watch(keyspace.Key{}, func(GetResult) {})
	}
	require.ErrorIs(t, await(c, func(onDone func(GetResult)) { client.Watch(keyspace.Key{}, onDone) }).Err, ErrQuota)
}

func TestWatchSkipsFailedWriteAndDeliversLaterSavedOne(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(7)
	proof := c.startGroup("*", 1, members)
	failed, saved := c.signValue("presence", 9), c.signValue("presence", 2)
	for _, p := range members {
		p.intercept = func(request *rpc.Request) bool {
			if _, isSubscribe := request.Message.(*message.Subscribe); isSubscribe {
				p.After(time.Second, func() { request.Reply(message.PackVoteReply(message.VoteReply{}, failed)) })
			}
			return false
		}
	}
	members[0].delay = time.Millisecond
	c.storeRecord(failed, members[:1])
	watcher := c.addReader(proof)
	results := c.startWatch(watcher)
	require.NoError(t, c.write(c.addReader(proof), saved))
	c.RunFor(5 * time.Second)
	require.Equal(t, []GetResult{{}, {Record: saved}}, *results)
	killPeers(members[:1])
	c.requireRecord(watcher, saved)
}

func TestWatchesOfOneKeyAreIndependent(t *testing.T) {
	c := newCluster(t)
	proof := c.startGroup("*", 1, c.addMembers(4))
	watcher, saved := c.addReader(proof), c.signValue("presence", 1)
	cancel := watcher.client.Watch(saved.Key(), func(result GetResult) { require.Nil(t, result.Record) })
	first, second := c.startWatch(watcher), c.startWatch(watcher)
	cancel()
	require.NoError(t, c.write(c.addReader(proof), saved))
	c.RunFor(time.Second)
	require.Equal(t, []GetResult{{}, {Record: saved}}, *first)
	require.Equal(t, *first, *second)
}
