package lookup_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// A recovery from the four members that lack the newer version would make the refused record the latest one.
func TestSupersededWriteHasAKnownOutcomeOnlyIfAQuorumHoldsTheNewerVersion(t *testing.T) {
	for _, acceptsNewer := range []bool{false, true} {
		c := static.New(t)
		members := c.AddMembers(7)
		writer := c.AddReader(c.StartGroup("*", 1, members))
		older, newer := c.SignValue("pointer", 20), c.SignValue("pointer", 30)
		c.StoreRecord(newer, members[:3])
		static.KillPeers(members[5:])
		for _, p := range members[3:] {
			p.Intercept = func(request *rpc.Request) bool {
				write, isWrite := request.Message.(*message.Write)
				return isWrite && !acceptsNewer && write.Records[0].Sequence == newer.Sequence
			}
		}
		err := c.Write(writer, older)
		require.ErrorIs(t, err, lookup.ErrSuperseded)
		require.Equal(t, static.CountHolders(members, newer) < 5, errors.Is(err, lookup.ErrOutcomeUnknown))
		require.Equal(t, !acceptsNewer, errors.Is(err, lookup.ErrOutcomeUnknown))
	}
}

func TestReservedWriteFailsOnlyBesideARevocation(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(7)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	writeReserved := func(sequence uint64) error {
		return static.Await(c, func(onDone func(error)) {
			writer.Client.Write([]*record.Record{c.SignValue("profile", sequence)}, lookup.WriteOptions{IsReserved: true}, onDone)
		})
	}
	c.StoreRecord(c.SignValue("profile", 30), members)
	require.NoError(t, writeReserved(20))

	// The nearest members have missed the revocation, and prove only an ordinary newer version.
	c.StoreRecord(c.Sign(record.Record{Kind: record.KindRevocation, Name: "profile", Sequence: record.RevocationSequence}), members[2:])
	members[0].Delay, members[1].Delay = time.Millisecond, time.Millisecond
	for _, sequence := range []uint64{21, 40} {
		err := writeReserved(sequence)
		require.ErrorIs(t, err, lookup.ErrRevoked)
		require.NotErrorIs(t, err, lookup.ErrOutcomeUnknown)
	}
}

// saveAndReplaceRival saves one of two records with the same sequence, and returns the other, which repair has
// then spread because of its higher hash.
func saveAndReplaceRival(c *static.Cluster, writer *static.Peer, members []*static.Peer) *record.Record {
	rivals := []*record.Record{c.SignValue("pointer", 7), c.Sign(record.Record{Name: "pointer", Sequence: 7})}
	slices.SortFunc(rivals, compareVersions)
	require.NoError(c.T, c.Write(writer, rivals[0]))
	c.StoreRecord(rivals[1], members)
	return rivals[1]
}

func TestRivalOfASavedRecordIsNotReportedAsSaved(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	rival, other := saveAndReplaceRival(c, writer, members), c.SignValue("other", 1)
	err := c.Write(writer, rival, other)
	require.ErrorIs(t, err, lookup.ErrSuperseded)
	require.ErrorIs(t, err, lookup.ErrOutcomeUnknown)
	c.RequireRecord(c.AddReader(writer.Router.Find(other.Key())), other)
	require.NoError(t, c.Write(writer, c.SignValue("pointer", 8)))
}

// Members learn of a tie only in a repair session after they have copied its winner, and those of 770dcd6 never do.
func TestRivalOfASavedRecordIsNotReportedAsSavedByMembersThatHaveJustCopiedIt(t *testing.T) {
	c := static.New(t)
	members, successors := c.AddMembers(4), c.AddMembers(4)
	rival := saveAndReplaceRival(c, c.AddReader(c.StartGroup("*", 1, members)), members)
	c.StoreRecord(rival, successors)
	err := c.Write(c.AddReader(c.StartGroup("*", 2, successors)), rival)
	knownbug.ExpectFailure(t, "two records with one sequence were saved", func(t require.TestingT) {
		require.Error(t, err, "two records with one sequence were saved")
	})
}
