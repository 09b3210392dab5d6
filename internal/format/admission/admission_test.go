package admission

import (
	"math"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

// afterProbation is a time at which entries from time zero are eligible.
const afterProbation = 2 * time.Minute

// fixture is a registry whose colluders have IDs that start with 1. No address reaches a socket.
type fixture struct {
	*Registry
	t         *testing.T
	random    *rand.Rand
	peerCount int
}

func newFixture(t *testing.T, honestCount int) *fixture {
	f := &fixture{Registry: NewRegistry(ring.DefaultTiming()), t: t, random: rand.New(rand.NewPCG(1, 2))}
	for index := range honestCount {
		f.addPeer(0, netip.AddrFrom4([4]byte{127, 1, byte(index >> 8), byte(index)}))
	}
	return f
}

func (f *fixture) makeContact(class byte) ring.Contact {
	f.peerCount++
	return ring.Contact{ID: identity.ID{class, byte(f.peerCount), byte(f.peerCount >> 8)}}
}

func (f *fixture) addPeer(class byte, ip netip.Addr) *Entry {
	entry, err := f.Register(f.makeContact(class), netip.AddrPortFrom(ip, 1), 0)
	require.NoError(f.t, err)
	return entry
}

// measureColluderWeight returns the colluders' weight relative to honestCount honest addresses.
func (f *fixture) measureColluderWeight(honestCount int) float64 {
	var counts [2]float64
	for range 200_000 {
		counts[f.Sample(f.random, afterProbation).Contact.ID[0]]++
	}
	return counts[1] / counts[0] * float64(honestCount)
}

func TestWeightOfAddressRanges(t *testing.T) {
	makeIPv6 := func(byte4, byte6, byte7 int) netip.Addr {
		return netip.AddrFrom16([16]byte{0x20, 0x01, 0x0d, 0xb8, byte(byte4), 0, byte(byte6), byte(byte7), 1})
	}
	for name, test := range map[string]struct {
		peerCount, expectedWeight int
		makeAddress               func(index int) netip.Addr
	}{
		"one IPv4 address": {200, 1, func(int) netip.Addr { return netip.MustParseAddr("192.0.2.1") }},
		"one IPv6 /56":     {200, 1, func(i int) netip.Addr { return makeIPv6(0, 0, i) }},
		"one IPv4 /24":     {200, MaxSubnetWeight, func(i int) netip.Addr { return netip.AddrFrom4([4]byte{192, 0, 2, byte(i)}) }},
		"one IPv6 /48":     {200, MaxSubnetWeight, func(i int) netip.Addr { return makeIPv6(0, i, 0) }},
		"one IPv6 /32":     {4000, MaxBlockWeight, func(i int) netip.Addr { return makeIPv6(i, i>>8, 0) }},
		"loopback /24":     {200, 200, func(i int) netip.Addr { return netip.AddrFrom4([4]byte{127, 2, 0, byte(i)}) }},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 100)
			for index := range test.peerCount {
				f.addPeer(1, test.makeAddress(index))
			}
			assert.InEpsilon(t, test.expectedWeight, f.measureColluderWeight(100), 0.08)
		})
	}
}

func TestAbandonedEntriesCountUntilTheirLeaseEnds(t *testing.T) {
	f, ip := newFixture(t, 10), netip.MustParseAddr("192.0.2.1")
	for range 3 {
		f.Abandon(f.addPeer(1, ip).Contact.ID)
	}
	f.addPeer(1, ip)
	assert.InEpsilon(t, 0.25, f.measureColluderWeight(10), 0.05)

	f.RemoveExpired(f.timing.Lease - 1)
	assert.Equal(t, 14, f.EntryCount())
	f.RemoveExpired(f.timing.Lease)
	assert.Zero(t, f.EntryCount()+len(f.entriesByID)+len(f.addresses)+len(f.addressesByPrefix)+len(f.usages))
}

func TestProbationRestartsAfterMoveAndFailedChallenge(t *testing.T) {
	f, now := newFixture(t, 0), afterProbation
	first := f.addPeer(0, netip.MustParseAddr("192.0.2.1"))
	assert.Nil(t, f.Sample(f.random, time.Second))
	renewed, err := f.Register(*first.Contact, netip.MustParseAddrPort("192.0.2.1:2"), now)
	require.NoError(t, err)
	assert.Same(t, renewed, f.Sample(f.random, now))
	assert.False(t, renewed.HasFreshAnswer(now), "a renewal must not replace a challenge")

	moved, err := f.Register(*first.Contact, netip.MustParseAddrPort("198.51.100.1:1"), now)
	require.NoError(t, err)
	assert.Nil(t, f.Sample(f.random, now))
	now += f.timing.Probation
	assert.Same(t, moved, f.Sample(f.random, now))
	f.RecordChallenge(moved, false, now)
	assert.Nil(t, f.Sample(f.random, now))
}

func TestEntriesPerAddressAreLimited(t *testing.T) {
	f, source := newFixture(t, 10), netip.MustParseAddrPort("192.0.2.1:1")
	for range MaxAddressEntries {
		f.addPeer(1, source.Addr())
	}
	_, err := f.Register(f.makeContact(1), source, 0)
	assert.ErrorIs(t, err, ErrFull)
	assert.Equal(t, 10+populationCapFactor, f.CountEntries(0).Population)
}

func TestListOfSmallRegistryHasEveryPeerInItsReserve(t *testing.T) {
	f := newFixture(t, 3)
	for range 200 {
		f.addPeer(0, netip.MustParseAddr("127.0.0.1"))
	}
	var contacts []*ring.Contact
	for _, arrival := range f.DrawArrivals([]ring.Shard{f.addresses[0].shard}, math.Inf(1), f.random, afterProbation) {
		contacts = append(contacts, arrival.Contact)
	}
	list, candidates := ring.CandidateList{Size: 64}, ArrangeCandidates(contacts, 64)
	reserve := map[identity.ID]bool{}
	for _, candidate := range candidates[list.ReserveStart():] {
		reserve[candidate.ID] = true
	}
	assert.Len(t, reserve, 203)
	assert.Len(t, candidates, list.ReserveStart()+203)
}

func solvePuzzle(t *testing.T, puzzle *Puzzle) uint64 {
	nonce, found := puzzle.Search(0, 64*uint64(puzzle.Work))
	require.True(t, found)
	return nonce
}

func TestPuzzleIsBoundToPeerAddressAndTime(t *testing.T) {
	f, source, now := newFixture(t, 0), netip.MustParseAddrPort("192.0.2.1:1"), time.Second
	gate, contact := NewGate(f.Registry, f.random), f.makeContact(0)
	for range 99 {
		f.addPeer(1, source.Addr())
	}
	puzzle := gate.IssuePuzzle(contact.ID, source, now)
	require.EqualValues(t, 100*MinWork, puzzle.Work)
	nonce, lowDifficulty := solvePuzzle(t, puzzle), *puzzle
	lowDifficulty.Work = MinWork
	for _, err := range []error{
		gate.Admit(f.makeContact(0), source, puzzle, nonce, now),
		gate.Admit(contact, netip.MustParseAddrPort("192.0.2.2:1"), puzzle, nonce, now),
		gate.Admit(contact, source, puzzle, nonce+1, now),
		gate.Admit(contact, source, &lowDifficulty, nonce, now),
		gate.Admit(contact, source, puzzle, nonce, now+PuzzleLifetime+1),
		NewGate(f.Registry, f.random).Admit(contact, source, puzzle, nonce, now),
	} {
		assert.ErrorIs(t, err, ErrInvalidSolution)
	}
	assert.NoError(t, gate.Admit(contact, source, puzzle, nonce, now))
	assert.ErrorIs(t, gate.Admit(contact, source, puzzle, nonce, now), ErrReplayed)
}

func TestFloodRaisesWorkAndSparesRenewals(t *testing.T) {
	f, source, now := newFixture(t, 1), netip.MustParseAddrPort("127.0.0.1:1"), time.Second
	gate := NewGate(f.Registry, f.random)
	admit := func(contact ring.Contact, source netip.AddrPort) error {
		puzzle := gate.IssuePuzzle(contact.ID, source, now)
		return gate.Admit(contact, source, puzzle, solvePuzzle(t, puzzle), now)
	}
	for range MaxRegistrationRate {
		require.NoError(t, admit(f.makeContact(1), source))
	}
	assert.ErrorIs(t, admit(f.makeContact(1), source), ErrRateLimited)
	honest := f.addresses[0].entries[0]
	assert.NoError(t, admit(*honest.Contact, honest.Source))
	assert.Greater(t, gate.ComputeWork(now), uint32(8*MinWork))
	assert.EqualValues(t, MinWork, gate.ComputeWork(now+time.Minute))
}

func FuzzPuzzle(f *testing.F) {
	f.Add(wire.Encode(&Puzzle{Work: MinWork}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var puzzle Puzzle
		if wire.Decode(data, &puzzle) == nil {
			require.LessOrEqual(t, puzzle.Work, uint32(MaxWork))
			puzzle.Search(0, 4)
		}
	})
}

// BenchmarkSolveMaxWork measures the most that one registration can cost a peer on average.
func BenchmarkSolveMaxWork(b *testing.B) {
	puzzle := Puzzle{Work: MaxWork}
	for b.Loop() {
		for nonce := range uint64(MaxWork) {
			puzzle.IsSolvedBy(nonce)
		}
	}
}
