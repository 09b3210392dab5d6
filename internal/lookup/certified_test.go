package lookup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/certified/certificate"
	"pollen.example/pollen/internal/certified/reader"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestCertifiedAnswersThatNeedAQuorum(t *testing.T) {
	seen := &record.Record{Sequence: 5}
	for name, test := range map[string]struct {
		seen, answered *record.Record
		era            uint16
	}{
		"below a version that the client has seen": {seen: seen, answered: &record.Record{Sequence: 4}},
		"absent after the client has seen it":      {seen: seen},
		"absent in a reopened range":               {era: 1},
		"from before a reopening":                  {answered: seen, era: 1},
		"pruned before its expiry":                 {answered: &record.Record{Sequence: 1, ExpiresAt: 2000, Pruned: true}},
	} {
		g := &certifiedGet{client: &Client{cache: newVersionCache()}, key: seen.Key()}
		g.client.cache.remember(observation{GetResult: GetResult{Record: test.seen}})
		_, err := g.convertAnswer(reader.Answer{Record: test.answered, Statement: &certificate.Statement{Era: test.era}})
		require.Error(t, err, "accepted: %s", name)
		_, err = g.convertAnswer(reader.Answer{Record: seen, Statement: new(certificate.Statement)})
		require.NoError(t, err, name)
	}
}

func TestCertifiedReadReturnsTheNewerRecordOfAConcurrentRead(t *testing.T) {
	newer := &record.Record{Sequence: 5}
	client := &Client{env: virtual.New(1).AddHost("client", virtual.MakeAddress(1)), cache: newVersionCache()}
	client.cache.remember(observation{GetResult: GetResult{Record: newer}})
	var result GetResult
	g := &certifiedGet{client: client, key: newer.Key(), cancelFallback: func() {}, onDone: func(seen observation) { result = seen.GetResult }}
	g.handleAnswer(reader.Answer{Record: &record.Record{Sequence: 4}, Statement: new(certificate.Statement)}, nil)
	require.Equal(t, GetResult{Record: newer}, result)
}

// busyTransport is the transport of a process whose processor stays busy.
type busyTransport struct{ rpc.Transport }

func (busyTransport) GetRetryDelay() time.Duration { return time.Second }

func TestBusyClientFallsBackOnlyAsALastResortInALapse(t *testing.T) {
	network := virtual.New(1)
	client := &Client{env: network.AddHost("client", virtual.MakeAddress(1)), transport: busyTransport{}}
	g := &certifiedGet{client: client, startedAt: client.env.Now(), deadline: client.env.Now() + DefaultTimeout}
	require.True(t, g.admitFallback(reader.ErrDisabled))
	require.False(t, g.admitFallback(reader.ErrNoAnswer), "before half of the timeout")
	network.RunFor(DefaultTimeout / 2)
	require.False(t, g.admitFallback(reader.ErrTimeout))
	require.False(t, g.admitFallback(reader.ErrBusy))
	require.True(t, g.admitFallback(reader.ErrNoAnswer))
	require.False(t, g.admitFallback(reader.ErrNoAnswer), "over the budget")
	network.RunFor(quorumReadCost * time.Second)
	require.True(t, g.admitFallback(reader.ErrNoAnswer))
}
