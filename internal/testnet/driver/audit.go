package driver

import (
	"errors"
	"sync"
	"time"
)

// The audit keeps one lookup outstanding for each peersPerAuditLookup peers, and at least
// minAuditLookups in the network.
const (
	peersPerAuditLookup = 16
	minAuditLookups     = 16
	// maxAuditWait is how long one key may hold up the next, so that the audit of a failed network ends.
	maxAuditWait = time.Second
)

// auditKeys reads every key that was written after the preload, and a sample of the others, on the
// machine of its owner. Each key is read at least once, and again until it is found or expect.audit_timeout_s has passed.
func (d *driver) auditKeys(onDone func()) {
	var keys []*key
	for _, k := range d.keys {
		if k.isSaved && k.isWritten {
			keys = append(keys, k)
		}
	}
	for _, k := range d.keys {
		if k.isSaved && !k.isWritten && k.owner.home != nil && d.drawBernoulli(d.scenario.Expect.AuditSampleShare) {
			keys = append(keys, k)
		}
	}
	d.measured.AuditedKeys = len(keys)
	d.logProgress("auditing %d keys", len(keys))
	deadline := d.backend.Now() + d.scenario.Expect.AuditTimeout
	pendingCount := len(keys) + 1
	countDone := func() {
		pendingCount--
		if pendingCount == 0 {
			onDone()
		}
	}
	runWorkers(len(keys), max(1, minAuditLookups/d.shard.WorkerCount(), len(d.clients)/peersPerAuditLookup), func(index int, next func()) {
		next = sync.OnceFunc(next)
		cancel := d.backend.After(maxAuditWait, next)
		d.auditKey(keys[index], deadline, func() {
			cancel()
			next()
			countDone()
		})
	}, countDone)
}

func (d *driver) auditKey(k *key, deadline time.Duration, onDone func()) {
	retry := func() { d.backend.After(retryDelay, func() { d.auditKey(k, deadline, onDone) }) }
	client, isLate := d.chooseClient(nil), d.backend.Now() > deadline
	switch {
	case client != nil:
		d.sendLookup(&operation{client: client, keys: []*key{k}, start: d.backend.Now(), onDone: func(reply *Reply) {
			if reply.hasRecord() || d.backend.Now() > deadline {
				onDone()
			} else {
				retry()
			}
		}})
	case isLate:
		d.finish(errors.New("audit: no honest peer is online"))
	default:
		retry()
	}
}
