package lookup

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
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
				subscribe, isSubscribe := request.Message.(*message.Subscribe)
				if isSubscribe {
					lies := []*record.Record{c.signValue("presence", 1), c.signValue("other", 9), &forged}
					request.Reply(&message.SubscribeReply{IsMember: true, IsAccepted: true, Record: lies[c.Random().IntN(len(lies))]})
					p.endpoint.Send(ring.Contact{ID: request.From}, &message.Notification{Key: subscribe.Key, Version: forged.Version(), IsStored: true})
				}
				return isSubscribe
			}
		}
		results := c.startWatch(c.addReader(proof))
		require.NoError(c.t, c.write(c.addReader(proof), second))
		c.RunFor(5 * time.Second)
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
	c.RunFor(3 * time.Minute)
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
				p.After(time.Second, func() {
					p.endpoint.Send(ring.Contact{ID: request.From}, &message.Notification{Key: failed.Key(), Version: failed.Version()})
				})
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

func TestWatchOutlastsWithheldNotificationsAndReportsOutages(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	proof, saved := c.startGroup("*", 1, members), c.signValue("presence", 1)
	for _, p := range members {
		p.intercept = func(request *rpc.Request) bool {
			_, isSubscribe := request.Message.(*message.Subscribe)
			if isSubscribe {
				request.Reply(&message.SubscribeReply{IsMember: true, IsAccepted: true})
			}
			return isSubscribe
		}
	}
	results := c.startWatch(c.addReader(proof))
	require.NoError(t, c.write(c.addReader(proof), saved))
	c.RunFor(80 * time.Second)
	require.Equal(t, []GetResult{{}, {Record: saved}}, *results)
	removeMemberships(proof, members[:2])
	c.RunFor(3 * time.Minute)
	addMemberships(proof, members, true)
	c.RunFor(30 * time.Second)
	require.Len(t, *results, 4)
	require.ErrorIs(t, (*results)[2].Err, ErrUnavailable)
	require.Equal(t, GetResult{Record: saved}, (*results)[3])
}

const rosterSize = 300

// startRoster returns the latest result for each contact of watcher, whose NAT mappings expire after 30 s.
func (c *cluster) startRoster(watcher *testPeer) []GetResult {
	sentAt := map[netip.AddrPort]time.Duration{}
	c.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
		if sender == watcher.Host {
			sentAt[packet.To] = c.Now()
		}
		if c.lossShare == 0 && (packet.To != watcher.Address() || env.IsRecent(sentAt[packet.From], c.Now(), 30*time.Second)) {
			c.Deliver(40*time.Millisecond, packet)
		}
	})
	latest := make([]GetResult, rosterSize)
	for index := range latest {
		watcher.client.Watch(record.DeriveKey(c.owner.ID(), fmt.Sprint(index)), func(result GetResult) { latest[index] = result })
	}
	c.RunFor(time.Minute)
	return latest
}

func (c *cluster) countSentBytes() (byteCount uint64) {
	for _, p := range c.peers {
		byteCount += p.endpoint.Stats().TotalSent().Bytes - p.endpoint.Stats().Sent["heartbeat"].Bytes
	}
	return byteCount
}

func (c *cluster) countSentReads() (readCount uint64) {
	for _, p := range c.peers {
		readCount += p.endpoint.Stats().Sent["read"].Messages
	}
	return readCount
}

func TestRosterBehindNATIsCheapAndPrompt(t *testing.T) {
	c := newCluster(t)
	proof := c.startGroup("*", 1, c.addMembers(64))
	writer, watcher := c.addReader(proof), c.addReader(proof)
	latest, byteCount := c.startRoster(watcher), c.countSentBytes()
	const updateCount = 10
	for index := range updateCount {
		saved := c.signValue(fmt.Sprint(index), 1)
		require.NoError(t, c.write(writer, saved))
		readCount := c.countSentReads()
		c.RunFor(time.Second)
		require.Equal(t, GetResult{Record: saved}, latest[index])
		require.LessOrEqual(t, c.countSentReads(), readCount+3, "only the notifying members are asked")
	}
	const idleSeconds = 6000
	c.RunFor(idleSeconds * time.Second)
	require.Less(t, (c.countSentBytes()-byteCount)/idleSeconds, uint64(2000))
}

func TestRosterReportsDisconnectionAndCatchesUp(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	latest, saved := c.startRoster(c.addReader(c.startGroup("*", 1, members))), c.signValue("299", 1)
	c.lossShare = 1
	c.storeRecord(saved, members)
	c.RunFor(40 * time.Second)
	for _, result := range latest {
		require.ErrorIs(t, result.Err, ErrUnavailable)
	}
	c.lossShare = 0
	c.RunFor(10 * time.Second)
	require.Equal(t, append(make([]GetResult, rosterSize-1), GetResult{Record: saved}), latest)
}

func TestRosterDoesNotTimeOutInItsOwnQueue(t *testing.T) {
	const admissionInterval = 400 * time.Millisecond
	c := newCluster(t)
	members := c.addMembers(16)
	watcher := c.addReader(c.startGroup("*", 1, members))
	admitted, admittedAt := map[keyspace.Key]bool{}, c.Now()
	for _, member := range members {
		member.intercept = func(request *rpc.Request) bool {
			read, isRead := request.Message.(*message.Read)
			switch {
			case !isRead || admitted[read.Key]:
			case c.Now() >= admittedAt+admissionInterval:
				admitted[read.Key], admittedAt = true, c.Now()
			default:
				request.Reply(&message.Busy{})
				return true
			}
			return false
		}
	}
	stateCount := 0
	for index := range rosterSize {
		watcher.client.Watch(record.DeriveKey(c.owner.ID(), fmt.Sprint(index)), func(result GetResult) {
			if result.Err == nil {
				stateCount++
			}
			require.NotContains(t, fmt.Sprint(result.Err), "no query sent")
		})
	}
	c.RunFor(2 * rosterSize * admissionInterval)
	require.Equal(t, rosterSize, stateCount)
}
