package supervisor_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/netfile"
	"pollen.example/pollen/supervisor"
)

func TestNewNetworksUseQuorumReads(t *testing.T) {
	for _, isLocal := range []bool{false, true} {
		networkFile := filepath.Join(t.TempDir(), "network.toml")
		_, err := supervisor.CreateNetwork(t.TempDir(), networkFile, supervisor.Genesis{Address: "127.0.0.1:7400", LocalTiming: isLocal})
		require.NoError(t, err)
		file, err := netfile.Read(networkFile)
		require.NoError(t, err)
		require.Empty(t, file.Timing.CertificateLifetime, "LocalTiming is %t", isLocal)
	}
}
