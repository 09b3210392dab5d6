package lookup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// smallClockError leaves the median of a quorum usable.
const smallClockError = 8 * time.Second

// startWrongMinority starts a group whose first members, just under half, have the lowest delay and the clock error offset.
func startWrongMinority(t *testing.T, size int, offset time.Duration) (c *static.Cluster, members []*static.Peer, writer *static.Peer) {
	c = static.New(t)
	members = c.AddMembers(size)
	writer = c.AddReader(c.StartGroup("*", 1, members))
	falsifyTime(members[:(size-1)/2], offset)
	return c, members, writer
}

func TestMinorityOfWrongClocksSetsNoLifetime(t *testing.T) {
	for _, size := range []int{7, 64} {
		for _, offset := range []time.Duration{-smallClockError, smallClockError} {
			t.Run(fmt.Sprint(size, "/", offset), func(t *testing.T) {
				c, _, writer := startWrongMinority(t, size, offset)
				for _, writerOffset := range []time.Duration{0, offset, time.Hour} {
					writer.SetClockOffset(writerOffset)
					requireFullLifetime(c, writer)
				}
			})
		}
	}
}

func TestSlowClocksBesideAnAbsentMemberShortenNoLifetime(t *testing.T) {
	for _, writerOffset := range []time.Duration{0, -smallClockError, time.Hour} {
		c, members, writer := startWrongMinority(t, 7, -smallClockError)
		members[6].Kill()
		writer.SetClockOffset(writerOffset)
		requireFullLifetime(c, writer)
	}
}

// The writer gets the same votes as in TestSlowClocksBesideAnAbsentMemberShortenNoLifetime, 8 s later.
func TestKnownBugFastClocksBesideAnAbsentMemberExtendALifetime(t *testing.T) {
	c, members, writer := startWrongMinority(t, 7, smallClockError)
	members[6].Kill()
	outcome := runPut(c, writer, record.Record{Name: "presence"}, lifetimeOptions)
	require.NoError(t, outcome.err)
	excess := time.Unix(int64(outcome.saved.ExpiresAt), 0).Sub(c.WallTime()) - valueLifetime
	knownbug.ExpectMiss(t, "excess lifetime", excess, 1500*time.Millisecond, smallClockError+1500*time.Millisecond)
}

func TestMinorityOfWrongClocksDecidesNoAbsoluteExpiry(t *testing.T) {
	c, members, writer := startWrongMinority(t, 7, smallClockError)
	require.NoError(t, c.Write(writer, signExpiring(c, 1, smallClockError/2)))
	members[6].Kill()
	require.ErrorIs(t, c.Write(writer, signExpiring(c, 2, smallClockError/2)), lookup.ErrUnavailable)

	c, _, writer = startWrongMinority(t, 7, -smallClockError)
	writer.SetClockOffset(-time.Hour)
	require.ErrorIs(t, c.Write(writer, signExpiring(c, 1, -smallClockError/2)), record.ErrInvalid)
}

// The first lock arrives between the read and the fence of the second writer.
func TestMinorityOfFastClocksGrantsNoLockTwice(t *testing.T) {
	for _, absentCount := range []int{0, 1} {
		c, members, writer := startWrongMinority(t, 7, smallClockError)
		running := members[:len(members)-absentCount]
		static.KillPeers(members[len(running):])
		lock := signExpiring(c, 1, smallClockError-time.Second)
		fence, err := lock.BuildPromise(c.Parameters.ID, record.RoleFence, 1)
		require.NoError(t, err)
		c.StoreRecord(fence, running)
		readCount := 0
		options := lookup.WriteOptions{Timeout: smallClockError / 2, Condition: func(current lookup.GetResult) error {
			// The writer waits once for the fence that it finds.
			if readCount++; readCount == 2 {
				c.StoreRecord(lock, running)
			}
			if current.Record != nil && !current.Expired {
				return errChanged
			}
			return nil
		}}
		outcome := runPut(c, writer, record.Record{Name: lock.Name, ExpiresAt: lock.ExpiresAt + 60}, options)
		require.Error(t, outcome.err, "%d absent members", absentCount)
		require.Empty(t, outcome.attempts)
	}
}

func TestMinorityOfSlowClocksHidesNoEndOfALifetime(t *testing.T) {
	c, _, writer := startWrongMinority(t, 7, -time.Hour)
	outcome := runPausedPut(c, writer)
	require.ErrorIs(t, outcome.err, lookup.ErrUnavailable)
}
