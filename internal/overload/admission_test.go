package overload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestReadsAndHighLevelsAreRefusedFirst(t *testing.T) {
	var gate Gate
	assert.False(t, gate.Admit(testTime, 1, Work{Class: ClassRead, Level: MaxLevel}, maxReadDelay/2))
	assert.True(t, gate.Admit(testTime, 1, Work{Class: ClassRead}, maxReadDelay/2))
	assert.False(t, gate.Admit(testTime, 1, Work{Class: ClassRead}, 2*maxReadDelay))
	assert.True(t, gate.Admit(testTime, 1, Work{Class: ClassWrite}, 2*maxReadDelay))
}

func TestBusySourceIsRefusedBeforeAnyLevelOfOthers(t *testing.T) {
	var gate Gate
	for range 10_000 {
		assert.True(t, gate.Admit(testTime, 1, Work{}, 0), "an idle peer refuses nothing")
	}
	const delay = maxReadDelay * 3 / 10
	assert.False(t, gate.Admit(testTime, 1, Work{}, delay))
	assert.False(t, gate.Admit(testTime+20*time.Second, 1, Work{Class: ClassWrite}, delay), "a write flood must not displace reads")
	assert.True(t, gate.Admit(testTime, 2, Work{Level: MaxLevel}, delay))
	assert.True(t, gate.Admit(testTime+2*time.Minute, 1, Work{}, maxReadDelay))
}
