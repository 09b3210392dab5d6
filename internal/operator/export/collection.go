package export

import (
	"fmt"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/serving/replica"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/storage/store"
)

// Source names the members that supply a range.
type Source struct {
	Config *ring.Config
	// Slots are the members to ask, and Scope is the state that they must be in.
	Slots ring.Slots
	Scope statesync.Scope
}

// Collection merges the records of one prefix in memory. It is the statesync.Host of its transfers.
type Collection struct {
	client *Client
	prefix keyspace.Prefix
	disk   *store.MemoryDisk
	sync   *statesync.Service
	// source is that of the running Read.
	source Source
}

// NewCollection returns an empty Collection. The caller closes it.
func (c *Client) NewCollection(prefix keyspace.Prefix) *Collection {
	collection := &Collection{client: c, prefix: prefix}
	var records *store.Store
	collection.disk, records = openMemoryStore(c.env)
	// The handlers go to a Mux that receives nothing, because a client is no source.
	collection.sync = statesync.New(statesync.Options{
		Env: c.env, Transport: c.node.Transport, Mux: new(rpc.Mux), Store: records, NetworkID: c.network.ID, Host: collection,
	})
	return collection
}

func openMemoryStore(e env.Env) (*store.MemoryDisk, *store.Store) {
	disk := store.NewMemoryDisk(e)
	disk.SyncDelay = time.Microsecond
	s, err := store.Open(disk)
	if err != nil {
		panic(fmt.Sprintf("open an empty memory disk: %v", err))
	}
	return disk, s
}

// ListRecords returns the records in key order.
func (c *Collection) ListRecords() (records []*record.Record, err error) {
	for entry := range c.sync.Store.Entries(c.prefix) {
		r, err := c.sync.Store.Get(entry.Key)
		if err != nil {
			return nil, err
		}
		records = append(records, r)
	}
	return records, nil
}

// Close releases the memory of the records, to which the timers of the store would refer for hours.
func (c *Collection) Close() {
	c.sync.Store.DeleteOutside(nil)
	c.disk.Restore(store.Snapshot{})
}

// GetSourceState implements statesync.Host.
func (*Collection) GetSourceState(*rpc.Request, statesync.Scope, keyspace.Prefix) uint8 {
	return statesync.SourceRefused
}

// AcceptRecord implements statesync.Host, with the rules of a member. The limit on the size ends a merge in which
// colluders sign ever more records.
func (c *Collection) AcceptRecord(r *record.Record, sources *ring.Config, slot int) bool {
	_, byteCount := c.sync.Store.Usage(c.prefix)
	hasExpired := c.client.HasPassed != nil && c.client.HasPassed(r.ExpiresAt)
	return byteCount < maxQuotaMultiple*replica.DefaultLimits().MaxByteCount && r.Era() <= sources.Era &&
		(!r.Pruned || hasExpired || c.client.pruner.MayBePruned(r.Key(), r.ExpiresAt, sources, slot))
}

// ListSuspects implements statesync.Host.
func (c *Collection) ListSuspects(config *ring.Config) ring.Slots {
	return config.AllSlots() &^ c.source.Slots
}
