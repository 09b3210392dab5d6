package replica

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/transport"
)

// voteOnOtherOwner returns the vote on a write of draft, without work, by another owner than that of sign.
func (f *fixture) voteOnOtherOwner(draft record.Record) message.VoteStatus {
	signed, err := record.Sign(draft, [32]byte{}, identity.NewKey(identity.Seed{100}))
	require.NoError(f.t, err)
	return f.getVote(&message.Write{Records: []*record.Record{signed}}).Status
}

func TestMalformedWriteIsNeitherStoredNorForwarded(t *testing.T) {
	f := newFixture(t)
	valid := f.sign(record.Record{Name: "presence", Sequence: 1, ExpiresAt: 1})
	forged := *valid
	forged.Sequence++
	countForwardedCopies := func(r *record.Record) uint64 {
		header := message.QueryHeader{Ref: ring.Ref{Prefix: valid.Key().Prefix(20)}, Forward: 0b1110}
		f.send(&message.Write{QueryHeader: header, Records: []*record.Record{valid, r}})
		f.RunFor(100 * time.Millisecond)
		return f.voter.transport.(*transport.Endpoint).Stats().Sent["write"].Datagrams
	}
	for index, malformed := range []*record.Record{valid.Prune(), f.sign(record.Record{Name: "other range", Sequence: 1}), &forged} {
		require.Zero(t, countForwardedCopies(malformed), "record %d", index)
		recordCount, _ := f.voter.store.Usage(keyspace.Prefix{})
		require.Zero(t, recordCount, "record %d", index)
	}
	require.Zero(t, countForwardedCopies(valid), "the sender has just forged a record")
	f.RunFor(forgeryPenalty)
	require.EqualValues(t, ring.MaxGroupSize-1, countForwardedCopies(valid), "a new record goes to all other members")
}

func TestZeroSignatureOfSmallOrderOwnerGetsNoForwardedVote(t *testing.T) {
	f, unsigned := newFixture(t), &record.Record{Name: "unsigned", Sequence: 1}
	require.NoError(t, unsigned.Prepare(identity.ID{}))
	require.NoError(t, unsigned.Verify([32]byte{}))
	for _, header := range []message.QueryHeader{{Forward: message.AllOtherSlots}, {Client: clientID}} {
		replies := f.send(&message.Write{QueryHeader: header, Records: []*record.Record{unsigned}})
		f.RunFor(time.Second)
		require.Empty(t, *replies)
	}
}

func TestGrowthOfExistingKeysNeedsWork(t *testing.T) {
	f := newFixture(t)
	limits := DefaultLimits()
	limits.MaxByteCount = 100 << 10
	f.voter.SetLimits(limits)
	var lastStatus message.VoteStatus
	for sequence, valueSize := range []int{0, record.MaxValueSize} {
		for index := range 100 {
			lastStatus = f.voteOnOtherOwner(record.Record{Name: fmt.Sprint(index), Sequence: uint64(sequence + 1), Value: make([]byte, valueSize)})
		}
	}
	require.Equal(t, message.VoteNeedsWork, lastStatus)
	require.InDelta(t, freeFill, limits.ComputeFill(f.voter.store.Usage(keyspace.Prefix{})), 0.05)
}

func TestFullRangeAcceptsWritesThatAddNoBytes(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, message.VoteSaved, f.voteOnOtherOwner(record.Record{Name: "presence", Sequence: 1, Value: []byte("online")}))
	require.Equal(t, message.VoteSaved, f.voteOnOtherOwner(record.Record{Name: "empty", Sequence: 1}))
	limits := DefaultLimits()
	limits.MaxByteCount = 1
	f.voter.SetLimits(limits)
	require.Equal(t, message.VoteFull, f.voteOnOtherOwner(record.Record{Name: "presence", Sequence: 2, Value: []byte("offline")}))
	for _, draft := range []record.Record{
		{Name: "presence", Sequence: 1 << 48, ExpiresAt: record.MaxExpiresAt, Value: []byte("hidden")},
		{Name: "presence", Sequence: 1 << 49, Value: []byte("away")},
		{Name: "presence", Sequence: 1 << 50, Kind: record.KindTombstone},
		{Name: "empty", Sequence: 1 << 50, Kind: record.KindTombstone},
	} {
		require.Equal(t, message.VoteSaved, f.voteOnOtherOwner(draft), "%s at sequence %d", draft.Name, draft.Sequence)
	}
}

func TestFullRangeRefusesOnlyThePromiseOfANewName(t *testing.T) {
	f, limits := newFixture(t), DefaultLimits()
	existing, prepared := f.signValue("existing", 2), f.signValue("prepared", 1)
	f.voteOn(f.signValue("existing", 1), message.WriteTerms{})
	f.voteOn(f.buildPromise(prepared, record.RolePromise), message.WriteTerms{})
	limits.MaxRecordCount = 1
	f.voter.SetLimits(limits)
	for _, role := range []record.Role{record.RolePromise, record.RoleFence} {
		vote, _ := f.voteOn(f.buildPromise(existing, role), message.WriteTerms{})
		require.Equal(t, message.VoteSaved, vote.Status)
		vote, _ = f.voteOn(f.buildPromise(f.signValue("new", 1), role), message.WriteTerms{})
		require.Equal(t, message.VoteFull, vote.Status)
	}
	vote, _ := f.voteOn(prepared, message.WriteTerms{})
	require.NotEqual(t, message.VoteFull, vote.Status, "the promise has counted as the new key")
}

func TestVolumeOfOneOwnerDemandsNoWorkOfOthers(t *testing.T) {
	f := newFixture(t)
	limits := DefaultLimits()
	limits.FreeRate, limits.FreeBurst = recordCost, 100*recordCost
	f.voter.SetLimits(limits)
	sequence := uint64(1)
	for range 300 {
		for f.getVote(f.buildWrite(sequence)).Status == message.VoteSaved {
			sequence++
		}
		f.RunFor(time.Second)
	}
	for f.getVote(f.buildWrite(sequence)).Status == message.VoteSaved {
		sequence++
	}
	require.Equal(t, message.VoteSaved, f.voteOnOtherOwner(record.Record{Name: "presence", Sequence: 1}))
}

func TestCopiesOfAWriteGetASmallerShareWhereAQuorumIsReachable(t *testing.T) {
	f := newFixture(t)
	config, write := f.membership.Config, f.buildWrite(1)
	require.Equal(t, overload.ClassWrite, describeWrite(write, config).Class)
	write.Forward = 0b110
	require.Equal(t, overload.ClassDirectWrite, describeWrite(write, config).Class)
	for slot := config.Quorum() - 1; slot < config.Size(); slot++ {
		config.Members[slot].Address = netip.AddrPort{}
	}
	require.Equal(t, overload.ClassWrite, describeWrite(write, config).Class)
}
