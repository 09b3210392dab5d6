package watch_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

// watchSpreadKeys watches one key in each of keyCount groups of four, and returns the number of errors so far.
func watchSpreadKeys(c *static.Cluster, keyCount int) (watcher *static.Peer, errorCount *int) {
	var keys []keyspace.Key
	var proofs []*ring.Proof
	used := map[keyspace.Prefix]bool{}
	for index := 0; len(keys) < keyCount; index++ {
		key := record.DeriveKey(c.Owner.ID(), fmt.Sprint(index))
		if prefix := key.Prefix(12); !used[prefix] {
			used[prefix], keys, proofs = true, append(keys, key), append(proofs, c.StartGroup(prefix.String(), 1, c.AddMembers(4)))
		}
	}
	watcher, errorCount = c.AddReader(proofs...), new(int)
	for _, key := range keys {
		watcher.Client.Watch(key, func(result lookup.GetResult) {
			if result.Err != nil {
				*errorCount++
			}
		})
	}
	c.RunFor(time.Minute)
	return watcher, errorCount
}

// measureDatagramRates returns the datagrams a second that peers send during duration, by message type.
func measureDatagramRates(c *static.Cluster, peers []*static.Peer, duration time.Duration) map[string]float64 {
	rates := map[string]float64{}
	addCounts := func(sign float64) {
		for _, p := range peers {
			for name, sent := range p.Endpoint.Stats().Sent {
				rates[name] += sign * float64(sent.Datagrams) / duration.Seconds()
			}
		}
	}
	addCounts(-1)
	c.RunFor(duration)
	addCounts(1)
	return rates
}

func sumRates(rates map[string]float64) (total float64) {
	for _, rate := range rates {
		total += rate
	}
	return total
}

func TestChecksOfARosterInManyGroupsAreNearTheirMinimum(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	c := static.New(t)
	_, errorCount := watchSpreadKeys(c, rosterSize)
	rates := measureDatagramRates(c, slices.Collect(maps.Values(c.Peers)), 30*time.Minute)
	total := rates["subscribe"] + rates["subscribe_reply"] + rates["ping"] + rates["pong"] + rates["shared_read"]
	t.Logf("%.2f datagrams a second", total)
	require.Zero(t, *errorCount)
	require.LessOrEqual(t, total, 12.0)
}

func TestWatchesSendLessWhileNothingAnswers(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	for _, keyCount := range []int{1, 30, rosterSize} {
		t.Run(fmt.Sprint(keyCount, " keys"), func(t *testing.T) {
			c := static.New(t)
			watcher, _ := watchSpreadKeys(c, keyCount)
			idle := sumRates(measureDatagramRates(c, []*static.Peer{watcher}, 5*time.Minute))
			c.LossShare = 1
			first := sumRates(measureDatagramRates(c, []*static.Peer{watcher}, time.Minute))
			later := sumRates(measureDatagramRates(c, []*static.Peer{watcher}, 10*time.Minute))
			t.Logf("datagrams a second: %.2f when calm, %.2f in the first minute, %.2f later", idle, first, later)
			require.Less(t, later, idle)
			if keyCount == rosterSize {
				require.Less(t, first, idle)
			}
		})
	}
}

func TestMaxWatchesStayCurrent(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	c := static.New(t)
	proof := c.StartGroup("*", 1, c.AddMembers(16))
	writer, watcher := c.AddReader(proof), c.AddReader(proof)
	latest, resultCount := make([]lookup.GetResult, lookup.MaxWatches), 0
	startedAt := c.Now()
	for index := range latest {
		watcher.Client.Watch(record.DeriveKey(c.Owner.ID(), fmt.Sprint(index)), func(result lookup.GetResult) {
			require.NoError(t, result.Err)
			latest[index] = result
			resultCount++
			if resultCount == 1000 || resultCount == len(latest) {
				t.Log(resultCount, "first states after", c.Now()-startedAt)
			}
		})
	}
	c.RunFor(5 * time.Minute)
	require.Equal(t, len(latest), resultCount)
	for index := 0; index < len(latest); index += 800 {
		saved := c.SignValue(fmt.Sprint(index), 1)
		require.NoError(t, c.Write(writer, saved))
		c.RunFor(time.Second)
		require.Equal(t, lookup.GetResult{Record: saved}, latest[index])
	}
}

// A get with a long timeout would succeed, so the watch must report no error.
func TestSlowReadDoesNotWithdrawTheState(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	watcher := c.AddReader(c.StartGroup("*", 1, members))
	c.SetLink(func(sender *virtual.Host, packet virtual.Packet) {
		if sender == watcher.Host || sender == members[0].Host || c.Now() > 2*lookup.DefaultTimeout {
			c.Deliver(time.Millisecond, packet)
		}
	})
	results := c.StartWatch(watcher)
	c.RunFor(time.Minute)
	require.Equal(t, []lookup.GetResult{{}}, *results)
}

// The members share a saturated core, and the watchers' first reads would take it for about a minute.
func TestLookupsPassTheFirstReadsOfWatches(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	const groupDepth, watcherCount, watchCount, lookupCount = 4, 4, 600, 10
	c := static.New(t)
	core := c.AddCore()
	var proofs []*ring.Proof
	for index := range uint64(1 << groupDepth) {
		members := c.AddMembers(4)
		proofs = append(proofs, c.StartGroup(keyspace.Prefix{}.Extend(index, groupDepth).String(), 1, members))
		for _, member := range members {
			member.SetCore(core)
		}
	}
	core.SetCosts(virtual.ComputeCosts(30, 0, 1))
	failureCount, keysWithState := 0, map[keyspace.Key]bool{}
	for watcherIndex := range watcherCount {
		watcher := c.AddReader(proofs...)
		for index := range watchCount {
			key := record.DeriveKey(c.Owner.ID(), fmt.Sprint(watcherIndex, "/", index))
			watcher.Client.Watch(key, func(result lookup.GetResult) {
				if result.Err == nil {
					keysWithState[key] = true
				}
			})
		}
		for index := range lookupCount {
			watcher.After(time.Duration(1+index)*time.Second, func() {
				watcher.Client.Get(record.DeriveKey(c.Owner.ID(), fmt.Sprint(index)), lookup.GetOptions{}, func(result lookup.GetResult) {
					if result.Err != nil {
						failureCount++
					}
				})
			})
		}
	}
	c.RunFor(2 * time.Minute)
	require.LessOrEqual(t, failureCount, watcherCount*lookupCount/4, "failed lookups")
	require.Len(t, keysWithState, watcherCount*watchCount)
}
