package pollen

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/host/daemon"
	"pollen.example/pollen/internal/host/node"
)

// PendingWrite is a write in progress. It is saved once a quorum has it on disk: every read then finds it.
// The methods are safe for concurrent use, and return when the context of the write ends.
type PendingWrite struct {
	finished chan struct{}
	// savedAt and err are set before finished is closed.
	savedAt time.Time
	err     error

	mutex sync.Mutex
	sent  []*record.Record
}

// Stored is the same as [PendingWrite.Saved].
func (w *PendingWrite) Stored() (*Record, error) { return w.Saved() }

// Saved waits until every read finds the write or a newer version, and returns its record, or the first one sent.
func (w *PendingWrite) Saved() (*Record, error) {
	<-w.finished
	if w.err != nil {
		return nil, w.err
	}
	return w.getRecord(), nil
}

// SavedAt returns when the write was saved. Call it only after Saved or Stored has succeeded.
func (w *PendingWrite) SavedAt() time.Time { return w.savedAt }

func (w *PendingWrite) listSent() []*record.Record {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.sent
}

func (w *PendingWrite) getRecord() *Record {
	if sent := w.listSent(); len(sent) > 0 {
		return newRecord(sent[0])
	}
	return nil
}

func (w *PendingWrite) addSent(r *record.Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.sent = append(w.sent, r)
}

func newFailedWrite(err error) *PendingWrite {
	w := &PendingWrite{finished: make(chan struct{}), err: err}
	close(w.finished)
	return w
}

// writeStarter starts a write on the event loop.
type writeStarter func(n *node.Node, options lookup.WriteOptions, onDone func(error)) env.Cancel

// startWrite runs start after that of every earlier call. operation and subject describe an error.
func (c *Client) startWrite(
	callerContext context.Context, operation string, subject any, options lookup.WriteOptions, start writeStarter,
) *PendingWrite {
	w := &PendingWrite{finished: make(chan struct{})}
	ctx, timeout, cancel := limitContext(callerContext)
	options.Timeout, options.OnAttempt = timeout, w.addSent
	// A derived context may learn of a cancellation later than its parent's Err does.
	options.CheckCancelled = func() error { return cmp.Or(callerContext.Err(), ctx.Err()) }
	running := daemon.Begin(ctx, c.getDaemon(), func(n *node.Node, finish func(hasFinished bool, err error)) env.Cancel {
		return start(n, options, func(err error) { finish(true, err) })
	})
	go func() {
		defer close(w.finished)
		defer cancel()
		hasFinished, err := running.Wait(ctx)
		if !hasFinished && (len(w.listSent()) > 0 || running.MayBeRunning) {
			err = fmt.Errorf("%w; %w", err, ErrOutcomeUnknown)
		}
		w.savedAt, w.err = time.Now(), wrapError(operation, subject, err)
	}()
	return w
}
