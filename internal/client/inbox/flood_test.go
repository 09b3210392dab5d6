package inbox_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/inbox"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/wire"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// signEntries returns count entries of the largest size for generation, whose nonces start at firstNonce. ticket may be nil.
func (f *fixture) signEntries(ticket *record.Ticket, generation uint64, firstNonce, count int) (entries []*record.Record) {
	for index := range count {
		envelope := record.SignEnvelope(f.Parameters.ID, f.getKey(), senderKey, ticket, uint64(firstNonce+index), make([]byte, record.MaxEntrySize))
		draft := record.Record{Kind: record.KindEntry, Owner: f.Owner.ID(), Name: inboxName, Value: wire.Encode(envelope)}
		draft.Sequence = record.BuildInboxSequence(generation, record.StateAppended)
		signed, err := record.Sign(draft, f.Parameters.ID, senderKey)
		require.NoError(f.T, err)
		entries = append(entries, signed)
	}
	return entries
}

// storeEntries gives entries to members, and returns their IDs.
func (f *fixture) storeEntries(members []*static.Peer, entries []*record.Record) (ids []record.ItemID) {
	for index, entry := range entries {
		if index%1024 == 1023 {
			// A store limits its unsynchronized writes.
			f.RunFor(time.Second)
		}
		f.StoreRecord(entry, members)
		ids = append(ids, record.GetItemID(entry.Key()))
	}
	return ids
}

func (f *fixture) appendWithTicket(label string) record.ItemID {
	id, err := f.tryAppend(f.addClient(), record.IssueTicket(f.Parameters.ID, f.Owner, inboxName, label), label)
	require.NoError(f.T, err)
	return id
}

func (f *fixture) getFloor() uint64 {
	floor, _ := record.SplitInboxSequence(f.owner.Lookup.GetCached(f.getKey()).Sequence)
	return floor
}

func TestStrangerThatFillsEachMemberWithOtherEntriesBlocksNoListing(t *testing.T) {
	slowtest.Skip(t)
	f := startFixture(t, 64, testLimits)
	capacity := int(testLimits.StrangerCapacity)
	for index := range f.members {
		f.storeEntries(f.members[index:index+1], f.signEntries(nil, 3, index*capacity, capacity))
	}
	id := f.appendWithTicket("contact")
	require.Contains(t, f.listIDs(), id)
	f.acknowledge(id)
}

// A handoff merges the entries of the previous test.
func TestKnownBugMergedEntriesOfAStrangerDelayAListing(t *testing.T) {
	slowtest.Skip(t)
	f := startFixture(t, 7, testLimits)
	f.storeEntries(f.members, f.signEntries(nil, 3, 0, 64*int(testLimits.StrangerCapacity)))
	id := f.appendWithTicket("contact")
	entries, err := f.tryList(f.owner)
	knownbug.ExpectFailure(t, "timeout", func(t require.TestingT) { require.NoError(t, err) }, func() {
		for attemptCount := 1; err != nil && attemptCount < 6; attemptCount++ {
			entries, err = f.tryList(f.owner)
		}
		require.NoError(t, err)
		require.True(t, slices.Contains(collectIDs(entries), id))
	})
}

// A transfer merges the entries that each member has accepted within the capacity of the ticket.
func TestOneTicketCannotFillTheCapacityOfAllTickets(t *testing.T) {
	slowtest.Skip(t)
	f := startFixture(t, 4, inbox.DefaultLimits)
	ticket := record.IssueTicket(f.Parameters.ID, f.Owner, inboxName, "public link")
	f.storeEntries(f.members, f.signEntries(ticket, 3, 0, 64*int(inbox.DefaultLimits.TicketCapacity)))
	f.appendWithTicket("contact")
}

func TestAcknowledgedEntryThatItsSenderSignsAgainNeedsCapacity(t *testing.T) {
	f := startFixture(t, 4, record.InboxLimits{StrangerCapacity: 1, TicketCapacity: 1})
	f.acknowledge(f.storeEntries(f.members, f.signEntries(nil, 3, 0, 1))...)
	f.rotate(3)
	expected := f.appendEntries(f.addClient(), 1)
	err := static.Await(f.Cluster, func(onDone func(error)) {
		f.owner.Lookup.WriteInbox(f.owner.Lookup.GetCached(f.getKey()), f.signEntries(nil, f.getFloor()+2, 0, 1), 0, onDone)
	})
	require.ErrorIs(t, err, lookup.ErrQuota)
	require.Equal(t, expected, f.listIDs())
}

func TestAcknowledgementsThatNoRotationFreesCauseNone(t *testing.T) {
	f := startFixture(t, 4, testLimits)
	ids := f.storeEntries(f.members, f.signEntries(nil, 1<<40, 0, 40))
	f.RunFor(10 * time.Second)
	f.acknowledge(ids...)
	require.EqualValues(t, 1, f.getFloor())
}

func TestRotationCarriesAFullInboxAtTheDefaultUploadLimit(t *testing.T) {
	slowtest.Skip(t)
	f := startFixture(t, 64, testLimits)
	kept := f.storeEntries(f.members, f.signEntries(nil, 2, 0, int(testLimits.StrangerCapacity)))
	f.rotate(1)
	var unknown []record.ItemID
	for index := range len(kept) + 64 {
		unknown = append(unknown, record.ItemID{1, byte(index >> 8), byte(index)})
	}
	f.RunFor(10 * time.Second)
	f.acknowledge(unknown...)
	f.RunFor(time.Minute)
	require.EqualValues(t, 3, f.getFloor())
	require.ElementsMatch(t, kept, f.listIDs())
}

func TestConcurrentRotationDoesNotUndoNewLimits(t *testing.T) {
	f := startFixture(t, 4, testLimits)
	other, limits := f.addClient(), testLimits
	var unknown []record.ItemID
	for index := range byte(40) {
		unknown = append(unknown, record.ItemID{1, index})
	}
	for range 8 {
		f.RunFor(time.Minute)
		// The new control record of the other device is delayed until the change of the limits is saved.
		var delayed *record.Record
		for _, member := range f.members {
			member.Intercept = func(request *rpc.Request) bool {
				write, isWrite := request.Message.(*message.Write)
				isRotation := isWrite && write.Records[0].Sequence > f.owner.Lookup.GetCached(f.getKey()).Sequence
				if isRotation {
					delayed = write.Records[0]
				}
				return isRotation && write.Records[0].DecodeInboxControl().InboxLimits != limits
			}
		}
		previous := limits
		limits.TicketCapacity++
		other.Acknowledge(f.Owner, inboxName, unknown, 0, func(err error) { require.NoError(t, err) })
		f.RunFor(time.Second)
		rotated := delayed
		require.Equal(t, previous, rotated.DecodeInboxControl().InboxLimits)
		require.NoError(t, f.create(limits))
		f.StoreRecord(rotated, f.members)
		require.Equal(t, limits, f.Get(f.AddReader(f.proof), f.getKey()).Record.DecodeInboxControl().InboxLimits)
		for _, member := range f.members {
			member.Intercept = nil
		}
	}
}
