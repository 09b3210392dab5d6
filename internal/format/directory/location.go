package directory

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// DistanceStep is about the largest round-trip time within a continent. Entries within one step count as equally near, so
// the clients of a region choose the same ones, and a colluder gains nothing by claiming a nearer location in that region.
const DistanceStep = 60 * time.Millisecond

// endingListCount candidate lists can arrive before a row is replaced. A term that they end counts as one DistanceStep.
const endingListCount = 4

// distantEntryIndex is the position of an entry from another region. If all colluders claim one region, they are almost
// half of its monitors, and none of the others.
const distantEntryIndex = 2

// Landmark is a bootstrap peer that defines a location. A peer's location is that of its nearest landmark.
type Landmark struct {
	Location uint8
	// Index is that in the argument of SelectLandmarks.
	Index int
}

// SelectLandmarks chooses and numbers landmarks by the hashes of their addresses, so processes whose lists of
// bootstrap peers differ slightly agree on most.
func SelectLandmarks(bootstrap []ring.Contact) (landmarks []Landmark) {
	hashes, indexes := make([][sha256.Size]byte, len(bootstrap)), make([]int, len(bootstrap))
	for index, contact := range bootstrap {
		address := netip.AddrPortFrom(contact.Address.Addr().Unmap(), contact.Address.Port())
		hashes[index], indexes[index] = sha256.Sum256(address.AppendTo(nil)), index
	}
	slices.SortFunc(indexes, func(a, b int) int { return bytes.Compare(hashes[a][:], hashes[b][:]) })
	var isTaken [ring.MaxLocation + 1]bool
	for _, index := range indexes[:min(len(indexes), message.MaxLandmarks)] {
		location := hashes[index][sha256.Size-1]%ring.MaxLocation + 1
		for isTaken[location] {
			location = location%ring.MaxLocation + 1
		}
		isTaken[location] = true
		landmarks = append(landmarks, Landmark{location, index})
	}
	return landmarks
}

// Distances holds the round-trip times from one process to the landmarks that have answered it.
type Distances []message.Distance

// FindLocation returns the location of the nearest landmark, or zero if d is empty.
func (d Distances) FindLocation() uint8 {
	if len(d) == 0 {
		return 0
	}
	return slices.MinFunc(d, func(a, b message.Distance) int { return cmp.Compare(a.Milliseconds, b.Milliseconds) }).Location
}

// EstimateRTT returns the round-trip time to the landmark of location, or zero if it is unknown.
func (d Distances) EstimateRTT(location uint8) time.Duration {
	for _, distance := range d {
		if distance.Location == location {
			return time.Duration(distance.Milliseconds) * time.Millisecond
		}
	}
	return 0
}

// SelectEntries returns up to count of the slots monitors, the nearest first, and of those the ones with the longest terms.
func (d Distances) SelectEntries(config *ring.Config, monitors ring.Slots, count int) []int {
	var steps, costs [ring.MaxGroupSize]time.Duration
	size, slots := config.Size(), slices.Collect(monitors.All())
	for _, slot := range slots {
		member := config.Members[slot]
		steps[slot] = cmp.Or(d.EstimateRTT(member.Location), DistanceStep).Truncate(DistanceStep)
		costs[slot] = steps[slot]
		if !member.IsReachable() {
			costs[slot] += 2 * DistanceStep
		}
		// A row is about 20 minutes old when it is used, so it prefers the terms that end last.
		termRank := (slot + size - int(config.RotationCursor)%size) % size
		if termRank < endingListCount*size/ring.ListsPerTerm {
			costs[slot] += DistanceStep
		}
		costs[slot] += DistanceStep * time.Duration(size-1-termRank) / time.Duration(size)
	}
	slices.SortStableFunc(slots, func(a, b int) int { return cmp.Compare(costs[a], costs[b]) })
	isFarther := func(slot int) bool { return steps[slot] > steps[slots[0]] }
	if index := slices.IndexFunc(slots, isFarther); index > distantEntryIndex {
		distant := slots[index]
		slots = slices.Insert(slices.Delete(slots, index, index+1), distantEntryIndex, distant)
	}
	return slots[:min(count, len(slots))]
}
