package lookup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
)

func TestRevocationOutranksTheLastSequenceOfAnyEra(t *testing.T) {
	for _, era := range []uint16{0, 3} {
		c := newCluster(t)
		proof := c.startGroup("*", 1, c.addMembers(7), func(config *ring.Config) { config.Era = era })
		owner, thief := c.addReader(proof), c.addReader(proof)
		stolen := c.signValue("presence", uint64(era+1)<<record.EraShift-1)
		require.NoError(t, c.write(thief, stolen))
		require.ErrorIs(t, c.runPut(owner, record.Record{Name: "presence"}, WriteOptions{}).err, ErrSuperseded)

		draft := record.Record{Kind: record.KindRevocation, Name: "presence"}
		revocation := c.put(owner, draft)
		require.ErrorIs(t, c.runPut(thief, record.Record{Name: "presence"}, WriteOptions{}).err, ErrRevoked)
		err := c.write(thief, stolen)
		require.ErrorIs(t, err, ErrRevoked)
		require.NotErrorIs(t, err, ErrOutcomeUnknown)
		require.Equal(t, revocation, c.put(thief, draft))
		c.requireRecord(c.addReader(proof), revocation)
	}
}

func TestRevocationSurvivesReopening(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(7)
	proof := c.startGroup("*", 2, members, func(config *ring.Config) { config.Era = 1 })
	revocation := c.sign(record.Record{Kind: record.KindRevocation, Name: "presence", Sequence: record.RevocationSequence})
	c.storeRecord(revocation, members)
	require.Equal(t, OutcomeDeleted, c.get(c.addReader(proof), revocation.Key()).Classify())
	require.ErrorIs(t, c.runPut(c.addReader(proof), record.Record{Name: "presence"}, WriteOptions{}).err, ErrRevoked)
}

func TestBlobExpiresOnlyAtTheAddressWithItsExpiry(t *testing.T) {
	for _, era := range []uint16{0, 3} {
		c := newCluster(t)
		proof := c.startGroup("*", 1, c.addMembers(7), func(config *ring.Config) { config.Era = era })
		writer, reader := c.addReader(proof), c.addReader(proof)
		draft := record.Record{Kind: record.KindBlob, Value: []byte("manifest")}
		permanent := c.put(writer, draft)
		draft.ExpiresAt = uint64(writer.client.env.WallTime().Add(time.Minute).Unix())
		expiring := c.put(writer, draft)
		require.Equal(t, OutcomeLive, c.get(reader, expiring.Key()).Classify())

		c.RunFor(time.Minute)
		for _, client := range []*testPeer{writer, reader, c.addReader(proof)} {
			require.Equal(t, OutcomeExpired, c.get(client, expiring.Key()).Classify())
			require.Equal(t, OutcomeLive, c.get(client, permanent.Key()).Classify())
		}
	}
}
