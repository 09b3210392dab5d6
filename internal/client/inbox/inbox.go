// Package inbox is the client's side of inboxes. All functions and callbacks run on the thread of the env.Env, and no
// callback runs from inside the function that received it.
//
// The control record names a floor. Members drop the generations below it, refuse writes in it, and accept entries in the
// next two. To free the space of acknowledgements, the owner lists the floor generation, carries its unacknowledged
// entries into the next, and raises the floor by one. Any device may do that at any time. spec/inbox.pml is the model.
package inbox

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/quorum"
	"pollen.example/pollen/internal/format/record"
)

// Client runs the operations on inboxes.
type Client struct {
	Env       env.Env
	Lookup    *lookup.Client
	NetworkID [32]byte
	// rotating holds the control keys of the inboxes whose rotation is running.
	rotating map[keyspace.Key]bool
	// controlReadAt holds when the latest read of each control key by an append has begun.
	controlReadAt *lru.Cache[keyspace.Key, time.Duration]
}

// Entry is an unacknowledged entry.
type Entry struct {
	ID     record.ItemID
	Sender identity.ID
	Value  []byte
}

// operation is a sequence of steps on one inbox, of which one runs at a time.
type operation struct {
	*Client

	owner    identity.ID
	name     string
	deadline time.Duration
	// restartsTimeout gives each step the default timeout from its latest progress, instead of the time until deadline.
	restartsTimeout bool
	cancelStep      env.Cancel
	// era is that of the range at the latest read of the operation.
	era uint16
}

func (c *Client) newOperation(owner identity.ID, name string, timeout time.Duration) *operation {
	return &operation{Client: c, owner: owner, name: name, deadline: c.Env.Now() + cmp.Or(timeout, lookup.DefaultTimeout)}
}

func (o *operation) stop() { o.cancelStep.Stop() }

func (o *operation) getKey() keyspace.Key { return record.DeriveInboxKey(o.owner, o.name) }

func (o *operation) getRemainingTime() time.Duration {
	return max(o.deadline-o.Env.Now(), time.Nanosecond)
}

// getStepTimeout returns the timeout option of a listing or a write.
func (o *operation) getStepTimeout() time.Duration {
	if o.restartsTimeout {
		return 0
	}
	return o.getRemainingTime()
}

// list passes the listing to onDone also with lookup.ErrNotFound, lookup.ErrReopened and lookup.ErrIncomplete.
func (o *operation) list(options lookup.ListOptions, onDone func(*quorum.Listing, error)) {
	options.Timeout = o.getStepTimeout()
	o.cancelStep = o.Lookup.List(o.getKey(), options, func(listing *quorum.Listing, err error) {
		if listing != nil {
			o.era = listing.Eras.Current
		}
		onDone(listing, checkListing(listing, err))
	})
}

func checkListing(listing *quorum.Listing, err error) error {
	switch {
	case err != nil:
		return err
	case listing.GetControl().Record == nil:
		return errNoInbox
	}
	return lookup.CheckCompleteness(listing)
}

// hasItems reports whether a listing with err is complete or partial.
func hasItems(err error) bool { return err == nil || errors.Is(err, lookup.ErrIncomplete) }

var errNoInbox = fmt.Errorf("%w: the owner has not created this inbox", lookup.ErrNotFound)

func (o *operation) write(control *record.Record, records []*record.Record, onDone func(error)) {
	o.cancelStep = o.Lookup.WriteInbox(control, o.era, records, o.getStepTimeout(), onDone)
}

// sign returns a record of the inbox. The callers have checked the name and the value.
func (o *operation) sign(signer *identity.Key, kind record.Kind, sequence uint64, value []byte) *record.Record {
	signed, err := record.Sign(record.Record{Kind: kind, Owner: o.owner, Name: o.name, Sequence: sequence, Value: value}, o.NetworkID, signer)
	if err != nil {
		panic(fmt.Sprintf("sign a record of kind %d with sequence %d: %v", kind, sequence, err))
	}
	return signed
}

func (o *operation) getFloor(control *record.Record) uint64 { return control.GetInboxFloor(o.era) }

func getGeneration(r *record.Record) uint64 {
	generation, _ := record.SplitInboxSequence(r.Sequence)
	return generation
}

// List passes every entry to onDone whose append was saved before the call, unless it is acknowledged. With
// lookup.ErrIncomplete it passes some of them.
func (c *Client) List(owner identity.ID, name string, timeout time.Duration, onDone func([]Entry, error)) env.Cancel {
	o := c.newOperation(owner, name, timeout)
	o.restartsTimeout = timeout == 0
	o.list(lookup.ListOptions{}, func(listing *quorum.Listing, err error) { onDone(convertListing(listing, err)) })
	return o.stop
}

// Watch passes the result of List to onChange, and again whenever it changes. It follows lookup.Client.WatchUntil.
func (c *Client) Watch(owner identity.ID, name string, hasEnded func() bool, onChange func([]Entry, error)) env.Cancel {
	var previous []Entry
	hasPrevious, wasComplete := false, false
	return c.Lookup.WatchUntil(record.DeriveListingKey(record.DeriveInboxKey(owner, name)), hasEnded, func(result lookup.GetResult) {
		entries, err := convertListing(result.Listing, checkListing(result.Listing, result.Err))
		isRepeated := hasPrevious && hasItems(err) && wasComplete == (err == nil) &&
			slices.EqualFunc(entries, previous, func(a, b Entry) bool { return a.ID == b.ID })
		previous, hasPrevious, wasComplete = entries, hasItems(err), err == nil
		if !isRepeated {
			onChange(entries, err)
		}
	})
}

// convertListing returns the entries of listing in the order of their IDs.
func convertListing(listing *quorum.Listing, err error) (entries []Entry, _ error) {
	if !hasItems(err) {
		return nil, err
	}
	for _, item := range listing.ListItems() {
		r := listing.GetRecord(item.Key)
		if r != nil && r.Kind == record.KindEntry {
			envelope := r.DecodeEnvelope()
			entries = append(entries, Entry{record.GetItemID(item.Key), envelope.Sender, envelope.Payload})
		}
	}
	return entries, err
}
