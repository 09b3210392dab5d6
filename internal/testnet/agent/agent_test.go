package agent

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/network/tracing"
	"pollen.example/pollen/internal/testnet/driver"
)

func TestDescribeLookupReportsWhatTheApplicationSees(t *testing.T) {
	value := &record.Record{Sequence: 1, Value: []byte("a"), ValueHash: sha256.Sum256([]byte("a"))}
	tombstone := &record.Record{Sequence: 2, Kind: record.KindTombstone, ValueHash: sha256.Sum256(nil)}
	for _, test := range []struct {
		result   lookup.GetResult
		expected driver.Outcome
	}{
		{lookup.GetResult{Record: value}, driver.OutcomeOK},
		{lookup.GetResult{Record: value, Expired: true}, driver.OutcomeExpired},
		{lookup.GetResult{Record: value.Prune()}, driver.OutcomeExpired},
		{lookup.GetResult{Record: tombstone}, driver.OutcomeDeleted},
	} {
		version := driver.Version{Sequence: test.result.Record.Sequence, Hash: test.result.Record.Hash()}
		assert.Equal(t, driver.Reply{Outcome: test.expected, Versions: []driver.Version{version}}, DescribeLookup(test.result))
	}
}

func TestOnlyASlowLookupReportsItsTrace(t *testing.T) {
	recorder := LookupRecorder{IsTraced: true}
	recorder.BuildOptions(time.Second).Trace(tracing.Event{Elapsed: 5 * time.Millisecond, Kind: tracing.Query, Detail: "ask 43 members"})
	assert.Empty(t, recorder.BuildReply(lookup.GetResult{}, slowLookupDuration-1).Trace)
	assert.Equal(t, []string{"5 ms query 000000 ask 43 members"}, recorder.BuildReply(lookup.GetResult{}, slowLookupDuration).Trace)
}
