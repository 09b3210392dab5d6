package lookup

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// A recovery from the four members that lack the newer version would make the refused record the latest one.
func TestSupersededWriteHasAKnownOutcomeOnlyIfAQuorumHoldsTheNewerVersion(t *testing.T) {
	for _, acceptsNewer := range []bool{false, true} {
		c := newCluster(t)
		members := c.addMembers(7)
		writer := c.addReader(c.startGroup("*", 1, members))
		older, newer := c.signValue("pointer", 20), c.signValue("pointer", 30)
		c.storeRecord(newer, members[:3])
		killPeers(members[5:])
		for _, p := range members[3:] {
			p.intercept = func(request *rpc.Request) bool {
				write, isWrite := request.Message.(*message.Write)
				return isWrite && !acceptsNewer && write.Records[0].Sequence == newer.Sequence
			}
		}
		err := c.write(writer, older)
		require.ErrorIs(t, err, ErrSuperseded)
		require.Equal(t, countHolders(members, newer) < 5, errors.Is(err, ErrOutcomeUnknown))
		require.Equal(t, !acceptsNewer, errors.Is(err, ErrOutcomeUnknown))
	}
}

func TestReservedWriteFailsOnlyBesideARevocation(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(7)
	writer := c.addReader(c.startGroup("*", 1, members))
	writeReserved := func(sequence uint64) error {
		return await(c, func(onDone func(error)) {
			writer.client.Write([]*record.Record{c.signValue("profile", sequence)}, WriteOptions{IsReserved: true}, onDone)
		})
	}
	c.storeRecord(c.signValue("profile", 30), members)
	require.NoError(t, writeReserved(20))

	// The nearest members have missed the revocation, and prove only an ordinary newer version.
	c.storeRecord(c.sign(record.Record{Kind: record.KindRevocation, Name: "profile", Sequence: record.RevocationSequence}), members[2:])
	members[0].delay, members[1].delay = time.Millisecond, time.Millisecond
	for _, sequence := range []uint64{21, 40} {
		err := writeReserved(sequence)
		require.ErrorIs(t, err, ErrRevoked)
		require.NotErrorIs(t, err, ErrOutcomeUnknown)
	}
}

// saveAndReplaceRival saves one of two records with the same sequence, and returns the other, which repair has
// then spread because of its higher hash.
func (c *cluster) saveAndReplaceRival(writer *testPeer, members []*testPeer) *record.Record {
	rivals := []*record.Record{c.signValue("pointer", 7), c.sign(record.Record{Name: "pointer", Sequence: 7})}
	slices.SortFunc(rivals, compareVersions)
	require.NoError(c.t, c.write(writer, rivals[0]))
	c.storeRecord(rivals[1], members)
	return rivals[1]
}

func TestRivalOfASavedRecordIsNotReportedAsSaved(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	writer := c.addReader(c.startGroup("*", 1, members))
	rival, other := c.saveAndReplaceRival(writer, members), c.signValue("other", 1)
	err := c.write(writer, rival, other)
	require.ErrorIs(t, err, ErrSuperseded)
	require.ErrorIs(t, err, ErrOutcomeUnknown)
	c.requireRecord(c.addReader(writer.router.Find(other.Key())), other)
	require.NoError(t, c.write(writer, c.signValue("pointer", 8)))
}

// Members learn of a tie only in a repair session after they have copied its winner, and those of 770dcd6 never do.
func TestRivalOfASavedRecordIsNotReportedAsSavedByMembersThatHaveJustCopiedIt(t *testing.T) {
	c := newCluster(t)
	members, successors := c.addMembers(4), c.addMembers(4)
	rival := c.saveAndReplaceRival(c.addReader(c.startGroup("*", 1, members)), members)
	c.storeRecord(rival, successors)
	err := c.write(c.addReader(c.startGroup("*", 2, successors)), rival)
	knownbug.ExpectFailure(t, "two records with one sequence were saved", func(t require.TestingT) {
		require.Error(t, err, "two records with one sequence were saved")
	})
}
