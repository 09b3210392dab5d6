package admission_test

import (
	"fmt"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/capabilities"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
)

func TestInventedVersionsShareOneRow(t *testing.T) {
	registry, common := admission.NewRegistry(ring.DefaultTiming()), capabilities.Build{Version: "v1", Capabilities: 1 << 2}
	for index := range 200 {
		entry, err := registry.Register(ring.Contact{ID: identity.ID{byte(index)}}, netip.MustParseAddrPort("127.0.0.1:1"), 1)
		require.NoError(t, err)
		entry.SetBuild(common)
		if index >= 100 {
			entry.SetBuild(capabilities.Build{Version: fmt.Sprint(index)})
		}
	}
	registry.Abandon(identity.ID{})
	builds := registry.CountEntries(2).Builds
	require.Len(t, builds, 17)
	require.Equal(t, admission.BuildCount{Build: common, PeerCount: 99}, builds[0])
	require.Equal(t, 85, builds[16].PeerCount)
}
