package check

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/history"
)

func makePut(start, end int64, outcome string, sequence uint64, hash string) history.Entry {
	return history.Entry{Client: "writer", Op: history.OpPut, Key: "owner/name", Start: start, End: end, Outcome: outcome, Sequence: sequence, Hash: hash}
}

func makeGet(client string, start, end int64, outcome string, sequence uint64, hash string) history.Entry {
	entry := makePut(start, end, outcome, sequence, hash)
	entry.Client, entry.Op = client, history.OpGet
	return entry
}

func makeAudit(start int64, outcome string, sequence uint64, hash string) history.Entry {
	entry := makeGet("auditor", start, start+1, outcome, sequence, hash)
	entry.Phase = history.PhaseAudit
	return entry
}

func checkEntries(t *testing.T, entries []history.Entry) *Result {
	t.Helper()
	var buffer bytes.Buffer
	writer := history.NewWriter(&buffer)
	for _, entry := range entries {
		require.NoError(t, writer.Write(entry))
	}
	require.NoError(t, writer.Flush())
	result, err := Stream(&buffer)
	require.NoError(t, err)
	return result
}

func TestStreamCountsPlantedViolations(t *testing.T) {
	type entries = []history.Entry
	base := entries{makePut(10, 20, history.Saved, 1, "aa"), makePut(30, 40, history.Saved, 2, "bb"), makePut(50, 60, history.Unknown, 3, "cc")}
	unanswered := makeGet("a", 70, 80, history.Unavailable, 0, "")
	unanswered.Unanswered = true
	modify := func(entry history.Entry, change func(*history.Entry)) history.Entry {
		change(&entry)
		return entry
	}
	setDeleted, setExpired := func(e *history.Entry) { e.Deleted = true }, func(e *history.Entry) { e.Expired = true }
	setWatch := func(e *history.Entry) { e.Watch = true }
	setOtherClient := func(e *history.Entry) { e.Client = "other" }
	deletion := modify(makePut(70, 80, history.Saved, 4, "dd"), setDeleted)
	revocation := modify(makePut(70, 80, history.Saved, math.MaxUint64, "ff"), setDeleted)
	expiring := modify(makePut(70, 80, history.Saved, 4, "dd"), func(e *history.Entry) { e.Expiry = &history.Expiry{Earliest: 100, Latest: 110} })
	for name, test := range map[string]struct {
		added    entries
		expected Result
	}{
		"fresh read":                        {entries{makeGet("a", 41, 45, history.OK, 2, "BB")}, Result{}},
		"old version during a write":        {entries{makeGet("a", 40, 45, history.OK, 1, "aa")}, Result{}},
		"not found before the save":         {entries{makeGet("a", 15, 25, history.NotFound, 0, "")}, Result{}},
		"unavailable and aborted":           {entries{makeGet("a", 70, 80, history.Unavailable, 0, ""), makeGet("a", 70, 80, history.Aborted, 0, "")}, Result{}},
		"tombstone":                         {entries{makeGet("a", 41, 45, history.NotFound, 2, "bb")}, Result{}},
		"unsaved version disappears":        {entries{makeGet("a", 70, 80, history.OK, 3, "cc"), makeGet("b", 90, 95, history.OK, 2, "bb")}, Result{}},
		"audit succeeds on a retry":         {entries{makeAudit(100, history.Unavailable, 0, ""), makeAudit(110, history.OK, 2, "bb")}, Result{}},
		"same record saved twice":           {entries{makePut(41, 42, history.Saved, 2, "bb")}, Result{}},
		"concurrent write saved below":      {entries{makePut(15, 45, history.Saved, 0, "dd")}, Result{}},
		"lost update":                       {entries{makePut(61, 62, history.Saved, 5, "ee"), makePut(63, 64, history.Saved, 4, "dd")}, Result{LostWrites: 1}},
		"failed write outranks a later one": {entries{makePut(61, 62, history.Unknown, 5, "ee"), makePut(63, 64, history.Saved, 4, "dd")}, Result{LostWrites: 1}},
		"failed write of another client":    {entries{modify(makePut(61, 62, history.Unknown, 5, "ee"), setOtherClient), makePut(63, 64, history.Saved, 4, "dd")}, Result{LostWrites: 1}},
		"tie of overlapping clients":        {entries{modify(makePut(30, 41, history.Saved, 2, "dd"), setOtherClient)}, Result{}},
		"tie of consecutive clients":        {entries{modify(makePut(41, 42, history.Saved, 2, "dd"), setOtherClient)}, Result{ConflictingAcks: 1}},
		"deletion":                          {entries{deletion, modify(makeGet("a", 81, 82, history.NotFound, 4, "dd"), setDeleted)}, Result{}},
		"revocation":                        {entries{revocation, modify(makeGet("a", 81, 82, history.NotFound, math.MaxUint64, "ff"), setDeleted)}, Result{}},
		"value after a revocation":          {entries{revocation, makeGet("a", 81, 82, history.OK, 3, "cc")}, Result{RolledBack: 1}},
		"write after a revocation":          {entries{revocation, makePut(81, 82, history.Saved, math.MaxUint64-1, "ee")}, Result{LostWrites: 1}},
		"replay after a revocation":         {entries{revocation, makePut(81, 82, history.Saved, 2, "bb")}, Result{LostWrites: 1}},
		"write after a failed revocation":   {entries{makePut(61, 62, history.Unknown, math.MaxUint64, "ff"), makePut(63, 64, history.Saved, 4, "dd")}, Result{}},
		"false deletion":                    {entries{modify(makeGet("a", 41, 45, history.NotFound, 2, "bb"), setDeleted)}, Result{FalseNotFound: 1}},
		"tombstone as a value":              {entries{deletion, makeGet("a", 81, 82, history.OK, 4, "dd")}, Result{Forged: 1}},
		"expiry within the clock error":     {entries{expiring, modify(makeGet("a", 99, 100, history.NotFound, 4, "dd"), setExpired), makeGet("b", 110, 120, history.OK, 4, "dd")}, Result{}},
		"early expiry":                      {entries{expiring, modify(makeGet("a", 98, 99, history.NotFound, 4, "dd"), setExpired)}, Result{FalseNotFound: 1}},
		"expiry of a permanent value":       {entries{modify(makeGet("a", 41, 45, history.NotFound, 2, "bb"), setExpired)}, Result{FalseNotFound: 1}},
		"value after its expiry":            {entries{expiring, makeGet("a", 111, 112, history.OK, 4, "dd")}, Result{RolledBack: 1}},
		"watch out of order":                {entries{modify(makeGet("a", 25, 35, history.OK, 2, "bb"), setWatch), modify(makeGet("a", 25, 36, history.OK, 1, "aa"), setWatch)}, Result{NonMonotonic: 1}},
		"rollback":                          {entries{makeGet("a", 41, 45, history.OK, 1, "aa")}, Result{RolledBack: 1}},
		"rollback within a sequence":        {entries{makePut(30, 40, history.Unknown, 2, "ab"), makeGet("a", 41, 45, history.OK, 2, "ab")}, Result{RolledBack: 1}},
		"forged value":                      {entries{makeGet("a", 41, 45, history.OK, 2, "ff")}, Result{Forged: 1}},
		"forged sequence":                   {entries{makeGet("a", 41, 45, history.OK, 9, "bb")}, Result{Forged: 1}},
		"read before the put began":         {entries{makeGet("a", 41, 45, history.OK, 3, "cc")}, Result{Forged: 1}},
		"false not-found":                   {entries{makeGet("a", 21, 25, history.NotFound, 0, "")}, Result{FalseNotFound: 1}},
		"conflicting acks":                  {entries{makePut(30, 41, history.Saved, 2, "dd")}, Result{ConflictingAcks: 1}},
		"audit is always unavailable":       {entries{makeAudit(100, history.Unavailable, 0, ""), makeAudit(110, history.Unavailable, 0, "")}, Result{LostWrites: 1}},
		"audit finds an older version":      {entries{makeAudit(100, history.OK, 1, "aa")}, Result{LostWrites: 1, RolledBack: 1}},
		"no result within the timeout":      {entries{unanswered}, Result{Unanswered: 1}},
		"one client returns older data":     {entries{makeGet("a", 70, 80, history.OK, 3, "cc"), makeGet("a", 90, 95, history.OK, 2, "bb")}, Result{NonMonotonic: 1}},
	} {
		t.Run(name, func(t *testing.T) {
			all := slices.Concat(base, test.added)
			test.expected.Operations, test.expected.Keys = len(all), 1
			for range 2 {
				result := checkEntries(t, all)
				assert.Equal(t, len(result.Examples) == 0, result.Passed())
				result.Examples = nil
				assert.Equal(t, test.expected, *result)
				slices.Reverse(all)
			}
		})
	}
}

func TestStreamIgnoresTheCaseOfOwnersOnly(t *testing.T) {
	sameKey, otherKey := makeGet("a", 30, 40, history.NotFound, 0, ""), makeGet("a", 30, 40, history.NotFound, 0, "")
	sameKey.Key, otherKey.Key = "OWNER/name", "owner/NAME"
	result := checkEntries(t, []history.Entry{makePut(10, 20, history.Saved, 1, "aa"), sameKey, otherKey})
	assert.Equal(t, []string{"false not-found: line 2, key owner/name: returned not found after line 1 saved sequence 1 hash aa"}, result.Examples)
}

const validLine = `{"client":"p1","op":"get","key":"o/n","start_ns":1,"end_ns":2,"outcome":"not_found","extra":1}` + "\n"

func TestStreamRejectsMalformedLines(t *testing.T) {
	for _, test := range []struct{ original, replacement, expectedError string }{
		{"}", "", "invalid JSON"},
		{`"get"`, `"scan"`, `op is "scan"`},
		{"not_found", "saved", `outcome of a get is "saved"`},
		{"not_found", "ok", `outcome "ok" requires sequence and hash`},
		{`"start_ns":1,`, "", "start_ns and end_ns are required"},
		{`"start_ns":1`, `"start_ns":3`, "end_ns 2 is before start_ns 3"},
		{`"extra":1`, `"phase":"late"`, `phase is "late"`},
		{"o/n", "", "client and key are required"},
	} {
		_, err := Stream(strings.NewReader(validLine + "\n" + strings.Replace(validLine, test.original, test.replacement, 1)))
		assert.ErrorContains(t, err, "line 3: "+test.expectedError)
	}
	_, err := Stream(strings.NewReader("\n"))
	assert.ErrorContains(t, err, "no operations")
}

func FuzzStream(f *testing.F) {
	f.Add(validLine + `{"client":"p2","op":"put","key":"o/n","start_ns":0,"end_ns":0,"outcome":"saved","sequence":1,"hash":"aa"}`)
	f.Fuzz(func(t *testing.T, text string) {
		if result, err := Stream(strings.NewReader(text)); err == nil {
			assert.Equal(t, len(result.Examples) == 0, result.Passed())
		}
	})
}
