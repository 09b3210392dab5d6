package promises

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// The indexes of the operations of buildValidHistory.
const (
	earlyGet = iota
	firstPut
	secondPut
	getOfSecond
	unknownPut
	getOfUnknown
	otherClientGet
	forgedPut
	savedDelete
	auditGet
)

// buildValidHistory returns sequential operations on one key, each 1 s long, 10 s apart.
func buildValidHistory() history {
	h := history{Owner: make([]byte, 32), StartedAt: time.Unix(0, 0), Operations: []operation{
		earlyGet:       {Client: "a", Outcome: outcomeNotFound},
		firstPut:       {Client: "w", IsWrite: true, Outcome: outcomeOK, Version: version{Sequence: 1}, Value: "one"},
		secondPut:      {Client: "w", IsWrite: true, Outcome: outcomeOK, Version: version{Sequence: 2}, Value: "two"},
		getOfSecond:    {Client: "a", Outcome: outcomeOK, Version: version{Sequence: 2}, Value: "two"},
		unknownPut:     {Client: "w", IsWrite: true, Outcome: outcomeUnavailable, Version: version{Sequence: 3}, Value: "three"},
		getOfUnknown:   {Client: "a", Outcome: outcomeOK, Version: version{Sequence: 3}, Value: "three"},
		otherClientGet: {Client: "b", Outcome: outcomeOK, Version: version{Sequence: 2}, Value: "two"},
		forgedPut:      {Client: "w", IsWrite: true, IsForged: true, IsPresigned: true, Outcome: outcomeInvalid, Version: version{Sequence: 9}, Value: "forged"},
		savedDelete:    {Client: "w", IsWrite: true, Outcome: outcomeOK, Version: version{Sequence: 4}, IsTombstone: true},
		auditGet:       {Client: "c", IsAudit: true, Outcome: outcomeOK, Version: version{Sequence: 4}, IsTombstone: true},
	}}
	for index := range h.Operations {
		o := &h.Operations[index]
		o.Name, o.Start = "key", time.Duration(index)*10*time.Second
		o.End = o.Start + time.Second
		if o.Version.Sequence != 0 {
			o.Version.Hash = hashHeader(encodeHeader(h.Owner, *o))
		}
	}
	return h
}

// copyRecord makes the operation at index target carry the record of the one at index source.
func (h *history) copyRecord(target, source int) {
	to, from := &h.Operations[target], h.Operations[source]
	to.Version, to.Value, to.IsTombstone, to.ExpiresAt = from.Version, from.Value, from.IsTombstone, from.ExpiresAt
	to.IsRevocation = from.IsRevocation
}

func (h *history) setFailure(index int, result outcome) {
	h.copyRecord(index, earlyGet)
	h.Operations[index].Outcome = result
}

// setExpiry makes the record of secondPut expire at expiresAt, in every operation that carries it.
func (h *history) setExpiry(expiresAt int64) {
	put := &h.Operations[secondPut]
	put.ExpiresAt = expiresAt
	put.Version.Hash = hashHeader(encodeHeader(h.Owner, *put))
	h.copyRecord(getOfSecond, secondPut)
	h.copyRecord(otherClientGet, secondPut)
}

// convertToEvents makes the gets at indexes events of one stream that began with the history.
func (h *history) convertToEvents(indexes ...int) {
	for _, index := range indexes {
		o := &h.Operations[index]
		o.IsEvent, o.Client, o.Start = true, "stream", 0
	}
}

// interruptWatch puts an excused "unavailable" between the events getOfSecond and otherClientGet.
func (h *history) interruptWatch() {
	h.setFailure(getOfUnknown, outcomeUnavailable)
	h.Outages = h.getIntervals(getOfUnknown)
	h.convertToEvents(getOfSecond, getOfUnknown, otherClientGet)
}

func (h *history) setSequence(index int, sequence uint64) {
	o := &h.Operations[index]
	o.Version.Sequence = sequence
	o.Version.Hash = hashHeader(encodeHeader(h.Owner, *o))
}

// revokeKey makes savedDelete a revocation.
func (h *history) revokeKey() {
	h.Operations[savedDelete].IsTombstone, h.Operations[savedDelete].IsRevocation = false, true
	h.setSequence(savedDelete, revocationSequence)
	h.copyRecord(auditGet, savedDelete)
}

// setCondition makes the write at index conditional on the version of the operation at baseIndex.
func (h *history) setCondition(index, baseIndex int) {
	h.Operations[index].IsConditional, h.Operations[index].Base = true, h.Operations[baseIndex].Version
}

func (h *history) getIntervals(index int) []interval {
	return []interval{{h.Operations[index].Start, h.Operations[index].End}}
}

// isolatePeer cuts the daemon name off during the operation at index.
func (h *history) isolatePeer(name string, index int) {
	during := h.getIntervals(index)[0]
	h.Isolations = []isolation{{during, []string{name}, during}}
}

func listPromises(violations []violation) (promises []string) {
	for _, v := range violations {
		promises = append(promises, v.Promise)
	}
	slices.Sort(promises)
	return slices.Compact(promises)
}

func TestCheckerAcceptsValidHistories(t *testing.T) {
	h := buildValidHistory()
	assert.Empty(t, checkHistory(h))

	h.copyRecord(getOfSecond, firstPut)
	h.Operations[getOfSecond].Start = h.Operations[secondPut].Start
	assert.Empty(t, checkHistory(h), "a get may miss a concurrent write")

	h.setFailure(getOfSecond, outcomeUnavailable)
	h.Outages = h.getIntervals(getOfSecond)
	assert.Empty(t, checkHistory(h), "a get may fail during an outage")

	h.Outages = nil
	h.isolatePeer("a", getOfSecond)
	assert.Empty(t, checkHistory(h), "a get may fail at a daemon that is cut off")

	h = buildValidHistory()
	h.setExpiry(45)
	h.Operations[otherClientGet].IsExpired = true
	h.convertToEvents(earlyGet, getOfUnknown)
	assert.Empty(t, checkHistory(h), "a record may expire, and a watch may skip versions")

	h.convertToEvents(getOfSecond, otherClientGet)
	h.Operations[getOfUnknown].Client = "other stream"
	assert.Empty(t, checkHistory(h), "a watch may report the expiry of its latest version")

	h = buildValidHistory()
	h.interruptWatch()
	assert.Empty(t, checkHistory(h), "a watch repeats its state after an interruption")

	h = buildValidHistory()
	h.revokeKey()
	assert.Empty(t, checkHistory(h), "a key may be revoked")

	h = buildValidHistory()
	h.setCondition(firstPut, earlyGet)
	h.setCondition(savedDelete, secondPut)
	assert.Empty(t, checkHistory(h), "a conditional write may skip a write that is not saved")
}

func TestCheckerFindsPlantedViolations(t *testing.T) {
	for _, test := range []struct {
		promise, name string
		plant         func(h *history)
	}{
		{"P1", "saved without a majority", func(h *history) { h.NoQuorum = h.getIntervals(secondPut) }},
		{"P1", "saved by a daemon that is cut off", func(h *history) { h.isolatePeer("w", secondPut) }},
		{"P1", "replay saved", func(h *history) {
			h.copyRecord(forgedPut, firstPut)
			h.setFailure(getOfUnknown, outcomeAborted)
			h.Operations[forgedPut].IsForged, h.Operations[forgedPut].Outcome = false, outcomeOK
		}},
		{"P1", "one sequence saved twice", func(h *history) {
			clone := h.Operations[firstPut]
			clone.Value = "twin"
			clone.Version.Hash = hashHeader(encodeHeader(h.Owner, clone))
			h.Operations = append(h.Operations, clone)
		}},
		{"P2", "tombstone lost", func(h *history) { h.copyRecord(auditGet, secondPut) }},
		{"P2", "key unreadable", func(h *history) { h.setFailure(auditGet, outcomeUnavailable) }},
		{"P3", "value altered", func(h *history) { h.Operations[getOfSecond].Value = "one" }},
		{"P3", "forged record returned", func(h *history) { h.copyRecord(auditGet, forgedPut) }},
		{"P3", "record returned before it was sent", func(h *history) { h.copyRecord(otherClientGet, savedDelete) }},
		{"P4", "rollback", func(h *history) { h.copyRecord(getOfSecond, firstPut) }},
		{"P4", "false not found", func(h *history) { h.setFailure(getOfSecond, outcomeNotFound) }},
		{"P4", "answered without a majority", func(h *history) { h.NoQuorum = h.getIntervals(earlyGet) }},
		{"P6", "unavailable with a quorum", func(h *history) { h.setFailure(getOfSecond, outcomeUnavailable) }},
		{"P4", "answered by a daemon that is cut off", func(h *history) { h.isolatePeer("a", getOfSecond) }},
		{"P6", "unavailable while another daemon is cut off", func(h *history) {
			h.setFailure(getOfSecond, outcomeUnavailable)
			h.isolatePeer("b", getOfSecond)
		}},
		{"P6", "watch is briefly unavailable outside an outage", func(h *history) {
			h.interruptWatch()
			h.Outages = nil
		}},
		{"P7", "one client goes back", func(h *history) { h.Operations[otherClientGet].Client = "a" }},
		{"expiry", "value after its expiry", func(h *history) { h.setExpiry(45) }},
		{"expiry", "unsaved value after its expiry", func(h *history) {
			h.setExpiry(45)
			h.Operations[secondPut].Outcome = outcomeUnavailable
		}},
		{"expiry", "event of a value that had expired when it was sent", func(h *history) {
			h.setExpiry(15)
			h.Operations[otherClientGet].IsExpired = true
			h.convertToEvents(getOfSecond)
		}},
		{"expiry", "live again for one client", func(h *history) {
			h.setExpiry(60)
			expired := h.Operations[otherClientGet]
			expired.End, expired.IsExpired = expired.Start+time.Millisecond, true
			h.Operations[otherClientGet].Start += 2 * time.Millisecond
			h.Operations = append(h.Operations, expired)
		}},
		{"expiry", "expired early", func(h *history) {
			h.setExpiry(100)
			h.Operations[otherClientGet].IsExpired = true
		}},
		{"watch", "older event", func(h *history) { h.convertToEvents(getOfUnknown, otherClientGet) }},
		{"watch", "repeated event", func(h *history) { h.convertToEvents(getOfSecond, otherClientGet) }},
		{"watch", "older event after an interruption", func(h *history) {
			h.copyRecord(otherClientGet, firstPut)
			h.interruptWatch()
		}},
		{"write", "effect after an error that rules it out", func(h *history) { h.Operations[unknownPut].HasNoEffect = true }},
		{"write", "one call signed twice", func(h *history) {
			h.Operations[unknownPut].Version = version{}
			h.copyRecord(otherClientGet, getOfUnknown)
			h.setSequence(otherClientGet, 4)
			h.Operations = h.Operations[:savedDelete]
		}},
		{"write", "failed put outranks a later deletion", func(h *history) {
			h.setSequence(unknownPut, 5)
			h.copyRecord(getOfUnknown, unknownPut)
		}},
		{"write", "failed put outranks the later write of another client", func(h *history) {
			h.setSequence(unknownPut, 5)
			h.copyRecord(getOfUnknown, unknownPut)
			h.Operations[unknownPut].Client = "another writer"
		}},
		{"condition", "saved write skipped", func(h *history) { h.setCondition(secondPut, earlyGet) }},
		{"condition", "saved write skipped by a failed one", func(h *history) { h.setCondition(unknownPut, firstPut) }},
		{"API", "condition of an unconditional write", func(h *history) { h.Operations[unknownPut].Outcome = outcomeConditionFailed }},
		{"revocation", "refused without a revocation", func(h *history) { h.Operations[forgedPut].Outcome = outcomeRevoked }},
		{"P1", "saved after a revocation", func(h *history) {
			h.revokeKey()
			h.copyRecord(auditGet, unknownPut)
			h.Operations[auditGet].IsWrite, h.Operations[auditGet].IsAudit = true, false
		}},
		{"P2", "revocation lost", func(h *history) {
			h.revokeKey()
			h.copyRecord(auditGet, secondPut)
		}},
		{"P3", "tombstone reported as a revocation", func(h *history) { h.Operations[auditGet].IsRevocation = true }},
		{"API", "undocumented response", func(h *history) { h.setFailure(getOfSecond, outcomeUnexpected) }},
	} {
		t.Run(test.promise+" "+test.name, func(t *testing.T) {
			h := buildValidHistory()
			test.plant(&h)
			assert.Equal(t, []string{test.promise}, listPromises(checkHistory(h)))
		})
	}
}

func TestOnlyALateAnswerWithoutARecordMayNameABlobThatWasNeverSent(t *testing.T) {
	for _, test := range []struct {
		hasNoRecord bool
		age         time.Duration
		expected    []string
	}{{true, time.Minute, nil}, {true, time.Second, []string{"P3"}}, {false, time.Minute, []string{"P3"}}} {
		h, name := buildValidHistory(), blobPrefix+"@100"
		o := operation{Name: name, Value: name, Outcome: outcomeOK, ExpiresAt: 100, IsExpired: true, HasNoRecord: test.hasNoRecord}
		o.Start, o.End, o.Version.Sequence = 100*time.Second, 100*time.Second+test.age, 1
		o.Version.Hash = hashHeader(encodeHeader(h.Owner, o))
		h.Operations = append(h.Operations, o)
		assert.ElementsMatch(t, test.expected, listPromises(checkHistory(h)), "%+v", test)
	}
}
