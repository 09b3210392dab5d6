package lookup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/rpc"
)

// starvedTransport reports a constant wait for the processor.
type starvedTransport struct {
	rpc.Transport
	peakDelay time.Duration
}

func (t starvedTransport) GetPeakProcessorDelay() time.Duration { return t.peakDelay }

func TestBusyProcessorEndsAReadBeforeItsDeadline(t *testing.T) {
	const timeout = 12 * time.Second
	c, members, proof, saved := startHomeGroup(t)
	killPeers(members)
	for peakDelay, expected := range map[time.Duration]time.Duration{0: timeout, time.Second / 4: timeout, time.Second / 2: 8 * time.Second, time.Minute: 4 * time.Second} {
		reader := c.addIdleReader(proof, 0)
		client, startedAt := NewClient(reader, starvedTransport{reader.endpoint, peakDelay}, c.network, reader.router), c.Now()
		var durations []time.Duration
		client.Get(saved.Key(), GetOptions{Timeout: timeout}, func(result GetResult) {
			require.ErrorIs(t, result.Err, ErrUnavailable)
			durations = append(durations, c.Now()-startedAt)
		})
		c.RunFor(2 * timeout)
		require.Equal(t, []time.Duration{expected}, durations)
	}
}

func TestOneLongWaitForTheProcessorEndsAReadBeforeItsDeadline(t *testing.T) {
	c, members, proof, saved := startHomeGroup(t)
	killPeers(members)
	reader, isDone := c.addIdleReader(proof, 0), false
	reader.client.Get(saved.Key(), GetOptions{Timeout: 12 * time.Second}, func(GetResult) { isDone = true })
	reader.Pause()
	c.RunFor(4500 * time.Millisecond)
	reader.Resume()
	c.RunFor(3 * time.Second)
	require.False(t, isDone)
	c.RunFor(2 * time.Second)
	require.True(t, isDone)
}

func TestBusyClientThatGetsAnswersKeepsItsReads(t *testing.T) {
	c, _, proof, saved := startHomeGroup(t)
	reader := c.addIdleReader(proof, 0)
	reader.client = NewClient(reader, starvedTransport{reader.endpoint, time.Second / 2}, c.network, reader.router)
	reader.client.startDeadlineChecks(saved.Key(), GetOptions{Timeout: 12 * time.Second}, func(err error) { require.NoError(t, err) })
	for range 12 {
		c.requireRecord(reader, saved)
		c.RunFor(time.Second)
	}
}
