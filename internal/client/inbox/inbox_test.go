package inbox_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/inbox"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
)

const inboxName = "requests"

var (
	senderKey  = static.MakeKey(1 << 42)
	testLimits = record.InboxLimits{StrangerCapacity: 256, TicketCapacity: 4, WorkBits: 4}
)

// fixture is one group with an inbox.
type fixture struct {
	*static.Cluster

	members []*static.Peer
	proof   *ring.Proof
	owner   *inbox.Client
}

func startFixture(t *testing.T, memberCount int, limits record.InboxLimits) *fixture {
	f := &fixture{Cluster: static.New(t)}
	f.members = f.AddMembers(memberCount)
	for _, p := range f.members {
		statesync.New(statesync.Options{Env: p, Transport: p.Endpoint, Mux: p.Mux, Store: p.Store})
	}
	f.proof = f.StartGroup("*", 1, f.members)
	f.owner = f.addClient()
	require.NoError(t, f.create(limits))
	f.RunFor(time.Second)
	return f
}

func (f *fixture) addClient() *inbox.Client {
	p := f.AddReader(f.proof)
	return &inbox.Client{Env: p, Lookup: p.Client, NetworkID: f.Parameters.ID}
}

func (f *fixture) getKey() keyspace.Key { return record.DeriveInboxKey(f.Owner.ID(), inboxName) }

func (f *fixture) create(limits record.InboxLimits) error {
	return static.Await(f.Cluster, func(onDone func(error)) { f.owner.Create(f.Owner, inboxName, limits, lookup.WriteOptions{}, onDone) })
}

func (f *fixture) tryAppend(sender *inbox.Client, ticket *record.Ticket, value string) (id record.ItemID, err error) {
	options := inbox.Append{Owner: f.Owner.ID(), Name: inboxName, Sender: senderKey, Ticket: ticket, Value: []byte(value)}
	err = static.Await(f.Cluster, func(onDone func(error)) {
		sender.Append(options, func(saved record.ItemID, err error) {
			id = saved
			onDone(err)
		})
	})
	return id, err
}

func (f *fixture) appendEntries(sender *inbox.Client, count int) (ids []record.ItemID) {
	for index := range count {
		id, err := f.tryAppend(sender, nil, fmt.Sprint("entry ", index))
		require.NoError(f.T, err)
		ids = append(ids, id)
	}
	return ids
}

func (f *fixture) acknowledge(ids ...record.ItemID) {
	require.NoError(f.T, static.Await(f.Cluster, func(onDone func(error)) { f.owner.Acknowledge(f.Owner, inboxName, ids, lookup.WriteOptions{}, onDone) }))
}

func (f *fixture) tryList(reader *inbox.Client) ([]inbox.Entry, error) {
	return f.listWithin(reader, 0)
}

func (f *fixture) listWithin(reader *inbox.Client, timeout time.Duration) (entries []inbox.Entry, err error) {
	err = static.Await(f.Cluster, func(onDone func(error)) {
		reader.List(f.Owner.ID(), inboxName, timeout, func(listed []inbox.Entry, err error) {
			entries = listed
			onDone(err)
		})
	})
	return entries, err
}

func collectIDs(entries []inbox.Entry) (ids []record.ItemID) {
	for _, entry := range entries {
		ids = append(ids, entry.ID)
	}
	return ids
}

// listIDs lists through a new client, which has nothing cached.
func (f *fixture) listIDs() []record.ItemID {
	entries, err := f.tryList(f.addClient())
	require.NoError(f.T, err)
	return collectIDs(entries)
}

// rotate raises the floor rotationCount times, by changes of the limits.
func (f *fixture) rotate(rotationCount int) {
	limits := f.owner.Lookup.GetCached(f.getKey()).Record.DecodeInboxControl().InboxLimits
	for range rotationCount {
		limits.TicketCapacity++
		require.NoError(f.T, f.create(limits))
	}
}

func (f *fixture) readRecords(member *static.Peer) (records []*record.Record) {
	for entry := range member.Store.Entries(keyspace.Prefix{}) {
		r, err := member.Store.Get(entry.Key)
		require.NoError(f.T, err)
		records = append(records, r)
	}
	return records
}

func (f *fixture) replaceRecords(members []*static.Peer, records []*record.Record) {
	for _, member := range members {
		member.Store.DeleteOutside(nil)
	}
	for _, r := range records {
		f.StoreRecord(r, members)
	}
}

// signEntry returns an entry without work, which signer signs in the name of senderKey.
func (f *fixture) signEntry(signer *identity.Key, sequence, nonce uint64) *record.Record {
	envelope := record.SignEnvelope(f.Parameters.ID, f.getKey(), senderKey, nil, nonce, []byte("invented"))
	draft := record.Record{Kind: record.KindEntry, Owner: f.Owner.ID(), Name: inboxName, Sequence: sequence, Value: wire.Encode(envelope)}
	signed, err := record.Sign(draft, f.Parameters.ID, signer)
	require.NoError(f.T, err)
	return signed
}

func TestEntriesAreListedUntilTheyAreAcknowledged(t *testing.T) {
	f := startFixture(t, 7, testLimits)
	require.Empty(t, f.listIDs())
	ids := f.appendEntries(f.addClient(), 3)
	f.acknowledge(ids[0], ids[2], record.ItemID{9})
	entries, err := f.tryList(f.addClient())
	require.NoError(t, err)
	require.Equal(t, []inbox.Entry{{ID: ids[1], Sender: senderKey.ID(), Value: []byte("entry 1")}}, entries)
}

func TestMissingInboxIsNotFound(t *testing.T) {
	f := startFixture(t, 4, testLimits)
	f.replaceRecords(f.members, nil)
	_, err := f.tryAppend(f.addClient(), nil, "")
	require.ErrorIs(t, err, lookup.ErrNotFound)
	_, err = f.tryList(f.addClient())
	require.ErrorIs(t, err, lookup.ErrNotFound)
}

func TestRepeatedOperationsTakeOneRoundTrip(t *testing.T) {
	f := startFixture(t, 7, testLimits)
	sender := f.addClient()
	for _, p := range f.Peers {
		p.Delay = 100 * time.Millisecond
	}
	measureDuration := func(run func()) time.Duration {
		f.RunFor(time.Second)
		startedAt := f.Now()
		run()
		return f.Now() - startedAt
	}
	f.appendEntries(sender, 3)
	_, err := f.tryList(sender)
	require.NoError(t, err)
	readDuration := measureDuration(func() {
		static.Await(f.Cluster, func(onDone func(lookup.GetResult)) { sender.Lookup.Get(f.getKey(), lookup.GetOptions{}, onDone) })
	})
	require.LessOrEqual(t, measureDuration(func() { _, _ = f.tryList(sender) }), readDuration)
	require.Less(t, measureDuration(func() { f.appendEntries(sender, 1) }), 900*time.Millisecond, "400 ms to the forwarder, and 400 ms behind it")
}

func TestFullInboxEvictsNothingAndKeepsTheCapacityOfTickets(t *testing.T) {
	f := startFixture(t, 7, record.InboxLimits{StrangerCapacity: 3, TicketCapacity: 1, WorkBits: 4})
	sender := f.addClient()
	ids := f.appendEntries(sender, 3)
	_, err := f.tryAppend(sender, nil, "too many")
	require.ErrorIs(t, err, lookup.ErrQuota)
	for _, label := range []string{"alice", "bob"} {
		ticket := record.IssueTicket(f.Parameters.ID, f.Owner, inboxName, label)
		id, err := f.tryAppend(sender, ticket, label)
		require.NoError(t, err)
		ids = append(ids, id)
		_, err = f.tryAppend(sender, ticket, "too many")
		require.ErrorIs(t, err, lookup.ErrQuota)
	}
	require.ElementsMatch(t, ids, f.listIDs())
	f.acknowledge(ids[0])
	f.appendEntries(sender, 1)
}

func TestTicketOfAnotherInboxOrOwnerIsInvalid(t *testing.T) {
	f := startFixture(t, 4, testLimits)
	for _, ticket := range []*record.Ticket{
		record.IssueTicket(f.Parameters.ID, f.Owner, "other", "alice"), record.IssueTicket(f.Parameters.ID, senderKey, inboxName, "alice"),
	} {
		_, err := f.tryAppend(f.addClient(), ticket, "")
		require.ErrorIs(t, err, record.ErrInvalid)
		require.NotErrorIs(t, err, lookup.ErrOutcomeUnknown)
	}
}

func TestMembersRefuseEntriesWithoutWorkOrOutsideTheOpenGenerations(t *testing.T) {
	for _, test := range []struct {
		workBits   uint8
		generation uint64
		isSaved    bool
	}{{0, 1, false}, {0, 2, true}, {0, 3, true}, {0, 4, false}, {20, 3, false}} {
		f := startFixture(t, 4, record.InboxLimits{StrangerCapacity: 1, WorkBits: test.workBits})
		entry := f.signEntry(senderKey, record.BuildInboxSequence(test.generation, record.StateAppended), 1)
		if test.generation == 1 {
			// A transfer has supplied it after the generation was closed.
			f.StoreRecord(entry, f.members)
		}
		err := static.Await(f.Cluster, func(onDone func(error)) {
			f.owner.Lookup.WriteInbox(f.owner.Lookup.GetCached(f.getKey()).Record, 0, []*record.Record{entry}, 0, onDone)
		})
		require.Equal(t, test.isSaved, err == nil, "%+v", test)
		require.Equal(t, test.isSaved, !errors.Is(err, record.ErrInvalid), "%+v", test)
	}
}

func TestOnlyTheSenderAppendsAndOnlyTheOwnerCarriesOrAcknowledges(t *testing.T) {
	f := startFixture(t, 4, testLimits)
	appended, carried := record.BuildInboxSequence(3, record.StateAppended), record.BuildInboxSequence(3, record.StateCarried)
	require.NoError(t, f.signEntry(senderKey, appended, 1).Verify(f.Parameters.ID))
	require.NoError(t, f.signEntry(f.Owner, carried, 1).Verify(f.Parameters.ID))
	require.Error(t, f.signEntry(f.Owner, appended, 1).Verify(f.Parameters.ID))
	require.Error(t, f.signEntry(senderKey, carried, 1).Verify(f.Parameters.ID))
	altered := *f.signEntry(f.Owner, carried, 1)
	altered.Value[len(altered.Value)-1]++
	acknowledgement := record.Record{Kind: record.KindAcknowledgement, Owner: f.Owner.ID(), Name: inboxName, Sequence: carried + 1, Value: (&record.ItemID{1})[:]}
	for signer, draft := range map[*identity.Key]record.Record{f.Owner: altered, senderKey: acknowledgement} {
		signed, err := record.Sign(draft, f.Parameters.ID, signer)
		require.NoError(t, err)
		require.Error(t, signed.Verify(f.Parameters.ID))
	}
}

func TestAcknowledgementsFreeTheirSpaceAndOtherEntriesStay(t *testing.T) {
	f := startFixture(t, 4, testLimits)
	sender := f.addClient()
	kept := f.appendEntries(sender, 2)
	for range 40 {
		f.acknowledge(f.appendEntries(sender, 10)...)
		f.RunFor(10 * time.Second)
		require.LessOrEqual(t, len(f.readRecords(f.members[0])), 80)
	}
	require.ElementsMatch(t, kept, f.listIDs())
}

func TestSenderWithAnOutdatedControlRecordAppendsOnce(t *testing.T) {
	for rotationCount := range 5 {
		f := startFixture(t, 4, testLimits)
		sender := f.addClient()
		ids := f.appendEntries(sender, 1)
		f.rotate(rotationCount)
		if rotationCount > record.OpenGenerationCount {
			// The rotations of acknowledgements take that long.
			f.RunFor(time.Duration(rotationCount-1) * 6 * time.Second)
		}
		require.ElementsMatch(t, append(ids, f.appendEntries(sender, 1)...), f.listIDs())
	}
}

// The owner may have listed the first attempt before the last rotation.
func TestAppendWhoseGenerationIsRetiredSendsNoSecondID(t *testing.T) {
	for _, rotationCount := range []int{record.OpenGenerationCount + 1, record.OpenGenerationCount + 2} {
		f := startFixture(t, 4, testLimits)
		sender := f.addClient()
		ids := f.appendEntries(sender, 1)
		f.rotate(rotationCount)
		sentKeys := map[keyspace.Key]bool{}
		options := inbox.Append{Owner: f.Owner.ID(), Name: inboxName, Sender: senderKey}
		options.OnAttempt = func(entry *record.Record) { sentKeys[entry.Key()] = true }
		err := static.Await(f.Cluster, func(onDone func(error)) { sender.Append(options, func(_ record.ItemID, err error) { onDone(err) }) })
		require.Len(t, sentKeys, 1)
		require.ErrorIs(t, err, lookup.ErrOutcomeUnknown)
		require.ElementsMatch(t, append(ids, f.appendEntries(sender, 1)...), f.listIDs())
	}
}

// runWithColluders has 21 of 64 members, the fastest, hold the records that chooseRecords returns. 21 honest ones have
// missed every write after the first entries. early are the records at that time.
func runWithColluders(t *testing.T, rotationCount int, chooseRecords func(f *fixture, colluders []*static.Peer, early []*record.Record) []*record.Record) (expected, listed []record.ItemID) {
	f := startFixture(t, 64, testLimits)
	colluders, honest := static.PickColluders(f.members)
	sender := f.addClient()
	ids := f.appendEntries(sender, 3)
	f.RunFor(time.Second)
	early := f.readRecords(honest[0])
	f.acknowledge(ids[0])
	f.rotate(rotationCount)
	expected = slices.Concat(ids[1:], f.appendEntries(sender, 2))
	f.RunFor(time.Second)
	f.replaceRecords(honest[:21], early)
	f.replaceRecords(colluders, chooseRecords(f, colluders, early))
	for _, colluder := range colluders {
		colluder.Delay = time.Millisecond
	}
	return expected, f.listIDs()
}

func TestColludersNeitherOmitNorReviveEntries(t *testing.T) {
	slowtest.Skip(t)
	for _, rotationCount := range []int{0, 1, 6} {
		expected, listed := runWithColluders(t, rotationCount, func(_ *fixture, _ []*static.Peer, early []*record.Record) []*record.Record { return early })
		require.ElementsMatch(t, expected, listed)
		expected, listed = runWithColluders(t, rotationCount, func(*fixture, []*static.Peer, []*record.Record) []*record.Record { return nil })
		require.ElementsMatch(t, expected, listed)
	}
}

func TestColludersNeitherForgeEntriesNorFloodAListing(t *testing.T) {
	slowtest.Skip(t)
	sequence := record.BuildInboxSequence(3, record.StateAppended)
	for name, inventRecords := range map[string]func(*fixture) []*record.Record{
		"forged entry": func(f *fixture) []*record.Record {
			return []*record.Record{f.signEntry(static.MakeKey(7), sequence, 1)}
		},
		"forged control record": func(f *fixture) []*record.Record {
			forged := *f.owner.Lookup.GetCached(f.getKey()).Record
			forged.Sequence += 400
			return []*record.Record{&forged}
		},
		"forged acknowledgements": func(f *fixture) (records []*record.Record) {
			for _, id := range f.listIDs() {
				records = append(records, &record.Record{Kind: record.KindAcknowledgement, Owner: f.Owner.ID(), Name: inboxName, Sequence: 1<<20 - 1, Value: id[:]})
			}
			return records
		},
		"entries without work": func(f *fixture) (records []*record.Record) {
			for nonce := range uint64(600) {
				records = append(records, f.signEntry(senderKey, sequence, nonce))
			}
			return records
		},
	} {
		expected, listed := runWithColluders(t, 0, func(f *fixture, _ []*static.Peer, early []*record.Record) []*record.Record {
			return append(inventRecords(f), early...)
		})
		require.ElementsMatch(t, expected, listed, name)
	}
}

func TestColludersThatVoteLikeHonestMembersCannotStallOrAlterTheItems(t *testing.T) {
	slowtest.Skip(t)
	endlessPage := &message.ListingPage{Items: make([]message.ListedItem, message.MaxPageItems)}
	for _, reply := range []message.Message{nil, &message.ListingPage{}, &message.RecordBatch{}, endlessPage} {
		expected, listed := runWithColluders(t, 0, func(f *fixture, colluders []*static.Peer, _ []*record.Record) []*record.Record {
			for _, colluder := range colluders {
				colluder.Intercept = func(request *rpc.Request) bool {
					isFetch := slices.Contains([]string{"listing_request", "record_batch_request"}, message.GetType(request.Message).Name)
					if isFetch && reply != nil {
						request.Reply(reply)
					}
					return isFetch
				}
			}
			return f.readRecords(f.members[52])
		})
		require.ElementsMatch(t, expected, listed)
	}
}

func TestLargeInboxIsListedInPages(t *testing.T) {
	slowtest.Skip(t)
	f := startFixture(t, 7, testLimits)
	var expected []record.ItemID
	for nonce := range uint64(2*message.MaxPageItems - 1) {
		entry := f.signEntry(senderKey, record.BuildInboxSequence(3, record.StateAppended), nonce)
		f.StoreRecord(entry, f.members)
		expected = append(expected, record.GetItemID(entry.Key()))
	}
	require.ElementsMatch(t, expected, f.listIDs())
	f.acknowledge(expected[1:]...)
	require.Equal(t, expected[:1], f.listIDs())
}

// The votes stand for a listing that overlaps a rotation: only the member with the new floor lacks the carried copy.
func TestListingCountsNoVoteFromBeforeAFloorThatItLearns(t *testing.T) {
	f := startFixture(t, 4, testLimits)
	ids := f.appendEntries(f.addClient(), 1)
	f.rotate(2)
	f.RunFor(time.Second)
	before := f.readRecords(f.members[0])
	f.rotate(1)
	f.RunFor(time.Second)
	after := f.readRecords(f.members[0])
	f.replaceRecords(f.members[:3], before)
	f.replaceRecords(f.members[3:], after[:1])
	static.KillPeers(f.members[:1])
	for _, member := range f.members[1:3] {
		member.Intercept = func(request *rpc.Request) bool {
			if _, isFetch := request.Message.(*message.ListingRequest); isFetch {
				f.replaceRecords(f.members[1:3], after)
			}
			return false
		}
	}
	require.Equal(t, ids, f.listIDs())
}

func TestListingsAndRotationsUnderConcurrentAppendsAndLoss(t *testing.T) {
	slowtest.Skip(t)
	f := startFixture(t, 16, testLimits)
	f.LossShare = 0.05
	saved, acknowledged, savedCount := map[record.ItemID]bool{}, map[record.ItemID]bool{}, 0
	for range 8 {
		sender, options := f.addClient(), inbox.Append{Owner: f.Owner.ID(), Name: inboxName, Sender: senderKey}
		var appendNext func()
		appendNext = func() {
			sender.Append(options, func(id record.ItemID, err error) {
				if err == nil && !acknowledged[id] {
					saved[id], savedCount = true, savedCount+1
				}
				sender.Env.After(200*time.Millisecond, appendNext)
			})
		}
		appendNext()
	}
	for f.Now() < 90*time.Second {
		var expected []record.ItemID
		for id := range saved {
			expected = append(expected, id)
		}
		listed := f.listIDs()
		require.Subset(t, listed, expected)
		require.False(t, slices.ContainsFunc(listed, func(id record.ItemID) bool { return acknowledged[id] }))
		listed = listed[len(listed)/4:]
		for _, id := range listed {
			acknowledged[id] = true
		}
		f.acknowledge(listed...)
		for _, id := range listed {
			delete(saved, id)
		}
	}
	floor, _ := record.SplitInboxSequence(f.owner.Lookup.GetCached(f.getKey()).Record.Sequence)
	require.Greater(t, floor, uint64(7))
	require.Greater(t, savedCount, 500)
}

func TestOneWatchFollowsTheInbox(t *testing.T) {
	f := startFixture(t, 7, testLimits)
	var states [][]record.ItemID
	f.addClient().Watch(f.Owner.ID(), inboxName, nil, func(entries []inbox.Entry, err error) {
		require.NoError(t, err)
		states = append(states, collectIDs(entries))
	})
	f.RunFor(3 * time.Second)
	ids := f.appendEntries(f.addClient(), 1)
	f.RunFor(800 * time.Millisecond)
	require.Len(t, states, 2)
	f.rotate(3)
	f.acknowledge(ids...)
	f.RunFor(2 * time.Second)
	require.Equal(t, [][]record.ItemID{nil, ids, nil}, states)

	// An entry that arrives by a transfer causes no notification.
	entry := f.signEntry(senderKey, record.BuildInboxSequence(6, record.StateAppended), 1)
	f.StoreRecord(entry, f.members)
	f.RunFor(40 * time.Second)
	require.Equal(t, []record.ItemID{record.GetItemID(entry.Key())}, states[len(states)-1])
}
