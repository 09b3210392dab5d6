package lookup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

func TestRevocationOutranksTheLastSequenceOfAnyEra(t *testing.T) {
	for _, era := range []uint16{0, 3} {
		c := static.New(t)
		proof := c.StartGroup("*", 1, c.AddMembers(7), func(config *ring.Config) { config.Era = era })
		owner, attacker := c.AddReader(proof), c.AddReader(proof)
		stolen := c.SignValue("presence", uint64(era+1)<<record.EraShift-1)
		require.NoError(t, c.Write(attacker, stolen))
		require.ErrorIs(t, runPut(c, owner, record.Record{Name: "presence"}, lookup.WriteOptions{}).err, lookup.ErrSuperseded)

		draft := record.Record{Kind: record.KindRevocation, Name: "presence"}
		revocation := c.Put(owner, draft)
		require.ErrorIs(t, runPut(c, attacker, record.Record{Name: "presence"}, lookup.WriteOptions{}).err, lookup.ErrRevoked)
		err := c.Write(attacker, stolen)
		require.ErrorIs(t, err, lookup.ErrRevoked)
		require.NotErrorIs(t, err, lookup.ErrOutcomeUnknown)
		require.Equal(t, revocation, c.Put(attacker, draft))
		c.RequireRecord(c.AddReader(proof), revocation)
	}
}

func TestRevocationSurvivesANewEra(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(7)
	proof := c.StartGroup("*", 2, members, func(config *ring.Config) { config.Era = 1 })
	revocation := c.Sign(record.Record{Kind: record.KindRevocation, Name: "presence", Sequence: record.RevocationSequence})
	c.StoreRecord(revocation, members)
	require.Equal(t, lookup.OutcomeDeleted, c.Get(c.AddReader(proof), revocation.Key()).Classify())
	require.ErrorIs(t, runPut(c, c.AddReader(proof), record.Record{Name: "presence"}, lookup.WriteOptions{}).err, lookup.ErrRevoked)
}

func TestBlobExpiresOnlyAtTheAddressWithItsExpiry(t *testing.T) {
	for _, era := range []uint16{0, 3} {
		c := static.New(t)
		proof := c.StartGroup("*", 1, c.AddMembers(7), func(config *ring.Config) { config.Era = era })
		writer, reader := c.AddReader(proof), c.AddReader(proof)
		draft := record.Record{Kind: record.KindBlob, Value: []byte("manifest")}
		permanent := c.Put(writer, draft)
		draft.ExpiresAt = uint64(writer.WallTime().Add(time.Minute).Unix())
		expiring := c.Put(writer, draft)
		require.Equal(t, lookup.OutcomeLive, c.Get(reader, expiring.Key()).Classify())

		c.RunFor(time.Minute)
		for _, client := range []*static.Peer{writer, reader, c.AddReader(proof)} {
			require.Equal(t, lookup.OutcomeExpired, c.Get(client, expiring.Key()).Classify())
			require.Equal(t, lookup.OutcomeLive, c.Get(client, permanent.Key()).Classify())
		}
	}
}
