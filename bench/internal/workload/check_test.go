package workload

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckAnswer(t *testing.T) {
	const keyIndex = 7
	state, corrupted := keyState{attemptedVersion: 3, savedVersion: 2}, buildValue(keyIndex, 2)
	corrupted[ValueSize-1]++
	for name, c := range map[string]struct {
		value    []byte
		err      error
		expected outcome
	}{
		"saved version":        {buildValue(keyIndex, 2), nil, outcomeCorrect},
		"unconfirmed version":  {buildValue(keyIndex, 3), nil, outcomeCorrect},
		"older version":        {buildValue(keyIndex, 1), nil, outcomeStale},
		"unwritten version":    {buildValue(keyIndex, 4), nil, outcomeWrong},
		"value of another key": {buildValue(keyIndex+1, 2), nil, outcomeWrong},
		"corrupted value":      {corrupted, nil, outcomeWrong},
		"empty value":          {nil, nil, outcomeWrong},
		"not found":            {nil, ErrNotFound, outcomeMissing},
		"timeout":              {nil, context.DeadlineExceeded, outcomeFailed},
	} {
		require.Equal(t, c.expected, checkAnswer(keyIndex, state, c.value, c.err), name)
	}
	require.Equal(t, outcomeCorrect, checkAnswer(keyIndex, keyState{attemptedVersion: 1}, nil, ErrNotFound))
}

func TestIncorrectAnswerHasTheLatencyOfTheTimeout(t *testing.T) {
	phase := summarizeSamples([]sample{
		{outcomeStale, time.Millisecond}, {outcomeCorrect, 20 * time.Millisecond}, {outcomeCorrect, 10 * time.Millisecond},
	}, time.Second, Usage{})
	require.Equal(t, []float64{20, 1000}, []float64{phase.P50Milliseconds, phase.P99Milliseconds})
	require.Equal(t, []int{2, 1}, []int{phase.CorrectCount, phase.StaleCount})
}
