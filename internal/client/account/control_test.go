package account_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/account"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/wire"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
)

var (
	tablet    = static.MakeKey(1 << 44)
	addTablet = account.Change{Added: []identity.ID{tablet.ID()}}
)

// interruptChange runs change until a quorum has its fence, and returns its control record, which no member has received.
func (f *fixture) interruptChange(change account.Change) (unsent *record.Record) {
	f.dropWrites(func(r *record.Record) bool { return r.Role == record.RoleRecord })
	change.Root, change.OnAttempt = f.Owner, func(r *record.Record) { unsent = r }
	cancel := f.addAccountClient().Apply(change, func([]identity.ID, error) {})
	require.True(f.T, f.RunUntil(time.Minute, func() bool { return unsent != nil }))
	cancel()
	f.RunFor(time.Second)
	f.dropWrites(func(*record.Record) bool { return false })
	return unsent
}

// dropWrites makes the members ignore each write whose first record satisfies isDropped.
func (f *fixture) dropWrites(isDropped func(*record.Record) bool) {
	for _, member := range f.members {
		member.Intercept = func(request *rpc.Request) bool {
			write, isWrite := request.Message.(*message.Write)
			return isWrite && isDropped(write.Records[0])
		}
	}
}

// addReaderOfUnsaved returns a client that has read control, which the members have lost since.
func (f *fixture) addReaderOfUnsaved(control *record.Record) *static.Peer {
	reader := f.AddReader(f.proof)
	previous := f.get("").Record
	f.StoreRecord(control, f.members)
	require.Equal(f.T, control.Version(), f.Get(reader, control.Key()).Record.Version())
	for _, member := range f.members {
		member.Store.Discard(control.Key())
	}
	f.StoreRecord(previous, f.members)
	return reader
}

func TestDeviceSavesTheControlRecordThatItSignsUnder(t *testing.T) {
	f := startFixture(t, 4)
	client := f.addReaderOfUnsaved(f.interruptChange(addTablet))
	saved, err := f.put(client, tablet, "profile", "tablet")
	require.NoError(t, err)
	_, err = f.put(client, tablet, "notes", "tablet")
	require.NoError(t, err)
	f.requirePut(laptop, "notes", "laptop")
	f.apply(addTablet)
	require.Equal(t, lookup.GetResult{Record: saved}, f.get("profile"))
}

func TestDeviceDoesNotSignUnderAnAdditionThatAnotherChangeOmits(t *testing.T) {
	f := startFixture(t, 4)
	client := f.addReaderOfUnsaved(f.interruptChange(addTablet))
	revocation := f.interruptChange(account.Change{Revoked: []identity.ID{laptop.ID()}})
	_, err := f.put(client, tablet, "profile", "tablet")
	require.ErrorIs(t, err, lookup.ErrUnavailable)
	require.NotErrorIs(t, err, lookup.ErrOutcomeUnknown)
	kept := f.requirePut(phone, "notes", "phone")

	f.StoreRecord(revocation, f.members)
	f.apply(addTablet)
	require.Equal(t, lookup.GetResult{}, f.get("profile"))
	require.Equal(t, lookup.GetResult{Record: kept}, f.get("notes"))
	_, err = f.put(client, tablet, "profile", "tablet")
	require.NoError(t, err)
}

func TestInterruptedChangesBlockNoDeviceWhoseAdditionSucceeded(t *testing.T) {
	f := startFixture(t, 4)
	f.interruptChange(addTablet)
	f.requirePut(laptop, "profile", "after one fence")
	f.StoreRecord(f.interruptChange(addTablet), f.members)
	f.interruptChange(addTablet)
	f.requirePut(phone, "profile", "under an unsaved control record")
}

func TestControlRecordWithoutAppendedFieldsCertifiesItsDevices(t *testing.T) {
	f := startFixture(t, 4)
	draft := *f.get("").Record
	value := draft.DecodeAccountControl()
	draft.Value = wire.Encode(wire.Func(func(c *wire.Codec) {
		wire.Uint(c, &value.MinGeneration)
		wire.Slice(c, &value.Devices, record.MaxDevices)
	}))
	for _, member := range f.members {
		member.Store.DeleteOutside(nil)
	}
	f.StoreRecord(f.Sign(draft), f.members)
	saved := f.requirePut(laptop, "profile", "laptop")
	f.interruptChange(addTablet)
	f.requirePut(phone, "notes", "phone")
	f.apply(addTablet)
	require.Equal(t, lookup.GetResult{Record: saved}, f.get("profile"))
}

func TestMembersRefuseADeviceThatTheControlRecordOfItsGenerationOmits(t *testing.T) {
	f := startFixture(t, 4)
	template, before := *f.requirePut(laptop, "profile", ""), f.get("").Record
	f.revokeLaptop()
	saved := f.requirePut(phone, "profile", "phone")
	rival, err := record.SignAccountControl(f.Parameters.ID, f.Owner, f.get("").Record.Sequence, before.DecodeAccountControl())
	require.NoError(t, err)
	template.Certificate.Signature, template.Sequence = rival.DecodeAccountControl().Devices[0].Signature, saved.Sequence
	require.ErrorIs(t, f.Write(f.AddReader(f.proof), f.signLast(&template, "profile")), record.ErrInvalid)
	require.Equal(t, lookup.GetResult{Record: saved}, f.get("profile"))
}

// The rival stands for a change that has chosen its sequence before the fence of the first arrived.
func TestOverlappingChangesSendNoTwoControlRecordsOfOneGeneration(t *testing.T) {
	f := startFixture(t, 4)
	first := f.interruptChange(addTablet)
	for minGeneration := range uint64(16) {
		rival, err := record.SignAccountControl(f.Parameters.ID, f.Owner, first.Sequence, record.AccountControl{MinGeneration: minGeneration})
		require.NoError(t, err)
		options := lookup.WriteOptions{Condition: func(lookup.GetResult) error { return nil }}
		err = static.Await(f.Cluster, func(onDone func(error)) { f.AddReader(f.proof).Client.Write([]*record.Record{rival}, options, onDone) })
		require.ErrorIs(t, err, lookup.ErrSuperseded)
		require.NotErrorIs(t, err, lookup.ErrOutcomeUnknown)
	}
}

// StoreRecord stands for the transfers of colluders, by which the fence of the revocation replaces that of the addition.
func TestTransferredFenceGivesARevocationNoGenerationOfAnInterruptedChange(t *testing.T) {
	f := startFixture(t, 4)
	template, hasEnded := *f.requirePut(laptop, "profile", ""), false
	var fence *record.Record
	f.dropWrites(func(r *record.Record) bool {
		fence = r
		return true
	})
	f.addAccountClient().Apply(account.Change{Root: f.Owner, Revoked: []identity.ID{laptop.ID()}}, func(_ []identity.ID, err error) {
		require.NoError(t, err)
		hasEnded = true
	})
	require.True(t, f.RunUntil(time.Minute, func() bool { return fence != nil }))
	revocationFence, value := fence, f.get("").Record.DecodeAccountControl()
	value.IsSaved = false
	var rival *record.Record
	for ; rival == nil || rival.Version().Compare(revocationFence.Version()) > 0; value.FirstUnsavedGeneration++ {
		var err error
		rival, err = record.SignAccountControl(f.Parameters.ID, f.Owner, revocationFence.Sequence, value)
		require.NoError(t, err)
	}
	f.dropWrites(func(r *record.Record) bool { return r.Role == record.RoleRecord || r.Version() != rival.Version() })
	isSent := false
	options := lookup.WriteOptions{Condition: func(lookup.GetResult) error { return nil }, OnAttempt: func(*record.Record) { isSent = true }}
	cancel := f.AddReader(f.proof).Client.Write([]*record.Record{rival}, options, func(error) {})
	require.True(t, f.RunUntil(time.Minute, func() bool { return isSent }))
	cancel()
	f.StoreRecord(revocationFence, f.members)
	f.dropWrites(func(r *record.Record) bool { return r.Version() == rival.Version() })
	require.True(t, f.RunUntil(time.Minute, func() bool { return hasEnded }))

	template.Certificate.Signature = rival.DecodeAccountControl().Devices[0].Signature
	template.Sequence = record.GetControlGeneration(rival.Sequence) << record.GenerationShift
	f.StoreRecord(f.signLast(&template, "profile"), f.members)
	require.Equal(t, f.requirePut(phone, "profile", "phone"), f.get("profile").Record)
	require.Greater(t, f.get("").Record.Sequence, rival.Sequence)
}

func TestRetryOfAChangeUndoesNoLaterOne(t *testing.T) {
	addLaptop, revokeLaptop := account.Change{Added: []identity.ID{laptop.ID()}}, account.Change{Revoked: []identity.ID{laptop.ID()}}
	for _, changes := range [][2]account.Change{{addTablet, {Revoked: addTablet.Added}}, {revokeLaptop, addLaptop}} {
		f := startFixture(t, 4)
		first, slowClient := changes[0], f.addAccountClient()
		var sent *record.Record
		var result error
		first.Root, first.Timeout, first.OnAttempt = f.Owner, time.Minute, func(r *record.Record) { sent = r }
		f.dropWrites(func(r *record.Record) bool { return r.Role == record.RoleRecord && r.Sequence == sent.Sequence })
		slowClient.Apply(first, func(_ []identity.ID, err error) { result = err })
		require.True(t, f.RunUntil(time.Minute, func() bool { return sent != nil }))
		f.StoreRecord(sent, f.members)
		f.apply(changes[1])
		expected := f.get("").Record
		f.dropWrites(func(*record.Record) bool { return false })
		f.RunFor(time.Minute)
		require.Equal(t, expected.Version(), f.get("").Record.Version())
		require.ErrorIs(t, result, lookup.ErrOutcomeUnknown)
	}
}

// answerControlReads makes the members answer the reads of the control record with answer.
func (f *fixture) answerControlReads(answer func(*rpc.Request, *message.Read)) {
	for _, member := range f.members {
		member.Intercept = func(request *rpc.Request) bool {
			read, isRead := request.Message.(*message.Read)
			if isRead && record.IsControlKey(read.Key) {
				answer(request, read)
			}
			return isRead && record.IsControlKey(read.Key)
		}
	}
}

func (f *fixture) getWithHint(p *static.Peer, name string) lookup.GetResult {
	return static.Await(f.Cluster, func(onDone func(lookup.GetResult)) {
		p.Client.Get(record.DeriveKey(f.id, name), lookup.GetOptions{IsInAccount: true}, onDone)
	})
}

// The votes on the control record precede the deletion, and those on the name follow it.
func TestDroppedNameConfirmsNoCachedRecord(t *testing.T) {
	f := startFixture(t, 4)
	reader, control := f.AddReader(f.proof), f.get("").Record
	old := f.requirePut(phone, "profile", "old")
	require.Equal(t, old, f.getWithHint(reader, "profile").Record)
	f.requirePut(phone, "profile", "new")
	deletion, err := record.SignAccountControl(f.Parameters.ID, f.Owner, record.RevocationSequence, record.AccountControl{})
	require.NoError(t, err)
	f.StoreRecord(deletion, f.members)
	f.answerControlReads(func(request *rpc.Request, read *message.Read) {
		vote := message.Vote{Status: message.VoteVersion, Ref: read.Ref, Version: control.Version()}
		request.Reply(message.PackVoteReply(message.VoteReply{Vote: vote}, control))
	})
	for _, p := range []*static.Peer{reader, f.AddReader(f.proof)} {
		require.ErrorIs(t, f.getWithHint(p, "profile").Err, lookup.ErrAccountDeleted)
	}
	require.ErrorIs(t, f.get("profile").Err, lookup.ErrAccountDeleted)
}

func TestAbsentNameIsUnavailableWithoutItsControlRecord(t *testing.T) {
	f := startFixture(t, 4)
	f.answerControlReads(func(*rpc.Request, *message.Read) {})
	require.ErrorIs(t, f.getWithHint(f.AddReader(f.proof), "profile").Err, lookup.ErrUnavailable)
}

// fillGeneration stores count names of the laptop in the current generation, starting at firstIndex.
func (f *fixture) fillGeneration(firstIndex, count int) {
	template := f.requirePut(laptop, fmt.Sprint(firstIndex), "")
	for index := 1; index < count; index++ {
		f.StoreRecord(f.signLast(template, fmt.Sprint(firstIndex+index)), f.members)
	}
	f.RunFor(time.Second)
}

func TestChangeRenewsTheAllowanceOfADeviceThatOnlyWrites(t *testing.T) {
	f := startFixture(t, 4)
	f.fillGeneration(0, record.MaxAccountNames)
	client := f.AddReader(f.proof)
	_, err := f.put(client, phone, "new", "")
	require.ErrorIs(t, err, lookup.ErrQuota)
	f.apply(addTablet)
	_, err = f.put(client, phone, "new", "")
	require.NoError(t, err)
}

func TestRewrittenNamesUseNoAllowance(t *testing.T) {
	slowtest.Skip(t)
	f := startFixture(t, 4)
	f.fillGeneration(0, record.MaxAccountNames)
	f.apply(addTablet)
	f.fillGeneration(0, record.MaxAccountNames)
	f.fillGeneration(record.MaxAccountNames, record.MaxAccountNames-1)
	f.requirePut(phone, "last", "")
	_, err := f.put(f.AddReader(f.proof), phone, "too many", "")
	require.ErrorIs(t, err, lookup.ErrQuota)
}

func TestReadAfterAListingIsNoOlderThanItsTombstone(t *testing.T) {
	f := startFixture(t, 4)
	reader, old := f.addAccountClient(), f.requirePut(phone, "profile", "old")
	draft := *old
	draft.Kind, draft.Value, draft.Sequence = record.KindTombstone, nil, old.Sequence+1
	unsaved, err := record.Sign(draft, f.Parameters.ID, phone)
	require.NoError(t, err)
	f.StoreRecord(unsaved, f.members)
	require.Empty(t, static.Await(f.Cluster, func(onDone func([]account.Name)) {
		reader.ListNames(f.id, 0, func(names []account.Name, _ error) { onDone(names) })
	}))
	for _, member := range f.members {
		member.Store.Discard(old.Key())
	}
	f.StoreRecord(old, f.members)
	found := static.Await(f.Cluster, func(onDone func(lookup.GetResult)) { reader.Lookup.Get(old.Key(), lookup.GetOptions{}, onDone) })
	require.Equal(t, lookup.OutcomeDeleted, found.Classify())
}
