package registrationload

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAllPeersReconnectAndAnswerChallenges(t *testing.T) {
	report, err := Run(600, 1, func(Phase) {})
	require.NoError(t, err)
	require.Len(t, report.Phases, 3)
	reconnect, lists := report.Phases[1].Counters, report.Phases[2].Counters
	assert.GreaterOrEqual(t, reconnect.Registrations, uint64(600))
	assert.GreaterOrEqual(t, lists.Lists, uint64(report.GroupCount))
	assert.Zero(t, lists.FailedChallenges+lists.RefusedRegistrations)
	assert.Greater(t, report.HeapBytes, int64(600*200))
}
