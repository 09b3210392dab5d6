//go:build linux

package process

import (
	"fmt"
	"math"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/driver"
	"pollen.example/pollen/internal/testnet/link"
)

const oneWayDelay = 50 * time.Millisecond

// openSockets returns one socket for each profile, on hosts 0, 1, and so on.
func openSockets(t *testing.T, profiles ...link.Profile) (sockets []*emulatedSocket) {
	t.Helper()
	reservation, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = reservation.Close() })
	topology := link.NewTopology(1, nil, func(float64) time.Duration { return 2 * oneWayDelay })
	clock := networkClock{localOrigin: time.Now()}
	for host, profile := range profiles {
		profile.Site.Host = host
		socket, err := listenEmulated(profile.Site, link.New(topology, profile, 0), socketPlan{basePort: reservation.LocalAddr().(*net.UDPAddr).AddrPort().Port()}, clock)
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		sockets = append(sockets, socket)
	}
	return sockets
}

func sendText(t *testing.T, sender, receiver *emulatedSocket, text string) {
	t.Helper()
	_, err := sender.WriteToUDPAddrPort([]byte(text), receiver.link.Address())
	require.NoError(t, err)
}

func readText(t *testing.T, socket *emulatedSocket) string {
	t.Helper()
	buffer := make([]byte, maxDatagramBytes)
	size, _, err := socket.ReadFromUDPAddrPort(buffer)
	require.NoError(t, err)
	return string(buffer[:size])
}

func TestDatagramIsDelayedAndSurvivesItsSender(t *testing.T) {
	sockets := openSockets(t, link.Profile{DuplicateShare: 1}, link.Profile{})
	sentAt := time.Now()
	sendText(t, sockets[0], sockets[1], "twice")
	require.NoError(t, sockets[0].Close())
	assert.Equal(t, "twice", readText(t, sockets[1]))
	assert.GreaterOrEqual(t, time.Since(sentAt), oneWayDelay-deliveryTick/2)
	assert.Equal(t, "twice", readText(t, sockets[1]))
}

func TestDatagramsAreDeliveredInArrivalOrder(t *testing.T) {
	sockets := openSockets(t, link.Profile{UplinkRate: 32}, link.Profile{}, link.Profile{})
	sendText(t, sockets[0], sockets[2], "slow")
	sendText(t, sockets[1], sockets[2], "fast")
	assert.Equal(t, "fast", readText(t, sockets[2]))
	assert.Equal(t, "slow", readText(t, sockets[2]))
}

func TestPackedDatagramsKeepTheirOrderAndDestination(t *testing.T) {
	sockets := openSockets(t, link.Profile{}, link.Profile{}, link.Profile{})
	const count = maxPackedBytes/minFragmentBytes + 10
	buildFragment := func(index int) string { return fmt.Sprintf("%*d", minFragmentBytes, index) }
	for index := range count {
		sendText(t, sockets[0], sockets[1], buildFragment(index))
	}
	sendText(t, sockets[0], sockets[2], buildFragment(count))
	for index := range count {
		require.Equal(t, buildFragment(index), readText(t, sockets[1]))
	}
	assert.Equal(t, buildFragment(count), readText(t, sockets[2]))
}

func TestNATPassesOnlyRepliesToTheMappedAddress(t *testing.T) {
	sockets := openSockets(t, link.Profile{NAT: link.NAT{Type: link.Symmetric}}, link.Profile{})
	inside, server := sockets[0], sockets[1]
	sendText(t, server, inside, "unsolicited")
	sendText(t, inside, server, "request")
	_, mapped, err := server.ReadFromUDPAddrPort(make([]byte, 64))
	require.NoError(t, err)
	_, err = server.WriteToUDPAddrPort([]byte("reply"), mapped)
	require.NoError(t, err)
	assert.Equal(t, "reply", readText(t, inside))
	assert.EqualValues(t, 1, inside.link.Stats().NATDrops)
}

func TestDatagramsThatArriveDuringASuspensionAreLost(t *testing.T) {
	sockets := openSockets(t, link.Profile{}, link.Profile{})
	sockets[1].setOfflineUntil(math.MaxInt64)
	sendText(t, sockets[0], sockets[1], "lost")
	time.Sleep(2 * oneWayDelay)
	sockets[1].setOfflineUntil(sockets[1].clock.now())
	sendText(t, sockets[0], sockets[1], "delivered")
	assert.Equal(t, "delivered", readText(t, sockets[1]))
}

func TestStoppedClockSkipsTheSuspension(t *testing.T) {
	clock := &machineClock{network: newNetworkClock(newClockOrigin(time.Now().Add(-time.Minute))), wallOffset: time.Hour}
	clock.setStopped(driver.MonotonicClockStops)
	stoppedAt := clock.Now()
	clock.network.localOrigin = clock.network.localOrigin.Add(-time.Hour)
	assert.Equal(t, stoppedAt, clock.Now())
	clock.setStopped(driver.NoClockStops)
	assert.InDelta(t, 0, (clock.Now() - stoppedAt).Minutes(), 1)
	assert.WithinDuration(t, time.Now().Add(2*time.Hour), clock.WallTime(), time.Minute, "the offset and the suspension")
}

func TestClocksAgreeAfterARateErrorAndAPauseOfBoth(t *testing.T) {
	clock := &machineClock{network: newNetworkClock(newClockOrigin(time.Now().Add(-time.Second))), rateError: 0.5}
	start, wallStart := clock.Now(), clock.WallTime()
	for _, clocks := range []driver.StoppedClocks{driver.AllClocksStop, driver.NoClockStops} {
		clock.setStopped(clocks)
		clock.network.localOrigin = clock.network.localOrigin.Add(-time.Hour)
	}
	assert.InDeltaSlice(t, []float64{90, 90}, []float64{(clock.Now() - start).Minutes(), clock.WallTime().Sub(wallStart).Minutes()}, 1)
}

func FuzzEnvelope(f *testing.F) {
	address := link.Site{}.Address(0)
	f.Add((&envelope{Packet: link.Packet{From: address, To: address, ArrivesAt: time.Second, CopyCount: 2}, payload: []byte("payload")}).appendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, rest, isValid := parseEnvelope(data); isValid {
			assert.Equal(t, data, append(parsed.appendTo(nil), rest...))
		}
	})
}
