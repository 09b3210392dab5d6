package netfile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAHostNameOtherThanLocalhostIsASupervisorName(t *testing.T) {
	for host, isName := range map[string]bool{"supervisor.example.org": true, "LocalHost": false, "127.0.1.1": false, "::1": false} {
		require.Equal(t, isName, (&Resolved{endpoints: Endpoints{{host: host}}}).HasSupervisorName(), host)
	}
}
