package contacts_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/contacts"
	"pollen.example/pollen/internal/membership/timing"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
)

const groupSize, publicCount = 8, ring.MaxRelays

// fakeTransport records a reply to each call.
type fakeTransport struct {
	rpc.Transport
	env   env.Env
	links map[identity.ID]rpc.Link
}

func (f *fakeTransport) GetLink(id identity.ID) rpc.Link { return f.links[id] }

func (f *fakeTransport) Call(to ring.Contact, _ message.Message, _ rpc.CallOptions, _ func(message.Message, error)) env.Cancel {
	f.links[to.ID] = rpc.Link{LastSent: f.env.Now(), LastReceived: f.env.Now()}
	return nil
}

func makePublicPeer(index int) ring.Member {
	return ring.Member{ID: identity.ID{byte(index + 1)}, Address: virtual.MakeAddress(index)}
}

// newTracker returns the Tracker of the last member. Only the first publicCount members have an address.
func newTracker() (*contacts.Tracker, *ring.Config) {
	config := new(ring.Config)
	for slot := range groupSize {
		member := makePublicPeer(slot)
		if slot >= publicCount {
			member = ring.Member{ID: member.ID}
		}
		config.Members = append(config.Members, member)
	}
	network := virtual.New(1)
	host := network.AddHost("member", virtual.MakeAddress(groupSize-1))
	network.RunFor(time.Minute)
	return contacts.NewTracker(contacts.Options{
		Env: host, Transport: &fakeTransport{env: host, links: map[identity.ID]rpc.Link{}},
		Timing: timing.NewIntervals(20 * time.Second), Config: config, Slot: groupSize - 1,
	}), config
}

func TestStandbyRelayServesOnlyWhileThePublicMembersAreSuspected(t *testing.T) {
	tracker, config := newTracker()
	standby, behindNAT := makePublicPeer(groupSize), config.Contact(publicCount)
	list := &ring.CandidateList{Candidates: []ring.Contact{standby.ToContact()}}

	require.Empty(t, tracker.Update(nil, config.Reachable(), list, true, nil).Relays, "the first ping is pending")
	hints := tracker.Update(nil, config.Reachable(), list, true, nil)
	require.Equal(t, []ring.Member{standby}, hints.Relays)
	require.True(t, tracker.LacksRelays())
	contact, _ := tracker.Resolve(behindNAT)
	require.Equal(t, []ring.Contact{standby.ToContact()}, contact.Relays)

	require.True(t, tracker.Update(nil, 0, list, true, nil).IsEmpty())
	require.False(t, tracker.LacksRelays())
	_, hasChanged := tracker.Resolve(behindNAT)
	require.False(t, hasChanged)
}

func TestResolveReturnsTheReportedAddressOfAMovedMember(t *testing.T) {
	tracker, config := newTracker()
	moved := ring.Endpoint{Address: virtual.MakeAddress(100)}
	tracker.Update([]ring.Move{{Slot: 1, Endpoint: moved}}, 0, nil, true, nil)
	contact, hasChanged := tracker.Resolve(config.Contact(1))
	require.True(t, hasChanged)
	require.Equal(t, moved.Address, contact.Address)
}
