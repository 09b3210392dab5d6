package voteauth_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/voteauth"
	"pollen.example/pollen/internal/format/wire"
)

var networkID = [32]byte{7}

// fixture is a round in which every third member has its own vote for the first read.
type fixture struct {
	keys    []*identity.Key
	readers []*voteauth.Reader
	round   *voteauth.Round
	slots   ring.Slots
}

func newFixture(memberCount, readCount int) *fixture {
	f, random := &fixture{round: new(voteauth.Round)}, rand.New(rand.NewPCG(1, 2))
	for slot := range memberCount {
		f.keys, f.slots = append(f.keys, identity.GenerateKey(random)), f.slots.With(slot)
	}
	for range readCount {
		f.readers = append(f.readers, voteauth.NewReader(networkID, random))
	}
	return f
}

func getDigest(slot, readIndex int) [32]byte {
	if readIndex == 0 && slot%3 == 2 {
		return [32]byte{1: byte(slot)}
	}
	return [32]byte{byte(readIndex)}
}

func (f *fixture) listItems(slot int) (items []voteauth.Item) {
	for readIndex, reader := range f.readers {
		items = append(items, voteauth.Item{Challenge: reader.Challenge, Digest: getDigest(slot, readIndex)})
	}
	return items
}

func (f *fixture) addReply(slot int, signer *voteauth.Signer) {
	items := f.listItems(slot)
	f.round.Add(slot, len(items), signer.Authenticate(items))
}

func (f *fixture) addHonestReplies(slots ring.Slots) {
	for slot := range slots.All() {
		f.addReply(slot, voteauth.NewSigner(f.keys[slot], networkID))
	}
}

func (f *fixture) verifyProof(reader *voteauth.Reader, proof *voteauth.Proof, readIndex int) ring.Slots {
	return reader.Verify(proof, func(slot int) (identity.ID, [32]byte) {
		return f.keys[slot%len(f.keys)].ID(), getDigest(slot, readIndex)
	})
}

func TestEachReaderVerifiesTheChosenVoters(t *testing.T) {
	for _, readCount := range []int{1, 2, 3, 7, voteauth.MaxItems} {
		f := newFixture(7, readCount)
		chosen := f.slots.Without(readCount % 8)
		f.addHonestReplies(chosen)
		for readIndex, reader := range f.readers {
			proof := f.round.Prove(readIndex)
			var decoded voteauth.Proof
			require.NoError(t, wire.Decode(wire.Encode(&proof), &decoded))
			require.Equal(t, chosen, decoded.Voters)
			require.Equal(t, chosen, f.verifyProof(reader, &decoded, readIndex), "read %d of %d", readIndex, readCount)
		}
	}
}

func TestProofFailsForAnotherChallengeOrVote(t *testing.T) {
	f := newFixture(7, 3)
	f.addHonestReplies(f.slots)
	proof := f.round.Prove(1)
	require.Zero(t, f.verifyProof(voteauth.NewReader(networkID, rand.New(rand.NewPCG(3, 4))), &proof, 1), "a later read")
	require.Zero(t, f.verifyProof(f.readers[2], &proof, 1), "another read of the round")
	require.Zero(t, f.verifyProof(f.readers[1], &proof, 2), "another vote")
}

func TestAuditFindsTheInvalidTags(t *testing.T) {
	f := newFixture(7, 2)
	f.addReply(1, voteauth.NewSigner(f.keys[0], networkID))
	f.addReply(4, voteauth.NewSigner(f.keys[4], [32]byte{8}))
	require.False(t, f.round.Add(5, len(f.readers), voteauth.Authenticator{}))
	expected := f.slots.Without(1).Without(4).Without(5)
	f.addHonestReplies(expected)
	proof := f.round.Prove(0)
	require.Equal(t, expected, f.verifyProof(f.readers[0], &proof, 0))

	auditor := voteauth.OpenReader(networkID, f.readers[0].Disclose())
	require.Equal(t, f.readers[0].Challenge, auditor.Challenge)
	require.Equal(t, expected, f.verifyProof(auditor, &proof, 0))
	require.Zero(t, f.verifyProof(f.readers[0], &proof, 0), "the auditor can forge tags")
}

func TestReaderLimitsTheGuessesForEachMember(t *testing.T) {
	f := newFixture(2, 2)
	f.addHonestReplies(f.slots.Without(1))
	guess := f.round.Prove(1)
	f.addHonestReplies(f.slots)
	proof := f.round.Prove(0)
	for range voteauth.MaxInvalidTags {
		require.Equal(t, f.slots, f.verifyProof(f.readers[0], &proof, 0))
		require.Zero(t, f.verifyProof(f.readers[0], &guess, 0))
	}
	require.Equal(t, f.slots.Without(0), f.verifyProof(f.readers[0], &proof, 0))
}

// BenchmarkRead measures the members, the forwarder and the clients together.
func BenchmarkRead(b *testing.B) {
	for _, readCount := range []int{1, 4, 16} {
		b.Run(fmt.Sprint("reads=", readCount), func(b *testing.B) {
			f, random := newFixture(43, readCount), rand.New(rand.NewPCG(5, 6))
			for b.Loop() {
				f.round = new(voteauth.Round)
				for readIndex := range f.readers {
					f.readers[readIndex] = voteauth.NewReader(networkID, random)
				}
				f.addHonestReplies(f.slots)
				for readIndex, reader := range f.readers {
					proof := f.round.Prove(readIndex)
					require.Equal(b, f.slots, f.verifyProof(reader, &proof, readIndex))
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*readCount), "µs/read")
		})
	}
}
