package replica

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/testseed"
	"pollen.example/pollen/internal/testnet/virtual"
)

var clientID = identity.NewKey(identity.Seed{200}).ID()

// fixture is one voter in a group of 64 whose other members never answer.
type fixture struct {
	*virtual.Network
	t          *testing.T
	voter      *Replica
	mux        rpc.Mux
	disk       *store.MemoryDisk
	membership Membership
	// source is the address of the next request.
	source netip.AddrPort
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Network: virtual.New(testseed.Get(t, 1)), t: t, membership: Membership{Config: &ring.Config{}, Writable: true}}
	for index := range 64 {
		member := ring.Member{ID: identity.NewKey(identity.Seed{byte(index)}).ID(), Address: virtual.MakeAddress(index)}
		f.membership.Config.Members = append(f.membership.Config.Members, member)
	}
	host := f.AddHost("voter", virtual.MakeAddress(0))
	f.disk = store.NewMemoryDisk(host)
	s, err := store.Open(f.disk)
	require.NoError(t, err)
	f.voter = New(host, transport.New(host, identity.NewKey(identity.Seed{}), [32]byte{}, transport.Options{}), &f.mux, [32]byte{}, s, f)
	return f
}

func (f *fixture) SelectMembership(keyspace.Key, ring.Ref) (Membership, bool) {
	return f.membership, f.membership.Config != nil
}

func (f *fixture) FindConfig(ring.Ref) *ring.Config { return f.membership.Config }

// send delivers m and returns its replies, which grow as virtual time passes.
func (f *fixture) send(m message.Message) *[]message.Message {
	replies := new([]message.Message)
	f.mux.Dispatch(&rpc.Request{
		From: clientID, Address: f.source, Message: m, Reply: func(reply message.Message) { *replies = append(*replies, reply) },
	})
	return replies
}

func (f *fixture) getVote(m message.Message) message.Vote {
	replies := f.send(m)
	require.True(f.t, len(*replies) > 0 || f.RunUntil(time.Second, func() bool { return len(*replies) > 0 }))
	voteReply, _ := message.UnpackVoteReply((*replies)[0])
	return voteReply.Vote
}

func (f *fixture) sign(draft record.Record) *record.Record {
	signed, err := record.Sign(draft, [32]byte{}, identity.NewKey(identity.Seed{99}))
	require.NoError(f.t, err)
	return signed
}

func (f *fixture) buildWrite(sequence uint64) *message.Write {
	return &message.Write{Records: []*record.Record{f.sign(record.Record{Name: "presence", Sequence: sequence})}}
}

func TestAcknowledgementFollowsSync(t *testing.T) {
	f := newFixture(t)
	f.disk.SyncDelay = time.Second
	write := f.buildWrite(1)
	first, repeated := f.send(write), f.send(write)
	f.RunFor(900 * time.Millisecond)
	require.Empty(t, *first)
	require.Empty(t, *repeated)
	f.RunFor(2 * time.Second)
	require.Equal(t, []message.Message{&message.VoteReply{Vote: message.Vote{Status: message.VoteSaved}}}, *first)
	require.Equal(t, *first, *repeated)
}

func TestOneWayWriteWaitsForALaterCommit(t *testing.T) {
	f := newFixture(t)
	f.getVote(f.buildWrite(1))
	previousSize := f.disk.Size()
	f.mux.Dispatch(&rpc.Request{From: clientID, Message: f.buildWrite(2), IsOneWay: true, Reply: func(message.Message) { t.Error("unexpected reply") }})
	f.RunFor(100 * time.Millisecond)
	require.Equal(t, previousSize, f.disk.Size())
	require.Equal(t, message.VoteSaved, f.getVote(f.buildWrite(2)).Status)
	require.Greater(t, f.disk.Size(), previousSize, "the acknowledgement of the same record needs the commit")
}

func TestJointAcknowledgementFollowsSyncAndKeepsItsKey(t *testing.T) {
	f := newFixture(t)
	f.disk.SyncDelay = time.Second
	f.membership.Writable, f.membership.Joint = false, &Joint{Continuing: 7, Keys: map[keyspace.Key]bool{}}
	write := f.buildWrite(2)
	replies, olderReplies := f.send(write), f.send(f.buildWrite(1))
	f.RunFor(900 * time.Millisecond)
	require.Empty(t, append(*replies, *olderReplies...))
	f.RunFor(2 * time.Second)
	require.Equal(t, []message.Message{&message.VoteReply{Vote: message.Vote{Status: message.VoteJointSaved, Continuing: 7}}}, *replies)
	older, _ := message.UnpackVoteReply((*olderReplies)[0])
	require.Equal(t, message.VoteJointSaved, older.Status)
	require.Equal(t, message.StandingContested, older.Standing)
	for role := range record.RoleCount {
		require.True(t, f.membership.Joint.Keys[role.DeriveKey(write.Records[0].Key())], "role %d", role)
	}
}

func TestRefusedWriteStoresNothing(t *testing.T) {
	signer := newFixture(t)
	valid := signer.sign(record.Record{Name: "valid", Sequence: 1})
	for name, test := range map[string]struct {
		prepare  func(*fixture)
		record   *record.Record
		expected message.VoteStatus
	}{
		"no membership": {func(f *fixture) { f.membership = Membership{} }, valid, message.VoteAbstain},
		"frozen":        {func(f *fixture) { f.membership.Writable = false }, valid, message.VotePaused},
		"other range":   {func(f *fixture) { f.membership.Config.Prefix = valid.Key().Prefix(20) }, signer.sign(record.Record{Name: "other", Sequence: 1}), message.VotePaused},
		"earlier era":   {func(f *fixture) { f.membership.Config.Era = 1 }, valid, message.VoteInvalid},
		"later era":     {nil, signer.sign(record.Record{Name: "other", Sequence: 1 << record.EraShift}), message.VoteInvalid},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			require.Equal(t, message.VoteSaved, f.getVote(f.buildWrite(5)).Status)
			if test.prepare != nil {
				test.prepare(f)
			}
			digest := f.voter.store.Digest(keyspace.Prefix{})
			require.Equal(t, test.expected, f.getVote(&message.Write{Records: []*record.Record{valid, test.record}}).Status)
			require.Equal(t, digest, f.voter.store.Digest(keyspace.Prefix{}))
		})
	}
}

func TestReadSendsValueOnlyIfRequestedAndNewer(t *testing.T) {
	f := newFixture(t)
	write := f.buildWrite(1)
	f.getVote(write)
	stored := write.Records[0]
	voteReply := message.VoteReply{Vote: message.Vote{Status: message.VoteVersion, Version: stored.Version()}}
	require.Equal(t, []message.Message{&voteReply}, *f.send(&message.Read{Key: stored.Key()}))
	require.Equal(t, []message.Message{&voteReply}, *f.send(&message.Read{Key: stored.Key(), NeedsValue: true, Known: stored.Version()}))
	require.Equal(t, []message.Message{message.PackVoteReply(voteReply, stored)}, *f.send(&message.Read{Key: stored.Key(), NeedsValue: true}))
}

func TestWorkRisesWithWriteRateAndDecays(t *testing.T) {
	f := newFixture(t)
	limits := DefaultLimits()
	limits.FreeRate, limits.FreeBurst = 100/ownerShare, 10*recordCost/ownerShare
	f.voter.SetLimits(limits)
	var demands []uint8
	for sequence := range uint64(15) {
		write := f.buildWrite(sequence + 1)
		vote := f.getVote(write)
		demands = append(demands, vote.WorkBits)
		if vote.Status == message.VoteSaved {
			continue
		}
		challenge := message.DeriveWorkChallenge(vote.Ref, write.Digest())
		for message.CountWorkBits(challenge, write.Work) < vote.WorkBits {
			write.Work++
		}
		f.membership.Config.Epoch++
		require.Equal(t, message.VoteNeedsWork, f.getVote(write).Status, "work is bound to the configuration")
		f.membership.Config.Epoch--
		require.Equal(t, message.VoteSaved, f.getVote(write).Status)
	}
	require.Equal(t, []uint8{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 11, 12, 14, 15}, demands)
	f.RunFor(time.Minute)
	require.Equal(t, message.VoteSaved, f.getVote(f.buildWrite(99)).Status)
}

func TestForwardingIsLimitedPerSource(t *testing.T) {
	f := newFixture(t)
	write := f.buildWrite(1)
	f.getVote(write)
	isRefused := func(forward ring.Slots) bool {
		write.Forward = forward
		return slices.ContainsFunc(*f.send(write), func(reply message.Message) bool {
			_, isBusy := reply.(*message.Busy)
			return isBusy
		})
	}
	others := f.membership.Config.AllSlots().Without(0)
	acceptedCount := 0
	for acceptedCount < 100 && !isRefused(others) {
		acceptedCount++
	}
	require.Equal(t, maxSourceBytes/(63*estimateCopySize(write)), acceptedCount)
	f.source = virtual.MakeAddress(100)
	require.False(t, isRefused(others))
	f.RunFor(3 * writeForwardTimeout)
	require.Equal(t, forwardingLoad{bySource: map[netip.Prefix]int{}}, f.voter.forwarder.load)

	f.membership.Config.Members = f.membership.Config.Members[:4]
	require.False(t, isRefused(others))
	require.Equal(t, 3*estimateCopySize(write), f.voter.forwarder.load.total, "slots beyond the configuration are ignored")
}
