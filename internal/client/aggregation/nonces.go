package aggregation

import (
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
)

// nonceQueue obtains attestations of one key for many nonces, with one batch per interval. Readers,
// leaves and roots all use it. A batch covers every unanswered nonce, so it also replaces earlier
// batches that are late, and no request is ever repeated.
type nonceQueue struct {
	client   *Client
	key      keyspace.Key
	interval time.Duration
	// fetch passes an attestation that covers root to onDone, or never calls it.
	fetch func(root ring.Hash, onDone func(attested)) env.Cancel
	// held is the newest verified, unpruned record, or nil. heldEra is the latest era in which its range has had it.
	held    *record.Record
	heldEra uint16
	// fetchTime is a moving average of the time that fetch takes. A quorum that needs congested members doubles it.
	fetchTime time.Duration

	pending []*pendingNonce
	batches []*nonceBatch
	// addedCount counts all nonces, and batchedCount those that preceded the latest batch.
	addedCount, batchedCount int
	// nextBatchAt is the earliest time of the next regular batch. cancelBatch is set while one is scheduled.
	nextBatchAt time.Duration
	cancelBatch env.Cancel
}

type pendingNonce struct {
	nonce ring.Hash
	// onDone is nil once the nonce is answered or withdrawn.
	onDone func(result attested, path []ring.Hash)
}

func (p *pendingNonce) isDone() bool { return p.onDone == nil }

// nonceBatch is one request for an attestation.
type nonceBatch struct {
	nonces []*pendingNonce
	cancel env.Cancel
}

// addNonce passes an attestation to onDone, with the path from nonce to the root of its batch.
// Of the nonces that one attestation answers, the newest is served first.
func (q *nonceQueue) addNonce(nonce ring.Hash, onDone func(result attested, path []ring.Hash)) env.Cancel {
	p := &pendingNonce{nonce, onDone}
	q.pending, q.addedCount = append(q.pending, p), q.addedCount+1
	if q.cancelBatch == nil {
		q.scheduleBatch(max(q.nextBatchAt-q.client.env.Now(), 0))
	}
	return func() {
		p.onDone = nil
		q.removeFinished()
	}
}

// scheduleBatch starts the next batch after delay, whatever the interval.
func (q *nonceQueue) scheduleBatch(delay time.Duration) {
	q.cancelBatch.Stop()
	q.cancelBatch = q.client.env.After(delay, q.startBatch)
}

// setNextBatchTime moves the next regular batch to startAt.
func (q *nonceQueue) setNextBatchTime(startAt time.Duration) {
	q.nextBatchAt = startAt
	if q.cancelBatch != nil {
		q.scheduleBatch(max(startAt-q.client.env.Now(), 0))
	}
}

func (q *nonceQueue) startBatch() {
	q.cancelBatch = nil
	if len(q.pending) == 0 {
		return
	}
	q.nextBatchAt, q.batchedCount = q.client.env.Now()+q.interval, q.addedCount
	batch, leaves := &nonceBatch{nonces: slices.Clone(q.pending)}, make([]ring.Hash, len(q.pending))
	for index, p := range batch.nonces {
		leaves[index] = p.nonce
	}
	root, paths := buildNonceTree(leaves)
	q.batches = append(q.batches, batch)
	startedAt, known, knownEra := q.client.env.Now(), q.held, q.heldEra
	batch.cancel = q.fetch(root, func(result attested) {
		era := knownEra
		if result.tally != nil {
			era = result.tally.Config().Era
		}
		if era > q.heldEra {
			q.held, q.heldEra = nil, era
		}
		if era > knownEra && known != nil && result.record == known {
			// Votes for older versions confirm known even if a rollback has lost it, so the next batch fetches the record.
			batch.nonces = nil
			q.removeFinished()
			q.scheduleBatch(0)
			return
		}
		elapsed := q.client.env.Now() - startedAt
		q.fetchTime = (cmp.Or(q.fetchTime, elapsed)*3 + elapsed) / 4
		if r := result.record; getVersion(r).Compare(getVersion(q.held)) > 0 && !r.Pruned && era == q.heldEra {
			q.held = r
		}
		for index, p := range slices.Backward(batch.nonces) {
			if onDone := p.onDone; onDone != nil {
				p.onDone = nil
				onDone(result, paths[index])
			}
		}
		q.removeFinished()
	})
}

// removeFinished forgets the nonces that are done, and cancels the batches that cover no other.
func (q *nonceQueue) removeFinished() {
	q.pending = slices.DeleteFunc(q.pending, (*pendingNonce).isDone)
	q.batches = slices.DeleteFunc(q.batches, func(batch *nonceBatch) bool {
		if slices.ContainsFunc(batch.nonces, func(p *pendingNonce) bool { return !p.isDone() }) {
			return false
		}
		batch.cancel()
		return true
	})
}
