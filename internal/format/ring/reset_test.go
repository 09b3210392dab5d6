package ring

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/wire"
)

// resetSigner holds the root key of a network.
type resetSigner struct {
	t       *testing.T
	random  *rand.Rand
	rootKey *identity.Key
	network Network
}

func newResetSigner(t *testing.T) *resetSigner {
	s := &resetSigner{t: t, random: rand.New(rand.NewPCG(1, 2))}
	s.rootKey = identity.GenerateKey(s.random)
	s.network = Network{ID: [32]byte{1}, RootKey: s.rootKey.ID()}
	return s
}

func mustParsePrefix(t *testing.T, text string) keyspace.Prefix {
	prefix, err := keyspace.ParsePrefix(text)
	require.NoError(t, err)
	return prefix
}

func (s *resetSigner) tryAppend(
	list *ResetList,
	unixSeconds int64,
	era uint16,
	prefixes ...string,
) (*ResetList, error) {
	var ranges []ResetRange
	for _, text := range prefixes {
		ranges = append(ranges, ResetRange{Prefix: mustParsePrefix(s.t, text), Era: era})
	}
	return list.Append(s.network.ID, s.rootKey, identity.GenerateKey(s.random).ID(), ranges, time.Unix(unixSeconds, 0))
}

func (s *resetSigner) append(list *ResetList, unixSeconds int64, era uint16, prefixes ...string) *ResetList {
	next, err := s.tryAppend(list, unixSeconds, era, prefixes...)
	require.NoError(s.t, err)
	return next
}

func TestResetInvalidatesEveryEarlierConfigurationThatSharesAKey(t *testing.T) {
	s := newResetSigner(t)
	list := s.append(s.append(nil, 100, 0, "0*"), 200, 0, "01*", "111*")
	for _, test := range []struct {
		prefix   string
		number   uint64
		expected error
	}{
		{"10*", 0, nil}, {"110*", 0, nil}, {"00*", 100, nil}, {"010*", 200, nil},
		// A merge takes the higher number of its halves.
		{"0*", 200, nil}, {"10*", 100, nil},
		{"00*", 0, ErrReset}, {"1*", 0, ErrReset}, {"0*", 100, ErrReset}, {"011*", 100, ErrReset},
		{"00*", 150, ErrUnknownReset}, {"01*", 300, ErrUnknownReset},
	} {
		ref := Ref{Prefix: mustParsePrefix(t, test.prefix), Generation: test.number<<32 | 7}
		require.ErrorIs(t, list.Check(ref), test.expected, ref)
	}
}

func TestProofOfAnUnknownResetPromptsASearch(t *testing.T) {
	s := newResetSigner(t)
	supervisorKey, searchCount := identity.GenerateKey(s.random), 0
	s.network.Supervisor.ID, s.network.OnOutdated = supervisorKey.ID(), func() { searchCount++ }
	countersign := func(generation uint64) *Proof {
		return Countersign(
			supervisorKey,
			&Config{Ref: Ref{Generation: generation}, NetworkID: s.network.ID, Members: make([]Member, 1)},
		)
	}
	old, first := countersign(5), countersign(100<<32)
	require.ErrorIs(t, first.Verify(&s.network), ErrUnknownReset)
	require.Equal(t, 1, searchCount)

	s.network.Resets = s.append(nil, 100, 0, "*")
	require.NoError(t, first.Verify(&s.network))
	require.ErrorIs(t, old.Verify(&s.network), ErrReset)
	require.NoError(t, old.VerifySignatures(&s.network))
	require.Equal(t, 1, searchCount)
}

func TestNoClockMakesOneHistoryOfResetsDisplaceAnother(t *testing.T) {
	s := newResetSigner(t)
	common := s.append(nil, 100, 0, "1*")
	held, fastClock, sameSecond := s.append(
		common,
		200,
		0,
		"00*",
	), s.append(
		common,
		9000,
		0,
		"01*",
	), s.append(
		common,
		200,
		0,
		"01*",
	)
	s.network.Resets = held
	for _, other := range []*ResetList{fastClock, sameSecond} {
		isChanged, err := s.network.ApplyResets(other)
		require.ErrorIs(t, err, ErrResetConflict)
		require.False(t, isChanged)
	}

	union, conflicting := held.Merge(fastClock)
	require.ElementsMatch(t, []keyspace.Prefix{mustParsePrefix(t, "00*"), mustParsePrefix(t, "01*")}, conflicting)
	resolved := s.append(union, 300, 0, "0*")
	require.EqualValues(t, 9001, resolved.GetLastNumber())
	for _, s.network.Resets = range []*ResetList{nil, held, fastClock} {
		isChanged, err := s.network.ApplyResets(resolved)
		require.NoError(t, err)
		require.True(t, isChanged)
	}
	isChanged, err := s.network.ApplyResets(held)
	require.NoError(t, err)
	require.False(t, isChanged, "an earlier list of the same history")
}

func TestResetListNeedsTheRootKeyOfItsNetwork(t *testing.T) {
	s := newResetSigner(t)
	list := s.append(nil, 100, 0, "1*")
	widened := &ResetList{[]Reset{{100, list.Resets[0].LoaderKey, []ResetRange{{}}, true}}, list.Signature}
	otherRoot := Network{ID: s.network.ID, RootKey: identity.GenerateKey(s.random).ID()}
	for network, list := range map[*Network]*ResetList{
		&s.network: widened, &otherRoot: list, {RootKey: s.network.RootKey}: list, {ID: s.network.ID}: list,
	} {
		_, err := network.ApplyResets(list)
		require.ErrorIs(t, err, ErrUnproven)
		require.Nil(t, network.Resets)
	}
}

func TestAppendRefusesInvalidRanges(t *testing.T) {
	s := newResetSigner(t)
	list := s.append(nil, 100, 3, "01*")
	for expected, prefixes := range map[string][]string{
		"a reset needs at least one range":                      nil,
		"era of 0* is 2, but an earlier reset has begun era 3":  {"0*"},
		"prefix 10* overlaps another range of the reset":        {"1*", "10*"},
		"prefix " + strings.Repeat("1", 25) + "* has 25 bits, ": {strings.Repeat("1", 25) + "*"},
	} {
		_, err := s.tryAppend(list, 200, 2, prefixes...)
		require.ErrorContains(t, err, expected)
	}
}

func TestAppendRefusesAListThatWouldExceedItsLimit(t *testing.T) {
	s := newResetSigner(t)
	list := &ResetList{Resets: make([]Reset, 950)}
	for index := range list.Resets {
		list.Resets[index] = Reset{
			Number: 1<<30 + uint32(index),
			Ranges: []ResetRange{{Prefix: keyspace.Prefix{}.Extend(200, 12)}},
		}
	}
	for {
		next, err := s.tryAppend(list, 0, 0, "010101010101*")
		if err != nil {
			require.ErrorContains(t, err, "limit is 40960")
			break
		}
		list = next
	}
	require.Greater(t, len(list.Resets), 950)
	var decoded ResetList
	require.NoError(t, wire.Decode(wire.Encode(list), &decoded))
	require.NoError(t, decoded.Verify(&s.network))
}

func TestOpenSignatureNamesItsRangeAndReset(t *testing.T) {
	s := newResetSigner(t)
	loaderKey := identity.GenerateKey(s.random)
	list, err := (*ResetList)(nil).Append(s.network.ID, s.rootKey, loaderKey.ID(), []ResetRange{{}}, time.Unix(100, 0))
	require.NoError(t, err)
	config := &Config{
		Ref:       Ref{Prefix: mustParsePrefix(t, "0*"), Generation: 100 << 32, Epoch: 1},
		NetworkID: s.network.ID,
	}
	signature := SignOpen(loaderKey, config)

	recovered := *config
	recovered.Generation, recovered.Epoch = config.Generation+1, 5
	require.True(t, list.VerifyOpen(&recovered, signature))
	require.False(t, list.VerifyOpen(config.OtherHalf(), signature))
	require.False(t, list.VerifyOpen(config, SignOpen(s.rootKey, config)))
	require.False(t, s.append(list, 200, 0, "0*").VerifyOpen(config, signature))
}

func TestMinEraIsThatOfTheLatestResetOfEachKey(t *testing.T) {
	s := newResetSigner(t)
	discarded := s.append(nil, 100, 1, "0*")
	undone := []ResetRange{{Prefix: mustParsePrefix(t, "00*"), Era: 2, KeptEraCount: 2}}
	list, err := discarded.Append(s.network.ID, s.rootKey, s.rootKey.ID(), undone, time.Unix(200, 0))
	require.NoError(t, err)
	var decoded ResetList
	require.NoError(t, wire.Decode(wire.Encode(list), &decoded))
	require.NoError(t, decoded.Verify(&s.network))
	for text, expected := range map[string]uint16{"*": 1, "0*": 1, "01*": 1, "00*": 0, "001*": 0, "1*": 0} {
		require.Equal(t, expected, decoded.GetMinEra(mustParsePrefix(t, text)), text)
	}
	decoded.Resets[1].Ranges[0].KeptEraCount = 1
	require.ErrorIs(t, decoded.Verify(&s.network), ErrUnproven)
}
