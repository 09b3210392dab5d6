package admission

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// makeProviderAddress returns an address in a /56 of a /48 of one IPv6 /32.
func makeProviderAddress(subnet, subscriber int) netip.Addr {
	return netip.AddrFrom16([16]byte{0x20, 0x01, 0x0d, 0xb8, byte(subnet >> 8), byte(subnet), byte(subscriber), 0, 1})
}

// admitPeer registers a new peer through gate, and returns a function that replays the registration.
func (f *fixture) admitPeer(gate *Gate, class byte, ip netip.Addr) (entry *Entry, replay func() error) {
	contact, source := f.makeContact(class), netip.AddrPortFrom(ip, 1)
	puzzle := gate.IssuePuzzle(contact.ID, source, time.Second)
	nonce := solvePuzzle(f.t, puzzle)
	replay = func() error { return gate.Admit(contact, source, puzzle, nonce, time.Second) }
	require.NoError(f.t, replay())
	return f.Find(contact.ID), replay
}

func TestFloodFromOneHostDisplacesOnlyItsOwnEntries(t *testing.T) {
	f := newFixture(t, 0)
	f.capacity = 20_000
	for index := range f.capacity {
		f.addPeer(1, makeProviderAddress(0, index))
	}
	gate := NewGate(f.Registry, f.random)
	var honest []*Entry
	for index := range 200 {
		subscriber, _ := f.admitPeer(gate, 0, makeProviderAddress(1, index))
		behindCarrierNAT, _ := f.admitPeer(gate, 0, netip.MustParseAddr("192.0.2.1"))
		honest = append(honest, subscriber, behindCarrierNAT)
		f.admitPeer(gate, 1, makeProviderAddress(0, index))
	}
	require.Equal(t, f.capacity, f.EntryCount())
	for _, entry := range honest {
		require.True(t, entry.IsLive(time.Second))
	}
}

func TestFullAddressAdmitsANeighbourAndNoReplay(t *testing.T) {
	f, shared := newFixture(t, 0), netip.MustParseAddr("192.0.2.1")
	for range MaxAddressEntries {
		f.addPeer(1, shared)
	}
	f.admitPeer(NewGate(f.Registry, f.random), 0, shared)
	require.Equal(t, MaxAddressEntries, f.EntryCount())

	f = newFixture(t, 0)
	f.capacity = 1
	gate := NewGate(f.Registry, f.random)
	_, replayEvicted := f.admitPeer(gate, 1, shared)
	f.admitPeer(gate, 0, shared)
	require.ErrorIs(t, replayEvicted(), ErrReplayed)
}

func TestOneBlockCannotInflateThePopulation(t *testing.T) {
	f := newFixture(t, 0)
	for index := range 2 * maxBlockAddresses {
		f.addPeer(1, makeProviderAddress(index, 0))
	}
	require.Equal(t, maxBlockAddresses, f.CountEntries(0).Population)
}
