package directory_test

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/directory"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

func makeAddress(index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 1, byte(index >> 8), byte(index)}), 7000)
}

func TestLandmarksDoNotDependOnTheOrderOfBootstrapPeers(t *testing.T) {
	var bootstrap []ring.Contact
	for index := range 400 {
		bootstrap = append(bootstrap, ring.Contact{Address: makeAddress(index)})
	}
	mapLandmarks := func() map[uint8]netip.AddrPort {
		addresses := map[uint8]netip.AddrPort{}
		for _, landmark := range directory.SelectLandmarks(bootstrap) {
			addresses[landmark.Location] = bootstrap[landmark.Index].Address
		}
		return addresses
	}
	expected := mapLandmarks()
	require.Len(t, expected, message.MaxLandmarks)
	require.NotContains(t, expected, uint8(0))
	slices.Reverse(bootstrap)
	require.Equal(t, expected, mapLandmarks())
}

func TestEntriesAreNearAndHaveLongTerms(t *testing.T) {
	config := &ring.Config{RotationCursor: 56, Members: make([]ring.Member, 64)}
	for slot, location := range []uint8{1, 3, 3, 3, 3, 0, 2, 1, 2} {
		config.Members[slot] = ring.Member{Address: makeAddress(slot), Location: location}
	}
	distances := directory.Distances{{Location: 1, Milliseconds: 10}, {Location: 2, Milliseconds: 45}, {Location: 3, Milliseconds: 150}}
	require.EqualValues(t, 1, distances.FindLocation())
	// The terms of slots 56 to 7 end soon. Slot 5 is the nearest in another region.
	require.Equal(t, []int{8, 7, 5, 6, 0, 4}, distances.SelectEntries(config, config.Reachable(), 6))
}

func TestPeerHoldsItsSectionAndOnePageOfEachOther(t *testing.T) {
	position := keyspace.Key{0xa5, 0x5a, 0xff}
	for depth, expectedCount := range map[directory.Layout]int{0: 1, 6: 1, 7: 2, 12: 64, 15: 64 + 7, 24: 3*63 + 1} {
		pages := depth.ListPages(position)
		require.Len(t, pages, expectedCount, "depth %d", depth)
		sections := map[keyspace.Prefix]int{}
		for _, page := range pages {
			sections[depth.FindSection(page.FirstKey())]++
		}
		require.Equal(t, min(expectedCount, 64), sections[depth.FindSection(position)], "depth %d", depth)
		require.Len(t, sections, max(expectedCount-63, 1), "depth %d", depth)
	}
}
