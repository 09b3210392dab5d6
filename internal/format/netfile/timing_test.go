package netfile_test

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/netfile"
	"pollen.example/pollen/internal/format/ring"
)

func TestParseNamesTheRemovedLineAndItsRemovalKeepsTheRootSignature(t *testing.T) {
	rootKey := identity.NewKey(identity.Seed{1})
	file := netfile.Describe(&ring.Network{
		Supervisor: ring.Contact{ID: rootKey.ID(), Address: netip.MustParseAddrPort("127.0.0.1:7400")},
		GroupSize:  4, GenesisPeers: 4, Timing: ring.DefaultTiming(),
	})
	require.NoError(t, file.SetRootKey(rootKey.ID(), nil))
	require.NoError(t, file.Sign(rootKey, time.Unix(1, 0)))
	signed, err := file.Encode()
	require.NoError(t, err)
	for _, key := range []string{"certificate_lifetime", "certificate_period"} {
		line := fmt.Sprintf("%s = %q", key, "1.5s")
		_, err := netfile.Parse([]byte(strings.Replace(string(signed), "[timing]\n", "[timing]\n"+line+"\n", 1)))
		require.ErrorContains(t, err, "remove the line "+line+" from [timing]")
	}
	file, err = netfile.Parse(signed)
	require.NoError(t, err)
	network, err := file.ParseNetwork()
	require.NoError(t, err)
	require.NotNil(t, network.Update)
}
