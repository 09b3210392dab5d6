package overload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pollen.example/pollen/internal/testnet/testseed"
	"pollen.example/pollen/internal/testnet/virtual"
)

const testTime = time.Hour

type fixedSignal time.Duration

func (s *fixedSignal) GetLoadDelay() time.Duration { return time.Duration(*s) }

func TestColludersCannotRaiseTheSignal(t *testing.T) {
	var m Meter
	for peer := range uint64(43) {
		m.AddRoundTrip(testTime, peer, 5*time.Millisecond)
	}
	for index := range uint64(1000) {
		m.AddRoundTrip(testTime, 100+index%21, 3*time.Second)
	}
	assert.Zero(t, m.GetDelay(testTime), "21 of 64 members answer last and most often")

	later := testTime + 2*sampleLifetime
	for peer := range uint64(8) {
		m.AddRoundTrip(later, 100+peer, 3*time.Second)
	}
	assert.Zero(t, m.GetDelay(later), "8 colluders are the only recent peers")
}

func TestReplyTimeoutIncludesAConstantDelayOnceAndAVaryingDelaySeveralTimes(t *testing.T) {
	const delay = 650 * time.Millisecond
	var constant, varying Meter
	for peer := range uint64(maxPeerCount) {
		// The shortest round trip to every third peer already includes the delay.
		constant.AddRoundTrip(testTime, peer, delay*time.Duration(min(peer%3, 1)))
		varying.AddRoundTrip(testTime, peer, 2*delay*time.Duration(peer)/maxPeerCount)
	}
	assert.Equal(t, delay, ExtendTimeout(new(fixedSignal(constant.GetDelay(testTime))), 0, Reply))
	assert.Greater(t, ExtendTimeout(new(fixedSignal(varying.GetDelay(testTime))), 0, Reply), 3*delay)
	assert.Zero(t, varying.GetDelay(testTime+sampleLifetime))
}

func TestSignalFollowsALastingLocalDelayButNotOnePause(t *testing.T) {
	var m Meter
	m.AddLocalDelay(testTime, time.Minute)
	assert.Zero(t, m.GetDelay(testTime))
	for range 50 {
		m.AddLocalDelay(testTime, time.Second)
	}
	assert.InEpsilon(t, time.Second, m.GetDelay(testTime), 0.1)
	assert.Zero(t, m.GetDelay(testTime+sampleLifetime))
}

func TestTimerWaitsOnIfTheLoadRises(t *testing.T) {
	network := virtual.New(testseed.Get(t, 1))
	signal, start := new(fixedSignal), network.Now()
	var elapsed time.Duration
	StartTimer(network.AddHost("peer", virtual.MakeAddress(1)), signal, time.Second, Reply, func() { elapsed = network.Now() - start })
	*signal = fixedSignal(time.Second)
	network.RunUntil(time.Minute, func() bool { return elapsed != 0 })
	assert.Equal(t, 5*time.Second, elapsed)
}

func TestRetryDelayFollowsOnlyTheProcessor(t *testing.T) {
	var m Meter
	for peer := range uint64(maxPeerCount) {
		m.AddRoundTrip(testTime, peer, time.Second)
		m.AddLocalDelay(testTime, baselineDelay)
	}
	assert.Zero(t, m.GetRetryDelay(testTime))
	for range 100 {
		m.AddLocalDelay(testTime, time.Second)
	}
	assert.Equal(t, maxRetryDelay, m.GetRetryDelay(testTime))
	assert.Zero(t, m.GetRetryDelay(testTime+sampleLifetime))
}
