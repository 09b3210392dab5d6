// Package retention decides how long a peer keeps the records of ranges that it no longer holds.
// Those of a range that is stalled or in a new era may be the last copies, so nothing is deleted until
// the range's current group is seen to serve it.
package retention

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/storage/store"
)

// DefaultMaxBytes is the usual Options.MaxBytes.
const DefaultMaxBytes = 256 << 20

const callTimeout = 4 * time.Second

// Router finds the current configurations of ranges.
type Router interface {
	Find(key keyspace.Key) *ring.Proof
	Resolve(key keyspace.Key, refresh bool, onDone func(*ring.Proof, error)) env.Cancel
}

// Options are the dependencies of a Collector.
type Options struct {
	Sync   *statesync.Service
	Router Router
	// ListHeldPrefixes returns the ranges whose records the peer needs.
	ListHeldPrefixes func() []keyspace.Prefix
	// Period is the time for which a released range is kept in any case.
	Period time.Duration
	// MaxBytes is the size of the records kept beyond Period above which IsFull is true.
	MaxBytes uint64
}

// Collector deletes the released ranges of one store.
type Collector struct {
	options      Options
	env          env.Env
	store        *store.Store
	ranges       []releasedRange
	overdueBytes uint64
	refresher    refresher
}

// releasedRange has records in the store, and overlaps no held prefix.
type releasedRange struct {
	prefix     keyspace.Prefix
	releasedAt time.Duration
}

// New returns a Collector. It acts only in CollectRecords.
func New(options Options) *Collector {
	return &Collector{
		options: options, env: options.Sync.Env, store: options.Sync.Store,
		refresher: refresher{sync: options.Sync, interval: refreshPeriodCount * options.Period, refreshedAt: map[keyspace.Prefix]time.Duration{}},
	}
}

// IsFull reports whether the peer should copy no further range. That bounds the store, where a
// deletion could lose the last copy of a record.
func (c *Collector) IsFull() bool { return c.overdueBytes > c.options.MaxBytes }

// CollectRecords deletes each range that was released Period ago, if its group serves it.
func (c *Collector) CollectRecords() {
	wasFull := c.IsFull()
	c.refresher.startRound()
	c.ranges, c.overdueBytes = c.listReleasedRanges(keyspace.Prefix{}, c.options.ListHeldPrefixes()), 0
	for _, released := range c.ranges {
		if c.env.Now()-released.releasedAt >= c.options.Period {
			_, byteCount := c.store.Usage(released.prefix)
			c.overdueBytes += byteCount
			c.checkRange(released)
		}
	}
	if c.IsFull() && !wasFull {
		c.env.Logger().Warn("the copies of stalled or discarded ranges exceed their limit: taking no new slots", "byte_count", c.overdueBytes, "byte_limit", c.options.MaxBytes)
	}
}

func (c *Collector) checkRange(released releasedRange) {
	c.options.Router.Resolve(released.prefix.FirstKey(), true, func(route *ring.Proof, err error) {
		if err != nil || !route.Config().Prefix.Covers(released.prefix) {
			return
		}
		c.refresher.refreshIfDue(released, route.Config())
		if !c.holdsEarlierEra(released.prefix, route.Config().GetMinEra()) {
			CheckServing(c.options.Sync.Transport, route.Config(), func() { c.deleteRange(released.prefix) })
		}
	})
}

// listReleasedRanges returns the parts of prefix that have records and overlap none of held. Each lies
// within one cached route, or has none.
func (c *Collector) listReleasedRanges(prefix keyspace.Prefix, held []keyspace.Prefix) []releasedRange {
	if recordCount, _ := c.store.Usage(prefix); recordCount == 0 || slices.ContainsFunc(held, func(h keyspace.Prefix) bool { return h.Covers(prefix) }) {
		return nil
	}
	if route := c.options.Router.Find(prefix.FirstKey()); slices.ContainsFunc(held, prefix.Overlaps) || route != nil && !route.Config().Prefix.Covers(prefix) {
		return append(c.listReleasedRanges(prefix.Extend(0, 1), held), c.listReleasedRanges(prefix.Extend(1, 1), held)...)
	}
	released := releasedRange{prefix, c.env.Now()}
	for _, known := range c.ranges {
		if known.prefix.Covers(prefix) {
			released.releasedAt = known.releasedAt
		}
	}
	return []releasedRange{released}
}

// holdsEarlierEra reports whether the store has a record in prefix from before era.
func (c *Collector) holdsEarlierEra(prefix keyspace.Prefix, era uint16) bool {
	for entry := range c.store.Entries(prefix) {
		if entry.Version.Era() < era && c.hasEra(entry) {
			return true
		}
	}
	return false
}

// hasEra reports whether the version of entry shows when it was written. Blobs and revocations are the same in every era.
func (c *Collector) hasEra(entry store.Entry) bool {
	if entry.Version.Sequence != 1 {
		return !entry.Version.IsRevocation()
	}
	r, _ := c.store.Get(entry.Key)
	return r == nil || r.Kind != record.KindBlob
}

// CheckServing calls onServing if more than half of the monitors of config say that it serves.
func CheckServing(transport rpc.Transport, config *ring.Config, onServing func()) {
	CheckMembersServing(transport, config, config.Monitors(), config.Monitors().Count()/2+1, onServing)
}

// CheckMembersServing calls onServing if minCount of the members in slots say that config serves.
func CheckMembersServing(transport rpc.Transport, config *ring.Config, slots ring.Slots, minCount int, onServing func()) {
	request, missingCount := &message.HealthRequest{Tag: message.NewTag(config.Hash())}, minCount
	for slot := range slots.All() {
		rpc.Call(transport, config.Contact(slot), request, rpc.CallOptions{Timeout: callTimeout, Once: true}, func(reply *message.HealthReply, err error) {
			if err != nil || !reply.IsServing {
				return
			}
			missingCount--
			if missingCount == 0 {
				onServing()
			}
		})
	}
}

// deleteRange deletes the records in prefix that are in no held prefix.
func (c *Collector) deleteRange(prefix keyspace.Prefix) {
	c.store.DeleteOutside(append(c.options.ListHeldPrefixes(), prefix.ListComplement()...))
}
