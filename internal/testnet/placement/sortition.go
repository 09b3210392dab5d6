package placement

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"net/netip"
	"time"

	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
)

const (
	// peersPerSharedNAT is the number of honest peers on one carrier-source state NAT address.
	peersPerSharedNAT = 4
	// neverLeaves is the departure tick of a colluder, who keeps each slot until its term ends.
	neverLeaves = math.MaxInt32
	// calendarSize is the length of the departure calendar in ticks, and so the longest session.
	calendarSize = 1 << 14
	// addressStride is odd, so its multiples visit every IPv4 address, spread over all prefixes.
	addressStride = 2654435761
)

// machine is an online peer. An honest one is replaced by a newcomer when it leaves.
type machine struct {
	entry    *admission.Entry
	address  uint32
	leavesAt int32
}

// sortition runs admission.Registry under churn, and fills slots from it as groups do.
//
// Renewals are not replayed: a lease is endless, and the entry is removed one lease after its
// peer has left. Lists are evaluated lazily: only the candidates that a group reaches are drawn.
type sortition struct {
	Options
	random   *rand.Rand
	registry *admission.Registry
	// machines has the colluders first.
	machines                    []machine
	identityCount, addressCount uint64
	// departures holds the honest machines by tick, and expiries the entries of departed peers.
	departures [calendarSize][]int32
	expiries   [][]*admission.Entry
	// slots holds the departure tick of each member, by ring and group.
	slots [][]int32
}

func newSortition(options Options, random *rand.Rand) *sortition {
	timing := ring.DefaultTiming()
	s := &sortition{
		Options: options, random: random, machines: make([]machine, options.PeerCount),
		expiries: make([][]*admission.Entry, timing.Lease/tickDuration), slots: make([][]int32, options.RingCount*options.GroupCount),
	}
	timing.Lease = math.MaxInt64 / 2
	s.registry = admission.NewRegistry(timing)
	for index := range s.machines {
		s.machines[index].address = s.allocateAddress()
		if s.isBehindSharedNAT(index) && index%peersPerSharedNAT > 0 {
			s.machines[index].address = s.machines[index-1].address
		}
		s.registerMachine(index, 0)
	}
	s.registry.EndProbation()
	for group := range s.slots {
		s.slots[group] = make([]int32, options.GroupSize)
	}
	return s
}

func (s *sortition) isBehindSharedNAT(index int) bool {
	return float64(s.PeerCount-index) <= s.SharedNATShare*float64(s.PeerCount-s.countColluders())
}

func (s *sortition) allocateAddress() uint32 {
	s.addressCount++
	return uint32(s.addressCount * addressStride)
}

// registerMachine gives a machine a new identity, which starts with its index.
func (s *sortition) registerMachine(index, tick int) {
	m := &s.machines[index]
	var id identity.ID
	s.identityCount++
	binary.BigEndian.PutUint64(id[:], uint64(index))
	binary.BigEndian.PutUint64(id[8:], s.identityCount)
	var octets [4]byte
	binary.BigEndian.PutUint32(octets[:], m.address)
	// A machine that an entry limit refuses stays unregistered until it rejoins.
	m.entry, _ = s.registry.Register(ring.Contact{ID: id}, netip.AddrPortFrom(netip.AddrFrom4(octets), 1), time.Duration(tick)*tickDuration)
	m.leavesAt = neverLeaves
	if index >= s.countColluders() {
		m.leavesAt = int32(tick + 1 + min(calendarSize-2, int(s.random.ExpFloat64()/s.computeLeaveRate())))
		s.departures[m.leavesAt%calendarSize] = append(s.departures[m.leavesAt%calendarSize], int32(index))
	}
}

// rejoinMachine abandons the entry of a machine without notice, and registers a new one.
func (s *sortition) rejoinMachine(index, tick int, keepsAddress bool) {
	m, expiring := &s.machines[index], &s.expiries[tick%len(s.expiries)]
	if m.entry != nil {
		*expiring = append(*expiring, m.entry)
	}
	if !keepsAddress {
		m.address = s.allocateAddress()
	}
	s.registerMachine(index, tick)
}

func (s *sortition) runTick(tick int, rings []observer) {
	expiring := &s.expiries[tick%len(s.expiries)]
	for _, entry := range *expiring {
		s.registry.Remove(entry)
	}
	*expiring = (*expiring)[:0]
	for _, index := range s.departures[tick%calendarSize] {
		s.rejoinMachine(int(index), tick, s.isBehindSharedNAT(int(index)))
	}
	s.departures[tick%calendarSize] = nil
	colluderCount := s.countColluders()
	for range roundRandomly(float64(colluderCount)*s.RejoinFactor*s.computeLeaveRate(), s.random) {
		s.rejoinMachine(s.random.IntN(colluderCount), tick, s.Addressing == Shared)
	}
	for index := range rings {
		for group := tick % ticksPerList; group < s.GroupCount; group += ticksPerList {
			rings[index].observeGroup(group, s.applyList(s.slots[index*s.GroupCount+group], tick), s.GroupSize)
		}
	}
}

// applyList rotates the slots whose term ends, and fills the vacancies of the coming list
// interval. It returns the number of colluders at the end of the interval, which is its maximum.
func (s *sortition) applyList(slots []int32, tick int) (colluderCount int) {
	rotationCount := max(1, len(slots)/ring.ListsPerTerm)
	for offset := range rotationCount {
		slots[(tick/ticksPerList*rotationCount+offset)%len(slots)] = 0
	}
	for slot := range slots {
		// A candidate that has left by the time of the vacancy is skipped.
		for slots[slot] < int32(tick+ticksPerList) {
			slots[slot] = max(slots[slot], s.drawCandidate(tick))
		}
		if slots[slot] == neverLeaves {
			colluderCount++
		}
	}
	return colluderCount
}

// drawCandidate returns the departure tick of a sample that answers its challenge.
func (s *sortition) drawCandidate(tick int) int32 {
	now := time.Duration(tick) * tickDuration
	for {
		entry := s.registry.Sample(s.random, now)
		if entry == nil {
			continue
		}
		m := &s.machines[binary.BigEndian.Uint64(entry.Contact.ID[:])]
		isAnswered := m.entry == entry || m.leavesAt == neverLeaves && s.Addressing != Distinct
		s.registry.RecordChallenge(entry, isAnswered, now)
		if isAnswered {
			return m.leavesAt
		}
	}
}
