package lookup_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

// A recovery from the four members that lack the newer version would make a stored older record the latest one.
func TestSupersededWriteIsNeverSent(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(7)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	older, newer := c.SignValue("pointer", 20), c.SignValue("pointer", 30)
	c.StoreRecord(newer, members[:3])
	static.KillPeers(members[5:])
	err := c.Write(writer, older)
	require.ErrorIs(t, err, lookup.ErrSuperseded)
	require.NotErrorIs(t, err, lookup.ErrOutcomeUnknown)
	require.Zero(t, static.CountHolders(members, older))
}

func TestSignedPutFailsOnlyBesideARevocation(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(7)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	var fresh []*record.Record
	for range 4 {
		fresh = append(fresh, signNext(c, writer, "profile"))
	}
	c.StoreRecord(fresh[2], members)
	require.NoError(t, writeWith(c, writer, signedPutOptions, fresh[0]))

	// The nearest members have missed the revocation, and prove only an ordinary newer version.
	c.StoreRecord(c.Sign(record.Record{Kind: record.KindRevocation, Name: "profile", Sequence: record.RevocationSequence}), members[2:])
	members[0].Delay, members[1].Delay = time.Millisecond, time.Millisecond
	for _, signed := range []*record.Record{fresh[1], fresh[3]} {
		err := writeWith(c, writer, signedPutOptions, signed)
		require.ErrorIs(t, err, lookup.ErrRevoked)
		require.NotErrorIs(t, err, lookup.ErrOutcomeUnknown)
	}
}

// The second record starts at every point of the write of the first, and both are then published again.
func TestTwoRecordsWithOneSequenceAreNeverBothSaved(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof := c.StartGroup("*", 1, members)
	devices := []*static.Peer{c.AddReader(proof), c.AddReader(proof)}
	for delay := time.Duration(0); delay < 400*time.Millisecond; delay += 5 * time.Millisecond {
		name := fmt.Sprint(delay)
		conflicts, saved := []*record.Record{c.SignValue(name, 7), c.Sign(record.Record{Name: name, Sequence: 7})}, map[int]bool{}
		for range 2 {
			for index, r := range conflicts {
				// Repair spreads whatever is sent.
				options := lookup.WriteOptions{OnAttempt: func(sent *record.Record) {
					c.After(time.Second, func() { c.StoreRecord(sent, members) })
				}}
				devices[index].Client.Write([]*record.Record{r}, options, func(err error) {
					if err == nil {
						saved[index] = true
					} else {
						require.ErrorIs(t, err, lookup.ErrSuperseded)
					}
				})
				c.RunFor(delay)
			}
			c.RunFor(5 * time.Second)
		}
		require.LessOrEqual(t, len(saved), 1, "delay %s", delay)
		require.NoError(t, c.Write(devices[0], c.SignValue(name, 8)))
	}
}

func TestConflictingVersionOfASavedRecordIsNotSentAndBlocksNoOtherRecord(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	writer := c.AddReader(c.StartGroup("*", 1, members))
	conflicts, other := []*record.Record{c.SignValue("pointer", 7), c.Sign(record.Record{Name: "pointer", Sequence: 7})}, c.SignValue("other", 1)
	slices.SortFunc(conflicts, compareVersions)
	require.NoError(t, c.Write(writer, conflicts[0]))
	require.ErrorIs(t, c.Write(writer, conflicts[1], other), lookup.ErrSuperseded)
	require.Zero(t, static.CountHolders(members, conflicts[1]))
	c.RequireRecord(c.AddReader(writer.Router.Find(other.Key())), other)
	c.RequireRecord(writer, conflicts[0])
}
