package lookup

import (
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
)

// put is one call of Put, or of Write with a condition.
type put struct {
	// owner is nil if draft was signed elsewhere.
	owner    *identity.Key
	draft    record.Record
	options  WriteOptions
	deadline time.Duration
	onDone   func(*record.Record, error)

	cancelTimeout env.Cancel
	// hasEnded is set once the call has its result, or is cancelled.
	hasEnded bool
}

// putQueue runs the puts of one key, one write at a time.
type putQueue struct {
	client *Client
	key    keyspace.Key
	// waiting holds the puts that follow those of running, oldest first.
	waiting []*put
	running *keyWrite
	// generation is that of the certificate of running, or zero outside an account. reviewed is the latest write that
	// has read the control record after a refusal.
	generation uint64
	checked    *keyWrite
}

// Put signs draft with the next sequence number of its key, and saves it. onDone receives the saved record, which a
// concurrent write may have replaced already. Puts of one key through one client take effect in the order of the calls.
// Consecutive waiting ones without a condition become one write of the last, and the others get records that are never sent.
// If the Owner of draft is an account, owner is one of its devices.
func (c *Client) Put(owner *identity.Key, draft record.Record, options WriteOptions, onDone func(*record.Record, error)) env.Cancel {
	draft.Sequence = 1
	if draft.Kind == record.KindRevocation {
		draft.Sequence = record.RevocationSequence
	}
	options.RequiresLive = options.RequiresLive || options.Lifetime > 0
	// An invalid draft fails at once, even without a route.
	account := draft.Owner
	err := draft.Prepare(owner.ID())
	if record.IsAccount(account) {
		draft.Owner = account
		if draft.IsFinal() {
			err = fmt.Errorf("%w: a device signs no blob and no revocation for its account", record.ErrInvalid)
		}
	}
	if err != nil {
		return c.env.After(0, func() { onDone(nil, err) })
	}
	return c.enqueuePut(&put{owner: owner, draft: draft, options: options, onDone: onDone})
}

func (c *Client) enqueuePut(p *put) env.Cancel {
	key := p.draft.Key()
	if c.puts[key] == nil {
		c.puts[key] = &putQueue{client: c, key: key}
	}
	q := c.puts[key]
	p.deadline, q.waiting = c.computeDeadline(p.options.Timeout), append(q.waiting, p)
	p.cancelTimeout = c.env.After(p.deadline-c.env.Now(), func() {
		err := newQueueTimeoutError(key)
		if w := q.running; slices.Contains(w.puts, p) {
			err = AddOutcome(w.buildTimeoutError(), w.isSent && p == w.last)
		}
		q.withdraw(p)
		p.onDone(nil, err)
	})
	q.startNext()
	return func() { q.withdraw(p) }
}

func (p *put) end() {
	p.hasEnded = true
	p.cancelTimeout()
}

// mayCoalesce reports whether the result of p depends on no other write, so that only the last of such puts matters.
func (p *put) mayCoalesce() bool {
	return p.options.Condition == nil && len(p.options.BlobAliases) == 0 && !p.draft.IsFinal()
}

// startNext starts a write unless one is running. Its puts have all begun before its prepare, which therefore orders them.
func (q *putQueue) startNext() {
	if q.running != nil {
		return
	}
	if len(q.waiting) == 0 {
		delete(q.client.puts, q.key)
		return
	}
	count := 1
	for count < min(len(q.waiting), maxCoalescedPuts) && q.waiting[count-1].mayCoalesce() && q.waiting[count].mayCoalesce() &&
		q.waiting[count].owner.ID() == q.waiting[0].owner.ID() {
		count++
	}
	q.running, q.waiting = newKeyWrite(q, slices.Clone(q.waiting[:count])), q.waiting[count:]
	q.generation = 0
	switch w := q.running; {
	case w.last.isInAccount():
		q.startInAccount()
	case len(w.last.options.BlobAliases) > 0:
		w.describeStep("while looking for a blob with this address")
		w.cancelStep = q.client.checkNoBlob(w.last.options.BlobAliases[0], w.deadline, func(err error) {
			if err != nil {
				q.finishWrite(err)
			} else {
				w.start()
			}
		})
	default:
		w.start()
	}
}

// withdraw removes p without a result. The write of other puts goes on if the record of p is sent, and else starts again.
func (q *putQueue) withdraw(p *put) {
	if p.hasEnded {
		return
	}
	p.end()
	w, isWithdrawn := q.running, func(other *put) bool { return other == p }
	q.waiting = slices.DeleteFunc(q.waiting, isWithdrawn)
	if w == nil || !slices.Contains(w.puts, p) {
		return
	}
	w.puts = slices.DeleteFunc(w.puts, isWithdrawn)
	if len(w.puts) == 0 || p == w.last && !w.isSent {
		q.waiting = append(w.puts, q.waiting...)
		q.endWrite(false)
	}
}

func (q *putQueue) endWrite(succeeded bool) {
	q.running.stop(succeeded)
	q.running = nil
	q.startNext()
}

// failLast ends the running write, which has sent nothing, with an error that does not concern the puts before its last.
func (q *putQueue) failLast(err error) {
	last := q.running.last
	q.withdraw(last)
	last.onDone(nil, err)
}

// finishWrite passes the result of the running write to its puts. After a failure the earlier puts do not start again,
// because they would then replace the later one.
func (q *putQueue) finishWrite(err error) {
	if q.handleOutdatedCertificate(err) {
		return
	}
	w := q.running
	q.endWrite(err == nil)
	for index, p := range w.puts {
		// A callback may have cancelled a later put.
		if p.hasEnded {
			continue
		}
		p.end()
		switch {
		case err != nil:
			p.onDone(nil, AddOutcome(err, w.isSent && p == w.last))
		case p == w.last:
			p.onDone(w.signed, nil)
		default:
			p.onDone(w.signReplaced(p, len(w.puts)-index))
		}
	}
}
