package lookup

import (
	"errors"
	"fmt"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/collection"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/quorum"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
)

// Promises order the writes. The clock is only the first guess of a sequence, and a wrong one costs another prepare.
const (
	// clockShift converts Unix milliseconds to a sequence number.
	clockShift   = 8
	maxEraOffset = 1<<record.EraShift - 1
	// A generation of an account has fewer sequences, so its clock counts 64 for each second since 2020.
	accountClockStart, accountClockShift = 1577836800, 6
	// maxClockSequence leaves half of an era for steps, however wrong the clock is.
	maxClockSequence = 1 << (record.EraShift - 1)
	// Unconditional puts use multiples of sequenceUnit. The puts that one of them replaces get the numbers just below, and
	// all other writes those just above. So no conditional write comes between the puts of one write.
	sequenceUnit     = 1024
	maxCoalescedPuts = sequenceUnit / 2
	// A sequence is minStepUnits to maxStepUnits above the clock and all known versions.
	minStepUnits, maxStepUnits = 5, 12
	// maxOwnSequences limits the keys whose latest sequence a client remembers.
	maxOwnSequences = 32 << 10
)

// ErrRevoked accompanies ErrSuperseded if the latest version of the key is a revocation.
var ErrRevoked = errors.New("the name is permanently revoked")

var errWriteRevoked = fmt.Errorf("%w: %w", ErrSuperseded, ErrRevoked)

// GetNextSequence passes a sequence number to onDone that outranks every record of key that any client has sent, saved or
// not, and every earlier result of this client. It stores nothing.
func (c *Client) GetNextSequence(key keyspace.Key, timeout time.Duration, onDone func(uint64, error)) env.Cancel {
	return c.readHighest(key, c.computeDeadline(timeout), func(highest *record.Record, err error) {
		var sequence uint64
		if err == nil {
			sequence, err = c.chooseSequence(key, getVersion(highest).Sequence, 0, false)
		}
		if err == nil {
			c.issuedSequences.Add(newSequenceID(key, sequence), issuedSequence{sequence: sequence, issuedAt: c.readClocks()})
		}
		onDone(sequence, err)
	}).Stop
}

// chooseSequence returns a sequence in the era of key that is more than extraStep above known, the clock, and all that the
// client has read or chosen.
func (c *Client) chooseSequence(key keyspace.Key, known, extraStep uint64, mayCoalesce bool) (uint64, error) {
	minVersion := c.cache.getMinVersion(key)
	if known == record.RevocationSequence || minVersion.IsRevocation() {
		return 0, errWriteRevoked
	}
	space := c.findSequenceSpace(key, known)
	if known > space.last {
		return 0, fmt.Errorf("%w: sequence %d is of a later generation than the certificate of the device", ErrSuperseded, known)
	}
	base := max(known, space.first+space.clock)
	own, _ := c.ownSequences.Get(key)
	for _, sequence := range []uint64{own, minVersion.Sequence} {
		if sequence <= space.last {
			base = max(base, sequence)
		}
	}
	step := (extraStep/sequenceUnit+minStepUnits+c.env.Random().Uint64N(maxStepUnits-minStepUnits))*sequenceUnit - base%sequenceUnit
	if !mayCoalesce {
		step += 1 + c.env.Random().Uint64N(sequenceUnit-maxCoalescedPuts-1)
	}
	// At the end of an era, only a prepare tells a put whether the name is revoked.
	step = min(step, min(space.last, record.RevocationSequence-1)-base)
	if step == 0 && (base == known || !mayCoalesce) {
		return 0, fmt.Errorf("%w: sequence %d is the last of its era or generation", ErrSuperseded, base)
	}
	c.ownSequences.Add(key, base+step)
	return base + step, nil
}

// sequenceSpace is the range of sequences that a write may use. clock is the offset that stands for the current time.
type sequenceSpace struct{ first, last, clock uint64 }

// findSequenceSpace returns the generation of the running write of key if that is in an account, and else the latest era.
func (c *Client) findSequenceSpace(key keyspace.Key, known uint64) sequenceSpace {
	now, era := c.env.WallTime(), max(record.Version{Sequence: known}.Era(), c.findEra(key))
	if q := c.puts[key]; q != nil && q.generation != 0 {
		clock := min(uint64(max(now.Unix()-accountClockStart, 0))<<accountClockShift, 1<<(record.GenerationShift-1))
		first := record.GetWriteGeneration(q.generation, era) << record.GenerationShift
		return sequenceSpace{first, first | (1<<record.GenerationShift - 1), clock}
	}
	first := uint64(era) << record.EraShift
	return sequenceSpace{first, first | maxEraOffset, min(uint64(max(now.UnixMilli(), 0)), maxClockSequence>>clockShift) << clockShift}
}

// buildPromise returns the promise or fence of signed, which is valid and not final.
func (c *Client) buildPromise(signed *record.Record, role record.Role) *record.Record {
	for c.promiseSalt == 0 {
		c.promiseSalt = c.env.Random().Uint64()
	}
	promise, _ := signed.BuildPromise(c.network.ID, role, c.promiseSalt) // It fails only for other records.
	return promise
}

// highestRead is the operation that finds a record or promise above which a quorum holds none.
type highestRead struct {
	client  *Client
	call    *collection.Call
	highest quorum.Candidates
	onDone  func(*record.Record, error)
}

// readHighest passes the highest record or promise of key to onDone, or nil. Every record that was sent before has no
// higher version, because a quorum held its promise.
func (c *Client) readHighest(key keyspace.Key, deadline time.Duration, onDone func(*record.Record, error)) *collection.Call {
	r := &highestRead{client: c, onDone: onDone}
	r.call = c.collector.NewRead(r, key, deadline, nil)
	r.call.FailAtDeadline(func(err error) { onDone(nil, err) })
	r.call.StartRead()
	return r.call
}

func (*highestRead) AcceptRoute(*routing.Route) {}

// BuildQuery sets IsFallback, because no aggregator answers such a read.
func (r *highestRead) BuildQuery(header message.QueryHeader, needsValue bool) message.Query {
	return &message.Read{
		QueryHeader: header, Key: r.call.Key, NeedsValue: needsValue, Known: r.highest.Complete.Version,
		IsFallback: true, IncludesPromises: true,
	}
}

// AddRecord discards what a later era than that of the target would make valid. The call requests it again if that comes.
func (r *highestRead) AddRecord(_ identity.ID, attached *record.Record) {
	var era uint16
	if target := r.call.GetTarget(); target != nil {
		era = target.Config().Era
	}
	if attached != nil && attached.Era() <= era && attached.Version().Compare(r.highest.Complete.Version) > 0 &&
		attached.NameKey() == r.call.Key && record.VerifyAll([]*record.Record{attached}, r.client.network.ID) == nil {
		r.highest.Complete = quorum.NewCandidate(attached)
	}
}

func (r *highestRead) Evaluate() bool {
	for _, t := range r.call.ListTallies() {
		if t.IsDecisive(t.ListAtMost(r.highest.Complete.Version)) {
			r.call.Succeed(t)
			r.onDone(r.highest.Complete.Record, nil)
			return false
		}
	}
	r.call.FetchValue(&r.highest)
	return false
}

func (r *highestRead) ListUseful(t *collection.Tally) ring.Slots {
	return t.ListAtMost(r.highest.Complete.Version) | t.ListAtMost(t.FindCommonVersion())
}
