package watch_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestWatchIsNotifiedAcrossReconfigurations(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	c := static.New(t)
	peers := c.AddMembers(40)
	proof := c.StartGroup("*", 1, peers[:16])
	writer, watcher := c.AddReader(proof), c.AddReader(proof)
	static.PutBehindNAT(watcher)
	results, expected := c.StartWatch(watcher), []lookup.GetResult{{}}
	for epoch := 2; epoch < 24; epoch++ {
		expected = append(expected, lookup.GetResult{Record: c.Put(writer, record.Record{Name: "presence", Value: make([]byte, record.MaxValueSize)})})
		c.RunFor(time.Second)
		require.Equal(t, expected, *results)
		static.RemoveMemberships(proof, peers)
		proof = c.StartGroup("*", uint64(epoch), peers[epoch:epoch+16])
		c.StoreRecord(expected[len(expected)-1].Record, peers[epoch:epoch+16])
		c.RunFor(15 * time.Second)
	}
}

func TestWatchSurvivesFalseNotifications(t *testing.T) {
	static.RunWithAndWithoutNAT(t, func(c *static.Cluster, members []*static.Peer, proof *ring.Proof) {
		first, second, forged := c.SignValue("presence", 2), c.SignValue("presence", 3), *c.SignValue("presence", 1)
		forged.Sequence = 9
		c.StoreRecord(first, members)
		for _, p := range members {
			p.Intercept = func(request *rpc.Request) bool {
				_, isSubscribe := request.Message.(*message.Subscribe)
				if isSubscribe {
					request.Reply(&message.SubscribeReply{ServedMask: 1, CurrentMask: uint16(c.Random().IntN(2))})
					p.Endpoint.Send(ring.Contact{ID: request.From}, &message.Notification{Key: forged.Key(), Version: forged.Version(), IsStored: true})
				}
				return isSubscribe
			}
		}
		results := c.StartWatch(c.AddReader(proof))
		require.NoError(c.T, c.Write(c.AddReader(proof), second))
		c.RunFor(5 * time.Second)
		require.Equal(c.T, []lookup.GetResult{{Record: first}, {Record: second}}, *results)
	})
}

func TestWatchReportsExpiryOnce(t *testing.T) {
	c := static.New(t)
	proof := c.StartGroup("*", 1, c.AddMembers(4))
	saved := c.Put(c.AddReader(proof), record.Record{Name: "presence", ExpiresAt: uint64(c.WallTime().Unix() + 10)})
	results := c.StartWatch(c.AddReader(proof))
	c.RunFor(10 * time.Second)
	expected := []lookup.GetResult{{Record: saved}, {Record: saved, Expired: true}}
	require.Equal(t, expected, *results)
	c.RunFor(3 * time.Minute)
	require.Equal(t, expected, *results)
}

func TestWatchCountIsLimited(t *testing.T) {
	c := static.New(t)
	client := c.AddReader().Client
	for range lookup.MaxWatches {
		client.Watch(keyspace.Key{}, func(lookup.GetResult) {})
	}
	require.ErrorIs(t, static.Await(c, func(onDone func(lookup.GetResult)) { client.Watch(keyspace.Key{}, onDone) }).Err, lookup.ErrQuota)
}

func TestWatchSkipsFailedWriteAndDeliversLaterSavedOne(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(7)
	proof := c.StartGroup("*", 1, members)
	failed, saved := c.SignValue("presence", 9), c.SignValue("presence", 2)
	for _, p := range members {
		p.Intercept = func(request *rpc.Request) bool {
			if _, isSubscribe := request.Message.(*message.Subscribe); isSubscribe {
				p.After(time.Second, func() {
					p.Endpoint.Send(ring.Contact{ID: request.From}, &message.Notification{Key: failed.Key(), Version: failed.Version()})
				})
			}
			return false
		}
	}
	members[0].Delay = time.Millisecond
	c.StoreRecord(failed, members[:1])
	watcher := c.AddReader(proof)
	results := c.StartWatch(watcher)
	require.NoError(t, c.Write(c.AddReader(proof), saved))
	c.RunFor(5 * time.Second)
	require.Equal(t, []lookup.GetResult{{}, {Record: saved}}, *results)
	static.KillPeers(members[:1])
	c.RequireRecord(watcher, saved)
}

func TestWatchesOfOneKeyAreIndependent(t *testing.T) {
	c := static.New(t)
	proof := c.StartGroup("*", 1, c.AddMembers(4))
	watcher, saved := c.AddReader(proof), c.SignValue("presence", 1)
	cancel := watcher.Client.Watch(saved.Key(), func(result lookup.GetResult) { require.Nil(t, result.Record) })
	first, second := c.StartWatch(watcher), c.StartWatch(watcher)
	cancel()
	require.NoError(t, c.Write(c.AddReader(proof), saved))
	c.RunFor(time.Second)
	require.Equal(t, []lookup.GetResult{{}, {Record: saved}}, *first)
	require.Equal(t, *first, *second)
}

func TestWatchOutlastsWithheldNotificationsAndReportsOutages(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof, saved := c.StartGroup("*", 1, members), c.SignValue("presence", 1)
	for _, p := range members {
		p.Intercept = func(request *rpc.Request) bool {
			_, isSubscribe := request.Message.(*message.Subscribe)
			if isSubscribe {
				request.Reply(&message.SubscribeReply{ServedMask: 1, CurrentMask: 1})
			}
			return isSubscribe
		}
	}
	results := c.StartWatch(c.AddReader(proof))
	require.NoError(t, c.Write(c.AddReader(proof), saved))
	c.RunFor(80 * time.Second)
	require.Equal(t, []lookup.GetResult{{}, {Record: saved}}, *results)
	static.RemoveMemberships(proof, members[:2])
	c.RunFor(3 * time.Minute)
	static.AddMemberships(proof, members, true)
	c.RunFor(30 * time.Second)
	require.Len(t, *results, 4)
	require.ErrorIs(t, (*results)[2].Err, lookup.ErrUnavailable)
	require.Equal(t, lookup.GetResult{Record: saved}, (*results)[3])
}

const rosterSize, largeKeyCount = 300, 1024

// watchKeys returns the latest result for each contact of watcher, whose NAT mappings expire after 30 s.
func watchKeys(c *static.Cluster, watcher *static.Peer) []lookup.GetResult {
	sentAt := map[netip.AddrPort]time.Duration{}
	c.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
		if sender == watcher.Host {
			sentAt[packet.To] = c.Now()
		}
		if c.LossShare == 0 && (packet.To != watcher.Address() || env.IsRecent(sentAt[packet.From], c.Now(), 30*time.Second)) {
			c.Deliver(40*time.Millisecond, packet)
		}
	})
	latest := make([]lookup.GetResult, rosterSize)
	for index := range latest {
		watcher.Client.Watch(record.DeriveKey(c.Owner.ID(), fmt.Sprint(index)), func(result lookup.GetResult) { latest[index] = result })
	}
	c.RunFor(time.Minute)
	return latest
}

func countSentBytes(c *static.Cluster) (byteCount uint64) {
	for _, p := range c.Peers {
		byteCount += p.Endpoint.Stats().TotalSent().Bytes - p.Endpoint.Stats().Sent["heartbeat"].Bytes
	}
	return byteCount
}

func countSentReads(c *static.Cluster) (readCount uint64) {
	for _, p := range c.Peers {
		readCount += p.Endpoint.Stats().Sent["read"].Messages
	}
	return readCount
}

func TestRosterBehindNATIsCheapAndPrompt(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	c := static.New(t)
	proof := c.StartGroup("*", 1, c.AddMembers(64))
	writer, watcher := c.AddReader(proof), c.AddReader(proof)
	latest, byteCount := watchKeys(c, watcher), countSentBytes(c)
	const updateCount = 10
	for index := range updateCount {
		saved := c.SignValue(fmt.Sprint(index), 1)
		require.NoError(t, c.Write(writer, saved))
		readCount := countSentReads(c)
		c.RunFor(time.Second)
		require.Equal(t, lookup.GetResult{Record: saved}, latest[index])
		require.LessOrEqual(t, countSentReads(c), readCount+3, "only the notifying members are asked")
	}
	const idleSeconds = 6000
	c.RunFor(idleSeconds * time.Second)
	require.Less(t, (countSentBytes(c)-byteCount)/idleSeconds, uint64(2000))
}

func TestRosterReportsDisconnectionAndCatchesUp(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	latest, saved := watchKeys(c, c.AddReader(c.StartGroup("*", 1, members))), c.SignValue("299", 1)
	c.LossShare = 1
	c.StoreRecord(saved, members)
	c.RunFor(40 * time.Second)
	for _, result := range latest {
		require.ErrorIs(t, result.Err, lookup.ErrUnavailable)
	}
	c.LossShare = 0
	c.RunFor(10 * time.Second)
	require.Equal(t, append(make([]lookup.GetResult, rosterSize-1), lookup.GetResult{Record: saved}), latest)
}

func TestRosterDoesNotTimeOutInItsOwnQueue(t *testing.T) {
	const admissionInterval = 400 * time.Millisecond
	c := static.New(t)
	members := c.AddMembers(16)
	watcher := c.AddReader(c.StartGroup("*", 1, members))
	admitted, admittedAt := map[keyspace.Key]bool{}, c.Now()
	for _, member := range members {
		member.Intercept = func(request *rpc.Request) bool {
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
		watcher.Client.Watch(record.DeriveKey(c.Owner.ID(), fmt.Sprint(index)), func(result lookup.GetResult) {
			if result.Err == nil {
				stateCount++
			}
			require.NotContains(t, fmt.Sprint(result.Err), "no query sent")
		})
	}
	c.RunFor(2 * rosterSize * admissionInterval)
	require.Equal(t, rosterSize, stateCount)
}
