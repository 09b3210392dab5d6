package faultinjection

import (
	"slices"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
)

const (
	// limitsInboxName is an inbox without entries, whose limits only overlapCreations changes.
	limitsInboxName = "limits"
	limitsReadCount = 4
)

// inboxCreation is one call of Create. Its limits are unique: the capacity for strangers is its index plus 1.
type inboxCreation struct {
	hasEnded bool
	// isReplaced is set once a call has succeeded that began after this one had ended.
	isReplaced bool
}

// overlapCreations abandons a change of the limits while its control record is held back, and then starts one or two others.
func (r *run) overlapCreations() {
	delay := heartbeat/4 + 16*r.maxDelay
	startOther := func(c *client) { r.createInbox(c, nil) }
	r.scheduleCall(0, func(c *client) {
		var abandon env.Cancel
		abandon = r.createInbox(c, func(sent *record.Record) {
			r.holdMessages(buildRecordMatcher(sent), allEndpoints, delay)
			c.Host.After(r.maxDelay, abandon)
			for range pickRandom(r.random, 1, 1, 2) {
				r.scheduleCall(r.drawDuration(8*r.maxDelay), startOther)
			}
			for range limitsReadCount {
				r.scheduleCall(delay+r.drawDuration(heartbeat/2), r.checkInboxLimits)
			}
		})
	})
}

// createInbox passes onAttempt, which may be nil, the control record that the call sends.
func (r *run) createInbox(c *client, onAttempt func(*record.Record)) env.Cancel {
	ended := slices.DeleteFunc(slices.Clone(r.inbox.creations), func(earlier *inboxCreation) bool { return !earlier.hasEnded })
	call := &inboxCreation{}
	r.inbox.creations = append(r.inbox.creations, call)
	limits := record.InboxLimits{StrangerCapacity: uint16(len(r.inbox.creations)), TicketCapacity: 1, WorkBits: 2} //nolint:gosec // A run has few calls.
	cancel := c.Node.Inboxes.Create(r.owner, limitsInboxName, limits, lookup.WriteOptions{OnAttempt: onAttempt}, func(err error) {
		call.hasEnded = true
		for _, earlier := range ended {
			earlier.isReplaced = earlier.isReplaced || err == nil
		}
		r.countSuccess("limits_changed", err)
	})
	return func() {
		cancel()
		call.hasEnded = true
	}
}

// checkInboxLimits requires that a read returns no limits that were replaced before it began.
func (r *run) checkInboxLimits(c *client) {
	replaced := map[int]bool{}
	for index, call := range r.inbox.creations {
		replaced[index+1] = call.isReplaced
	}
	key := record.DeriveInboxKey(r.owner.ID(), limitsInboxName)
	c.Node.Client.Get(key, lookup.GetOptions{}, func(result lookup.GetResult) {
		if result.Err != nil || result.Record == nil || result.Record.Kind != record.KindInbox {
			return
		}
		r.countSuccess("limits_read", nil)
		if capacity := result.Record.DecodeInboxControl().StrangerCapacity; replaced[int(capacity)] {
			r.reportKeyViolation(key, "replaced limits: the inbox has those of call %d, although a later call has succeeded", capacity)
		}
	})
}
