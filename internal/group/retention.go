package group

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// maxReleasedBytes limits the records that a peer keeps beyond the retention period for ranges that it
// no longer holds.
const maxReleasedBytes = 256 << 20

// releasedRange has records in the store, and no membership or learner that needs them.
type releasedRange struct {
	prefix     keyspace.Prefix
	releasedAt time.Duration
}

// collectRecords deletes each released range, after the retention period, once its current group is
// seen to serve it. The records of a range that is stalled or reopened may be the last copies.
func (g *Manager) collectRecords() {
	g.releasedRanges = g.listReleasedRanges(keyspace.Prefix{}, g.listPrefixes())
	slices.SortStableFunc(g.releasedRanges, func(a, b releasedRange) int { return cmp.Compare(b.releasedAt, a.releasedAt) })
	var keptBytes uint64
	for _, released := range g.releasedRanges {
		if g.env.Now()-released.releasedAt < g.timing.retention {
			continue
		}
		_, byteCount := g.store.Usage(released.prefix)
		if keptBytes += byteCount; keptBytes > maxReleasedBytes {
			g.env.Logger().Warn("deleted a released range without checking its group", "prefix", released.prefix, "byte_limit", maxReleasedBytes)
			g.deleteRange(released.prefix)
			continue
		}
		g.router.Resolve(released.prefix.FirstKey(), true, func(route *ring.Proof, err error) {
			if err == nil && route.Config().Prefix.Covers(released.prefix) && !g.holdsEarlierEra(released.prefix, route.Config().Era) {
				g.deleteIfServed(released.prefix, route.Config())
			}
		})
	}
}

// listReleasedRanges returns the parts of prefix that have records and overlap none of held. Each lies
// within one cached route, or has none.
func (g *Manager) listReleasedRanges(prefix keyspace.Prefix, held []keyspace.Prefix) []releasedRange {
	if recordCount, _ := g.store.Usage(prefix); recordCount == 0 || slices.ContainsFunc(held, func(h keyspace.Prefix) bool { return h.Covers(prefix) }) {
		return nil
	}
	if route := g.router.Find(prefix.FirstKey()); slices.ContainsFunc(held, prefix.Overlaps) || route != nil && !route.Config().Prefix.Covers(prefix) {
		return append(g.listReleasedRanges(prefix.Extend(0, 1), held), g.listReleasedRanges(prefix.Extend(1, 1), held)...)
	}
	released := releasedRange{prefix, g.env.Now()}
	for _, known := range g.releasedRanges {
		if known.prefix.Covers(prefix) {
			released.releasedAt = known.releasedAt
		}
	}
	return []releasedRange{released}
}

// holdsEarlierEra reports whether the store has a record in prefix from before the reopening that began era.
func (g *Manager) holdsEarlierEra(prefix keyspace.Prefix, era uint16) bool {
	for entry := range g.store.Entries(prefix) {
		if entry.Version.Era() < era {
			return true
		}
	}
	return false
}

// deleteIfServed deletes prefix once more than half of the monitors of config say that it serves.
func (g *Manager) deleteIfServed(prefix keyspace.Prefix, config *ring.Config) {
	request, missingCount := &message.HealthRequest{Tag: message.NewTag(config.Hash())}, config.Monitors().Count()/2+1
	for slot := range config.Monitors().All() {
		rpc.Call(g.transport, config.Contact(slot), request, rpc.CallOptions{Timeout: callTimeout, Once: true}, func(reply *message.HealthReply, err error) {
			if err != nil || !reply.IsServing {
				return
			}
			if missingCount--; missingCount == 0 {
				g.deleteRange(prefix)
			}
		})
	}
}

func (g *Manager) handleHealthRequest(request *rpc.Request, healthRequest *message.HealthRequest) {
	m := g.findMembership(healthRequest.Tag)
	request.Reply(&message.HealthReply{IsServing: m != nil && m.isOpen() && !m.stalled && m.isolatedAt == 0})
}

// deleteRange deletes the records in prefix that no membership or learner needs.
func (g *Manager) deleteRange(prefix keyspace.Prefix) {
	kept := g.listPrefixes()
	for ; prefix.Length > 0; prefix = prefix.Parent() {
		kept = append(kept, prefix.Sibling())
	}
	g.store.DeleteOutside(kept)
}
