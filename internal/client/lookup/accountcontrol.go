package lookup

import (
	"errors"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
)

// A read can return a control record that is not saved. If that were lost, no other device could outrank what a device has
// signed in its generation. If a concurrent change replaced it, readers would reject the records of a device that it has
// added. So a device saves a control record that is not marked as saved before it signs. spec/account_change.pml is the model.

const (
	// additionPollInterval separates the attempts of a device whose addition overlaps another change.
	additionPollInterval = 500 * time.Millisecond
	// maxStoredControls limits the control records for which a client remembers the result of StoreControl.
	maxStoredControls = 1024
)

// StoreControl has a quorum store control, the control record of an account, or a higher one. It passes isSaved to onDone
// unless a higher change has begun, which may have missed control.
func (c *Client) StoreControl(control *record.Record, timeout time.Duration, onDone func(isSaved bool, err error)) env.Cancel {
	deadline, version := c.computeDeadline(timeout), control.Version()
	r := &round{client: c, write: message.Write{Records: []*record.Record{control}, WriteTerms: message.WriteTerms{AllowsNewer: true}}}
	var releaseWindow func(succeeded bool)
	cancelStep := c.env.After(deadline-c.env.Now(), func() { r.onDone(roundResult{err: newQueueTimeoutError(control.Key())}) })
	r.onDone = func(result roundResult) {
		cancelStep()
		releaseWindow(result.err == nil)
		// The reset that has begun a later era has stored the records that it has kept.
		if result.err != nil && !errors.Is(result.err, errContested) && !errors.Is(result.err, errEarlierEra) {
			onDone(false, result.err)
			return
		}
		c.storedControls.Add(version, result.err == nil)
		if result.err == nil {
			c.rememberSaved(control)
		}
		onDone(result.err == nil, nil)
	}
	releaseWindow = c.writes.Enqueue(control, control.Key(), estimateSize(control), deadline, func(err error) {
		if err != nil {
			r.onDone(roundResult{err: err})
			return
		}
		cancelStep()
		// Of the puts that wait for one control record, only the first few send it.
		if isSaved, found := c.storedControls.Get(version); found {
			releaseWindow(false)
			onDone(isSaved, nil)
			return
		}
		cancelStep = r.stop
		r.start(deadline)
	})
	return func() {
		cancelStep()
		releaseWindow(false)
	}
}

// startUnderSaved starts the running write, which has the certificate in control, once a saved control record lists its device.
func (q *putQueue) startUnderSaved(control *record.Record) {
	c, w, value := q.client, q.running, control.DecodeAccountControl()
	if value.IsSaved {
		w.start()
		return
	}
	w.describeStep("while saving the devices of the account")
	w.cancelStep = c.StoreControl(control, c.getRemainingTime(w.deadline), func(isSaved bool, err error) {
		switch {
		case err != nil:
			q.finishWrite(err)
		case isSaved || value.IsAdditionSaved(value.Devices[value.FindDevice(w.last.owner.ID())]):
			w.start()
		default:
			w.describeStep("while the addition of the device is unfinished: repeat it with the root key")
			w.cancelStep = c.env.After(additionPollInterval, q.startUnderCurrent)
		}
	})
}
