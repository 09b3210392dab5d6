package certifier

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ratelimit"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/statesync"
	"pollen.example/pollen/internal/store"
)

const (
	// A member can make the collector fetch adoptionBurst records, and then one in each adoptionInterval.
	// One that does not supply what it has named is ignored for adoptionPenalty.
	adoptionInterval = time.Second
	adoptionBurst    = 8
	adoptionPenalty  = 30 * time.Second
	maxExtraRecords  = 1024
	// maxExtrasPerPass leaves room for the writes in a delta of whole entries.
	maxExtrasPerPass = 96
	// maxRevertCount is the number of inherited entries without a record that one round removes.
	maxRevertCount = 4
	// A monitor audits one entry in each auditInterval. Each failure counts for auditPenalty, and the
	// monitor ignores a collector while more than maxAuditFailures count.
	auditInterval    = 5 * time.Second
	auditPenalty     = 10 * time.Minute
	maxAuditFailures = 2
)

// recordState concerns the entries of proposed states that the local store lacks: writes that reached
// only some members, or inventions of a faulty collector. Signers do not verify them, because 64 copies
// of each record would fill the collector's uplink. An invented entry cannot be served, so it only makes
// its key unavailable until the monitors' audits have replaced the collector.
type recordState struct {
	// extras are verified records of such entries. They stay out of the store, whose quotas a single
	// member could otherwise bypass.
	extras          []extraRecord
	fetching        []statesync.Entry
	adoptionBuckets [ring.MaxGroupSize]ratelimit.Bucket
	auditedAt       time.Duration
}

type extraRecord struct {
	entry  statesync.Entry
	record *record.Record
}

func (s *recordState) addExtra(r *record.Record) {
	entry := statesync.Entry{Key: r.Key(), Version: r.Version()}
	if !slices.ContainsFunc(s.extras, func(x extraRecord) bool { return x.entry == entry }) {
		s.extras = append(slices.Delete(s.extras, 0, max(0, len(s.extras)+1-maxExtraRecords)), extraRecord{entry, r})
	}
}

// loadRecord returns a record that is at least as new as entry, or nil.
func (c *Certifier) loadRecord(g *group, entry statesync.Entry) *record.Record {
	if held, _ := c.Store.Lookup(entry.Key); held.Version.Compare(entry.Version) >= 0 {
		// After an error the record is nil, and the store reports itself as corrupt.
		stored, _ := c.Store.Get(entry.Key)
		return stored
	}
	for _, x := range g.records.extras {
		if x.entry.Key == entry.Key && x.entry.Version.Compare(entry.Version) >= 0 {
			return x.record
		}
	}
	return nil
}

func (c *Certifier) handleRecordRequest(request *rpc.Request, m *message.StateRecordRequest) {
	reply := new(message.RecordBatch)
	for _, g := range c.groups {
		if g.config.Prefix.Contains(m.Entry.Key) && c.admitRequest(g, g.config, g.config.Monitors(), request.From, smallRequestCost) {
			if held := c.loadRecord(g, m.Entry); held != nil {
				reply.Records = []*record.Record{held}
			}
		}
	}
	request.Reply(reply)
}

// fetchRecord adds the record of entry from source to the extras of g.
func (c *Certifier) fetchRecord(g *group, source ring.Contact, entry statesync.Entry, onDone func(isSupplied bool)) {
	s := &g.records
	s.fetching = append(s.fetching, entry)
	rpc.Call(c.Transport, source, &message.StateRecordRequest{Entry: entry}, rpc.CallOptions{Timeout: callTimeout}, func(reply *message.RecordBatch, err error) {
		s.fetching = slices.DeleteFunc(s.fetching, func(other statesync.Entry) bool { return other == entry })
		if err != nil || len(reply.Records) == 0 {
			onDone(false)
			return
		}
		r := reply.Records[0]
		isValid := r.Key() == entry.Key && r.Version().Compare(entry.Version) >= 0 && r.Verify(c.Network.ID) == nil
		if isValid {
			s.addExtra(r)
		}
		onDone(isValid)
	})
}

// adoptRecords fetches the records without which the holder of slot has refused to sign.
func (c *Certifier) adoptRecords(g *group, config *ring.Config, slot int, missing []statesync.Entry) {
	bucket := &g.records.adoptionBuckets[slot]
	for _, entry := range missing {
		if !config.Prefix.Contains(entry.Key) || slices.Contains(g.records.fetching, entry) ||
			slices.ContainsFunc(g.records.extras, func(x extraRecord) bool { return x.entry == entry }) {
			continue
		}
		if held := c.loadRecord(g, entry); held != nil {
			// The state of a frozen collector omits some of its store.
			g.records.addExtra(held)
			continue
		}
		if !bucket.Take(c.Env.Now(), ratelimit.Rate{Interval: adoptionInterval, Burst: adoptionBurst}) {
			continue
		}
		c.fetchRecord(g, config.Contact(slot), entry, func(isSupplied bool) {
			if !isSupplied && bucket.GetBacklog(c.Env.Now()) < adoptionPenalty {
				bucket.Charge(c.Env.Now(), adoptionPenalty)
			}
		})
	}
}

// buildState returns the base state with the newer versions of the store and of up to
// maxExtrasPerPass extras. It reverts up to revertCount entries whose records the
// collector lacks. Reverting all that it has inherited would make most members refuse.
func (c *Certifier) buildState(g *group, revertCount int) store.Index {
	stored, prefix := c.OmitUnacknowledged(g.config, c.Store.Snapshot()), g.config.Prefix
	state := stored
	if g.current == nil || !c.hasFailedAudits(g.current.collector) {
		state = mergeState(stored, g.baseState, prefix)
	}
	for _, entry := range listNewer(state, stored, prefix, maxUnstoredCount) {
		if revertCount > 0 && c.loadRecord(g, entry) == nil {
			held, _ := stored.Lookup(entry.Key)
			state, revertCount = state.With(store.Entry{Key: entry.Key, Version: held.Version}), revertCount-1
		}
	}
	addedCount := 0
	g.records.extras = slices.DeleteFunc(g.records.extras, func(x extraRecord) bool {
		entries := []statesync.Entry{x.entry}
		if addedCount < maxExtrasPerPass && len(statesync.ListNewer(entries, state)) > 0 {
			state, addedCount = statesync.ApplyChanges(state, entries), addedCount+1
		}
		return len(statesync.ListNewer(entries, stored)) == 0
	})
	return state
}

// auditEntry asks the collector for the record of a certified entry that a reader needs.
func (c *Certifier) auditEntry(g *group, collector identity.ID, entry statesync.Entry) {
	now, slot := c.Env.Now(), g.config.FindSlot(collector)
	if slot < 0 || collector == c.Key.ID() || env.IsRecent(g.records.auditedAt, now, auditInterval) {
		return
	}
	g.records.auditedAt = now
	c.fetchRecord(g, g.config.Contact(slot), entry, func(isSupplied bool) {
		if !isSupplied {
			failures, _ := c.auditFailures.Get(collector)
			failures.Charge(c.Env.Now(), auditPenalty)
			c.auditFailures.Add(collector, failures)
		}
	})
}

func (c *Certifier) hasFailedAudits(collector identity.ID) bool {
	failures, _ := c.auditFailures.Peek(collector)
	return failures.GetBacklog(c.Env.Now()) > maxAuditFailures*auditPenalty
}
