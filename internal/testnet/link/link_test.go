package link

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const oneWayDelay = 40 * time.Millisecond

var testTopology = NewTopology(1, []float64{0.5, 0.5}, func(float64) time.Duration { return 2 * oneWayDelay })

func newLink(host int, profile Profile) *Link {
	profile.Site.Host = host
	return New(testTopology, profile, 0)
}

// transmit sends one datagram and returns its source address and whether it was delivered.
func transmit(now time.Duration, sender, receiver *Link, to netip.AddrPort) (netip.AddrPort, bool) {
	packet, isSent := sender.Send(now, to, 100)
	return packet.From, isSent && receiver.Receive(packet)
}

func isDelivered(now time.Duration, sender, receiver *Link, to netip.AddrPort) bool {
	_, delivered := transmit(now, sender, receiver, to)
	return delivered
}

func TestSendDropsAddressesOutsideThePlan(t *testing.T) {
	for _, address := range []string{"192.0.2.1:7000", "127.0.0.1:7000", "127.1.0.0:22", "[::1]:7000"} {
		_, isSent := newLink(0, Profile{}).Send(0, netip.MustParseAddrPort(address), 10)
		assert.False(t, isSent, address)
	}
}

func TestUplinkSerializesAndOverflows(t *testing.T) {
	sender := newLink(0, Profile{UplinkRate: 10000, UplinkQueue: 200 * time.Millisecond})
	to := Site{Host: 1}.Address(0)
	for index := range 5 {
		packet, isSent := sender.Send(0, to, 1000-HeaderBytes)
		require.Equal(t, index < 3, isSent)
		if isSent {
			assert.Equal(t, time.Duration(index+1)*100*time.Millisecond+oneWayDelay, packet.ArrivesAt)
		}
	}
	stats := sender.Stats()
	assert.InDelta(t, 0.045, stats.BacklogIntegral, 1e-9, "the backlog falls from 0.3 s to 0 in 0.3 s")
	stats.BacklogIntegral = 0
	assert.Equal(t, Stats{SentBytes: 5000, SentPackets: 5, QueueDrops: 2}, stats)

	sender.SetConditions(Conditions{Saturation: Saturation{Utilization: 0.5, Queue: time.Second}})
	packet, _ := sender.Send(time.Minute, to, 1000-HeaderBytes)
	assert.Equal(t, time.Minute+700*time.Millisecond+oneWayDelay, packet.ArrivesAt)
}

func TestLossJitterAndDuplicationMatchProfile(t *testing.T) {
	const sendCount = 20000
	sender := newLink(0, Profile{LossShare: 0.1, DuplicateShare: 0.2, Jitter: 10 * time.Millisecond})
	var sentCount, copyCount, jitterSeconds float64
	for range sendCount {
		if packet, isSent := sender.Send(0, Site{Host: 1}.Address(0), 1); isSent {
			sentCount++
			copyCount += float64(packet.CopyCount)
			jitterSeconds += (packet.ArrivesAt - oneWayDelay).Seconds()
		}
	}
	assert.InDelta(t, 0.9, sentCount/sendCount, 0.01)
	assert.InDelta(t, 1.2, copyCount/sentCount, 0.01)
	assert.InDelta(t, 0.005, jitterSeconds/sentCount, 0.0002)
}

func TestNATMappingAndFiltering(t *testing.T) {
	for natType, expected := range map[NATType]struct{ reply, otherPort, otherHost, samePort, afterTimeout bool }{
		Public:         {true, true, true, true, true},
		FullCone:       {true, true, true, true, false},
		PortRestricted: {true, false, false, true, false},
		Symmetric:      {true, false, false, false, false},
	} {
		t.Run(string(natType), func(t *testing.T) {
			inside := newLink(0, Profile{NAT: NAT{Type: natType, Timeout: 30 * time.Second}})
			server, otherPort, otherHost := newLink(1, Profile{}), newLink(1, Profile{Site: Site{Instance: 1}}), newLink(2, Profile{})
			external, delivered := transmit(0, inside, server, server.Address())
			require.True(t, delivered)
			assert.Equal(t, expected.reply, isDelivered(29*time.Second, server, inside, external))
			assert.Equal(t, expected.otherPort, isDelivered(0, otherPort, inside, external))
			assert.Equal(t, expected.otherHost, isDelivered(0, otherHost, inside, external))
			second, _ := transmit(0, inside, otherHost, otherHost.Address())
			assert.Equal(t, expected.samePort, second == external)
			assert.Equal(t, expected.afterTimeout, isDelivered(30*time.Second, server, inside, external))
		})
	}
}

func TestUDPBlockedPassesNothing(t *testing.T) {
	blocked, server := newLink(0, Profile{NAT: NAT{Type: UDPBlocked}}), newLink(1, Profile{})
	assert.False(t, isDelivered(0, blocked, server, server.Address()))
	assert.False(t, isDelivered(0, server, blocked, blocked.Address()))
}

func TestFullNATTableDropsUntilMappingsExpire(t *testing.T) {
	inside := newLink(0, Profile{NAT: NAT{Type: PortRestricted, Timeout: 30 * time.Second, MaxMappings: 2}})
	isSent := func(now time.Duration, host int) bool {
		_, sent := inside.Send(now, Site{Host: host}.Address(0), 1)
		return sent
	}
	assert.True(t, isSent(0, 1) && isSent(0, 2))
	assert.False(t, isSent(20*time.Second, 3))
	assert.True(t, isSent(20*time.Second, 1))
	assert.True(t, isSent(31*time.Second, 3))
	assert.False(t, isSent(31*time.Second, 4))
	assert.Equal(t, 2, inside.Stats().PeakMappings)
}

func TestAddressChangeInvalidatesOldAddress(t *testing.T) {
	for _, natType := range []NATType{Public, FullCone} {
		mover, server := newLink(0, Profile{NAT: NAT{Type: natType}}), newLink(1, Profile{})
		previous, _ := transmit(0, mover, server, server.Address())
		mover.SetConditions(Conditions{AddressChanges: 1})
		current, _ := transmit(0, mover, server, server.Address())
		assert.NotEqual(t, previous.Addr(), current.Addr())
		assert.False(t, isDelivered(0, server, mover, previous))
		assert.True(t, isDelivered(0, server, mover, current))
	}
}

func TestStallDropsOneDirectionPeriodically(t *testing.T) {
	stalled, other := newLink(0, Profile{}), newLink(1, Profile{})
	stalled.SetConditions(Conditions{Stalls: []Stall{{Direction: Inbound, Length: 2 * time.Second, Period: 10 * time.Second, Phase: 5 * time.Second}}})
	for second := range 20 {
		now := time.Duration(second) * time.Second
		assert.Equal(t, second%10 != 5 && second%10 != 6, isDelivered(now, other, stalled, stalled.Address()), now)
		assert.True(t, isDelivered(now, stalled, other, other.Address()))
	}
}

func TestPartitionDirectionAndBridging(t *testing.T) {
	host := 0
	newLinkInRegion := func(region int, role Role, partition Partition) *Link {
		for host++; testTopology.Region(host) != region; {
			host++
		}
		created := newLink(host, Profile{Role: role})
		created.SetConditions(Conditions{Partitions: []Partition{partition}})
		return created
	}
	for _, test := range []struct {
		partition      Partition
		outsideRole    Role
		enters, leaves bool
	}{
		{Partition{Direction: Both}, Honest, false, false},
		{Partition{Direction: Inbound}, Honest, false, true},
		{Partition{Direction: Outbound}, Honest, true, false},
		{Partition{Direction: Both}, Colluder, false, false},
		{Partition{Direction: Both, ColludersBridge: true}, Colluder, true, true},
		{Partition{Direction: Both}, Supervisor, false, false},
		{Partition{Direction: Both, SupervisorInside: true}, Supervisor, true, true},
	} {
		inside, neighbour := newLinkInRegion(0, Honest, test.partition), newLinkInRegion(0, Honest, test.partition)
		outside := newLinkInRegion(1, test.outsideRole, test.partition)
		assert.True(t, isDelivered(0, inside, neighbour, neighbour.Address()))
		assert.Equal(t, test.enters, isDelivered(0, outside, inside, inside.Address()), test)
		assert.Equal(t, test.leaves, isDelivered(0, inside, outside, outside.Address()), test)
	}
}
