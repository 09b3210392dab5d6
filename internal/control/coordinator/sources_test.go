package coordinator_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/registration"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// makeOwnAddress returns a public address in a subnet of its own. They are those for benchmarks (RFC 2544), and reach no socket.
func makeOwnAddress(index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(index), 1}), 4000)
}

// makeSharedAddress returns a function that spreads the hosts over addressCount public addresses.
func makeSharedAddress(addressCount int) func(int) netip.AddrPort {
	return func(index int) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 19, byte(index % addressCount), 1}), uint16(4000+index))
	}
}

// startPublicRing returns one group that gets a list every 20 s.
func startPublicRing(t *testing.T, options cluster.Options) *cluster.Cluster {
	slowtest.Skip(t)
	options.AdjustTiming = []func(*ring.Timing){cluster.ShortenLists, cluster.DisableResizes}
	if options.MakeAddress == nil {
		options.MakeAddress = makeOwnAddress
	}
	return cluster.Start(t, options)
}

func addPeersOnOneAddress(c *cluster.Cluster, count int) []*cluster.Peer {
	c.MakeAddress = makeSharedAddress(1)
	c.AddPeers(count)
	c.MakeAddress = makeOwnAddress
	return slices.Clone(c.Peers[len(c.Peers)-count:])
}

// observeConfigs passes the newest configuration to onConfig once a second.
func observeConfigs(c *cluster.Cluster, duration time.Duration, onConfig func(*ring.Config)) {
	for deadline := c.Now() + duration; c.Now() < deadline; c.RunFor(time.Second) {
		onConfig(c.Supervisor.Proofs()[0].Config())
	}
}

func TestManyPeersOnOneAddressTakeTurnsInOneSlot(t *testing.T) {
	for name, supervisorCount := range map[string]int{"one supervisor": 1, "shards": 6} {
		t.Run(name, func(t *testing.T) {
			c := startPublicRing(t, cluster.Options{PeerCount: 12, GroupSize: 10, SupervisorCount: supervisorCount})
			households, holders := addPeersOnOneAddress(c, 30), map[*cluster.Peer]bool{}
			observeConfigs(c, 20*time.Minute, func(config *ring.Config) {
				require.LessOrEqual(t, cluster.CountMembers(config, households), 1)
				for _, peer := range households {
					if config.FindSlot(peer.Key.ID()) >= 0 {
						holders[peer] = true
					}
				}
			})
			require.Greater(t, len(holders), 1)
			for _, peer := range households {
				c.Client = peer.Node
				require.NoError(t, c.Put(cluster.BuildName(0)))
			}

			cluster.CrashPeers(c.Peers)
			c.RestartPeers(c.Peers)
			c.WaitUntilHealthy(3 * time.Minute)
			c.RequireAllSaved()
		})
	}
}

func TestMemberWhoseRegistrationEndsStillCountsAgainstItsAddress(t *testing.T) {
	c := startPublicRing(t, cluster.Options{PeerCount: 12, GroupSize: 10})
	isMember := map[*cluster.Peer]bool{}
	c.WrapTransport = func(peer *cluster.Peer, t rpc.Transport) rpc.Transport { return c.InjectFaults(t, peer) }
	c.IsWithheld = func(peer *cluster.Peer, m message.Message) bool {
		_, isRegistration := m.(*message.Registration)
		return isRegistration && isMember[peer]
	}
	colluders, maxSlotCount := addPeersOnOneAddress(c, 30), 0
	observeConfigs(c, 20*time.Minute, func(config *ring.Config) {
		maxSlotCount = max(maxSlotCount, cluster.CountMembers(config, colluders))
		for _, peer := range colluders {
			isMember[peer] = config.FindSlot(peer.Key.ID()) >= 0
		}
	})
	require.Equal(t, 1, maxSlotCount)
}

func TestOneAddressDoesNotInheritTheSlotsOfDepartedPeers(t *testing.T) {
	c := startPublicRing(t, cluster.Options{PeerCount: 16, GroupSize: 16})
	honest := slices.Clone(c.Peers)
	colluders := addPeersOnOneAddress(c, 30)
	c.RunFor(5 * time.Minute)
	c.StopPeers(honest[:4])
	observeConfigs(c, 10*time.Minute, func(config *ring.Config) {
		require.Equal(t, 16, config.Size())
		require.LessOrEqual(t, cluster.CountMembers(config, colluders), 3)
	})
	c.ServeFor(time.Second)
}

func TestFullGroupOnFewAddressesReplacesItsMembers(t *testing.T) {
	c := startPublicRing(t, cluster.Options{PeerCount: 36, GroupSize: 16, MakeAddress: makeSharedAddress(6)})
	for range 4 {
		config := c.WaitUntilHealthy(5 * time.Minute)[0]
		require.Equal(t, 16, config.Size())
		cluster.CrashPeers(c.ListMembers(config)[:3])
	}
	c.WaitUntilHealthy(5 * time.Minute)
	c.RequireAllSaved()
}

func TestPublicNetworkStartsOnOneAddressAndGrowsWithFurtherOnes(t *testing.T) {
	c := startPublicRing(t, cluster.Options{PeerCount: 4, GroupSize: 8, MakeAddress: makeSharedAddress(1)})
	require.Equal(t, 2, c.WaitUntilHealthy(time.Minute)[0].Size())
	c.MakeAddress = makeOwnAddress
	c.AddPeers(7)
	c.WaitUntilHealthy(10*time.Minute, func(configs []*ring.Config) bool { return configs[0].Size() == 8 })
	c.RequireAllSaved()
}

func TestSilentIdentitiesOfOneAddressStopNoList(t *testing.T) {
	c := startPublicRing(t, cluster.Options{PeerCount: 12, GroupSize: 8})
	// They renew their registrations, and answer no challenge.
	for index := range 40 {
		host := c.AddHost("silent", makeSharedAddress(1)(index))
		endpoint := transport.New(host, makeKey(index), c.Parameters.ID, transport.Options{})
		endpoint.SetHandler(func(*rpc.Request) {})
		host.SetReceiver(endpoint.Receive)
		registration.New(host, endpoint, new(rpc.Mux), c.Parameters, registration.Options{
			Contact: func() (ring.Contact, bool) { return ring.Contact{ID: endpoint.Self()}, true }, Proofs: func() []*ring.Proof { return nil },
		})
	}
	c.RunFor(time.Minute)
	listCount := c.Supervisor.Status().Counters.Lists
	c.RunFor(5 * time.Minute)
	require.Positive(t, c.Supervisor.Status().Counters.FailedChallenges)
	require.GreaterOrEqual(t, c.Supervisor.Status().Counters.Lists, listCount+8)
}
