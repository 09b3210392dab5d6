package retention

import (
	"maps"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/storage/statesync"
)

// refreshPeriodCount is the number of retention periods between two refreshes of a range.
const refreshPeriodCount = 6

// refresher replaces retained records by their newer versions, so that the store erases the values
// that their owners have since replaced or deleted. It adds no key.
type refresher struct {
	sync     *statesync.Service
	interval time.Duration
	// refreshedAt holds the refreshes of the latest interval.
	refreshedAt map[keyspace.Prefix]time.Duration
	cancels     []env.Cancel
}

// startRound ends the transfers of the previous round, which a faulty source could prolong for ever.
func (r *refresher) startRound() {
	for _, cancel := range r.cancels {
		cancel()
	}
	r.cancels = nil
	maps.DeleteFunc(r.refreshedAt, func(_ keyspace.Prefix, at time.Duration) bool { return r.sync.Env.Now()-at >= r.interval })
}

// refreshIfDue compares released with a random member of config.
func (r *refresher) refreshIfDue(released releasedRange, config *ring.Config) {
	if r.sync.Env.Now()-max(released.releasedAt, r.refreshedAt[released.prefix]) < r.interval {
		return
	}
	picker, tag := r.sync.NewPicker(config), message.NewTag(config.Hash())
	slot := picker.PickSlot(0)
	comparison := statesync.Comparison{
		Source: config.Contact(slot), Scope: statesync.Scope{Source: tag, Successor: tag}, Prefix: released.prefix,
		// The difference can be the whole range, so the timeout is that of a late attempt.
		Base: r.sync.Store.Snapshot(), FailureCount: 4,
	}
	r.cancels = append(r.cancels, r.sync.Compare(comparison, func(difference statesync.Difference, err error) {
		replaced := slices.DeleteFunc(statesync.ListNewer(difference.Changes, r.sync.Store), func(entry statesync.Entry) bool {
			_, isStored := r.sync.Store.Lookup(entry.Key)
			return !isStored
		})
		r.cancels = append(r.cancels, r.sync.FetchAll(replaced, picker, slot, nil, func() {
			if err == nil {
				r.refreshedAt[released.prefix] = r.sync.Env.Now()
			}
		}))
	}))
}
