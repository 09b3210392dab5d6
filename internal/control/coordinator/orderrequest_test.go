package coordinator

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"pollen.example/pollen/internal/format/ring"
)

func TestThresholdRisesWithTheShareOfMissingSlots(t *testing.T) {
	stalled := &ring.Config{Members: make([]ring.Member, 64)}
	for _, test := range []struct{ groupCount, answerPercent, expected int }{
		{4, 50, 65}, {4, 52, 33}, {4096, 50, 65}, {4096, 52, 40}, {4096, 60, 33},
	} {
		slots := &probe{sentCount: 100, answerCount: test.answerPercent}
		assert.Equal(t, test.expected, computePartitionThreshold(stalled, test.groupCount, slots), "%+v", test)
	}
}
