package certificate

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/certified/bls"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/wire"
)

var (
	supervisorKey = identity.NewKey(identity.Seed{255})
	network       = &ring.Network{ID: [32]byte{1}, GroupSize: 7, Supervisor: ring.Contact{ID: supervisorKey.ID()}}
	lowerHalf     = keyspace.Prefix{Length: 1}
)

type population struct {
	ids         []identity.ID
	secretKeys  map[identity.ID]*bls.SecretKey
	credentials map[identity.ID]*Credential
}

var getPopulation = sync.OnceValue(func() *population {
	p := &population{secretKeys: map[identity.ID]*bls.SecretKey{}, credentials: map[identity.ID]*Credential{}}
	for index := range byte(12) {
		key := identity.NewKey(identity.Seed{index})
		p.ids, p.secretKeys[key.ID()] = append(p.ids, key.ID()), bls.DeriveKey(key.Seed())
		p.credentials[key.ID()] = NewCredential(key, p.secretKeys[key.ID()])
	}
	return p
})

func makeConfig(peerIndexes ...int) *ring.Config {
	config := &ring.Config{Ref: ring.Ref{Prefix: lowerHalf}}
	config.SetCertificateLifetime(3800 * time.Millisecond)
	for _, index := range peerIndexes {
		config.Members = append(config.Members, ring.Member{ID: getPopulation().ids[index]})
	}
	return config
}

func endorseTable(t *testing.T, previous *KeyTable, config *ring.Config) *KeyTable {
	update, table := previous.BuildUpdate(config, getPopulation().credentials)
	var decoded Update
	require.NoError(t, wire.Decode(wire.Encode(update), &decoded))
	header, err := decoded.Apply(previous.GetHeader(), config)
	require.NoError(t, err)
	table.Chain = &Chain{Base: *header, Endorsement: supervisorKey.Sign(BuildEndorsementMessage(network.ID, header))}
	require.NoError(t, table.Verify(network))
	return table
}

func signMessage(table *KeyTable, signers ring.Slots, message []byte) Multisignature {
	var shares []bls.Share
	for slot := range signers.All() {
		shares = append(shares, getPopulation().secretKeys[table.Signers[slot].ID].Sign(message))
	}
	return table.BuildMultisignature(signers, bls.Aggregate(shares...))
}

func certifyState(table *KeyTable, signers ring.Slots, config *ring.Config) *Certificate {
	statement := NewStatement(Claim{Ref: config.Ref, ExpiresAt: time.Minute}, config)
	return &Certificate{statement, signMessage(table, signers, statement.BuildSignedMessage(network.ID))}
}

func TestCertificateNeedsAQuorumOnExactlyItsStatement(t *testing.T) {
	config := makeConfig(0, 1, 2, 3, 4, 5, 6)
	table := endorseTable(t, new(KeyTable), config)
	encoded := wire.Encode(certifyState(table, 0b1011101, config))
	for name, forge := range map[string]func(*Certificate){
		"":             func(*Certificate) {},
		"later expiry": func(c *Certificate) { c.ExpiresAt += time.Millisecond },
		"other root":   func(c *Certificate) { c.Root[0]++ },
		"other origin": func(c *Certificate) { c.Origin[0]++ },
		"four signers": func(c *Certificate) { *c = *certifyState(table, 0b1111, config) },
		"absent slots hidden": func(c *Certificate) {
			*c = *certifyState(table, 0b1111, config)
			c.Signature.Absent.Slots = 0b0110000
		},
		"absent key that cancels five others": func(c *Certificate) {
			c.Signature = signMessage(table, 1, c.BuildSignedMessage(network.ID))
			rogue, _ := bls.SumKeys(c.Signature.Absent.Keys, nil)
			c.Signature.Absent = table.proveKeys(2)
			c.Signature.Absent.Keys[0] = rogue
		},
		"other range": func(c *Certificate) { *c = *certifyState(table, 0b1111111, config.OtherHalf()) },
	} {
		var decoded Certificate
		require.NoError(t, wire.Decode(encoded, &decoded))
		forge(&decoded)
		require.Equal(t, name == "", decoded.Verify(network, table.GetHeader()) == nil, name)
		require.Error(t, decoded.Verify(&ring.Network{ID: [32]byte{2}}, table.GetHeader()), "another network")
	}
}

func TestOldHeaderNeedsMoreSignersForALargerGroup(t *testing.T) {
	table, grown := endorseTable(t, new(KeyTable), makeConfig(0, 1, 2, 3, 4)), makeConfig(0, 1, 2, 3, 4, 5, 6)
	grown.Epoch++
	// Four signers are a quorum of the header only.
	require.Error(t, certifyState(table, 0b01111, grown).Verify(network, table.GetHeader()))
	require.NoError(t, certifyState(table, 0b11111, grown).Verify(network, table.GetHeader()))
}

func TestThresholdIsAQuorumOfTheCertifiedConfiguration(t *testing.T) {
	makeSizedConfig := func(size int) *ring.Config { return &ring.Config{Members: make([]ring.Member, size)} }
	for groupSize := 1; groupSize <= ring.MaxGroupSize; groupSize++ {
		parameters := &ring.Network{GroupSize: groupSize}
		for size := 1; size <= groupSize; size++ {
			config := makeSizedConfig(size)
			statement := Statement{Claim: Claim{Ref: ring.Ref{Epoch: 2}}, FaultLimit: uint8(config.FaultLimit())}
			require.Equal(t, config.Quorum(), statement.ComputeThreshold(parameters, &Header{Ref: statement.Ref, Size: uint8(size)}))
			for headerSize := 1; headerSize <= groupSize; headerSize++ {
				threshold := statement.ComputeThreshold(parameters, &Header{Ref: ring.Ref{Epoch: 1}, Size: uint8(headerSize)})
				earlier := makeSizedConfig(headerSize)
				minimum := max(config.Quorum(), earlier.Quorum(), earlier.FaultLimit()+size-config.Majority()+1)
				require.True(t, threshold == minimum || threshold > minimum && size < groupSize,
					"threshold %d for size %d of %d, under a header of size %d", threshold, size, groupSize, headerSize)
			}
		}
	}
}

func TestUpdateGivesTheSameHeaderAsAFreshStart(t *testing.T) {
	table := new(KeyTable)
	for _, config := range []*ring.Config{makeConfig(0, 1, 2), makeConfig(0, 1, 2, 3, 4, 5), makeConfig(0, 7, 2, 3, 8, 5), makeConfig(0, 2, 3), makeConfig(0, 2, 3)} {
		table = endorseTable(t, table, config)
		require.Equal(t, endorseTable(t, new(KeyTable), config).GetHeader(), table.GetHeader())
	}
	table.Signers[1].ID = getPopulation().ids[9]
	require.Error(t, table.Verify(network))
}

func TestUpdateAdmitsOnlyKeysOfMembers(t *testing.T) {
	p, table, config := getPopulation(), endorseTable(t, new(KeyTable), makeConfig(0, 1, 2, 3)), makeConfig(0, 5, 6, 3)
	buildUpdate := func(target *ring.Config) *Update {
		update, _ := table.BuildUpdate(target, p.credentials)
		return update
	}
	for name, forge := range map[string]func(*Update){
		"former member stays": func(u *Update) { *u = *buildUpdate(makeConfig(0, 1, 6, 3)) },
		"additional slot":     func(u *Update) { *u = *buildUpdate(makeConfig(0, 5, 6, 3, 7)) },
		"key of another peer": func(u *Update) { u.Credentials[0] = *p.credentials[p.ids[9]] },
		"no possession":       func(u *Update) { u.Credentials[0].Possession = u.Credentials[1].Possession },
		"false previous key":  func(u *Update) { u.Replaced.Keys[0] = u.Credentials[0].Key },
		"missing credential":  func(u *Update) { u.Credentials = nil },
		"missing ID":          func(u *Update) { u.ReplacedIDs = nil },
	} {
		update := buildUpdate(config)
		forge(update)
		_, err := update.Apply(table.GetHeader(), config)
		require.ErrorIs(t, err, ring.ErrUnproven, name)
	}
}

func TestChainNeedsTheSupervisorAndAMajorityForEachStep(t *testing.T) {
	table := endorseTable(t, new(KeyTable), makeConfig(0, 1, 2, 3, 4, 5, 6))
	next := *endorseTable(t, table, makeConfig(0, 1, 2, 3, 7, 8, 9)).GetHeader()
	extendChain := func(signers ring.Slots) *Chain {
		return table.Chain.Extend(Step{next, signMessage(table, signers, BuildStepMessage(network.ID, table.GetHeader(), &next))})
	}
	require.Error(t, extendChain(0b111).Verify(network))
	chain := extendChain(0b1111)
	require.NoError(t, chain.Verify(network))
	chain.Endorsement[0]++
	require.Error(t, chain.Verify(network))
	next.Ref.Prefix = keyspace.Prefix{}
	require.Error(t, extendChain(0b1111).Verify(network), "a step to a wider range")
}

func TestExpiryAgreesWithEverySignersWallClock(t *testing.T) {
	statement := NewStatement(Claim{WallTime: 1000}, makeConfig(0))
	for signedAt := time.Unix(980, 0); signedAt.Unix() < 1020; signedAt = signedAt.Add(333 * time.Millisecond) {
		for expiresAt := int64(980); expiresAt < 1020 && statement.MatchesWallTime(signedAt); expiresAt++ {
			require.False(t, statement.HasPassed(uint64(expiresAt)) && signedAt.Unix() < expiresAt)
			require.False(t, statement.IsBefore(uint64(expiresAt)) && signedAt.Add(ring.AddDrift(statement.Lifetime)).Unix() >= expiresAt)
		}
	}
	require.True(t, statement.HasPassed(995) && statement.IsBefore(1010) && statement.MatchesWallTime(time.Unix(1005, 0)))
}
