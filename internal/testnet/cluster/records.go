package cluster

import (
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/host/node"
)

// RecordCount is the number of records that WriteAll saves.
const RecordCount = 24

// BuildName returns the name of one of the records of WriteAll.
func BuildName(index int) string { return fmt.Sprint("record", index) }

// DeriveKey returns the key of OwnerKey's record with name.
func DeriveKey(name string) keyspace.Key { return record.DeriveKey(OwnerKey.ID(), name) }

// Put writes a new value to name through Client.
func (c *Cluster) Put(name string) (err error) {
	c.writeCount++
	value, isDone := fmt.Sprint("value", c.writeCount), false
	c.Client.Client.Put(OwnerKey, record.Record{Name: name, Value: []byte(value)}, lookup.WriteOptions{Timeout: 20 * time.Second},
		func(_ *record.Record, result error) { err, isDone = result, true })
	require.True(c.T, c.RunUntil(time.Minute, func() bool { return isDone }))
	if err == nil {
		c.Saved[name] = value
	}
	return err
}

// Get reads name through a new client, which has no version of its own to fall back on.
func (c *Cluster) Get(name string) (result lookup.GetResult) {
	host, isDone := c.AddHost("reader", c.MakeAddress(10000)), false
	defer host.Kill()
	routes := c.Client.Router.Routes()
	reader := c.StartNode(host, node.Options{Key: identity.NewKey(identity.Seed{4}), Routes: routes})
	reader.Client.Get(DeriveKey(name), lookup.GetOptions{Timeout: 5 * time.Second}, func(r lookup.GetResult) { result, isDone = r, true })
	require.True(c.T, c.RunUntil(time.Minute, func() bool { return isDone }))
	for _, route := range reader.Router.Routes() {
		c.Client.Router.Add(route)
	}
	return result
}

// WriteAll saves a new value in each of RecordCount records.
func (c *Cluster) WriteAll() {
	c.T.Helper()
	for index := range RecordCount {
		require.NoError(c.T, c.Put(BuildName(index)), "put %d at %s", index, c.Now())
	}
}

// RequireAllSaved requires that a new client reads the latest saved value of each record of WriteAll.
func (c *Cluster) RequireAllSaved() {
	c.T.Helper()
	for index := range RecordCount {
		name := BuildName(index)
		result := c.Get(name)
		require.NoError(c.T, result.Err, "get %s at %s", name, c.Now())
		require.NotNil(c.T, result.Record, name)
		require.Equal(c.T, c.Saved[name], string(result.Record.Value))
	}
}

// ServeFor reads and writes all records, again and again, for duration.
func (c *Cluster) ServeFor(duration time.Duration) {
	c.T.Helper()
	for deadline := c.Now() + duration; c.Now() < deadline; {
		c.RequireAllSaved()
		c.WriteAll()
	}
}

// StoreRecords puts count new records with values of byteCount bytes directly into the stores of peers.
func (c *Cluster) StoreRecords(peers []*Peer, count, byteCount int) {
	for index := range count {
		r, err := record.Sign(record.Record{Name: fmt.Sprint("stored", index), Sequence: 1, Value: make([]byte, byteCount)}, c.Parameters.ID, OwnerKey)
		require.NoError(c.T, err)
		for _, peer := range peers {
			_, err := peer.Groups.Store().Put(r)
			require.NoError(c.T, err)
		}
		c.RunFor(time.Millisecond)
	}
}

// AddRecords restarts peers with records on their disks.
func (c *Cluster) AddRecords(peers []*Peer, records []*record.Record) {
	CrashPeers(peers)
	for _, peer := range peers {
		host := c.AddHost("loader", c.MakeAddress(1000))
		peer.Disk.SetEnv(host)
		peerStore := c.OpenStore(peer.Disk)
		for chunk := range slices.Chunk(records, 4096) {
			for _, r := range chunk {
				_, err := peerStore.Put(r)
				require.NoError(c.T, err)
			}
			isDurable := false
			peerStore.Sync(func() { isDurable = true })
			require.True(c.T, c.RunUntil(time.Minute, func() bool { return isDurable }))
		}
		host.Kill()
	}
	c.RestartPeers(peers)
}
