package faultinjection

import (
	"encoding/binary"
	"errors"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/invariant"
)

const (
	// contentionInterval separates two bursts of overlapping writes of one name.
	contentionInterval = 2 * time.Second
	maxBurstSize       = 4
	maxUpdateAttempts  = 3
	// sequenceJump puts a name years ahead of every clock.
	sequenceJump = 1 << 40
	// expiryTolerance covers the rounding of an expiry and of the members' times, and the guess that a put may keep.
	expiryTolerance = 4 * time.Second
)

var errVersionChanged = errors.New("the version has changed")

// writeCall is one write of a client.
type writeCall struct {
	*run
	client *client
	key    keyspace.Key
	// kind is the prefix of the call's entry in Result.OutcomeCounts.
	kind      string
	options   lookup.WriteOptions
	observed  *invariant.Write
	startedAt time.Time
	// wasRevoked says that the revocation of key was saved before the call began.
	wasRevoked bool
	hasEnded   bool
	onDone     func(error)
}

func (r *run) beginWrite(kind string, c *client, key keyspace.Key, onDone func(error)) *writeCall {
	w := &writeCall{
		run: r, client: c, key: key, kind: kind, observed: r.monitor.BeginWrite(key), startedAt: r.network.WallTime(),
		wasRevoked: r.isRevoked && key == r.revocableKey, onDone: onDone,
	}
	w.options.OnAttempt = func(signed *record.Record) {
		c.Host.Logger().Debug("write sent", "kind", kind, "key", key, "sequence", signed.Sequence)
		r.attempted[signed.Version()], r.lastSent[key] = true, signed
		r.isRevocationSent = r.isRevocationSent || signed.Kind == record.KindRevocation
		if signed.Kind != record.KindBlob {
			w.observed.RecordSent(signed.Version())
		}
	}
	return w
}

// checkOutgoingWrite requires that OnAttempt has announced each record in m, which a client sends. The other checks rely on that.
func (r *run) checkOutgoingWrite(m message.Message) {
	if write, isWrite := m.(*message.Write); isWrite {
		for _, sent := range write.Records {
			if sent.Role == record.RoleRecord && !sent.IsInInbox() && sent.Certificate == nil && !r.attempted[sent.Version()] {
				r.monitor.ReportDefect("unannounced record: a client sent sequence %d of key %.8s", sent.Sequence, sent.Key())
			}
		}
	}
}

func (r *run) drawValue() []byte {
	value := binary.BigEndian.AppendUint64(nil, r.random.Uint64())
	if r.hasLargeValues && r.random.IntN(8) == 0 {
		return append(value, make([]byte, record.MaxValueSize-len(value))...)
	}
	return value
}

// drawDraft returns a value, a tombstone, a revocation or the blob of the key, and may give the value a lifetime.
func (w *writeCall) drawDraft() record.Record {
	draft := w.drafts[w.key]
	switch choice := w.random.IntN(8); {
	case draft.Kind == record.KindBlob:
	case w.key == w.revocableKey && (w.haveFaultsEnded || choice == 1 && w.network.Now() > faultDuration/3):
		draft.Kind = record.KindRevocation
	case choice == 0:
		draft.Kind = record.KindTombstone
	case choice < 4 && w.hasExpiry:
		w.options.Lifetime = time.Second + w.drawDuration(2*heartbeat)
		fallthrough
	default:
		draft.Value = w.drawValue()
	}
	return draft
}

// write is an unconditional put with the default timeout.
func (r *run) write(c *client, key keyspace.Key, onDone func(error)) {
	w := r.beginWrite("put", c, key, onDone)
	draft := w.drawDraft()
	c.Node.Client.Put(r.owner, draft, w.options, w.finish)
}

// startContention has random clients write one name at about the same time, each in a random way.
func (r *run) startContention() {
	key, spread := pickRandom(r.random, r.keys[:keyCount]...), pickRandom(r.random, time.Millisecond, 2*r.maxDelay, 8*r.maxDelay)
	for range 2 + r.random.IntN(maxBurstSize-1) {
		r.scheduleWrite(key, r.drawDuration(spread))
	}
}

// scheduleWrite has a random client write key after delay, in a random way.
func (r *run) scheduleWrite(key keyspace.Key, delay time.Duration) {
	c := pickRandom(r.random, r.clients[:]...)
	start := pickRandom(r.random, r.startPut, r.startPut, r.startUpdate, r.startUpdate, r.startSignedPut, r.startPublish)
	c.Host.After(delay, func() { start(c, key) })
}

// startAndAbandon runs start, and often ends the write early: by a short timeout, by its cancellation at a random
// moment, or just after it has sent a record that is then held back.
func (w *writeCall) startAndAbandon(start func() env.Cancel) {
	var cancel env.Cancel
	abandon := func() {
		if !w.hasEnded {
			cancel()
			w.hasEnded = true
			w.observed.RecordFailure(false)
			w.result.OutcomeCounts["write_cancelled"]++
		}
	}
	switch delay, recordAttempt := time.Millisecond+w.drawDuration(6*w.maxDelay), w.options.OnAttempt; w.random.IntN(6) {
	case 0:
		w.options.Timeout = delay
	case 1:
		w.client.Host.After(delay, abandon)
	case 2:
		w.options.OnAttempt = func(signed *record.Record) {
			recordAttempt(signed)
			w.holdRecord(signed)
			w.client.Host.After(0, abandon)
		}
	}
	cancel = start()
}

// holdRecord drops the record of a failing write, or delays it until after a later write. Only its promise can order them.
func (w *writeCall) holdRecord(sent *record.Record) {
	if w.haveFaultsEnded {
		return
	}
	delay := pickRandom(w.random, 0, heartbeat)
	w.addFilterFor(heartbeat, &filter{receivers: allEndpoints, delay: delay, matches: buildRecordMatcher(sent)})
	if delay > 0 {
		w.scheduleWrite(w.key, time.Millisecond)
	}
}

func (w *writeCall) putDraft(draft record.Record) {
	w.startAndAbandon(func() env.Cancel { return w.client.Node.Client.Put(w.owner, draft, w.options, w.finish) })
}

func (w *writeCall) publishRecord(signed *record.Record) {
	w.startAndAbandon(func() env.Cancel {
		return w.client.Node.Client.Write([]*record.Record{signed}, w.options, func(err error) { w.finish(signed, err) })
	})
}

// publishValue signs value outside the client, and publishes it.
func (w *writeCall) publishValue(sequence uint64, value []byte) {
	signed, err := record.Sign(record.Record{Name: w.drafts[w.key].Name, Sequence: sequence, Value: value}, w.ring.ID, w.owner)
	if err == nil {
		w.publishRecord(signed)
	}
}

// publishWithNextSequence asks for a sequence, and uses it at once, late or never.
func (w *writeCall) publishWithNextSequence() {
	w.client.Node.Client.GetNextSequence(w.key, 0, func(sequence uint64, err error) {
		if err == nil && w.random.IntN(8) != 0 {
			w.client.Host.After(pickRandom(w.random, 0, 0, w.drawDuration(heartbeat)), func() { w.publishValue(sequence, w.drawValue()) })
		}
	})
}

func (r *run) startPut(c *client, key keyspace.Key) {
	w := r.beginWrite("put", c, key, func(error) {})
	w.putDraft(w.drawDraft())
}

func (r *run) startSignedPut(c *client, key keyspace.Key) {
	w := r.beginWrite("signed_put", c, key, func(error) {})
	w.options.AllowsNewer = true
	w.publishWithNextSequence()
}

// startPublish publishes the latest record again, or a new one whose sequence is near that record's or far ahead.
func (r *run) startPublish(c *client, key keyspace.Key) {
	w, last := r.beginWrite("publish", c, key, func(error) {}), r.lastSent[key]
	switch {
	case last == nil || last.Kind == record.KindRevocation:
		w.publishValue(1, r.drawValue())
	case last.ExpiresAt == 0 && r.random.IntN(4) == 0:
		w.publishRecord(last)
	default:
		w.observed.RequireUniqueSequence()
		w.publishValue(last.Sequence-1+pickRandom[uint64](r.random, 0, 1, 2, 2, 2, sequenceJump), r.drawValue())
	}
}

func (r *run) startUpdate(c *client, key keyspace.Key) { r.update(c, key, maxUpdateAttempts) }

// update reads key, and replaces exactly that version. It starts again after a conflict, like pollen.Client.Update.
func (r *run) update(c *client, key keyspace.Key, attemptCount int) {
	r.readVersion(c, key, func(expected record.Version, err error) {
		if err != nil || expected.IsRevocation() {
			return
		}
		w := r.beginWrite("conditional", c, key, func(err error) {
			if errors.Is(err, errVersionChanged) && attemptCount > 1 {
				r.update(c, key, attemptCount-1)
			}
		})
		w.requireVersion(expected)
		switch r.random.IntN(4) {
		case 0:
			w.publishWithNextSequence()
		case 1:
			// Like the next value of a counter, this record is the same at every device.
			w.publishValue(expected.Sequence+1, expected.Hash[:])
		default:
			w.putDraft(w.drawDraft())
		}
	})
}

// requireVersion gives the write a condition, whose argument must be as fresh as a read.
func (w *writeCall) requireVersion(expected record.Version) {
	checkFreshness := w.monitor.BeginRead(w.key)
	w.options.Condition = func(current lookup.GetResult) error {
		version := w.checkResult(w.key, current, w.startedAt)
		checkFreshness(version)
		if version != expected {
			return errVersionChanged
		}
		w.observed.RecordBase(version)
		return nil
	}
}

func (w *writeCall) finish(saved *record.Record, err error) {
	if w.hasEnded {
		w.monitor.ReportDefect("second result: a write of key %.8s had ended before %v", w.key, err)
	}
	w.hasEnded = true
	if err == nil {
		w.recordSuccess(saved)
	} else {
		w.recordFailure(err)
	}
	w.onDone(err)
}

func (w *writeCall) recordFailure(err error) {
	w.client.Host.Logger().Debug("write failed", "kind", w.kind, "key", w.key, "error", err)
	if errors.Is(err, lookup.ErrQuota) || errors.Is(err, lookup.ErrRevoked) && (!w.isRevocationSent || w.key != w.revocableKey) {
		w.reportKeyViolation(w.key, "false refusal: %v", err)
	}
	isUnknown := errors.Is(err, lookup.ErrOutcomeUnknown)
	w.observed.RecordFailure(!isUnknown)
	switch {
	case isUnknown:
		w.result.OutcomeCounts["write_unknown"]++
	case errors.Is(err, errVersionChanged), errors.Is(err, lookup.ErrSuperseded):
		w.result.OutcomeCounts[w.kind+"_refused"]++
	}
}

func (w *writeCall) recordSuccess(saved *record.Record) {
	w.client.Host.Logger().Debug("write saved", "kind", w.kind, "key", w.key, "sequence", saved.Sequence)
	if w.wasRevoked && saved.Kind != record.KindRevocation {
		w.reportKeyViolation(w.key, "write after revocation: key %.8s saved sequence %d", w.key, saved.Sequence)
	}
	if lifetime := w.options.Lifetime; lifetime > 0 {
		begin := time.Unix(int64(saved.ExpiresAt), 0).Add(-lifetime) //nolint:gosec // It is a time of this run.
		if begin.Before(w.startedAt.Add(-expiryTolerance)) || begin.After(w.network.WallTime().Add(expiryTolerance)) {
			w.reportKeyViolation(w.key, "false lifetime: key %.8s has the expiry time %d for a lifetime of %s", w.key, saved.ExpiresAt, lifetime)
		}
	}
	w.isRevoked = w.isRevoked || saved.Kind == record.KindRevocation
	w.result.WriteCount++
	w.result.OutcomeCounts[w.kind+"_saved"]++
	w.client.rememberVersion(w.key, saved.Version())
	if saved.Kind == record.KindBlob {
		w.monitor.RecordSaved(w.key, saved.Version())
	} else {
		w.observed.RecordSaved(saved.Version())
	}
	w.fireTriggers(stepSaved)
}

// stepClientClock sets the clock of a client wrong, by seconds or by days. No assumption limits that.
func (r *run) stepClientClock() bool {
	limit := pickRandom(r.random, 2*heartbeat, maxClockOffset)
	pickRandom(r.random, r.clients[:]...).Host.SetClockOffset(r.drawDuration(2*limit) - limit)
	return true
}

// pauseClient stops a client in the middle of its writes, with or without its clocks.
func (r *run) pauseClient() bool {
	host := pickRandom(r.random, r.clients[:]...).Host
	if !host.IsRunning() {
		return false
	}
	pickRandom(r.random, host.Pause, host.Suspend, host.SuspendAllClocks)()
	r.repairLater(host.Resume)
	return true
}
