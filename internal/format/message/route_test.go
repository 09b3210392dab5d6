package message

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
)

// FuzzRouteDelta checks that any decoded proof survives the delta encoding against a held route.
func FuzzRouteDelta(f *testing.F) {
	held := &ring.Config{Members: []ring.Member{{ID: identity.ID{1}}, {ID: identity.ID{2}}, {ID: identity.ID{3}}}}
	next := &ring.Config{Members: []ring.Member{{ID: identity.ID{1}}, {ID: identity.ID{4}}}}
	var request RouteRequest
	request.SetHeld(held, 7)
	f.Add(request.BuildReply(&ring.Proof{Base: next, Steps: []ring.Step{{Config: held}}}).Delta)
	f.Add(new(RouteRequest).BuildReply(&ring.Proof{Base: &ring.Config{Members: []ring.Member{{}}}}).Delta)
	f.Fuzz(func(t *testing.T, delta []byte) {
		proof, err := (&RouteReply{Delta: delta}).DecodeProof(held)
		if err != nil {
			return
		}
		for slot, member := range proof.Base.Members[:min(held.Size(), proof.Base.Size())] {
			if member != held.Members[slot] && request.computeFingerprint(member) == request.computeFingerprint(held.Members[slot]) {
				t.Skip("fingerprint collision")
			}
		}
		decoded, err := request.BuildReply(proof).DecodeProof(held)
		require.NoError(t, err)
		require.Equal(t, wire.Encode(proof), wire.Encode(decoded))
	})
}
