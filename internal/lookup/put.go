package lookup

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/record"
)

const (
	// randomSequenceBits is the number of random low bits in a sequence number. They keep two
	// devices from choosing the same one.
	randomSequenceBits = 8
	// maxClockSequence leaves half of an era for increments, however wrong the clock is.
	maxClockSequence = 1 << (record.EraShift - 1)
)

// put is one Put.
type put struct {
	*Client
	owner     *identity.Key
	draft     record.Record
	key       keyspace.Key
	deadline  time.Duration
	onAttempt func(*record.Record)
	onDone    func(*record.Record, error)

	// knownSequence is the highest sequence number that the key is known to have had.
	knownSequence uint64
	attemptCount  int
	// cancelStep cancels the current step, and cancelTimeout the timeout outside a write.
	cancelStep, cancelTimeout env.Cancel
}

// Put signs draft with a sequence number above that of every saved write of its key, and saves
// it. onDone receives the saved record. Puts of one key through one client run in order.
func (c *Client) Put(owner *identity.Key, draft record.Record, options WriteOptions, onDone func(*record.Record, error)) env.Cancel {
	draft.Owner, draft.ValueHash = owner.ID(), sha256.Sum256(draft.Value)
	p := &put{
		Client: c, owner: owner, draft: draft, key: draft.Key(),
		deadline: c.computeDeadline(options.Timeout), onAttempt: options.OnAttempt, onDone: onDone,
	}
	// An invalid draft fails at once, even without a route.
	if _, err := p.sign(1); err != nil {
		return c.env.After(0, func() { onDone(nil, err) })
	}
	c.puts[p.key] = append(c.puts[p.key], p)
	p.startTimeout()
	if len(c.puts[p.key]) == 1 {
		p.startAttempt()
	}
	return p.stop
}

func (p *put) sign(sequence uint64) (*record.Record, error) {
	if p.draft.Sequence = sequence; p.draft.Kind == record.KindBlob {
		p.draft.Sequence = 1
	}
	return record.Sign(p.draft, p.network.ID, p.owner)
}

func (p *put) startTimeout() {
	p.cancelTimeout = p.env.After(p.deadline-p.env.Now(), func() {
		p.finish(nil, fmt.Errorf("%w: key %.8s: timeout after %d attempts, while waiting for a route or another write",
			ErrUnavailable, p.key, p.attemptCount))
	})
}

func (p *put) startAttempt() { p.cancelStep = p.awaitRoute(p.key, searchOptions{}, p.write) }

func (p *put) write(target *route) {
	p.knownSequence = max(p.knownSequence, p.cache.getMinVersion(p.key).Sequence)
	signed, err := p.sign(p.chooseSequence(target.config.Era))
	if err == nil && signed.Kind != record.KindBlob && signed.Sequence <= p.knownSequence {
		err = fmt.Errorf("%w: sequence %d is the last of its era", ErrSuperseded, p.knownSequence)
	}
	if err != nil {
		p.finish(nil, err)
		return
	}
	p.attemptCount++
	p.cancelTimeout.Stop()
	p.cancelStep = p.startWrite([]entry{{record: signed, key: p.key}}, p.deadline, p.onAttempt, func(err error) {
		switch {
		case err == nil:
			p.finish(signed, nil)
		case errors.Is(err, ErrSuperseded):
			p.retry(signed, err)
		default:
			p.finish(nil, err)
		}
	})
}

// chooseSequence returns a number above knownSequence, if its era has one. It follows the clock,
// so that a writer without state usually needs no second round trip.
func (p *put) chooseSequence(era uint16) uint64 {
	eraStart := max(uint64(era), p.knownSequence>>record.EraShift) << record.EraShift
	eraEnd := eraStart | (1<<record.EraShift - 1)
	clock := min(uint64(max(p.env.WallTime().UnixMilli(), 0)), maxClockSequence>>randomSequenceBits) << randomSequenceBits
	base := max(p.knownSequence, eraStart+clock)
	return base + min(1+p.env.Random().Uint64N(1<<randomSequenceBits), eraEnd-base)
}

// retry signs again: at once after the first conflict, and with backoff against another writer.
func (p *put) retry(refused *record.Record, err error) {
	p.knownSequence = refused.Sequence
	if conflict, isConflict := errors.AsType[*conflictError](err); isConflict {
		p.knownSequence = conflict.stored.Sequence
	}
	p.startTimeout()
	if p.attemptCount == 1 {
		p.startAttempt()
	} else {
		p.cancelStep = p.env.After(computeBackoff(p.env, p.attemptCount-2), p.startAttempt)
	}
}

// stop ends p and starts the next Put of its key.
func (p *put) stop() {
	p.cancelStep.Stop()
	p.cancelTimeout.Stop()
	index := slices.Index(p.puts[p.key], p)
	if index < 0 {
		return
	}
	queue := slices.Delete(p.puts[p.key], index, index+1)
	if p.puts[p.key] = queue; len(queue) == 0 {
		delete(p.puts, p.key)
	} else if index == 0 {
		queue[0].startAttempt()
	}
}

func (p *put) finish(saved *record.Record, err error) {
	p.stop()
	p.onDone(saved, err)
}
