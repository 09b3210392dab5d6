package promises

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

const (
	// getTimeout is long enough that an unavailable get shows a missing quorum, not a slow machine.
	getTimeout = 30 * time.Second
)

type outcome string

const (
	outcomeOK       outcome = "ok" // A write was saved, or a get returned a value, a tombstone or an expired record.
	outcomeNotFound outcome = "not_found"
	// outcomeUnavailable is status 503 or exit code 4. Such a write may still take effect.
	outcomeUnavailable outcome = "unavailable"
	outcomeSuperseded  outcome = "superseded"
	// outcomeRevoked is a write that was refused because its name is revoked.
	outcomeRevoked outcome = "revoked"
	outcomeInvalid outcome = "invalid"
	// outcomeConditionFailed is status 412 or exit code 5.
	outcomeConditionFailed outcome = "precondition_failed"
	// outcomeAborted is a connection error: the client's own daemon was down.
	outcomeAborted outcome = "aborted"
	// outcomeUnexpected is any other response.
	outcomeUnexpected outcome = "unexpected"
)

// version orders the records of one key. The zero version is an absent key.
type version struct {
	Sequence uint64
	Hash     string
}

// revocationSequence is the sequence of a revocation, and of no other record.
const revocationSequence = math.MaxUint64

func (v version) compare(other version) int {
	return cmp.Or(cmp.Compare(v.Sequence, other.Sequence), cmp.Compare(v.Hash, other.Hash))
}

// operation is one request and its response. Times count from the start of the run.
type operation struct {
	// Client names one process: a restarted daemon is a new client.
	Client, Name string
	IsWrite      bool
	// IsForged marks a write with an invalid signature, and IsAudit a get after the last fault.
	IsForged, IsAudit bool
	// IsPresigned marks a write whose sequence the test chose, and HasNoEffect one whose error rules out an effect.
	IsPresigned, HasNoEffect bool
	// HasNextSequence marks a presigned write that began by asking its daemon for the sequence.
	HasNextSequence bool
	// IsConditional marks a write that may replace only the version Base.
	IsConditional bool
	Base          version
	// IsEvent marks an event of a watch. Client then names the stream, and Start is its request.
	IsEvent bool
	// IsQuorumRead marks a get with ?quorum=true, and IsStaged a write with ?wait=stored. Neither
	// parameter may change the result.
	IsQuorumRead, IsStaged bool
	Start, End             time.Duration
	Outcome                outcome
	Detail                 string
	// Version, Value, IsTombstone and IsRevocation describe the record that was sent or returned. Version is
	// zero for a failed write that the server signed.
	Version                   version
	Value                     string
	IsTombstone, IsRevocation bool
	// ExpiresAt is in Unix seconds, or 0 for never. IsExpired marks the answer "expired".
	ExpiresAt int64
	IsExpired bool
	// HasNoRecord marks the answer "expired" without a version, for a blob. Version and ExpiresAt are those of its address.
	HasNoRecord bool
}

// localListInterval is that of "pollen-testnet up", and maxTimeError bounds the error of the network time.
const localListInterval, maxTimeError = 30 * time.Second, 1500 * time.Millisecond

// blobPrefix starts the Name of an operation on a blob. The value of that blob is the Name, which ends
// with "@" and ExpiresAt if the blob expires.
const blobPrefix = "blob-"

func (o operation) isBlob() bool { return strings.HasPrefix(o.Name, blobPrefix) }

func (o operation) isSaved() bool { return o.IsWrite && o.Outcome == outcomeOK }

func (o operation) isAnswer() bool {
	return !o.IsWrite && (o.Outcome == outcomeOK || o.Outcome == outcomeNotFound)
}

// getPeerName returns the daemon that served o, or the name of another kind of client.
func (o operation) getPeerName() string {
	name, _, _ := strings.Cut(strings.TrimPrefix(o.Client, "watch-"), "#")
	return name
}

type interval struct{ Start, End time.Duration }

func (o operation) isWithin(i interval) bool { return i.Start <= o.Start && o.End <= i.End }

func (o operation) overlapsInterval(i interval) bool { return i.Start <= o.End && o.Start <= i.End }

// isolation is the time for which a partition leaves the daemons Peers fewer than a majority of any group.
type isolation struct {
	interval
	Peers []string
	// NoQuorum is the part of it in which no datagram reaches them.
	NoQuorum interval
}

// history is everything that a run recorded.
type history struct {
	Owner      []byte
	StartedAt  time.Time
	Operations []operation
	// ListInterval is that of the network file, or zero for localListInterval.
	ListInterval time.Duration
	// NoQuorum holds the intervals in which fewer peers ran than a majority of one group.
	NoQuorum []interval
	// Outages holds the intervals from a loss of more than f members until every group had healed.
	Outages    []interval
	Isolations []isolation
}

// violation is an operation that breaks a promise.
type violation struct{ Promise, Detail string }

// checkHistory returns the violations in h.
func checkHistory(h history) (violations []violation) {
	operationsByName := map[string][]operation{}
	for _, o := range h.Operations {
		operationsByName[o.Name] = append(operationsByName[o.Name], o)
	}
	for _, o := range h.Operations {
		report := func(promise, format string, arguments ...any) {
			violations = append(violations, violation{promise, fmt.Sprintf("%+v: ", o) + fmt.Sprintf(format, arguments...)})
		}
		h.checkOutcome(o, report)
		h.checkAuthenticity(o, operationsByName[o.Name], report)
		h.checkExpiry(o, operationsByName[o.Name], report)
		checkOrder(o, operationsByName[o.Name], report)
		checkRevocation(o, operationsByName[o.Name], report)
		checkCondition(o, operationsByName[o.Name], report)
		checkEventOrder(o, operationsByName[o.Name], report)
		checkWriteEffect(o, operationsByName[o.Name], report)
	}
	return violations
}

type reportFunc func(promise, format string, arguments ...any)

// checkOutcome checks that o succeeded only with a quorum, and that a get failed only without one.
func (h history) checkOutcome(o operation, report reportFunc) {
	hadNoQuorum, overlapsOutage := slices.ContainsFunc(h.NoQuorum, o.isWithin), slices.ContainsFunc(h.Outages, o.overlapsInterval)
	for _, i := range h.Isolations {
		if slices.Contains(i.Peers, o.getPeerName()) {
			// A blob never changes, so any copy of it is the latest.
			isBlobCopy := o.isBlob() && !o.IsWrite && o.Outcome == outcomeOK
			hadNoQuorum, overlapsOutage = hadNoQuorum || o.isWithin(i.NoQuorum) && !isBlobCopy, overlapsOutage || o.overlapsInterval(i.interval)
		}
	}
	hasExpired := o.IsWrite && !o.IsPresigned && o.ExpiresAt != 0 && h.StartedAt.Add(o.End).Unix() >= o.ExpiresAt
	switch {
	case o.Outcome == outcomeUnexpected, o.Outcome == outcomeInvalid && !o.IsForged && !hasExpired,
		o.Outcome == outcomeConditionFailed && !o.IsConditional:
		report("API", "the response is not documented for this request")
	case o.isSaved() && hadNoQuorum:
		report("P1", "saved while less than a majority was reachable")
	case o.isAnswer() && hadNoQuorum:
		report("P4", "answered while less than a majority was reachable")
	case o.IsAudit && !o.isAnswer():
		report("P2", "the key is unreadable after the last fault")
	case !o.IsWrite && o.Outcome == outcomeUnavailable && !overlapsOutage:
		report("P6", "unavailable with at most f faulty members")
	}
}

// checkAuthenticity checks that the record of a successful operation is one that the owner sent.
func (h history) checkAuthenticity(o operation, sameKey []operation, report reportFunc) {
	if o.Outcome != outcomeOK {
		return
	}
	if expected := hashHeader(encodeHeader(h.Owner, o)); o.Version.Hash != expected {
		report("P3", "the record hash of the content is %s", expected)
	}
	// Members forget a blob, so a quarter of a list interval after its expiry, "expired" follows from the address alone.
	forgettingDelay := cmp.Or(h.ListInterval, localListInterval)/4 - maxTimeError
	mayBeForgotten := o.HasNoRecord && h.StartedAt.Add(o.End-forgettingDelay).Unix() >= o.ExpiresAt
	if !mayBeForgotten && !slices.ContainsFunc(sameKey, func(write operation) bool {
		return write.IsWrite && !write.IsForged && write.Start <= o.End && write.Value == o.Value && write.IsTombstone == o.IsTombstone &&
			write.IsRevocation == o.IsRevocation && write.ExpiresAt == o.ExpiresAt && (write.Version == version{} || o.Version == write.Version)
	}) {
		report("P3", "the owner had not sent this record")
	}
}

// checkExpiry compares an answer with the clock, which all processes share. ExpiresAt has a
// resolution of 1 s, so either answer is valid within that second. An answer is decided after its
// request began and after its record was sent, which is the later time for most events.
func (h history) checkExpiry(o operation, sameKey []operation, report reportFunc) {
	isLive := o.isAnswer() && !o.IsExpired && o.ExpiresAt != 0
	beganAfterExpiry := func(other operation) bool { return h.StartedAt.Add(other.Start).Unix() > o.ExpiresAt }
	hasSameVersion := func(matches func(operation) bool) bool {
		return slices.ContainsFunc(sameKey, func(other operation) bool { return other.Version == o.Version && matches(other) })
	}
	switch {
	case o.IsExpired && (o.ExpiresAt == 0 || h.StartedAt.Add(o.End).Unix() < o.ExpiresAt):
		report("expiry", "expired before ExpiresAt")
	case !isLive:
	case beganAfterExpiry(o), hasSameVersion(func(write operation) bool { return write.IsWrite && beganAfterExpiry(write) }):
		report("expiry", "returned a value after ExpiresAt")
	case hasSameVersion(func(other operation) bool { return other.IsExpired && other.Client == o.Client && other.End < o.Start }):
		report("expiry", "returned a value that this client had returned as expired")
	}
}

// checkEventOrder checks that an event is newer than the earlier events of its stream, or
// reports the expiry of the latest. After "unavailable" it may repeat the latest.
func checkEventOrder(o operation, sameKey []operation, report reportFunc) {
	if !o.IsEvent || !o.isAnswer() {
		return
	}
	isEarlier := func(other operation) bool { return other.End < o.End && other.Client == o.Client }
	var interruptedAt time.Duration
	for _, other := range sameKey {
		if other.IsEvent && !other.isAnswer() && isEarlier(other) {
			interruptedAt = max(interruptedAt, other.End)
		}
	}
	if slices.ContainsFunc(sameKey, func(other operation) bool {
		mayRepeat := o.Version == other.Version && (o.IsExpired && !other.IsExpired || other.End < interruptedAt && o.IsExpired == other.IsExpired)
		return isEarlier(other) && other.isAnswer() && o.Version.compare(other.Version) <= 0 && !mayRepeat
	}) {
		report("watch", "not newer than an earlier event")
	}
}

// checkWriteEffect checks docs/applications.md for the call that wrote the value in the answer o. A value that
// differs from its name is unique to one call.
func checkWriteEffect(o operation, sameKey []operation, report reportFunc) {
	if !o.isAnswer() || o.Value == "" || o.Value == o.Name {
		return
	}
	index := slices.IndexFunc(sameKey, func(write operation) bool { return write.IsWrite && write.Value == o.Value })
	if index < 0 || sameKey[index].isSaved() || sameKey[index].IsForged {
		return // checkAuthenticity and checkOrder cover these.
	}
	failed := sameKey[index]
	if failed.HasNoEffect {
		report("write", "the error of this write ruled out an effect: %+v", failed)
	}
	for _, other := range sameKey {
		switch {
		case other.isAnswer() && other.Value == o.Value && other.Version != o.Version:
			report("write", "one call took effect twice: %+v", other)
		case other.isSaved() && failed.End < other.Start && other.Version.compare(o.Version) < 0:
			report("write", "a failed write outranks the later write %+v", other)
		default:
			continue
		}
		return
	}
}

// checkCondition checks that the record of the conditional write o, if it was saved or read, skips no saved write.
func checkCondition(o operation, sameKey []operation, report reportFunc) {
	if !o.IsConditional {
		return
	}
	index := slices.IndexFunc(sameKey, func(other operation) bool { return other.Outcome == outcomeOK && other.Value == o.Value })
	if index < 0 {
		return
	}
	written := sameKey[index].Version
	index = slices.IndexFunc(sameKey, func(other operation) bool {
		return other.isSaved() && o.Base.compare(other.Version) < 0 && other.Version.compare(written) < 0
	})
	if index >= 0 {
		report("condition", "skipped the saved write %+v", sameKey[index])
	}
}

// checkRevocation checks that a write is refused as revoked only after the owner has sent a
// revocation. checkOrder covers reads and successful writes, because no version is higher.
func checkRevocation(o operation, sameKey []operation, report reportFunc) {
	if o.Outcome == outcomeRevoked && !slices.ContainsFunc(sameKey, func(write operation) bool {
		return write.IsWrite && write.IsRevocation && !write.IsForged && write.Start <= o.End
	}) {
		report("revocation", "the owner had not sent a revocation")
	}
}

// mayTie reports whether two writes may be saved with one sequence: they overlap, and a client drew it for one of them.
func (o operation) mayTie(other operation) bool {
	isDrawn := !o.IsPresigned || o.HasNextSequence || !other.IsPresigned || other.HasNextSequence
	return isDrawn && o.Client != other.Client && o.overlapsInterval(interval{other.Start, other.End})
}

// checkOrder compares o with the other operations of its key.
func checkOrder(o operation, sameKey []operation, report reportFunc) {
	for _, other := range sameKey {
		if o.isSaved() && other.isSaved() && o.Version.Sequence == other.Version.Sequence && o.Version != other.Version && !o.mayTie(other) {
			report("P1", "another record was saved with the same sequence: %+v", other)
		}
		if other.End >= o.Start || o.Version.compare(other.Version) >= 0 {
			continue
		}
		switch {
		case o.isSaved() && other.isSaved():
			report("P1", "saved below the earlier write %+v", other)
		case o.isAnswer() && other.isSaved() && o.IsAudit:
			report("P2", "lost the write %+v", other)
		case o.isAnswer() && other.isSaved():
			report("P4", "older than the saved write %+v", other)
		case o.isAnswer() && other.isAnswer() && o.Client == other.Client:
			report("P7", "older than the earlier answer %+v", other)
		default:
			continue
		}
		return
	}
}
