package inbox_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/inbox"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

// entryTransferSize is about the number of bytes that a listing needs for an entry of the largest size.
const entryTransferSize = 1400

// limitDownlink gives reader a downlink of bytesPerSecond with a queue of 200 ms, a round trip of 80 ms and 1% loss. It
// returns the number of bytes that were sent to reader.
func (f *fixture) limitDownlink(reader *inbox.Client, bytesPerSecond int) (sentSize *int) {
	sentSize = new(int)
	var idleAt time.Duration
	f.SetLink(func(_ *virtual.Host, packet virtual.Packet) {
		delay := 40 * time.Millisecond
		if packet.To == reader.Env.(*static.Peer).Address() {
			size := len(packet.Payload) + 28
			*sentSize += size
			if idleAt > f.Now()+200*time.Millisecond || f.Random().IntN(100) == 0 {
				return
			}
			idleAt = max(idleAt, f.Now()) + time.Duration(size)*time.Second/time.Duration(bytesPerSecond)
			delay += idleAt - f.Now()
		}
		f.Deliver(delay, packet)
	})
	return sentSize
}

func TestListingOnASlowLinkNeedsAtMostTwiceItsTimeAndBytes(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	for _, entryCount := range []int{256, 1024} {
		f := startFixture(t, 64, record.InboxLimits{StrangerCapacity: record.MaxInboxCapacity})
		f.storeEntries(f.members, f.signEntries(nil, 3, 0, entryCount))
		for _, bytesPerSecond := range []int{32_000, 125_000, 12_500_000} {
			reader, startedAt, description := f.addClient(), f.Now(), fmt.Sprintf("%d entries at %d bytes a second", entryCount, bytesPerSecond)
			sentSize, minSize := f.limitDownlink(reader, bytesPerSecond), entryCount*entryTransferSize
			entries, err := f.tryList(reader)
			t.Logf("%s: %d entries, %v, %d bytes", description, len(entries), f.Now()-startedAt, *sentSize)
			assert.NoError(t, err, description)
			assert.Len(t, collectIDs(entries), entryCount)
			assert.LessOrEqual(t, *sentSize, 2*minSize, description)
			assert.LessOrEqual(t, (f.Now() - startedAt).Seconds(), 2*float64(minSize)/float64(min(bytesPerSecond, 250_000)), description)
			f.RunFor(10 * time.Second)
		}
	}
}

func TestListingEndsOneTimeoutAfterItsLatestProgress(t *testing.T) {
	f := startFixture(t, 4, testLimits)
	f.storeEntries(f.members, f.signEntries(nil, 3, 0, 256))
	reader, stopsAt := f.addClient(), f.Now()+11*time.Second
	f.limitDownlink(reader, 16_000)
	reader.Env.After(stopsAt-f.Now(), func() { static.KillPeers(f.members) })
	entries, err := f.tryList(reader)
	require.ErrorIs(t, err, lookup.ErrIncomplete)
	require.NotEmpty(t, entries)
	require.InDelta(t, lookup.DefaultTimeout, f.Now()-stopsAt, float64(2*time.Second))
}

func TestChangeOfLimitsCarriesABacklogBeyondTheDefaultTimeout(t *testing.T) {
	slowtest.Skip(t)
	const entryCount = 1000
	f := startFixture(t, 7, record.InboxLimits{StrangerCapacity: entryCount})
	f.storeEntries(f.members, f.signEntries(nil, 1, 0, entryCount))
	limits, startedAt := record.InboxLimits{StrangerCapacity: 2 * entryCount}, f.Now()
	require.NoError(t, f.create(limits))
	require.Greater(t, f.Now()-startedAt, lookup.DefaultTimeout)
	require.Equal(t, limits, f.readLimits())
	entries, err := f.tryList(f.addClient())
	require.NoError(t, err)
	require.Len(t, entries, entryCount)
}
