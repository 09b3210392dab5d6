package adversary

import (
	"bytes"
	"slices"
	"strconv"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/reconcile"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/rpc"
)

// injectedNameCount is the number of names, in the whole ring, that the colluders try to inject.
const injectedNameCount = 4096

// recordPool holds valid records that no client has written. They are the same at every colluder,
// so one can supply what another has advertised.
type recordPool struct {
	owner *identity.Key
	// keys is sorted.
	keys    []keyspace.Key
	names   map[keyspace.Key]string
	records map[keyspace.Key]*record.Record
}

func (c *Colluder) loadRecordPool() *recordPool {
	if c.recordPool == nil {
		p := &recordPool{
			owner: identity.NewKey(identity.Seed(c.hashShared([]byte("injected records")))),
			names: map[keyspace.Key]string{}, records: map[keyspace.Key]*record.Record{},
		}
		for index := range injectedNameCount {
			name := strconv.Itoa(index)
			key := record.DeriveKey(p.owner.ID(), name)
			p.keys, p.names[key] = append(p.keys, key), name
		}
		slices.SortFunc(p.keys, func(a, b keyspace.Key) int { return bytes.Compare(a[:], b[:]) })
		c.recordPool = p
	}
	return c.recordPool
}

// signInjectedRecord returns the record of key, or nil if key is not in the pool.
func (c *Colluder) signInjectedRecord(key keyspace.Key) *record.Record {
	p := c.loadRecordPool()
	if name, exists := p.names[key]; exists && p.records[key] == nil {
		p.records[key], _ = record.Sign(record.Record{Name: name, Sequence: 1}, c.network.ID, p.owner)
	}
	return p.records[key]
}

// injectRecords advertises and supplies the colluders' own records in every state transfer.
func injectRecords(c *Colluder, request *rpc.Request) bool {
	switch m := request.Message.(type) {
	case *message.SummaryRequest:
		keys := slices.DeleteFunc(slices.Clone(c.loadRecordPool().keys), func(key keyspace.Key) bool { return !m.Prefix.Contains(key) })
		keys = keys[c.env.Random().IntN(1+max(0, len(keys)-message.MaxKeyCount)):]
		summary := &message.Summary{SourceState: reconcile.SourceRunning}
		for _, key := range keys[:min(len(keys), message.MaxKeyCount)] {
			summary.Entries = append(summary.Entries, message.EntrySummary{Key: key, Version: c.signInjectedRecord(key).Version()})
		}
		request.Reply(summary)
		return true
	case *message.RecordBatchRequest:
		if len(m.Keys) == 0 || c.signInjectedRecord(m.Keys[0]) == nil {
			return false
		}
		batch := new(message.RecordBatch)
		for _, key := range m.Keys {
			if r := c.signInjectedRecord(key); r != nil {
				batch.Records = append(batch.Records, r)
			}
		}
		request.Reply(batch)
		return true
	}
	return false
}
