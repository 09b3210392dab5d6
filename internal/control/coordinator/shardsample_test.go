package coordinator

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/testseed"
	"pollen.example/pollen/internal/testnet/virtual"
)

const honestCount, colluderCount = 9500, 500

// shardFixture has supervisors without a ring, whose registries the test fills. Its peers have answered their challenges.
type shardFixture struct {
	*virtual.Network
	t           *testing.T
	network     *ring.Network
	supervisors []*Supervisor
	hosts       []*virtual.Host
	entries     map[*admission.Entry]*admission.Registry
}

func startShards(t *testing.T, supervisorCount int) *shardFixture {
	f := &shardFixture{Network: virtual.New(testseed.Get(t, 1)), t: t, entries: map[*admission.Entry]*admission.Registry{}}
	var keys []*identity.Key
	var contacts []ring.Contact
	for index := range supervisorCount {
		keys = append(keys, identity.NewKey(identity.Seed{1, byte(index)}))
		contacts = append(contacts, ring.Contact{ID: keys[index].ID(), Address: virtual.MakeAddress(index)})
	}
	f.network = &ring.Network{Supervisor: contacts[0], ExtraSupervisors: contacts[1:], GroupSize: ring.MaxGroupSize, Timing: ring.DefaultTiming()}
	f.network.Timing.Probation = 0
	for index, key := range keys {
		host := f.AddHost("supervisor", contacts[index].Address)
		state, err := store.Open(store.NewMemoryDisk(host))
		require.NoError(t, err)
		s, err := New(Options{Env: host, Network: f.network, Key: key, Store: state})
		require.NoError(t, err)
		host.SetReceiver(s.Receive)
		s.endRefill()
		f.supervisors, f.hosts = append(f.supervisors, s), append(f.hosts, host)
	}
	for index := range honestCount {
		f.register(index, makePublicAddress(index), f.selectShard(makePublicAddress(index)))
	}
	return f
}

// makePublicAddress returns addresses in different blocks, which only registries and no sockets see.
func makePublicAddress(index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte{0x24, byte(index >> 16), byte(index >> 8), byte(index)}), 4000)
}

func (f *shardFixture) selectShard(address netip.AddrPort) ring.Shard {
	return f.network.SelectShard(admission.GetShardKey(address.Addr()))
}

func (f *shardFixture) register(peerIndex int, address netip.AddrPort, with ring.Shard) {
	contact := ring.Contact{ID: identity.ID{byte(peerIndex), byte(peerIndex >> 8)}, Address: address}
	for index, s := range f.supervisors {
		if with.Has(index) {
			entry, err := s.registry.Register(contact, address, s.env.Now())
			require.NoError(f.t, err)
			f.entries[entry] = s.registry
		}
	}
}

// drawList returns the sample for a list, and the number of colluders in it.
func (f *shardFixture) drawList(s *Supervisor) (contacts []*ring.Contact, sampledColluderCount int) {
	for entry, registry := range f.entries {
		registry.RecordChallenge(entry, true, s.env.Now())
	}
	isDone := false
	s.drawSample(admission.CountListSamples(ring.MaxGroupSize), message.SampleForList, func(drawn sample) { contacts, isDone = drawn.contacts, true })
	require.True(f.t, f.RunUntil(time.Minute, func() bool { return isDone }))
	return contacts, countColluders(contacts)
}

func countColluders(contacts []*ring.Contact) (sampledColluderCount int) {
	for _, contact := range contacts {
		if int(contact.ID[0])+int(contact.ID[1])<<8 >= honestCount {
			sampledColluderCount++
		}
	}
	return sampledColluderCount
}

func TestSamplesStayFairWhereverTheColludersRegister(t *testing.T) {
	placements := map[string]ring.Shard{"with the first": 1, "with all": 1<<ring.MaxSupervisors - 1}
	for _, supervisorCount := range []int{3, 4, 10} {
		for name, with := range placements {
			t.Run(fmt.Sprint(supervisorCount, " supervisors, ", name), func(t *testing.T) {
				t.Parallel()
				f := startShards(t, supervisorCount)
				// The colluders rent only addresses of one shard, which includes the first supervisor.
				target := ring.Shard(1<<f.network.GetShardSize() - 1)
				for index, peerIndex := honestCount, honestCount; peerIndex < honestCount+colluderCount; index++ {
					if address := makePublicAddress(index); f.selectShard(address) == target {
						f.register(peerIndex, address, with)
						peerIndex++
					}
				}
				f.RunFor(3 * time.Second)
				for index, s := range f.supervisors[:3] {
					totalCount, totalColluderCount, leadingColluderCount := 0, 0, 0
					for range 12 {
						contacts, sampledColluderCount := f.drawList(s)
						require.Len(t, contacts, admission.CountListSamples(ring.MaxGroupSize))
						totalCount, totalColluderCount = totalCount+len(contacts), totalColluderCount+sampledColluderCount
						leadingColluderCount += countColluders(contacts[:ring.MaxGroupSize])
					}
					require.Less(t, leadingColluderCount, 12*ring.MaxGroupSize*8/100, "the first candidates of signer %d", index)
					share := float64(totalColluderCount) / float64(totalCount)
					require.Less(t, share, 0.06, "signer %d", index)
					if index == 0 {
						require.Greater(t, share, 0.04)
					}
				}
			})
		}
	}
}

func TestNoSampleIsDrawnWithoutATenthOfTheShards(t *testing.T) {
	f := startShards(t, 6)
	f.RunFor(3 * time.Second)
	for deadCount, expectedCount := range []int{448, 448, 0} {
		f.hosts[1+deadCount].Kill()
		f.RunFor(10 * time.Second)
		contacts, _ := f.drawList(f.supervisors[0])
		require.Len(t, contacts, expectedCount)
	}
}

func TestSampleIsDiscardedIfASupplierFails(t *testing.T) {
	f := startShards(t, 6)
	f.RunFor(3 * time.Second)
	f.hosts[1].Kill()
	contacts, _ := f.drawList(f.supervisors[0])
	require.Empty(t, contacts)
}

func TestSupervisorThatFewPeersReachSuppliesNoSample(t *testing.T) {
	f := startShards(t, 3)
	firewalled := f.supervisors[0]
	for entry, registry := range f.entries {
		if registry == firewalled.registry {
			registry.Remove(entry)
			delete(f.entries, entry)
		}
	}
	for index := honestCount; index < honestCount+colluderCount; index++ {
		f.register(index, makePublicAddress(index), 0b111)
	}
	f.RunFor(3 * time.Second)
	contacts, sampledColluderCount := f.drawList(firewalled)
	require.Less(t, sampledColluderCount, len(contacts)/10)
	require.True(t, slices.ContainsFunc(contacts, func(contact *ring.Contact) bool { return contact.ID[1] == 0 }))
}
