package placement

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/planner"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/testseed"
)

// smallNetwork is one group of a public network with few addresses, on the production registry, quota and planner. Each
// honest address has one peer, and 4% of them are replaced for each list. The attacker's addresses have many.
type smallNetwork struct {
	t        *testing.T
	random   *rand.Rand
	registry *admission.Registry
	honest   []*admission.Entry
	// entries holds every peer that has ever registered.
	entries map[identity.ID]*admission.Entry
	config  *ring.Config
	// hidesMembers makes the attacker's members ignore the supervisor, but not their group.
	hidesMembers bool
}

func isAttacker(id identity.ID) bool { return id[0] == 1 }

func (n *smallNetwork) addPeer(owner byte, address netip.Addr) *admission.Entry {
	id := identity.ID{owner}
	binary.BigEndian.PutUint64(id[1:], uint64(len(n.entries)))
	entry, err := n.registry.Register(ring.Contact{ID: id}, netip.AddrPortFrom(address, 1), 0)
	require.NoError(n.t, err)
	n.entries[id] = entry
	return entry
}

// addHonestPeer uses a new IPv6 /32.
func (n *smallNetwork) addHonestPeer() *admission.Entry {
	return n.addPeer(0, netip.AddrFrom16([16]byte{0x24, byte(len(n.entries) >> 16), byte(len(n.entries) >> 8), byte(len(n.entries))}))
}

func (n *smallNetwork) drawList() *ring.CandidateList {
	var members, drawn []admission.Candidate
	for _, member := range n.config.Members {
		members = append(members, admission.Candidate{Contact: n.entries[member.ID].Contact, Source: n.entries[member.ID].GetSource()})
	}
	isSilent := func(peer admission.Candidate) bool {
		id := peer.Contact.ID
		return n.registry.Find(id) == nil || n.hidesMembers && isAttacker(id) && n.config.FindSlot(id) >= 0
	}
	for _, arrival := range admission.LimitArrivals(n.registry.DrawArrivals([]ring.Shard{1}, math.Inf(1), n.random, 0), 4) {
		drawn = append(drawn, admission.Candidate{Contact: arrival.Contact, Source: arrival.GetSource()})
	}
	drawn = slices.DeleteFunc(drawn, isSilent)
	quota := admission.NewQuota(members)
	running := slices.DeleteFunc(quota.ListHiddenMembers(drawn), isSilent)
	contacts := admission.ListContacts(quota.Select(drawn, running, n.config.Size(), admission.CountListSamples(ring.MaxGroupSize)))
	list := &ring.CandidateList{Number: n.config.ListNumber + 1, Size: uint8(min(len(contacts), ring.MaxGroupSize))}
	spares := admission.ListContacts(quota.SelectSpares(drawn, running, n.config.Size(), len(contacts)))
	contacts, list.Substitutions = admission.AppendSubstitutes(append(admission.ArrangeCandidates(contacts, int(list.Size)), spares...), quota.SelectSubstitutes(drawn))
	for _, candidate := range contacts {
		list.Candidates = append(list.Candidates, *candidate)
	}
	return list
}

// applyList replaces some honest peers, and runs the epoch of a new list.
func (n *smallNetwork) applyList() {
	for index, entry := range n.honest {
		if n.random.Float64() < 0.04 {
			n.registry.Remove(entry)
			n.honest[index] = n.addHonestPeer()
		}
	}
	var proposal message.Proposal
	for slot, member := range n.config.Members {
		if n.registry.Find(member.ID) == nil {
			proposal.Vacant = proposal.Vacant.With(slot)
		}
	}
	n.config = planner.DeriveMembers(n.config, n.drawList(), &proposal, n.config.Size())
}

// measureAttacker returns the attacker's mean share of the slots, and the most slots that it has held.
func (n *smallNetwork) measureAttacker(honestCount int, attackerAddresses []netip.Addr) (meanShare float64, maxSlotCount int) {
	const warmupCount, listCount = 32, 300
	n.random, n.entries = rand.New(rand.NewPCG(testseed.Get(n.t, 1), 0)), map[identity.ID]*admission.Entry{}
	n.registry, n.config = admission.NewRegistry(ring.Timing{Lease: math.MaxInt64}), new(ring.Config)
	for range honestCount {
		n.honest = append(n.honest, n.addHonestPeer())
	}
	for _, entry := range n.honest[:min(honestCount, ring.MaxGroupSize)] {
		n.config.Members = append(n.config.Members, entry.Contact.ToMember())
	}
	for _, address := range attackerAddresses {
		for range max(4, 100/len(attackerAddresses)) {
			n.addPeer(1, address)
		}
	}
	for index := range warmupCount + listCount {
		n.applyList()
		slotCount := len(slices.DeleteFunc(slices.Clone(n.config.Members), func(member ring.Member) bool { return !isAttacker(member.ID) }))
		maxSlotCount = max(maxSlotCount, slotCount)
		if index >= warmupCount {
			meanShare += float64(slotCount) / float64(n.config.Size()) / listCount
		}
	}
	return meanShare, maxSlotCount
}

// listAddresses returns count addresses of 198.18.0.0/15, which only a registry sees. stride separates them.
func listAddresses(count, stride int) (addresses []netip.Addr) {
	for index := range count {
		addresses = append(addresses, netip.AddrFrom4([4]byte{198, 18, byte(index * stride >> 8), byte(index * stride)}))
	}
	return addresses
}

// With -v, this prints the share of the weight and of the slots for each case.
func TestShareOfTheSlotsFollowsTheShareOfTheWeight(t *testing.T) {
	slowtest.Skip(t)
	for _, honestCount := range []int{10, 20, 40, 63, 80, 120, 250, 500, 1000} {
		attackers := map[string][]netip.Addr{"one address": listAddresses(1, 256), "5% of the addresses": listAddresses(max(1, honestCount/19), 256)}
		if honestCount >= 80 {
			attackers["one subnet"] = listAddresses(256, 1)
		}
		for name, addresses := range attackers {
			for _, hidesMembers := range []bool{false, true} {
				t.Run(fmt.Sprintf("%d honest/%s/hides %t", honestCount, name, hidesMembers), func(t *testing.T) {
					t.Parallel()
					n := &smallNetwork{t: t, hidesMembers: hidesMembers}
					meanShare, maxSlotCount := n.measureAttacker(honestCount, addresses)
					weight := len(addresses)
					if name == "one subnet" {
						weight = admission.MaxSubnetWeight
					}
					weightShare := float64(weight) / float64(weight+honestCount)
					t.Logf("%s: weight %.1f%%, slots %.1f%%, at most %d of %d", t.Name(), 100*weightShare, 100*meanShare, maxSlotCount, n.config.Size())
					// Peers that never leave hold 1.3 times their share. Without spare addresses, each can hold a second slot.
					maxFactor := 1.5
					if honestCount < ring.MaxGroupSize {
						maxFactor = 2
					}
					assert.LessOrEqual(t, meanShare, maxFactor*weightShare+0.005)
					if weightShare <= 0.1 {
						assert.LessOrEqual(t, maxSlotCount, n.config.FaultLimit())
					}
				})
			}
		}
	}
}
