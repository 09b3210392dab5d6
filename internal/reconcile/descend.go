package reconcile

import (
	"bytes"
	"fmt"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/store"
)

const (
	// maxUrgentDeficit is the number of records by which a source may be ahead before the
	// session uses bulk calls.
	maxUrgentDeficit = 16
	// freeSummaryCount is the number of summary requests that a session may send beyond one per
	// record. An honest tree has about one node per 4 to 64 records.
	freeSummaryCount = 256
	// Approximate sizes of the encodings, in bytes.
	childrenSummarySize = 10 * store.Fanout
	entrySummarySize    = 52
)

// descent is the part of a session that compares the Merkle trees.
type descent struct {
	salt salt
	// subtrees is a stack of the source's subtrees that have not been compared.
	subtrees     []subtree
	summaryCount uint64
	// isFarBehind is set once the source is more than maxUrgentDeficit records ahead.
	isFarBehind bool
	// shouldFetch, if set, decides whether to fetch or skip an advertised record.
	shouldFetch func(message.EntrySummary) bool
	// onSummary, if set, runs after each valid summary, and may stop the session.
	onSummary func()
}

// subtree is a prefix with the source's summary of it. The root has a zero summary.
type subtree struct {
	prefix keyspace.Prefix
	message.ChildSummary
}

// isListed reports whether the summary of a prefix with recordCount records has entries instead
// of children. A requester without records there needs all entries, so it gets more at once.
func isListed(prefix keyspace.Prefix, recordCount uint64, isRequesterEmpty bool) bool {
	return store.IsLeaf(prefix, recordCount) || isRequesterEmpty && recordCount <= message.MaxSummaryEntries
}

// requestNextSummary reports whether it found a subtree that still differs.
func (p *session) requestNextSummary() bool {
	for len(p.subtrees) > 0 {
		next := p.subtrees[len(p.subtrees)-1]
		p.subtrees = p.subtrees[:len(p.subtrees)-1]
		if p.fingerprintPrefix(p.salt, next.prefix) != next.Digest {
			p.requestSummary(next)
			return true
		}
	}
	return false
}

func (p *session) requestSummary(target subtree) {
	request := &message.SummaryRequest{Scope: p.Scope, Prefix: target.prefix, Salt: p.salt, Digest: p.fingerprintPrefix(p.salt, target.prefix)}
	c, replySize := new(call), childrenSummarySize
	switch recordCount := int(target.RecordCount); {
	case p.summaryCount == 0:
		// The usual reply is empty, so padding for a larger one would be wasted.
		replySize = 0
	case isListed(target.prefix, uint64(target.RecordCount), p.countRecords(target.prefix) == 0):
		request.Known = p.listKnownEntries(target.prefix)
		c.expectedEntryCount = max(recordCount-len(request.Known), 0)
		replySize = max(c.expectedEntryCount, 1) * entrySummarySize
	}
	request.Bulk = p.chooseBulk(replySize)
	p.summaryCount++
	p.send(c, request, replySize, func(reply message.Message) error {
		summary, err := unwrapSummary(reply)
		if err == nil {
			err = p.handleSummary(target.prefix, summary)
		}
		if err == nil && p.onSummary != nil {
			p.onSummary()
		}
		return err
	})
}

func unwrapSummary(reply message.Message) (*message.Summary, error) {
	switch reply := reply.(type) {
	case *message.Summary:
		return reply, nil
	case *message.BulkSummary:
		return &reply.Summary, nil
	}
	return nil, rpc.ErrUnexpectedReply
}

func (p *session) listKnownEntries(prefix keyspace.Prefix) (known []message.Fingerprint) {
	for entry := range p.store.Entries(prefix) {
		if known = append(known, fingerprintEntry(p.salt, entry)); len(known) == message.MaxKeyCount {
			break
		}
	}
	return known
}

func (p *session) handleSummary(prefix keyspace.Prefix, summary *message.Summary) error {
	if p.result.SourceState = min(p.result.SourceState, summary.SourceState); summary.SourceState == SourceRefused {
		return ErrRefused
	}
	if err := p.checkSummaryBudget(); err != nil {
		return err
	}
	if len(summary.Children) > 0 {
		return p.queueChildren(prefix, summary.Children)
	}
	return p.queueEntries(prefix, summary.Entries)
}

// checkSummaryBudget stops a source that invents subtrees. Queued records count as credit,
// because the source must supply them before the descent goes much further.
func (p *session) checkSummaryBudget() error {
	queuedCount := len(p.missing) + len(p.deferred) + p.skippedCount
	for _, c := range p.calls {
		queuedCount += len(c.entries)
	}
	if limit := freeSummaryCount + p.countRecords(p.Prefix) + uint64(queuedCount); p.summaryCount > limit {
		return fmt.Errorf("%w: %d summary requests, limit is %d", ErrWorkLimit, p.summaryCount, limit)
	}
	return nil
}

// queueChildren queues the children in random order, so that concurrent sessions work on
// different keys.
func (p *session) queueChildren(prefix keyspace.Prefix, summaries []message.ChildSummary) error {
	children := store.SplitPrefix(prefix)
	if len(summaries) != len(children) {
		return fmt.Errorf("%w: prefix %s has %d children, expected %d", ErrInvalidReply, prefix, len(summaries), len(children))
	}
	var sourceCount uint64
	for _, index := range p.env.Random().Perm(len(children)) {
		if summary := summaries[index]; summary.RecordCount > 0 {
			sourceCount += uint64(summary.RecordCount)
			p.subtrees = append(p.subtrees, subtree{children[index], summary})
		}
	}
	p.isFarBehind = p.isFarBehind || sourceCount > p.countRecords(prefix)+maxUrgentDeficit
	// A session that may skip the records stays urgent until it has used maxUrgentSize.
	p.isBulk = p.isBulk || p.isFarBehind && p.shouldFetch == nil
	return nil
}

func (p *session) queueEntries(prefix keyspace.Prefix, entries []message.EntrySummary) error {
	for index, entry := range entries {
		if !prefix.Contains(entry.Key) || index > 0 && bytes.Compare(entries[index-1].Key[:], entry.Key[:]) >= 0 {
			return fmt.Errorf("%w: key %s is out of order or outside prefix %s", ErrInvalidReply, entry.Key, prefix)
		}
		switch {
		case p.isStored(entry):
		case p.shouldFetch == nil || p.shouldFetch(entry):
			p.missing = append(p.missing, entry)
		default:
			p.skippedCount++
		}
	}
	return nil
}
