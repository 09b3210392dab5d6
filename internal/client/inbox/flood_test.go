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
	floor, _ := record.SplitInboxSequence(f.owner.Lookup.GetCached(f.getKey()).Record.Sequence)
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

// storeFlood gives members what a handoff merges after the previous test.
func (f *fixture) storeFlood(members []*static.Peer, ticket *record.Ticket) []record.ItemID {
	return f.storeEntries(members, f.signEntries(ticket, 3, 0, 64*int(testLimits.StrangerCapacity)))
}

func TestMergedFloodDelaysNoOtherSender(t *testing.T) {
	slowtest.Skip(t)
	for _, hasTicket := range []bool{false, true} {
		f := startFixture(t, 7, testLimits)
		var ticket *record.Ticket
		if hasTicket {
			ticket = record.IssueTicket(f.Parameters.ID, f.Owner, inboxName, "public link")
		}
		flood := f.storeFlood(f.members, ticket)
		kept, acknowledged := f.appendWithTicket("contact"), f.appendWithTicket("contact")
		f.acknowledge(acknowledged, flood[0])

		startedAt := f.Now()
		entries, err := f.tryList(f.addClient())
		require.ErrorIs(t, err, lookup.ErrIncomplete)
		require.ErrorIs(t, err, lookup.ErrUnavailable)
		require.Less(t, f.Now()-startedAt, 5*time.Second)
		t.Log("first listing:", f.Now()-startedAt)
		require.Contains(t, collectIDs(entries), kept)
		require.NotContains(t, collectIDs(entries), acknowledged)
		require.NotContains(t, collectIDs(entries), flood[0])

		require.NoError(t, static.Await(f.Cluster, func(onDone func(error)) { f.owner.DiscardOverflow(f.Owner, inboxName, lookup.WriteOptions{}, onDone) }))
		require.Equal(t, []record.ItemID{kept}, f.listIDs())
	}
}

func TestRotationDropsNoEntryThatTheListingOmits(t *testing.T) {
	slowtest.Skip(t)
	f := startFixture(t, 4, testLimits)
	ids := f.storeEntries(f.members, f.signEntries(nil, 2, 0, 600))
	require.ErrorIs(t, f.create(record.InboxLimits{StrangerCapacity: 1}), lookup.ErrIncomplete)
	f.acknowledge(ids[:500]...)
	f.rotate(3)
	require.ElementsMatch(t, ids[500:], f.listIDs())
}

func TestAcknowledgementsOfAFloodAreLimited(t *testing.T) {
	slowtest.Skip(t)
	f := startFixture(t, 4, testLimits)
	flood := f.storeEntries(f.members, f.signEntries(nil, 3, 0, 5000))
	ids := slices.Concat(flood[:4100], []record.ItemID{f.appendWithTicket("contact")})
	err := static.Await(f.Cluster, func(onDone func(error)) {
		f.owner.Acknowledge(f.Owner, inboxName, ids, lookup.WriteOptions{Timeout: 5 * time.Minute}, onDone)
	})
	require.ErrorIs(t, err, lookup.ErrQuota)
	entries, _ := f.tryList(f.addClient())
	require.NotEmpty(t, entries)
	require.NotContains(t, collectIDs(entries), ids[4100])
}

// The quorum needs one overfull member, which cannot vouch for the strangers' entries, and which may be faulty.
func TestOneOverfullMemberOfABareQuorumBlocksNoContact(t *testing.T) {
	slowtest.Skip(t)
	f := startFixture(t, 7, testLimits)
	id := f.appendWithTicket("contact")
	f.storeEntries(f.members[:1], f.signEntries(nil, 3, 0, 600))
	require.Contains(t, f.listIDs(), id)
	for _, member := range f.members[5:] {
		member.Intercept = func(*rpc.Request) bool { return true }
	}
	entries, err := f.tryList(f.addClient())
	require.ErrorIs(t, err, lookup.ErrIncomplete)
	require.Contains(t, collectIDs(entries), id)
}

func TestListingThatTimesOutHasTheEntriesOfSmallSenders(t *testing.T) {
	slowtest.Skip(t)
	f := startFixture(t, 4, record.InboxLimits{StrangerCapacity: record.MaxInboxCapacity, TicketCapacity: 1})
	f.storeEntries(f.members, f.signEntries(nil, 3, 0, 2*record.MaxInboxCapacity))
	expected := []record.ItemID{f.appendWithTicket("a"), f.appendWithTicket("b"), f.appendWithTicket("c"), f.appendWithTicket("d")}
	entries, err := f.listWithin(f.owner, lookup.DefaultTimeout)
	require.ErrorIs(t, err, lookup.ErrIncomplete)
	require.Subset(t, collectIDs(entries), expected)
	for attemptCount := 1; err != nil && attemptCount < 4; attemptCount++ {
		entries, err = f.listWithin(f.owner, lookup.DefaultTimeout)
	}
	require.NoError(t, err)
	require.Len(t, entries, 2*record.MaxInboxCapacity+len(expected))
}

func TestWatchOfAnOverfullInboxDeliversTheEntriesOfContacts(t *testing.T) {
	slowtest.Skip(t)
	f := startFixture(t, 7, testLimits)
	f.storeEntries(f.members, f.signEntries(nil, 3, 0, 600))
	var latest []inbox.Entry
	f.owner.Watch(f.Owner.ID(), inboxName, nil, func(entries []inbox.Entry, err error) {
		require.ErrorIs(t, err, lookup.ErrIncomplete)
		latest = entries
	})
	f.RunFor(10 * time.Second)
	id := f.appendWithTicket("contact")
	f.RunFor(3 * time.Second)
	require.Contains(t, collectIDs(latest), id)

	pageCount := 0
	for _, member := range f.members {
		member.Intercept = func(request *rpc.Request) bool {
			if _, isPage := request.Message.(*message.ListingRequest); isPage {
				pageCount++
			}
			return false
		}
	}
	f.RunFor(5 * time.Minute)
	require.Less(t, pageCount, 150, "an idle watch lists only at its periodic checks")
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
		f.owner.Lookup.WriteInbox(f.owner.Lookup.GetCached(f.getKey()).Record, 0, f.signEntries(nil, f.getFloor()+2, 0, 1), 0, onDone)
	})
	require.ErrorIs(t, err, lookup.ErrQuota)
	require.Equal(t, expected, f.listIDs())
}

func TestAcknowledgementsThatNoRotationFreesCauseNone(t *testing.T) {
	f := startFixture(t, 4, testLimits)
	ids := f.storeEntries(f.members, f.signEntries(nil, 1<<40, 0, 40))
	for _, id := range ids {
		sequence := record.BuildInboxSequence(1<<40, record.StateAcknowledged)
		f.StoreRecord(f.Sign(record.Record{Kind: record.KindAcknowledgement, Owner: f.Owner.ID(), Name: inboxName, Sequence: sequence, Value: id[:]}), f.members)
	}
	f.RunFor(10 * time.Second)
	f.acknowledge(ids...)
	require.EqualValues(t, 1, f.getFloor())
}

// startLongRotation returns when an acknowledgement with timeout does, whose rotation must carry the entries of kept.
func startLongRotation(t *testing.T, timeout time.Duration) (f *fixture, kept []record.ItemID) {
	slowtest.Skip(t)
	f = startFixture(t, 64, testLimits)
	kept = f.storeEntries(f.members, f.signEntries(nil, 2, 0, int(testLimits.StrangerCapacity)))
	f.rotate(1)
	var unknown []record.ItemID
	for index := range len(kept) + 64 {
		unknown = append(unknown, record.ItemID{1, byte(index >> 8), byte(index)})
	}
	f.RunFor(10 * time.Second)
	require.NoError(t, static.Await(f.Cluster, func(onDone func(error)) {
		f.owner.Acknowledge(f.Owner, inboxName, unknown, lookup.WriteOptions{Timeout: timeout}, onDone)
	}))
	return f, kept
}

// A short-lived client exits when its call returns.
func TestRotationCarriesAFullInboxAtTheDefaultUploadLimit(t *testing.T) {
	f, kept := startLongRotation(t, 0)
	require.EqualValues(t, 3, f.getFloor())
	require.ElementsMatch(t, kept, f.listIDs())
}

func TestKnownBugRotationOutlastsACallWithASetTimeout(t *testing.T) {
	f, kept := startLongRotation(t, lookup.DefaultTimeout)
	knownbug.ExpectFailure(t, "the floor is not raised", func(t require.TestingT) {
		require.EqualValues(t, 3, f.getFloor(), "the floor is not raised")
	}, func() {
		f.RunFor(time.Minute)
		require.EqualValues(t, 3, f.getFloor())
		require.ElementsMatch(t, kept, f.listIDs())
	})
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
				isRotation := isWrite && write.Records[0].Sequence > f.owner.Lookup.GetCached(f.getKey()).Record.Sequence
				if isRotation {
					delayed = write.Records[0]
				}
				return isRotation && write.Records[0].DecodeInboxControl().InboxLimits != limits
			}
		}
		previous := limits
		limits.TicketCapacity++
		other.Acknowledge(f.Owner, inboxName, unknown, lookup.WriteOptions{}, func(err error) { require.NoError(t, err) })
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

func TestLowerCapacityMakesNoListingIncomplete(t *testing.T) {
	slowtest.Skip(t)
	limits := testLimits
	limits.StrangerCapacity = 1024
	f := startFixture(t, 4, limits)
	ids := f.storeEntries(f.members, f.signEntries(nil, 3, 0, 600))
	require.NoError(t, f.create(testLimits))
	require.ElementsMatch(t, ids, f.listIDs())
	f.rotate(1)
	require.ElementsMatch(t, ids, f.listIDs())
}

func TestWatchReportsThatAListingWithTheSameEntriesIsCompleteAgain(t *testing.T) {
	slowtest.Skip(t)
	f := startFixture(t, 7, testLimits)
	f.storeEntries(f.members, f.signEntries(nil, 3, 0, 1))
	before := f.readRecords(f.members[0])
	f.storeEntries(f.members[:1], f.signEntries(nil, 3, 1, 1))
	f.members[0].Intercept = func(request *rpc.Request) bool {
		_, isFetch := request.Message.(*message.RecordBatchRequest)
		return isFetch
	}
	for _, member := range f.members[5:] {
		member.Intercept = func(*rpc.Request) bool { return true }
	}
	var latest error
	f.addClient().Watch(f.Owner.ID(), inboxName, nil, func(_ []inbox.Entry, err error) { latest = err })
	f.RunFor(35 * time.Second)
	require.ErrorIs(t, latest, lookup.ErrIncomplete)
	f.replaceRecords(f.members[:1], before)
	for _, member := range f.members {
		member.Intercept = nil
	}
	f.RunFor(time.Minute)
	require.NoError(t, latest)
}
