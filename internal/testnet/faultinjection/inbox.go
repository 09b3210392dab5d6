package faultinjection

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"time"

	"pollen.example/pollen/internal/client/inbox"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
)

const (
	inboxName = "inbox"
	// collectionInterval separates two operations on the inbox or the account.
	collectionInterval = 400 * time.Millisecond
)

// inboxWorkload is one inbox, and what clients have been told about its entries.
type inboxWorkload struct {
	sender *identity.Key
	// sentValues holds every entry that has left a client.
	sentValues map[record.ItemID][]byte
	// pending holds the saved entries whose acknowledgement has not begun.
	pending map[record.ItemID]bool
	// acknowledging holds the entries whose acknowledgement has begun, and acknowledged those for which it is saved.
	acknowledging, acknowledged map[record.ItemID]bool
	// creations holds the calls of createInbox.
	creations []*inboxCreation
}

func (r *run) getInboxKey() keyspace.Key { return record.DeriveInboxKey(r.owner.ID(), inboxName) }

func (r *run) startInbox() {
	r.inbox = &inboxWorkload{
		sender: identity.GenerateKey(r.random), sentValues: map[record.ItemID][]byte{},
		pending: map[record.ItemID]bool{}, acknowledging: map[record.ItemID]bool{}, acknowledged: map[record.ItemID]bool{},
	}
	r.rotateInbox(r.clients[1], r.getInboxKey(), func(error) {})
}

func (r *run) startInboxOperation() {
	c := pickRandom(r.random, r.clients[:]...)
	start := pickRandom(r.random, r.appendEntry, r.appendEntry, r.appendEntry, r.listEntries, r.acknowledgeEntries, r.rotateInbox)
	if c.Host.IsRunning() {
		start(c, r.getInboxKey(), func(error) {})
	}
}

// rotateInbox creates the inbox, or retires a generation by a change of the limits.
func (r *run) rotateInbox(c *client, _ keyspace.Key, onDone func(error)) {
	limits := record.InboxLimits{StrangerCapacity: uint16(1024 + r.random.IntN(2)), TicketCapacity: 1024, WorkBits: 2}
	c.Node.Inboxes.Create(r.owner, inboxName, limits, lookup.WriteOptions{}, func(err error) {
		r.countSuccess("inbox_rotated", err)
		onDone(err)
	})
}

func (r *run) countSuccess(name string, err error) {
	if err == nil {
		r.result.OutcomeCounts[name]++
	}
}

func (r *run) appendEntry(c *client, _ keyspace.Key, onDone func(error)) {
	options := inbox.Append{Owner: r.owner.ID(), Name: inboxName, Sender: r.inbox.sender, Value: r.drawValue()}
	if r.random.IntN(4) == 0 {
		options.Ticket = record.IssueTicket(r.ring.ID, r.owner, inboxName, "contact")
	}
	options.OnAttempt = func(entry *record.Record) { r.inbox.sentValues[record.GetItemID(entry.Key())] = options.Value }
	c.Node.Inboxes.Append(options, func(id record.ItemID, err error) {
		if err == nil && !r.inbox.acknowledging[id] {
			r.inbox.pending[id] = true
		}
		r.countSuccess("entry_saved", err)
		onDone(err)
	})
}

func (r *run) listEntries(c *client, _ keyspace.Key, onDone func(error)) {
	r.checkListing(c, func(_ []record.ItemID, err error) { onDone(err) })
}

// checkListing lists the inbox, and checks the result against what clients were told before.
func (r *run) checkListing(c *client, onDone func([]record.ItemID, error)) {
	expected, acknowledged := maps.Clone(r.inbox.pending), maps.Clone(r.inbox.acknowledged)
	c.Node.Inboxes.List(r.owner.ID(), inboxName, 0, func(entries []inbox.Entry, err error) {
		if err != nil && !errors.Is(err, lookup.ErrNotFound) {
			onDone(nil, err)
			return
		}
		var ids []record.ItemID
		for _, entry := range entries {
			switch {
			case !bytes.Equal(entry.Value, r.inbox.sentValues[entry.ID]) || entry.Sender != r.inbox.sender.ID():
				r.monitor.ReportDefect("invented entry: %x", entry.ID)
			case acknowledged[entry.ID]:
				r.reportKeyViolation(r.getInboxKey(), "revived entry: %x was acknowledged before the listing", entry.ID)
			}
			ids = append(ids, entry.ID)
			delete(expected, entry.ID)
		}
		for _, id := range slices.SortedFunc(maps.Keys(expected), func(a, b record.ItemID) int { return bytes.Compare(a[:], b[:]) }) {
			if r.inbox.pending[id] {
				r.reportKeyViolation(r.getInboxKey(), "omitted entry: %x was saved before the listing", id)
			}
		}
		r.countSuccess("inbox_listed", err)
		onDone(ids, err)
	})
}

// acknowledgeEntries leaves some entries, which rotations must carry.
func (r *run) acknowledgeEntries(c *client, _ keyspace.Key, onDone func(error)) {
	r.checkListing(c, func(ids []record.ItemID, err error) {
		ids = slices.DeleteFunc(ids, func(id record.ItemID) bool { return id[0]%4 == 0 })
		if err != nil {
			onDone(err)
			return
		}
		for _, id := range ids {
			r.inbox.acknowledging[id] = true
			delete(r.inbox.pending, id)
		}
		c.Node.Inboxes.Acknowledge(r.owner, inboxName, ids, lookup.WriteOptions{}, func(err error) {
			for _, id := range ids {
				r.inbox.acknowledged[id] = r.inbox.acknowledged[id] || err == nil
			}
			r.countSuccess("entries_acknowledged", err)
			onDone(err)
		})
	})
}

// auditInbox takes each step until it succeeds.
func (r *run) auditInbox(onSuccess func()) {
	r.retryEach(r.getInboxKey(), onSuccess, r.rotateInbox, r.appendEntry, r.acknowledgeEntries, r.listEntries)
}

func (r *run) retryEach(key keyspace.Key, onSuccess func(), steps ...func(*client, keyspace.Key, func(error))) {
	if len(steps) == 0 {
		onSuccess()
		return
	}
	r.retry(steps[0], key, func() { r.retryEach(key, onSuccess, steps[1:]...) })
}
