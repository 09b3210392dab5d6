package lookup

import (
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/record"
)

// lifetimeDivisor gives the share of its lifetime that a value may lose to the age of the time votes, if
// that exceeds maxTimeVoteAge. A slow link could not write otherwise.
const lifetimeDivisor = 8

// put is one Put. It signs once: a reader may have seen the first signature, so a second one would
// apply the call twice.
type put struct {
	client   *Client
	owner    *identity.Key
	draft    record.Record
	key      keyspace.Key
	options  WriteOptions
	deadline time.Duration
	onDone   func(*record.Record, error)

	// queryCount is the number of queries that must end before draft is complete.
	queryCount    int
	timeSample    timeSample
	ballot        ballotState
	cancels       []env.Cancel
	cancelTimeout env.Cancel
	// releaseWindow ends the claim on the write window, which counts in the range of claimedKey.
	releaseWindow func(succeeded bool)
	claimedKey    keyspace.Key
}

// Put signs draft with the next sequence number of its key, and saves it. onDone receives the saved
// record, which a concurrent write of another client may have replaced already. Puts of one key
// through one client take effect in order; each starts when the previous one is stored or has failed.
func (c *Client) Put(owner *identity.Key, draft record.Record, options WriteOptions, onDone func(*record.Record, error)) env.Cancel {
	draft.Sequence = 1
	if draft.Kind == record.KindRevocation {
		draft.Sequence = record.RevocationSequence
	}
	options.RequiresLive = options.RequiresLive || options.Lifetime > 0
	// An invalid draft fails at once, even without a route.
	if err := draft.Prepare(owner.ID()); err != nil {
		return c.env.After(0, func() { onDone(nil, err) })
	}
	p := &put{client: c, owner: owner, draft: draft, key: draft.Key(), options: options, deadline: c.computeDeadline(options.Timeout), onDone: onDone}
	p.startQueueTimeout()
	if c.puts[p.key] = append(c.puts[p.key], p); len(c.puts[p.key]) == 1 {
		p.enqueue()
	}
	return p.stop
}

func (p *put) startQueueTimeout() {
	p.cancelTimeout = p.client.env.After(max(p.deadline-p.client.env.Now(), 0), func() {
		p.finish(nil, fmt.Errorf("%w: key %.8s: timeout behind other writes", ErrUnavailable, p.key))
	})
}

// needsTimeQuery reports whether the draft has an expiry to set or to check, and no time for it yet.
func (p *put) needsTimeQuery() bool {
	return p.timeSample.time.IsZero() && (p.options.Lifetime > 0 || p.client.needsExpiryCheck(&p.draft, p.options))
}

func (p *put) enqueue() {
	// A blob has no read beside which to ask, and would hold most of the window for one more round trip.
	if p.draft.Kind == record.KindBlob && p.needsTimeQuery() {
		p.releaseWindow = func(bool) {}
		p.queryTime(func(err error) {
			if err != nil {
				p.finish(nil, err)
			} else {
				p.enqueue()
			}
		})
		return
	}
	// The expiry selects the range of a blob, in which its claim must count. After a wait, finishQuery moves both.
	if p.draft.Kind == record.KindBlob {
		p.applyLifetime()
	}
	p.claimWindow(p.completeDraft)
}

// claimWindow runs onStart when the write window has space for p.
func (p *put) claimWindow(onStart func()) {
	p.claimedKey = p.draft.Key()
	p.releaseWindow = p.client.writes.Enqueue(&p.draft, p.claimedKey, estimateSize(&p.draft), p.deadline, func(err error) {
		if err != nil {
			p.finish(nil, err)
			return
		}
		// Each further step has its own timeout, with a more specific error.
		p.cancelTimeout()
		onStart()
	})
}

// completeDraft obtains the sequence number and the expiry time concurrently.
func (p *put) completeDraft() {
	p.queryCount = 1
	if !p.draft.IsFinal() {
		p.queryCount++
		p.proposeSequence()
	}
	if p.needsTimeQuery() {
		p.startTimeQuery()
	}
	p.finishQuery(nil)
}

func (p *put) startTimeQuery() {
	p.queryCount++
	p.queryTime(p.finishQuery)
}

func (p *put) queryTime(onDone func(error)) {
	awaitSample := p.client.expiryTimeQueries.awaitSample
	if p.draft.Kind == record.KindBlob && p.options.Lifetime > 0 {
		// The key depends on the expiry, so its range is not known yet.
		awaitSample = p.client.expiryTimeQueries.awaitSampleOfAnyGroup
	}
	p.cancels = append(p.cancels, awaitSample(p.key, p.deadline, func(sample timeSample, err error) {
		// The end of a lifetime is no invalid input, and reviewLifetime reports it.
		if p.timeSample = sample; err == nil && !p.options.RequiresLive {
			err = p.client.checkExpiry(&p.draft, sample.time)
		}
		onDone(err)
	}))
}

func (p *put) finishQuery(err error) {
	if p.queryCount--; err != nil {
		p.finish(nil, err)
		return
	} else if p.queryCount > 0 {
		return
	}
	if lifetime := p.options.Lifetime; lifetime > 0 && p.client.readClocks().since(p.timeSample.startedAt) > computeMaxVoteAge(lifetime) {
		p.startTimeQuery()
		return
	}
	p.applyLifetime()
	p.moveWindowClaim(p.draft.Key())
	p.signAndWrite()
}

// applyLifetime makes the lifetime of the draft count from the present time.
func (p *put) applyLifetime() {
	if p.options.Lifetime > 0 {
		// Only monotonic time is added, because the wall clock may have stepped forward.
		now := p.timeSample.time.Add(p.client.env.Now() - p.timeSample.endedAt.monotonic)
		p.draft.ExpiresAt = uint64(max(now.Add(p.options.Lifetime).Round(time.Second).Unix(), 1))
	}
}

func (p *put) signAndWrite() {
	signed, err := record.Sign(p.draft, p.client.network.ID, p.owner)
	if err == nil && p.options.CheckCancelled != nil {
		err = p.options.CheckCancelled()
	}
	if err != nil {
		p.finish(nil, err)
		return
	}
	job := &writeJob{client: p.client, options: p.options, deadline: p.deadline, isPut: true, timeSample: p.timeSample, onDone: func(err error) {
		p.leaveQueues(err == nil)
		p.finish(signed, err)
	}}
	job.options.IsReserved = true
	if p.options.Condition != nil && !signed.IsFinal() {
		job.confirm = p.confirmBallot
	}
	p.cancels = append(p.cancels, job.stop)
	// A lifetime has changed the key of a blob.
	job.startBatch([]entry{{record: signed, key: signed.Key()}})
}

// leaveQueues frees the window, and starts the next Put of the key. It is idempotent.
func (p *put) leaveQueues(succeeded bool) {
	puts := p.client.puts
	index := slices.Index(puts[p.key], p)
	if index < 0 {
		return
	}
	if index == 0 {
		p.releaseWindow(succeeded)
	}
	queue := slices.Delete(puts[p.key], index, index+1)
	if puts[p.key] = queue; len(queue) == 0 {
		delete(puts, p.key)
	} else if index == 0 {
		queue[0].enqueue()
	}
}

func (p *put) stop() {
	p.cancelTimeout()
	for _, cancel := range p.cancels {
		cancel()
	}
	p.leaveQueues(false)
}

func (p *put) finish(signed *record.Record, err error) {
	p.stop()
	if err != nil {
		signed = nil
	}
	p.onDone(signed, err)
}
