package watch

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
)

// The watchers of a key subscribe at notifierCount members. A writer tells spareNotifierCount more,
// because their routes may be older than its own.
const notifierCount, spareNotifierCount = 8, 2

// listNotifiers returns the count frontends of route whose IDs are nearest to key. A reconfiguration changes few of them.
func listNotifiers(route *routing.Route, key keyspace.Key, count int) (slots ring.Slots) {
	computeDistance := func(slot int) uint64 {
		// The keys of one range share their first bits.
		return binary.BigEndian.Uint64(route.Config.Members[slot].ID[:]) ^ binary.BigEndian.Uint64(key[len(key)/2:])
	}
	ranked := slices.SortedFunc(route.Frontends.All(), func(a, b int) int { return cmp.Compare(computeDistance(a), computeDistance(b)) })
	for _, slot := range ranked[:min(count, len(ranked))] {
		slots = slots.With(slot)
	}
	return slots
}

// AnnounceStored lets the members push stored, which a quorum of route has acknowledged, to its watchers. The
// members in unwatched have none.
func AnnounceStored(t rpc.Transport, route *routing.Route, stored *record.Record, unwatched ring.Slots) {
	announcement := &message.WriteStored{Key: stored.Key(), Version: stored.Version()}
	for slot := range (listNotifiers(route, announcement.Key, notifierCount+spareNotifierCount) &^ unwatched).All() {
		t.Send(route.Contact(slot), announcement)
	}
}

// chooseMember returns the one of the slots of route that salt ranks first, if possible one that is not excluded.
func chooseMember(route *routing.Route, slots ring.Slots, excluded []identity.ID, salt uint64) ring.Contact {
	preferred := slots
	for slot := range slots.All() {
		if slices.Contains(excluded, route.Config.Members[slot].ID) {
			preferred = preferred.Without(slot)
		}
	}
	computeRank := func(slot int) uint64 {
		return rand.NewPCG(binary.LittleEndian.Uint64(route.Config.Members[slot].ID[:]), salt).Uint64()
	}
	candidates := slices.Collect(cmp.Or(preferred, slots, route.Config.AllSlots()).All())
	return route.Contact(slices.MinFunc(candidates, func(a, b int) int { return cmp.Compare(computeRank(a), computeRank(b)) }))
}
