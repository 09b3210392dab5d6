package driver

import (
	"encoding/hex"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/testnet/history"
	"pollen.example/pollen/internal/testnet/report"
)

const (
	writeTimeout = 10 * time.Second
	// clientTimeoutShare is the part of a timeout that the client gets. The rest is for the
	// request and the reply to pass between the driver and the process.
	clientTimeoutShare = 0.9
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

	id          uint64
	isWrite     bool
	clientName  string
	phase       string
	attempts    [][]Version
	isClosed    bool
	cancelTimer env.Cancel
}

// sendRequest starts o. Whatever happens to the client, o ends by request.Timeout.
func (d *driver) sendRequest(o *operation, request Request) {
	d.operationCount++
	o.id, o.clientName, o.phase = d.operationCount, o.client.getClientName(), d.phase
	o.isWrite = request.Action == ActionPut || request.Action == ActionPreload
	o.isScored = o.isScored && d.phase == history.PhaseMeasure
	d.operations[o.id], o.client.operations = o, append(o.client.operations, o)
	remaining := max(0, o.start+request.Timeout-d.backend.Now())
	d.scheduleTimeout(o, remaining, request.Timeout)
	request.ID, request.Timeout = o.id, max(time.Millisecond, scaleDuration(remaining, clientTimeoutShare))
	d.backend.Send(o.client.spec.ID, request)
}

// scheduleTimeout closes o after delay. If the machine is paused meanwhile, o gets its full timeout again.
func (d *driver) scheduleTimeout(o *operation, delay, timeout time.Duration) {
	scheduledAt := d.backend.Now()
	o.cancelTimer = d.backend.After(delay, func() {
		if d.hasOutageSince(scheduledAt) {
			d.scheduleTimeout(o, timeout, timeout)
		} else {
			d.closeOperation(o, nil, false)
		}
	})
}

// OnReply implements Listener.
func (d *driver) OnReply(_ ProcessID, reply Reply) {
	o := d.operations[reply.ID]
	switch {
	case o == nil:
	case reply.Outcome != OutcomeAttempt:
		delete(d.operations, o.id)
		d.closeOperation(o, &reply, false)
	case o.isClosed:
		// The writer sent this record just before it was stopped, or after a pause or a timeout.
		d.recordPuts(o, reply.Versions, history.Unknown)
	default:
		o.attempts = append(o.attempts, reply.Versions)
		if o.onAttempt != nil {
			o.onAttempt()
		}
	}
}

func (d *driver) abortOperations(p *process) {
	for _, o := range slices.Clone(p.operations) {
		d.closeOperation(o, nil, true)
	}
}

// closeOperation records the result. A write without a reply stays registered for late attempts.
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
		delete(d.operations, o.id)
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

func (r *Reply) describeFailure() string {
	switch {
	case r == nil:
		return "no reply from the client"
	case r.Outcome == OutcomeNotFound:
		return "not found"
	default:
		return r.Error
	}
}

func (d *driver) scoreOperation(o *operation, reply *Reply) {
	sample := report.Operation{Start: o.start - d.origin, Latency: d.backend.Now() - o.start, IsWrite: o.isWrite, Tags: o.tags}
	sample.Succeeded = reply.isOK() || (!o.isWrite && reply.isAnswer() && o.tags.Has(report.TagAbsent))
	d.measured.Operations = append(d.measured.Operations, sample)
	if !sample.Succeeded {
		d.measured.CountError(o.isWrite, reply.describeFailure())
	}
}

func (d *driver) recordLookup(o *operation, reply *Reply, isAborted bool) {
	if len(o.keys) == 0 {
		return
	}
	entry := history.Entry{Op: history.OpGet, Outcome: history.Unavailable, Cold: o.tags.Has(report.TagCold)}
	var version Version
	switch {
	case isAborted:
		entry.Outcome = history.Aborted
	case reply == nil:
		entry.Unanswered = true
	case reply.Outcome == OutcomeOK:
		entry.Outcome, version = history.OK, reply.Versions[0]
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
		d.writeEntry(o, o.keys[index], version, history.Entry{Op: history.OpPut, Outcome: outcome})
	}
}

func (d *driver) writeEntry(o *operation, k *key, version Version, entry history.Entry) {
	entry.Client, entry.Key, entry.Writer = o.clientName, k.String(), k.owner.index%d.shard.MachineCount()
	entry.Start, entry.End = int64(o.start), int64(max(o.start, d.backend.Now()))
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
