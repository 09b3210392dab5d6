package collection_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// maxRecoveryTime is the longest interval in which a client retries a silent peer.
const maxRecoveryTime = 8 * time.Second

// measureRecoveryTime disconnects a client for 15 s, and returns the time from its reconnection to its first successful read. The client
// starts one read a second. As it is disconnected, it starts putCount puts, and the first deadCount of its entry points crash.
func measureRecoveryTime(t *testing.T, deadCount, putCount int) time.Duration {
	c := static.New(t)
	members := c.AddMembers(16)
	static.PutBehindNAT(members[8:]...)
	proof, saved := c.StartGroup("*", 1, members), c.SignValue("presence", 1)
	c.StoreRecord(saved, members)
	client := c.AddReader(proof)
	c.Put(client, record.Record{Name: "before"})
	for _, entry := range client.Router.ListEntries(saved.Key())[:deadCount] {
		c.Peers[entry.Address].Kill()
	}

	// Datagrams with this delay arrive after the end of the test.
	linkDelay := client.Delay
	client.Delay = time.Hour
	reconnectedAt, succeededAt := c.Now()+15*time.Second, time.Duration(0)
	c.After(reconnectedAt-c.Now(), func() { client.Delay = linkDelay })
	for index := range putCount {
		client.Client.Put(c.Owner, record.Record{Name: fmt.Sprint("during", index)}, lookup.WriteOptions{}, func(*record.Record, error) {})
	}
	for ; succeededAt == 0; c.RunFor(time.Second) {
		require.Less(t, c.Now(), static.TestTimeout, "no read has succeeded")
		client.Client.Get(record.DeriveKey(c.Owner.ID(), fmt.Sprint(c.Now())), lookup.GetOptions{}, func(result lookup.GetResult) {
			if result.Err == nil && succeededAt == 0 {
				succeededAt = c.Now()
			}
		})
	}
	c.RunFor(lookup.DefaultTimeout)
	c.RequireRecord(client, saved)
	return succeededAt - reconnectedAt
}

func TestClientResumesSoonAfterItsOwnOutage(t *testing.T) {
	require.LessOrEqual(t, measureRecoveryTime(t, 0, 8), maxRecoveryTime, "with failed puts and no dead entry point")
	require.LessOrEqual(t, measureRecoveryTime(t, 1, 0), maxRecoveryTime, "with a dead entry point and no put")
}

// The puts mark all monitors as failed leaders for two minutes, so each read asks only the first entry point.
func TestKnownBugClientAsksOnlyADeadEntryPointAfterItsOwnOutage(t *testing.T) {
	knownbug.ExpectMiss(t, "time until a read succeeds", measureRecoveryTime(t, 1, 8), maxRecoveryTime, 2*time.Minute)
}
