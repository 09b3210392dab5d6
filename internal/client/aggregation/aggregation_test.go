package aggregation

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

func TestOneRefusalKeepsAReaderInItsTier(t *testing.T) {
	u := new(Client).newUpstream(keyspace.Key{}, 0)
	for _, expected := range []message.Tier{message.TierRoot, message.TierInnerLeaf} {
		u.handleRefusal(aggregatorContact{tier: message.TierRoot}, &message.KeyHot{})
		require.Equal(t, expected, u.minTier)
	}
}

func TestSuggestionFromPublicPeerCannotNamePrivateAddress(t *testing.T) {
	u := new(Client).newUpstream(keyspace.Key{}, 0)
	u.addSuggestions(netip.MustParseAddr("192.0.2.1"), message.TierRoot, []ring.Member{
		{Address: netip.MustParseAddrPort("10.0.0.1:1")}, {Address: netip.MustParseAddrPort("127.0.0.1:1")}, {},
	})
	require.Empty(t, u.suggested)
}

func TestNonceTreePathsLeadToRoot(t *testing.T) {
	var nonces []ring.Hash
	for count := range maxPendingNonces {
		nonces = append(nonces, ring.Hash{byte(count * 37)})
		root, paths := buildNonceTree(nonces)
		for index, path := range paths {
			require.Equal(t, root, ComputeRoot(nonces[index], path))
			require.NotEqual(t, root, ComputeRoot(ring.Hash{1: 1}, path))
		}
	}
}
