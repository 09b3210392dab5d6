package reader

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/tracing"
)

// referralMemory is how long the reads of a key go to the caches that a monitor has named.
const referralMemory = 30 * time.Second

// referral holds the caches of a hot key that have not failed.
type referral struct {
	caches     []ring.Contact
	receivedAt time.Duration
}

// listCaches returns the caches to ask for key before its monitors.
func (d *read) listCaches() []ring.Contact {
	if known, found := d.reader.referrals.Get(d.request.Key); found && env.IsRecent(known.receivedAt, d.reader.env.Now(), referralMemory) {
		return slices.Clone(known.caches)
	}
	return nil
}

// followReferral asks the caches that server has named.
func (d *read) followReferral(server ring.Contact, hint *message.KeyHot) {
	var caches []ring.Contact
	for _, member := range hint.Aggregators {
		if rpc.IsInScope(server.Address.Addr(), member.Address.Addr()) {
			caches = append(caches, ring.Contact{ID: member.ID, Address: member.Address})
		}
	}
	if d.pendingCount--; !d.isDone {
		d.request.Trace.Emit(tracing.Rejected, server.ID, "the key is hot, and %d caches are named", len(caches))
		d.reader.referrals.Add(d.request.Key, &referral{caches, d.reader.env.Now()})
		// They share one hedge delay, so a false referral costs no more than silence.
		for _, cache := range caches[min(1, len(caches)):] {
			d.sendRequest(cache, nil, true)
		}
		d.caches = slices.Clone(caches[:min(1, len(caches))])
		d.askNextServer()
	}
}

// forgetCache removes the failed peer id from the caches of the key.
func (d *read) forgetCache(id identity.ID) {
	if known, found := d.reader.referrals.Peek(d.request.Key); found {
		known.caches = slices.DeleteFunc(known.caches, func(cache ring.Contact) bool { return cache.ID == id })
	}
}
