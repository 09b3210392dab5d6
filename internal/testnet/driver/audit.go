package driver

import (
	"errors"
	"sync"
	"time"

	"pollen.example/pollen/internal/testnet/report"
)

// The audit keeps one lookup outstanding for each peersPerAuditLookup peers, and at least
// minAuditLookups in the network.
const (
	peersPerAuditLookup = 16
	minAuditLookups     = 16
	// maxAuditWait is how long one key may hold up the next, so that the audit of a failed network ends.
	maxAuditWait = time.Second
	// maxInspectionCount limits the unreadable keys for which one machine asks the members' stores.
	maxInspectionCount = 4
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
			switch {
			case reply.hasRecord():
				onDone()
			case d.backend.Now() > deadline:
				d.inspectStores(client, k, reply.describeFailure(), onDone)
			default:
				retry()
			}
		}})
	case isLate:
		d.finish(errors.New("audit: no honest peer is online"))
	default:
		retry()
	}
}

// inspectStores records how many members hold k, whose last lookup by client has ended with failure. That tells a lost
// write from an unavailable range.
func (d *driver) inspectStores(client *process, k *key, failure string, onDone func()) {
	index := len(d.measured.UnreadableKeys)
	if index == maxInspectionCount || !client.isOnline() {
		onDone()
		return
	}
	d.measured.UnreadableKeys = append(d.measured.UnreadableKeys, report.UnreadableKey{Position: k.position, Name: k.String(), Error: failure})
	d.sendRequest(&operation{client: client, start: d.backend.Now(), onDone: func(reply *Reply) {
		if unreadable := &d.measured.UnreadableKeys[index]; reply.isOK() {
			unreadable.Route, unreadable.AnswerCount = reply.Route, len(reply.Versions)
			for _, version := range reply.Versions {
				if version.Sequence >= max(k.savedSequence, 1) {
					unreadable.HolderCount++
				}
			}
		}
		onDone()
	}}, Request{Action: ActionInspect, Key: k.position, Timeout: writeTimeout})
}
