package reconcile

import (
	"errors"
	"slices"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/store"
)

// maxBatchSize limits the records of one reply, in bytes.
const maxBatchSize = 16 << 10

func (s *Service) handleSummaryRequest(request *rpc.Request, m *message.SummaryRequest) {
	var summary message.Summary
	if !errors.Is(s.store.Err(), store.ErrCorrupt) {
		summary.SourceState = s.host.GetSourceState(request, m.Scope, m.Prefix)
	}
	switch {
	case summary.SourceState == SourceRefused || s.fingerprintPrefix(m.Salt, m.Prefix) == m.Digest:
	case isListed(m.Prefix, s.countRecords(m.Prefix), m.Digest == computeFingerprint(m.Salt, new(store.Digest)[:])):
		summary.Entries = s.summarizeEntries(m)
	default:
		summary.Children = s.summarizeChildren(m)
	}
	if m.Bulk {
		request.Reply(&message.BulkSummary{Summary: summary})
	} else {
		request.Reply(&summary)
	}
}

func (s *Service) summarizeEntries(m *message.SummaryRequest) (entries []message.EntrySummary) {
	for entry := range s.store.Entries(m.Prefix) {
		if len(m.Known) == 0 || !slices.Contains(m.Known, fingerprintEntry(m.Salt, entry)) {
			entries = append(entries, message.EntrySummary{Key: entry.Key, Version: entry.Version, Size: uint16(entry.Size)})
		}
	}
	return entries
}

func (s *Service) summarizeChildren(m *message.SummaryRequest) (children []message.ChildSummary) {
	for _, child := range store.SplitPrefix(m.Prefix) {
		children = append(children, message.ChildSummary{
			RecordCount: uint32(s.countRecords(child)), Digest: s.fingerprintPrefix(m.Salt, child),
		})
	}
	return children
}

// handleBatchRequest needs no source state: records are public and certify themselves.
func (s *Service) handleBatchRequest(request *rpc.Request, m *message.RecordBatchRequest) {
	var batch message.RecordBatch
	var batchSize uint32
	for _, key := range m.Keys {
		entry, exists := s.store.Lookup(key)
		if !exists {
			continue
		}
		if batchSize += entry.Size; batchSize > maxBatchSize {
			break
		}
		r, err := s.store.Get(key)
		if r == nil || err != nil {
			break
		}
		batch.Records = append(batch.Records, r)
	}
	if m.Bulk {
		request.Reply(&message.BulkRecordBatch{RecordBatch: batch})
	} else {
		request.Reply(&batch)
	}
}
