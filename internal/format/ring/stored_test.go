package ring_test

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

// Build fa62737 encoded and signed these values, with a certificate lifetime of 3.5 s.
const (
	storedProof = "0000000001000000000000000000000000000000000000000000000000000000000000000000000000000002010104ac" +
		"1bac1b00000100cecc1507dc1ddd7295951c290888f095adb9044d1b73d696e6df065d683bd4fc0008e86da1310b5e2a" +
		"8f4c449d8e75cfe89813ce39f23044aa3d2a4b2e390a66ddfe3394e9cae499b96debec6f79125d591a07ea96531aeb38" +
		"6c58a655a377b00800"
	storedList = "0000010181d83602cecc1507dc1ddd7295951c290888f095adb9044d1b73d696e6df065d683bd4fc0000cecc1507dc1d" +
		"dd7295951c290888f095adb9044d1b73d696e6df065d683bd4fc00007d32bd0cfb85575a42c68f26528f6514ee3de9a3" +
		"9790e59152080f55bae41a2a756be900c4366b912d378539b67929d8d577fd944a38b2d205c7bd116f5f3704"
	storedConfigHash = "259d80d81d588649bbc86a256299b784d6620a197ea8ccd45492a9f84168ec6e"
)

func TestStoredProofAndListWithACertificateLifetimeStayValid(t *testing.T) {
	supervisorID := identity.NewKey(identity.Seed{1}).ID()
	network := &ring.Network{ID: [32]byte{1}, Supervisor: ring.Contact{ID: supervisorID}, GroupSize: 1}
	decodeStored := func(text string, value wire.Value) {
		data, err := hex.DecodeString(text)
		require.NoError(t, err)
		require.NoError(t, wire.Decode(data, value))
		require.Equal(t, data, wire.Append(nil, value))
	}
	var proof ring.Proof
	decodeStored(storedProof, &proof)
	require.NoError(t, proof.Verify(network))
	hash := proof.Config().Hash()
	require.Equal(t, storedConfigHash, hex.EncodeToString(hash[:]))

	var list ring.CandidateList
	decodeStored(storedList, &list)
	require.NoError(t, list.Verify(network))
	require.Equal(t, ring.ResizeSplit, list.Resize)
}

func TestSignatureOfAListCoversItsSubstitutions(t *testing.T) {
	key := identity.NewKey(identity.Seed{1})
	network := &ring.Network{ID: [32]byte{1}, Supervisor: ring.Contact{ID: key.ID()}, GroupSize: 1}
	list := ring.CandidateList{Size: 1, Candidates: make([]ring.Contact, 3), Substitutions: []ring.Substitution{{CandidateIndex: 2, MemberID: identity.ID{7}}}}
	list.Sign(network.ID, key)
	var decoded ring.CandidateList
	require.NoError(t, wire.Decode(wire.Encode(&list), &decoded))
	require.Equal(t, list.Substitutions, decoded.Substitutions)
	require.NoError(t, decoded.Verify(network))

	decoded.Substitutions = nil
	require.Error(t, decoded.Verify(network))
	list.Substitutions[0].CandidateIndex = 3
	require.ErrorContains(t, wire.Decode(wire.Encode(&list), new(ring.CandidateList)), "substitute index")
}
