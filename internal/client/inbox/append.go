package inbox

import (
	"errors"
	"fmt"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/wire"
)

const (
	// workSliceSize is the number of hashes, about 2 ms, between two returns to the event loop.
	workSliceSize = 1 << 14
	// maxControlAge is how long appends use a control record after its read. One that is three rotations old fails them.
	maxControlAge = 8 * time.Second
	// From controlRefreshAge on, an append reads it again beside its write.
	controlRefreshAge = 2 * time.Second
	// maxRecentControls limits the inboxes for which a client remembers the time of that read.
	maxRecentControls = 1024
)

// Append describes one new entry.
type Append struct {
	Owner  identity.ID
	Name   string
	Sender *identity.Key
	// Ticket is nil for a stranger.
	Ticket  *record.Ticket
	Value   []byte
	Timeout time.Duration
	// OnAttempt, if set, receives each signed entry before it leaves the client.
	OnAttempt func(*record.Record)
}

// appender is the operation of Append.
type appender struct {
	*operation

	options  Append
	onDone   func(record.ItemID, error)
	envelope *record.Envelope
	// firstGeneration is that of the first attempt with envelope.
	firstGeneration uint64
	// refusal is the error of the latest attempt, or nil.
	refusal error
}

// Append saves an entry, and passes its ID to onDone. It takes one round trip if the client has read the control record within maxControlAge.
func (c *Client) Append(options Append, onDone func(record.ItemID, error)) env.Cancel {
	a := &appender{operation: c.newOperation(options.Owner, options.Name, options.Timeout), options: options, onDone: onDone}
	if c.controlReadAt == nil {
		c.controlReadAt = lru.New[keyspace.Key, time.Duration](maxRecentControls)
	}
	a.cancelStep = c.Env.After(0, func() {
		err := record.ValidateName(options.Name)
		if len(options.Value) > record.MaxEntrySize {
			err = fmt.Errorf("%w: entry is %d bytes, limit is %d", record.ErrValueTooLarge, len(options.Value), record.MaxEntrySize)
		}
		readAt, _ := c.controlReadAt.Get(a.getKey())
		switch control := c.Lookup.GetCached(a.getKey()); {
		case err != nil:
			a.fail(err)
		case control.Record == nil || !env.IsRecent(readAt, c.Env.Now(), maxControlAge):
			a.readControl(nil)
		case !env.IsRecent(readAt, c.Env.Now(), controlRefreshAge):
			// The next append then needs no read either.
			a.refreshControl(func(lookup.GetResult) {})
			a.attempt(control)
		default:
			a.attempt(control)
		}
	})
	return a.stop
}

func (a *appender) fail(err error) {
	a.onDone(record.ItemID{}, lookup.AddOutcome(err, errors.Is(a.refusal, lookup.ErrOutcomeUnknown)))
}

func (a *appender) refreshControl(onDone func(lookup.GetResult)) env.Cancel {
	startedAt := a.Env.Now()
	return a.Lookup.Get(a.getKey(), lookup.GetOptions{Timeout: a.getRemainingTime(), AllowsRollback: true}, func(result lookup.GetResult) {
		if result.Err == nil {
			a.controlReadAt.Add(a.getKey(), startedAt)
		}
		onDone(result)
	})
}

// readControl starts an attempt with a newer control record than refused, which may be nil.
func (a *appender) readControl(refused *record.Record) {
	a.cancelStep = a.refreshControl(func(result lookup.GetResult) {
		switch {
		case result.Err != nil:
			a.fail(result.Err)
		case result.Record == nil:
			a.fail(errNoInbox)
		case refused != nil && result.Record.Version() == refused.Version() && result.Era == a.era:
			// An honest member holds a newer one, which is spreading.
			a.cancelStep = a.Env.After(min(time.Second, a.getRemainingTime()), func() { a.readControl(nil) })
		default:
			a.attempt(result)
		}
	})
}

// attempt chooses the generation. The owner may have listed and acknowledged a refused attempt, and that acknowledgement
// outranks only the next generation too. A later one could revive the entry, and a new ID could deliver its value twice.
func (a *appender) attempt(control lookup.GetResult) {
	a.era = control.Era
	floor := a.getFloor(control.Record)
	generation := floor + record.OpenGenerationCount
	switch {
	case a.envelope == nil:
		options := a.options
		a.envelope = record.SignEnvelope(a.NetworkID, a.getKey(), options.Sender, options.Ticket, a.Env.Random().Uint64(), options.Value)
		a.firstGeneration = generation
	case floor <= a.firstGeneration:
		generation = min(generation, a.firstGeneration+1)
	default:
		a.fail(fmt.Errorf("%w: the owner has retired the generation of the entry during the append", lookup.ErrUnavailable))
		return
	}
	a.solveWork(control.Record, record.BuildInboxSequence(generation, record.StateAppended))
}

func (a *appender) solveWork(control *record.Record, sequence uint64) {
	id, bits := a.envelope.DeriveID(a.getKey()), control.DecodeInboxControl().WorkBits
	key := record.DeriveItemKey(a.getKey(), id)
	for range workSliceSize {
		if a.options.Ticket != nil || record.CountEntryWorkBits(key, sequence, a.envelope.Work) >= bits {
			a.send(control, id, a.sign(a.options.Sender, record.KindEntry, sequence, wire.Encode(a.envelope)))
			return
		}
		a.envelope.Work++
	}
	if a.Env.Now() >= a.deadline {
		a.fail(fmt.Errorf("%w: timeout in a proof of work of %d bits", lookup.ErrUnavailable, bits))
		return
	}
	a.cancelStep = a.Env.After(0, func() { a.solveWork(control, sequence) })
}

func (a *appender) send(control *record.Record, id record.ItemID, entry *record.Record) {
	if entry.Verify(a.NetworkID) != nil {
		a.fail(fmt.Errorf("%w: the ticket is not one of this inbox and network", record.ErrInvalid))
		return
	}
	if a.options.OnAttempt != nil {
		a.options.OnAttempt(entry)
	}
	a.write(control, []*record.Record{entry}, func(err error) {
		switch {
		case err == nil:
			a.onDone(id, nil)
		case errors.Is(err, record.ErrInvalid):
			a.refusal = errors.Join(a.refusal, err)
			a.readControl(control)
		default:
			a.fail(err)
		}
	})
}
