package certified_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/certified/reader"
	"pollen.example/pollen/internal/certified/timebound"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
)

func TestReaderRejectsALiveRecordWithoutItsValue(t *testing.T) {
	f := newFixture(t)
	draft := record.Record{Name: "a", Sequence: 1, Value: []byte("value"), ExpiresAt: uint64(f.WallTime().Add(time.Hour).Unix())}
	signed, err := record.Sign(draft, f.network.ID, ownerKey)
	require.NoError(t, err)
	for _, member := range f.members {
		_, err := member.store.Put(signed)
		require.NoError(t, err)
	}
	f.RunFor(lifetime)
	f.requireSequence("a", 1, 0)
	rewriteReplies(f.members, func(r *message.CertifiedReply) *message.CertifiedReply { r.Record = r.Record.Prune(); return r })
	f.requireNoAnswer("a pruned record, which forces a quorum read")
}

func TestSignerRefusesAnOriginThatReadersMayNotKnow(t *testing.T) {
	f := newSignerFixture(t)
	f.signer.time.Clock.Narrow(timebound.Bounds{Origin: timebound.OriginID{7}, Latest: time.Second}, f.signer.Now())
	f.requireRefused(f.buildClaim(lifetime))
	f.RunFor(f.network.Timing.Lease / 2)
	f.requireSigned(f.buildClaim(lifetime))
}

func TestReaderReportsSilentWitnessesInTimeForAQuorumRead(t *testing.T) {
	f := newFixture(t)
	f.requireSequence("a", 0, 0)
	countReports := func() (reportCount int) {
		request := reader.Request{Key: record.DeriveKey(ownerKey.ID(), "a"), Timeout: lifetime, OnVerdictOverdue: func() { reportCount++ }}
		f.client.reader.Read(request, func(reader.Answer, error) {})
		f.RunFor(1500 * time.Millisecond)
		return reportCount
	}
	require.Zero(t, countReports())
	dropRequests[*message.ClockRequest](f.members...)
	require.Equal(t, 1, countReports())
}
