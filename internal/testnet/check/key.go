package check

import (
	"cmp"
	"fmt"
	"math"
	"sort"
	"unique"

	"pollen.example/pollen/internal/testnet/history"
)

// version orders the records of a key. The zero version is an absent key.
type version struct {
	sequence uint64
	hash     string
}

func (v version) isOlderThan(other version) bool {
	return cmp.Or(cmp.Compare(v.sequence, other.sequence), cmp.Compare(v.hash, other.hash)) < 0
}

func (v version) isRevocation() bool { return v.sequence == math.MaxUint64 }

func (v version) String() string {
	if v == (version{}) {
		return "not found"
	}
	return fmt.Sprintf("sequence %d hash %.12s", v.sequence, v.hash)
}

// operation is the compact form of a history entry.
type operation struct {
	version
	client, outcome               unique.Handle[string]
	start, end                    int64
	origin                        Origin
	writer                        int32
	isPut, isAudit, isUnanswered  bool
	isWatch, isDeleted, isExpired bool
	expiry                        *history.Expiry
}

func newOperation(origin Origin, entry *history.Entry) operation {
	return operation{
		version: version{entry.Sequence, entry.Hash}, client: unique.Make(entry.Client), outcome: unique.Make(entry.Outcome),
		start: entry.Start, end: entry.End, origin: origin, writer: int32(entry.Writer), //nolint:gosec // It is a machine index.
		isPut: entry.Op == history.OpPut, isAudit: entry.Phase == history.PhaseAudit && !entry.Late && !entry.Watch, isUnanswered: entry.Unanswered,
		isWatch: entry.Watch, isDeleted: entry.Deleted, isExpired: entry.Expired, expiry: entry.Expiry,
	}
}

// isAnswer reports whether a lookup made a claim about the key. A not-found answer with a
// version is a tombstone.
func (o *operation) isAnswer() bool {
	return o.outcome.Value() == history.OK || o.outcome.Value() == history.NotFound
}

// watermark lists operations in order of their end, each with a newer version than the one before.
type watermark []*operation

func (w watermark) add(o *operation) watermark {
	if len(w) == 0 || w[len(w)-1].isOlderThan(o.version) {
		return append(w, o)
	}
	return w
}

// precedes reports whether first certainly ended before second began.
func (o Options) precedes(first, second *operation) bool {
	if first.origin.Machine == second.origin.Machine {
		return first.end < second.start
	}
	return first.end+int64(o.ClockError) < second.start
}

// findNewer returns the newest operation of w that precedes later, if its version is newer.
func (o Options) findNewer(w watermark, later *operation) *operation {
	count := sort.Search(len(w), func(index int) bool { return w[index].end >= later.start })
	for count > 0 && !o.precedes(w[count-1], later) {
		count--
	}
	if count > 0 && later.isOlderThan(w[count-1].version) {
		return w[count-1]
	}
	return nil
}

// keyChecker checks the operations on one key.
type keyChecker struct {
	Options
	result *Result
	key    string
	// firstPuts holds the earliest put of each version. Any put may take effect, a
	// refused one too, because a member may have stored it before the others refused.
	firstPuts map[version]*operation
	saved     watermark
	returned  map[unique.Handle[string]]watermark
}

// checkKey takes operations in order of their end.
func checkKey(result *Result, options Options, key string, operations []operation) {
	c := keyChecker{Options: options, result: result, key: key, firstPuts: map[version]*operation{}, returned: map[unique.Handle[string]]watermark{}}
	c.checkPuts(operations)
	for index := range operations {
		if o := &operations[index]; o.isUnanswered {
			c.addViolation(&result.Unanswered, o, "unanswered", "no result within the timeout")
		} else if o.isAnswer() {
			c.checkAnswer(o)
		}
	}
	c.checkAudit(operations)
}

func (c *keyChecker) addViolation(counter *int, o *operation, kind, detail string) {
	*counter++
	c.result.addExample(kind, fmt.Sprintf("%s: %v, key %s: %s", kind, o.origin, c.key, detail))
}

func (c *keyChecker) checkPuts(operations []operation) {
	firstSaved, isSaved := map[uint64]*operation{}, map[version]bool{}
	var sent watermark
	for index := range operations {
		put := &operations[index]
		if first := c.firstPuts[put.version]; put.isPut && (first == nil || put.start < first.start) {
			c.firstPuts[put.version] = put
		}
		// No write can outrank a failed revocation.
		if put.isPut && !put.isRevocation() {
			sent = sent.add(put)
		}
		// A record may be saved again, except after a revocation.
		if newer := c.findNewer(c.saved, put); put.outcome.Value() != history.Saved || isSaved[put.version] && (newer == nil || !newer.isRevocation()) {
			continue
		}
		if newer := cmp.Or(c.findNewer(c.saved, put), c.findNewer(sent, put)); newer != nil {
			c.addViolation(&c.result.LostWrites, put, "lost", fmt.Sprintf("saved %v after %v wrote %v", put.version, newer.origin, newer.version))
		}
		isSaved[put.version], c.saved = true, c.saved.add(put)
		if first := firstSaved[put.sequence]; first != nil && first.version != put.version && !c.mayTie(first, put) {
			c.addViolation(&c.result.ConflictingAcks, put, "conflicting acks", fmt.Sprintf("saved %v, but %v saved %v", put.version, first.origin, first.version))
		} else {
			firstSaved[put.sequence] = put
		}
	}
}

// mayTie reports whether two puts, in order of their end, may have drawn one sequence.
func (c *keyChecker) mayTie(first, second *operation) bool {
	return first.client != second.client && !c.precedes(first, second)
}

func (c *keyChecker) isForged(lookup *operation) bool {
	if lookup.version == (version{}) {
		return false
	}
	if put := c.firstPuts[lookup.version]; put != nil {
		return c.precedes(lookup, put)
	}
	return !c.IsIncomplete
}

func (c *keyChecker) checkAnswer(lookup *operation) {
	if c.isForged(lookup) {
		c.addViolation(&c.result.Forged, lookup, "forged", fmt.Sprintf("returned %v, which no put had sent", lookup.version))
		return
	}
	if c.IsIncomplete {
		c.result.Unverified++
	}
	if lookup.version != (version{}) && c.firstPuts[lookup.version] == nil {
		c.result.UnmatchedAnswers++
	}
	describe := func(earlier *operation, verb string) string {
		return fmt.Sprintf("returned %v after %v %s %v", lookup.version, earlier.origin, verb, earlier.version)
	}
	saved, returned := c.findNewer(c.saved, lookup), c.findNewer(c.returned[lookup.client], lookup)
	if delivered := c.returned[lookup.client]; lookup.isWatch && len(delivered) > 0 {
		if previous := delivered[len(delivered)-1]; previous.end < lookup.end && lookup.isOlderThan(previous.version) {
			returned = previous
		}
	}
	switch {
	case saved != nil && lookup.outcome.Value() == history.NotFound:
		c.addViolation(&c.result.FalseNotFound, lookup, "false not-found", describe(saved, "saved"))
	case saved != nil:
		c.addViolation(&c.result.RolledBack, lookup, "rolled back", describe(saved, "saved"))
	case returned != nil:
		c.addViolation(&c.result.NonMonotonic, lookup, "non-monotonic", describe(returned, "returned"))
	default:
		c.checkOutcome(lookup)
	}
	c.returned[lookup.client] = c.returned[lookup.client].add(lookup)
}

// checkOutcome requires that lookup reports its record as live, deleted or expired only if it was.
func (c *keyChecker) checkOutcome(lookup *operation) {
	put := c.firstPuts[lookup.version]
	if put == nil {
		return
	}
	describe := func(outcome string) string {
		return fmt.Sprintf("reported %v as %s, which contradicts %v", lookup.version, outcome, put.origin)
	}
	switch isLive := lookup.outcome.Value() == history.OK; {
	case isLive && (put.isDeleted || put.isRevocation()):
		c.addViolation(&c.result.Forged, lookup, "forged", describe("live"))
	case isLive && put.expiry != nil && lookup.start > put.expiry.Latest+int64(c.ClockError):
		c.addViolation(&c.result.RolledBack, lookup, "rolled back", describe("live"))
	case lookup.isDeleted && !put.isDeleted:
		c.addViolation(&c.result.FalseNotFound, lookup, "false not-found", describe("deleted"))
	case lookup.isExpired && (put.expiry == nil || lookup.end+int64(c.ClockError) < put.expiry.Earliest):
		c.addViolation(&c.result.FalseNotFound, lookup, "false not-found", describe("expired"))
	}
}

// checkAudit requires one audit lookup with a fresh and authentic answer, if the key has a saved
// write and was audited.
func (c *keyChecker) checkAudit(operations []operation) {
	var failed *operation
	for index := range operations {
		if lookup := &operations[index]; lookup.isAudit && !lookup.isPut && lookup.outcome.Value() != history.Aborted {
			if lookup.isAnswer() && !c.isForged(lookup) && c.findNewer(c.saved, lookup) == nil {
				return
			}
			failed = lookup
		}
	}
	if failed != nil && len(c.saved) > 0 {
		newest := c.saved[len(c.saved)-1]
		c.addViolation(&c.result.LostWrites, failed, "lost", fmt.Sprintf("no audit lookup returned %v, which %v saved", newest.version, newest.origin))
	}
}
