package certified_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
)

func TestMinorityOfWrongClocksCannotMoveTheSurveyedWallTime(t *testing.T) {
	f := newFixture(t)
	for _, member := range f.members[:3] {
		member.SetClockOffset(time.Hour)
	}
	dropRequests[*message.ClockRequest](f.members[5:]...)
	f.client.time.SuggestSurvey()
	f.RunFor(2 * lifetime)
	require.WithinDuration(t, f.WallTime(), f.client.time.GetWallTime(), 2*time.Second)
}
