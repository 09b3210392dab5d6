package inbox_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/inbox"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// holdControl runs start, and keeps the first new control record with limits from the members until release.
func (f *fixture) holdControl(limits record.InboxLimits, start func()) (held *record.Record, release func()) {
	current, _ := f.members[0].Store.Lookup(f.getKey())
	isReleased := false
	for _, member := range f.members {
		previous := member.Intercept
		member.Intercept = func(request *rpc.Request) bool {
			if write, isWrite := request.Message.(*message.Write); isWrite && !isReleased {
				first := write.Records[0]
				if held == nil && first.Kind == record.KindInbox && first.Sequence > current.Version.Sequence && first.DecodeInboxControl().InboxLimits == limits {
					held = first
				}
				if held != nil && first.Version() == held.Version() {
					return true
				}
			}
			return previous != nil && previous(request)
		}
	}
	start()
	require.True(f.T, f.RunUntil(time.Minute, func() bool { return held != nil }))
	return held, func() { isReleased = true }
}

func (f *fixture) readLimits() record.InboxLimits {
	return f.Get(f.AddReader(f.proof), f.getKey()).Record.DecodeInboxControl().InboxLimits
}

func buildUnknownIDs(count byte) (ids []record.ItemID) {
	for index := range count {
		ids = append(ids, record.ItemID{1, index})
	}
	return ids
}

func TestFailedCreateReplacesNoLaterOne(t *testing.T) {
	for trial := range uint16(24) {
		f := startFixture(t, 4, testLimits)
		closed, expected := record.InboxLimits{TicketCapacity: trial}, testLimits
		switch trial % 3 {
		case 0:
			f.replaceRecords(f.members, nil)
			f.owner = f.addClient()
		case 1:
			expected.StrangerCapacity++
		}
		var err error
		delayed, release := f.holdControl(closed, func() {
			f.addClient().Create(f.Owner, inboxName, closed, lookup.WriteOptions{}, func(result error) { err = result })
		})
		f.RunFor(time.Minute)
		require.ErrorIs(t, err, lookup.ErrOutcomeUnknown)
		release()
		require.NoError(t, f.create(expected))
		f.StoreRecord(delayed, f.members)
		require.Equal(t, expected, f.readLimits(), "trial %d", trial)
	}
}

// The rotation starts from a control record that the change then replaces within its floor.
func TestRotationOfAReplacedControlRecordDoesNotUndoNewLimits(t *testing.T) {
	f := startFixture(t, 4, testLimits)
	expected, hasEnded := testLimits, false
	expected.TicketCapacity++
	f.RunFor(time.Minute)
	_, release := f.holdControl(expected, func() {
		f.owner.Create(f.Owner, inboxName, expected, lookup.WriteOptions{Timeout: time.Minute}, func(err error) {
			require.NoError(t, err)
			hasEnded = true
		})
	})
	rotate := func(onDone func(error)) {
		f.addClient().Acknowledge(f.Owner, inboxName, buildUnknownIDs(40), lookup.WriteOptions{}, onDone)
	}
	require.NoError(t, static.Await(f.Cluster, rotate))
	f.RunFor(7 * time.Second)
	delayed, _ := f.holdControl(testLimits, func() { rotate(func(error) {}) })
	release()
	require.True(t, f.RunUntil(time.Minute, func() bool { return hasEnded }))
	f.StoreRecord(delayed, f.members)
	require.Equal(t, expected, f.readLimits())
}

func TestRepeatedCreateRotatesNothing(t *testing.T) {
	f := startFixture(t, 4, testLimits)
	require.NoError(t, f.create(testLimits))
	require.EqualValues(t, 1, f.getFloor())
	for range 2 {
		require.NoError(t, f.create(inbox.DefaultLimits))
		require.EqualValues(t, 2, f.getFloor())
	}
}

func TestOverlappingCreatesEndAndOneSucceeds(t *testing.T) {
	f := startFixture(t, 7, testLimits)
	pendingCount := 0
	var saved []record.InboxLimits
	for capacity := range uint16(3) {
		pendingCount++
		limits := record.InboxLimits{StrangerCapacity: capacity}
		f.addClient().Create(f.Owner, inboxName, limits, lookup.WriteOptions{}, func(err error) {
			pendingCount--
			if err == nil {
				saved = append(saved, limits)
			} else {
				require.ErrorIs(t, err, lookup.ErrOutcomeUnknown)
			}
		})
	}
	require.True(t, f.RunUntil(5*time.Second, func() bool { return pendingCount == 0 }))
	require.Contains(t, saved, f.readLimits())
}

// The later call restores the first limits, and rotations may drop its announcement.
func TestSlowCreateDoesNotUndoALaterOne(t *testing.T) {
	for rotationCount := range 3 {
		f := startFixture(t, 4, testLimits)
		var err error
		slow := f.AddReader(f.proof)
		sent, release := f.holdControl(inbox.DefaultLimits, func() {
			client := &inbox.Client{Env: slow, Lookup: slow.Client, NetworkID: f.Parameters.ID}
			client.Create(f.Owner, inboxName, inbox.DefaultLimits, lookup.WriteOptions{Timeout: time.Minute}, func(result error) { err = result })
		})
		f.StoreRecord(sent, f.members)
		slow.Delay = 5 * time.Second
		release()
		require.NoError(t, f.create(testLimits))
		f.rotate(rotationCount)
		expected := f.readLimits()
		slow.Delay = 0
		f.RunFor(time.Minute)
		require.Equal(t, expected, f.readLimits())
		require.ErrorIs(t, err, lookup.ErrOutcomeUnknown)
	}
}

func TestCreateThatFailsAfterItsWriteHasAnUnknownOutcome(t *testing.T) {
	f := startFixture(t, 4, testLimits)
	var err error
	f.holdControl(inbox.DefaultLimits, func() {
		f.owner.Create(f.Owner, inboxName, inbox.DefaultLimits, lookup.WriteOptions{}, func(result error) { err = result })
	})
	for _, member := range f.members {
		member.Intercept = func(request *rpc.Request) bool {
			_, isWrite := request.Message.(*message.Write)
			return !isWrite
		}
	}
	f.RunFor(time.Minute)
	for _, member := range f.members {
		member.Intercept = nil
	}
	require.Equal(t, inbox.DefaultLimits, f.readLimits())
	require.ErrorIs(t, err, lookup.ErrOutcomeUnknown)
}

func TestAppendsDuringALoweringOfTheCapacityStayListed(t *testing.T) {
	slowtest.Skip(t)
	f := startFixture(t, 4, record.InboxLimits{StrangerCapacity: 1024})
	lowered, hasEnded := record.InboxLimits{StrangerCapacity: 8}, false
	_, release := f.holdControl(lowered, func() {
		f.owner.Create(f.Owner, inboxName, lowered, lookup.WriteOptions{Timeout: time.Minute}, func(err error) {
			require.NoError(t, err)
			hasEnded = true
		})
	})
	ids := f.storeEntries(f.members, f.signEntries(nil, 3, 0, 600))
	release()
	require.True(t, f.RunUntil(time.Minute, func() bool { return hasEnded }))
	require.NoError(t, f.discardOverflow())
	require.ElementsMatch(t, ids, f.listIDs())
	_, err := f.tryAppend(f.addClient(), nil, "too many")
	require.ErrorIs(t, err, lookup.ErrQuota)

	f.rotate(1)
	require.ElementsMatch(t, ids, f.listIDs())
}

func TestHigherCapacityCompletesTheListingOfAnOverfullInbox(t *testing.T) {
	slowtest.Skip(t)
	f := startFixture(t, 4, testLimits)
	ids := f.storeEntries(f.members, f.signEntries(nil, 3, 0, 600))
	require.NoError(t, f.create(record.InboxLimits{StrangerCapacity: 1024}))
	require.ElementsMatch(t, ids, f.listIDs())
}

func (f *fixture) discardOverflow() error {
	return static.Await(f.Cluster, func(onDone func(error)) { f.owner.DiscardOverflow(f.Owner, inboxName, lookup.WriteOptions{}, onDone) })
}

// Only colluders can supply such entries, by transfers.
func TestEntriesOfADistantGenerationUseNoCapacityAndHideNoEntry(t *testing.T) {
	slowtest.Skip(t)
	f := startFixture(t, 4, testLimits)
	ids := f.appendEntries(f.addClient(), 2)
	f.storeEntries(f.members, f.signEntries(nil, 1<<20, 0, 600))
	require.NoError(t, f.discardOverflow())
	require.ElementsMatch(t, append(ids, f.appendEntries(f.addClient(), 1)...), f.listIDs())
}
