package timebound

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/identity"
)

func TestLedgerFollowsAPeerThroughAnUpgradeAndARollback(t *testing.T) {
	ledger, now := NewLedger(1, time.Minute, 1), time.Duration(0)
	for _, step := range []struct {
		name            string
		nonce, expected byte
		previous        *Nonce
		delay           time.Duration
	}{
		{name: "earlier release", nonce: 1, expected: 1},
		{name: "its next poll", nonce: 2, expected: 2},
		{name: "upgrade", nonce: 3, previous: &Nonce{}, expected: 3},
		{name: "replay from the earlier release", nonce: 1, expected: 3},
		{name: "next poll", nonce: 4, previous: &Nonce{3}, expected: 4},
		{name: "retransmission", nonce: 4, previous: &Nonce{3}, expected: 4},
		{name: "late replay", nonce: 3, previous: &Nonce{}, delay: time.Hour, expected: 4},
		{name: "rollback", nonce: 5, expected: 5},
	} {
		now += time.Second + step.delay
		expectedPrevious := ledger.AddNonce(identity.ID{}, Nonce{step.nonce}, step.previous, now)
		if step.nonce == step.expected {
			require.Nil(t, expectedPrevious, step.name)
		} else {
			require.Equal(t, &Nonce{step.expected}, expectedPrevious, step.name)
		}
		ledger.CreateOrigin(now + time.Millisecond)
		reports := ledger.BuildReports(identity.ID{}, now+time.Millisecond)
		require.Equal(t, &Nonce{step.expected}, reports[len(reports)-1].Nonce, step.name)
	}
}
