package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
)

func TestMemberFromAReplacedListCountsAgainstItsListedAddress(t *testing.T) {
	_, s := startLargeRing(t, 0)
	require.True(t, s.network.IsPublic())
	g, joining := s.groups[0], &ring.Contact{ID: identity.ID{0xff, 1}}
	entry, err := s.registry.Register(*joining, makePublicAddress(1), s.env.Now())
	require.NoError(t, err)
	s.signList(g, sample{contacts: []*ring.Contact{joining}, sources: []admission.Source{entry.GetSource()}})
	next := *g.config()
	next.Epoch, next.ListNumber, next.Members = next.Epoch+1, g.list.Number, []ring.Member{joining.ToMember()}

	_, err = s.registry.Register(*joining, makePublicAddress(2), s.env.Now())
	require.NoError(t, err)
	s.signList(g, sample{contacts: []*ring.Contact{{ID: identity.ID{0xff, 2}}}, sources: []admission.Source{entry.GetSource()}})
	s.storeProof(&ring.Proof{Base: &next})
	require.Equal(t, entry.GetSource(), g.memberSources[joining.ID])
}

func TestAddressOfASingleMemberIsStored(t *testing.T) {
	_, s := startLargeRing(t, 0)
	g := s.groups[0]
	expected := map[identity.ID]admission.Source{g.config().Members[0].ID: 1}
	g.memberSources = expected
	s.saveMemberSources(g)
	g.memberSources = nil
	require.NoError(t, s.restoreMemberSources(g))
	require.Equal(t, expected, g.memberSources)
}
