package world

import (
	"errors"
	"time"
)

// The audit keeps one lookup outstanding for each peersPerAuditLookup peers, and at least
// minAuditLookups in the network.
const (
	peersPerAuditLookup = 16
	minAuditLookups     = 16
)

// auditKeys reads every key that was written after the preload, and a sample of the others. Each
// key is read at least once, and again until it is found or expect.audit_timeout_s has passed.
func (d *driver) auditKeys(onDone func()) {
	var keys []*key
	for _, k := range d.keys {
		if k.isSaved && k.isWritten {
			keys = append(keys, k)
		}
	}
	for _, k := range d.loadedKeys {
		if !k.isWritten && d.drawChance(d.scenario.Expect.AuditSampleShare) {
			keys = append(keys, k)
		}
	}
	d.measured.AuditedKeys = len(keys)
	d.logProgress("auditing %d keys", len(keys))
	deadline := d.backend.Now() + d.scenario.Expect.AuditTimeout
	runWorkers(len(keys), max(1, minAuditLookups/d.shard.WorkerCount(), len(d.clients)/peersPerAuditLookup), func(index int, next func()) {
		d.auditKey(keys[index], deadline, next)
	}, onDone)
}

func (d *driver) auditKey(k *key, deadline time.Duration, onDone func()) {
	retry := func() { d.backend.After(retryDelay, func() { d.auditKey(k, deadline, onDone) }) }
	client, isLate := d.chooseClient(nil), d.backend.Now() > deadline
	switch {
	case client != nil:
		d.sendLookup(&operation{client: client, keys: []*key{k}, start: d.backend.Now(), onDone: func(reply *Reply) {
			if reply.isOK() || d.backend.Now() > deadline {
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
