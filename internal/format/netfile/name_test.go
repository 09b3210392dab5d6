package netfile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
)

func TestOnlyAHostNameOtherThanLocalhostIsASupervisorName(t *testing.T) {
	for host, isName := range map[string]bool{"supervisor.example.org": true, "LocalHost": false, "127.0.1.1": false, "::1": false} {
		resolved := &Resolved{new(ring.Network), Endpoints{{host: host, port: 7400}}}
		require.Equal(t, isName, resolved.FindNamedPort(identity.ID{}) == 7400, host)
	}
}
