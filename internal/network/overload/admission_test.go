package overload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestReadsAndHighLevelsAreRefusedFirst(t *testing.T) {
	var gate Gate
	assert.False(t, gate.Admit(testTime, 1<<56, Work{Class: ClassRead, Level: MaxLevel}, maxReadDelay/2, 0))
	assert.True(t, gate.Admit(testTime, 1<<56, Work{Class: ClassRead}, maxReadDelay/2, 0))
	assert.False(t, gate.Admit(testTime, 1<<56, Work{Class: ClassRead}, 2*maxReadDelay, 0))
	assert.True(t, gate.Admit(testTime, 1<<56, Work{Class: ClassWrite}, 2*maxReadDelay, 0))
}

func TestBusySourceIsRefusedBeforeAnyLevelOfOthers(t *testing.T) {
	var gate Gate
	for range 10_000 {
		assert.True(t, gate.Admit(testTime, 1<<56, Work{}, 0, 0), "an idle peer refuses nothing")
	}
	const delay = maxReadDelay * 3 / 10
	assert.False(t, gate.Admit(testTime, 1<<56, Work{}, delay, 0))
	assert.False(t, gate.Admit(testTime+20*time.Second, 1<<56, Work{Class: ClassWrite}, delay, 0), "a write flood must not displace reads")
	assert.True(t, gate.Admit(testTime, 2<<56, Work{Level: MaxLevel}, delay, 0))
	assert.True(t, gate.Admit(testTime+2*time.Minute, 1<<56, Work{}, maxReadDelay, 0))
}

func TestFanoutOfABusySourceYieldsToTheLoadOfOtherPeers(t *testing.T) {
	var gate Gate
	work := Work{Class: ClassWrite, Bytes: 100_000}
	for range 3 {
		assert.True(t, gate.Admit(testTime, 1<<56, work, 0, 0))
	}
	assert.False(t, gate.Admit(testTime, 1<<56, work, 0, time.Second/10))
	assert.True(t, gate.Admit(testTime, 2<<56, work, 0, time.Second))
}
