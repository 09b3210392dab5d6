package driver

import (
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/testnet/history"
	"pollen.example/pollen/internal/testnet/report"
)

const (
	writeTimeout = 10 * time.Second
	// clientTimeoutShare is the part of a timeout that the client gets. The rest is for the
	// request and the reply to pass between the driver and the process.
	clientTimeoutShare = 0.9
	// One lookup in traceInterval is traced. It costs its client more, and is not shared with its other lookups of the key.
	traceInterval = 16
	// A timer that runs minBacklogDelay late shows that replies wait for the driver.
	minBacklogDelay = 100 * time.Millisecond
)

// operation is one outstanding Request.
type operation struct {
	client *process
	// keys has one key for a lookup or a put, one for each draft of a preload, and else none.
	keys []*key
	// start is the scheduled time, on the backend's clock.
	start time.Duration
	// isScored includes the operation in the expectation windows, with tags.
	isScored bool
	tags     report.Tag
	// onAttempt is optional. onDone gets nil if the client was stopped or did not reply.
	onAttempt func()
	onDone    func(*Reply)
	// onDelivery is set for a watch, and gets all of its replies.
	onDelivery func(*Reply)

	id               uint64
	isWrite          bool
	drafts           []Draft
	clientName       string
	phase            string
	attempts         [][]Version
	isClosed, isLate bool
	deadline         time.Duration
	cancelTimer      env.Cancel
}

func (d *driver) registerOperation(o *operation) {
	d.operationCount++
	o.id, o.clientName, o.phase = d.operationCount, o.client.getClientName(), d.phase
	d.operations[o.id] = o
}

// sendRequest starts o. The client gets its share of what is left of request.Timeout, and the whole margin for its reply even if o is overdue.
func (d *driver) sendRequest(o *operation, request Request) {
	d.registerOperation(o)
	o.isWrite, o.drafts = len(request.Drafts) > 0, request.Drafts
	o.isScored = o.isScored && d.phase == history.PhaseMeasure
	o.client.operations = append(o.client.operations, o)
	remaining := max(0, o.start+request.Timeout-d.backend.Now())
	clientTimeout := max(time.Millisecond, scaleDuration(remaining, clientTimeoutShare))
	replyMargin := request.Timeout - scaleDuration(request.Timeout, clientTimeoutShare)
	d.scheduleTimeout(o, clientTimeout+replyMargin, request.Timeout)
	request.ID, request.Timeout = o.id, clientTimeout
	d.backend.Send(o.client.spec.ID, request)
}

// scheduleTimeout closes o after delay. If the machine is paused meanwhile, o gets its full timeout again.
func (d *driver) scheduleTimeout(o *operation, delay, timeout time.Duration) {
	o.deadline = d.backend.Now() + delay
	d.scheduleClosing(o, delay, timeout)
}

// scheduleClosing waits for up to another timeout while the driver has a backlog, which may hold a reply from before o.deadline.
func (d *driver) scheduleClosing(o *operation, delay, timeout time.Duration) {
	scheduledAt := d.backend.Now()
	o.cancelTimer = d.backend.After(delay, func() {
		now := d.backend.Now()
		switch backlogDelay := now - scheduledAt - delay; {
		case d.hasOutageSince(scheduledAt):
			d.scheduleTimeout(o, timeout, timeout)
		case backlogDelay >= minBacklogDelay && now < o.deadline+timeout:
			d.scheduleClosing(o, backlogDelay, timeout)
		default:
			d.closeOperation(o, nil, false)
		}
	})
}

// OnReply implements Listener.
func (d *driver) OnReply(_ ProcessID, reply Reply) {
	o := d.operations[reply.ID]
	switch {
	case o == nil:
	case o.onDelivery != nil:
		o.onDelivery(&reply)
	case reply.Outcome != OutcomeAttempt:
		delete(d.operations, o.id)
		if reply.SentAt > o.deadline && !d.hasOutageSince(o.start) {
			d.closeOperation(o, nil, false)
		}
		if o.isClosed {
			d.recordLateResult(o, &reply)
		} else {
			d.closeOperation(o, &reply, false)
		}
	case o.isClosed:
		// The writer sent this record just before it was stopped, or after a pause or a timeout.
		d.recordPuts(o, reply.Versions, history.Unknown)
	default:
		o.attempts = append(o.attempts, reply.Versions)
		o.keys[0].lastSent, o.keys[0].lastWriteStart = reply.Versions[0], o.start
		if o.onAttempt != nil {
			o.onAttempt()
		}
	}
}

// recordLateResult gives the checker a result that the application got after o was closed.
func (d *driver) recordLateResult(o *operation, reply *Reply) {
	o.isLate = true
	if o.isWrite && reply.isOK() {
		d.recordPuts(o, reply.Versions, history.Saved)
	} else if !o.isWrite && reply.isAnswer() {
		d.recordLookup(o, reply, false)
	}
}

func (d *driver) abortOperations(p *process) {
	for _, o := range slices.Clone(p.operations) {
		d.closeOperation(o, nil, true)
	}
}

// closeOperation records the result. An operation without a reply stays registered for late ones.
func (d *driver) closeOperation(o *operation, reply *Reply, isAborted bool) {
	if o.isClosed {
		return
	}
	o.isClosed = true
	o.cancelTimer.Stop()
	o.client.operations = slices.DeleteFunc(o.client.operations, func(other *operation) bool { return other == o })
	if o.isWrite {
		d.recordWrite(o, reply)
	} else {
		d.recordLookup(o, reply, isAborted)
	}
	if o.isScored && !isAborted && !d.hasOutageSince(o.start) {
		d.scoreOperation(o, reply)
	}
	if o.onDone != nil {
		o.onDone(reply)
	}
}

func (r *Reply) isOK() bool { return r != nil && r.Outcome == OutcomeOK }

func (r *Reply) isAnswer() bool { return r != nil && r.Outcome != OutcomeUnavailable }

func (r *Reply) hasRecord() bool { return r.isAnswer() && r.Outcome != OutcomeNotFound }

func (r *Reply) describeFailure() string {
	switch {
	case r == nil:
		return "no reply from the client"
	case r.Outcome == OutcomeNotFound:
		return "not found"
	case r.Outcome == OutcomeDeleted:
		return "deleted"
	case r.Outcome == OutcomeExpired:
		return "expired"
	default:
		return r.Error
	}
}

// isSuccess reports whether the workload can explain reply. The checker decides whether it is correct.
func (d *driver) isSuccess(o *operation, reply *Reply) bool {
	if reply == nil {
		return false
	}
	switch kind := d.getKind(o.keys[0]); reply.Outcome {
	case OutcomeNotFound:
		return o.tags.Has(report.TagAbsent)
	case OutcomeDeleted:
		return kind.DeleteShare > 0
	case OutcomeExpired:
		return kind.LifetimeSeconds != nil
	default:
		return reply.isOK()
	}
}

func (d *driver) scoreOperation(o *operation, reply *Reply) {
	sample := report.Operation{Start: o.start - d.origin, Latency: d.backend.Now() - o.start, IsWrite: o.isWrite, Tags: o.tags}
	sample.Succeeded = d.isSuccess(o, reply)
	if reply != nil {
		sample.Stages = reply.Stages
	}
	d.measured.Operations = append(d.measured.Operations, sample)
	if !sample.Succeeded {
		d.measured.CountError(o.isWrite, reply.describeFailure())
	}
}

func (d *driver) recordLookup(o *operation, reply *Reply, isAborted bool) {
	if len(o.keys) == 0 {
		return
	}
	entry := history.Entry{Op: history.OpGet, Outcome: history.Unavailable, Cold: o.tags.Has(report.TagCold), Watch: o.onDelivery != nil}
	entry.Position, entry.Login = hex.EncodeToString(o.keys[0].position[:2]), o.tags.Has(report.TagLogin)
	entry.NAT, entry.UplinkKbit = o.client.getNATName(), int(o.client.spec.Profile.UplinkRate/bytesPerKbit)
	if reply != nil {
		entry.Trace = reply.Trace
	}
	var version Version
	switch {
	case isAborted:
		entry.Outcome = history.Aborted
	case reply == nil:
		entry.Unanswered = true
	case reply.Outcome == OutcomeOK:
		entry.Outcome, version = history.OK, reply.Versions[0]
	case reply.hasRecord():
		entry.Outcome, version = history.NotFound, reply.Versions[0]
		entry.Deleted, entry.Expired = reply.Outcome == OutcomeDeleted, reply.Outcome == OutcomeExpired
	case reply.Outcome == OutcomeNotFound:
		entry.Outcome = history.NotFound
	}
	d.writeEntry(o, o.keys[0], version, entry)
}

// recordWrite writes one put for each record that was sent. Only the record in a successful reply
// is saved, and only a write that sent nothing is refused.
func (d *driver) recordWrite(o *operation, reply *Reply) {
	for _, versions := range o.attempts {
		if !reply.isOK() || !slices.Equal(versions, reply.Versions) {
			d.recordPuts(o, versions, history.Unknown)
		}
	}
	switch {
	case reply.isOK():
		d.recordPuts(o, reply.Versions, history.Saved)
	case len(o.attempts) > 0:
	case reply == nil:
		d.recordPuts(o, make([]Version, len(o.keys)), history.Unknown)
	default:
		d.recordPuts(o, make([]Version, len(o.keys)), history.Refused)
	}
	o.attempts = nil
}

func (d *driver) recordPuts(o *operation, versions []Version, outcome string) {
	for index, version := range versions {
		k, draft := o.keys[index], o.drafts[index]
		d.writeEntry(o, k, version, history.Entry{Op: history.OpPut, Outcome: outcome, Deleted: draft.Kind == record.KindTombstone, Expiry: d.convertExpiry(draft)})
		if outcome == history.Saved {
			k.savedSequence = max(k.savedSequence, version.Sequence)
		}
		if outcome == history.Saved && !k.isSaved {
			k.isSaved = true
			d.publishKey(k)
		}
	}
}

// convertExpiry returns the expiry of draft on the clock of the history, or nil.
func (d *driver) convertExpiry(draft Draft) *history.Expiry {
	if draft.ExpiresAt == 0 {
		return nil
	}
	// Members compare whole seconds.
	at, margin := d.backend.Now()+time.Unix(draft.ExpiresAt, 0).Sub(d.backend.WallTime()), d.scenario.ComputeMaxClockError()+time.Second
	return &history.Expiry{Earliest: int64(at - margin), Latest: int64(at + margin)}
}

func (d *driver) writeEntry(o *operation, k *key, version Version, entry history.Entry) {
	entry.Client, entry.Key, entry.Writer = o.clientName, k.String(), k.owner.index%d.shard.MachineCount()
	entry.Start, entry.End, entry.Late = int64(o.start), int64(max(o.start, d.backend.Now())), o.isLate
	if version.Sequence != 0 {
		entry.Sequence, entry.Hash = version.Sequence, hex.EncodeToString(version.Hash[:])
	}
	if o.phase != history.PhaseMeasure {
		entry.Phase = o.phase
	}
	if err := d.history.Write(entry); err != nil {
		d.finish(fmt.Errorf("write history: %w", err))
	}
}
