package reconcile

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/store"
)

func TestInvalidBatchFailsTheSession(t *testing.T) {
	older, advertised := signRecords(t, 2, 1, 10), signRecords(t, 2, 2, 10)
	forged, wrongValue := *advertised[0], *advertised[0]
	forged.Sequence++
	wrongValue.Value = []byte("other")
	for name, supplied := range map[string][]*record.Record{
		"withheld":    nil,
		"downgraded":  older[:1],
		"another key": advertised[1:],
		"surplus":     advertised,
		"forged":      {&forged},
		"wrong value": {&wrongValue},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			source, learner := c.addPeer(advertised[0]), c.addPeer()
			source.editBatch = func(batch *message.RecordBatch) bool {
				batch.Records = supplied
				return true
			}
			require.ErrorIs(t, learner.pullFrom(source).Err, ErrInvalidReply)
			require.Zero(t, learner.countRecords(wholeRing))
		})
	}
}

func TestInvalidSummaryFailsTheSession(t *testing.T) {
	outside := []message.EntrySummary{{Key: keyspace.Key{0xff}, Version: record.Version{Sequence: 1}}}
	for name, test := range map[string]struct {
		summary  message.Summary
		expected error
	}{
		"refusal":            {message.Summary{}, ErrRefused},
		"key outside prefix": {message.Summary{SourceState: 1, Entries: outside}, ErrInvalidReply},
		"repeated key":       {message.Summary{SourceState: 1, Entries: make([]message.EntrySummary, 2)}, ErrInvalidReply},
		"wrong child count":  {message.Summary{SourceState: 1, Children: make([]message.ChildSummary, 3)}, ErrInvalidReply},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			source := c.addPeer()
			source.editSummary = func(_ *message.SummaryRequest, summary *message.Summary) bool {
				*summary = test.summary
				return true
			}
			require.ErrorIs(t, c.waitFor(c.addPeer().startPull(source, keyspace.Prefix{Length: 1})).Err, test.expected)
		})
	}
}

func TestInventedTreeHitsTheWorkLimit(t *testing.T) {
	c := newCluster(t)
	source := c.addPeer()
	source.editSummary = func(request *message.SummaryRequest, summary *message.Summary) bool {
		summary.Children = slices.Repeat([]message.ChildSummary{{RecordCount: 1000}}, len(store.SplitPrefix(request.Prefix)))
		return true
	}
	require.ErrorIs(t, c.addPeer().pullFrom(source).Err, ErrWorkLimit)
	require.Less(t, source.requestCount, 2*freeSummaryCount)
}

func TestHostRejectionAndSilenceFailTheSession(t *testing.T) {
	c := newCluster(t)
	source, learner := c.addPeer(signRecords(t, 1, 1, 10)...), c.addPeer()
	learner.rejectsRecords = true
	require.ErrorIs(t, learner.pullFrom(source).Err, ErrRejected)
	require.Zero(t, learner.countRecords(wholeRing))
	source.editBatch = func(*message.RecordBatch) bool { return false }
	require.ErrorIs(t, learner.pullFrom(source).Err, rpc.ErrTimeout)
}

// FuzzMessage uses any decodable message as a request to an honest source, and as every reply
// of its kind from a lying one.
func FuzzMessage(f *testing.F) {
	records := signRecords(f, 70, 1, 10)
	f.Add(message.Encode(&message.SummaryRequest{Known: make([]message.Fingerprint, 2)}))
	f.Add(message.Encode(&message.RecordBatchRequest{Keys: []keyspace.Key{records[0].Key()}}))
	f.Add(message.Encode(&message.Summary{SourceState: 1, Children: slices.Repeat([]message.ChildSummary{{RecordCount: 1}}, store.Fanout)}))
	f.Add(message.Encode(&message.Summary{SourceState: 1, Entries: []message.EntrySummary{{Version: records[0].Version()}}}))
	f.Add(message.Encode(&message.RecordBatch{Records: records[:2]}))
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := message.Decode(data)
		if err != nil {
			return
		}
		c := newCluster(t)
		source, learner := c.addPeer(records...), c.addPeer()
		source.editSummary = func(_ *message.SummaryRequest, summary *message.Summary) bool {
			if replacement, err := unwrapSummary(m); err == nil {
				*summary = *replacement
			}
			return true
		}
		source.editBatch = func(batch *message.RecordBatch) bool {
			if replacement, err := unwrapBatch(m); err == nil {
				*batch = *replacement
			}
			return true
		}
		learner.endpoint.Send(source.contact, m)
		learner.pullFrom(source)
		require.Empty(t, learner.requestCounts)
	})
}
