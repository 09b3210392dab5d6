package loader

import (
	"errors"
	"io"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/archive"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
)

const (
	// The window is the number of unacknowledged records. It grows while a quorum answers within fastReplyTime, which
	// leaves the slower members several times as long before their timeout.
	initialWindow = 16
	maxWindow     = 16 * message.MaxBatchRecords
	fastReplyTime = 500 * time.Millisecond
	// routeRefreshInterval separates the searches for a successor of the loading group.
	routeRefreshInterval = 2 * time.Second
)

// upload saves records, and then the newer ones of the archive, in the new group of a transfer.
type upload struct {
	*transfer

	onLoaded func()
	pending  []*record.Record
	// exported holds the versions that the members have supplied. cursor is nil once the archive is read.
	exported             map[keyspace.Key]record.Version
	cursor               *archive.Cursor
	window, runningCount int
	progressAt           time.Duration
	isStopped            bool
	cancelRefresh        env.Cancel
}

func (t *transfer) startUpload(records []*record.Record, onLoaded func()) {
	u := &upload{transfer: t, onLoaded: onLoaded, window: initialWindow, progressAt: t.Env.Now()}
	if t.Archive != nil {
		u.cursor, u.exported = t.Archive.NewCursor(t.prefix), map[keyspace.Key]record.Version{}
		for _, r := range records {
			u.exported[r.Key()] = r.Version()
		}
	}
	u.pending, t.recordCount = slices.DeleteFunc(records, u.isObsolete), 0
	setRoute := func(route *ring.Proof) { t.route = route }
	u.cancelRefresh = t.client.PollRoute(t.prefix.FirstKey(), routeRefreshInterval, setRoute)
	u.sendBatches()
}

// isObsolete reports whether no member would serve r.
func (u *upload) isObsolete(r *record.Record) bool { return !r.IsValidIn(u.route.Config().GetEras()) }

func (u *upload) sendBatches() {
	for !u.isStopped && u.runningCount < u.window && len(u.pending) > 0 {
		u.sendBatch(u.takeBatch())
	}
	switch {
	case u.isStopped || len(u.pending) > 0:
	case u.cursor != nil:
		u.readArchive()
	case u.runningCount == 0:
		u.stop()
		u.onLoaded()
	}
}

// readArchive verifies one block in each turn of the event loop.
func (u *upload) readArchive() {
	block, err := u.cursor.ReadBlock()
	if errors.Is(err, io.EOF) {
		u.cursor = nil
	} else if err != nil {
		u.stop()
		u.finishWithError(err)
		return
	}
	u.pending = slices.DeleteFunc(block, func(r *record.Record) bool {
		return u.isObsolete(r) || r.Version().Compare(u.exported[r.Key()]) <= 0
	})
	u.Env.After(0, u.sendBatches)
}

func (u *upload) takeBatch() (batch []*record.Record) {
	count, byteCount := 0, 0
	for ; count < min(len(u.pending), u.window, message.MaxBatchRecords); count++ {
		byteCount += len(u.pending[count].Value)
		if byteCount > message.MaxBatchSize {
			break
		}
	}
	batch, u.pending = u.pending[:count:count], u.pending[count:]
	return batch
}

func (u *upload) sendBatch(batch []*record.Record) {
	config, sentAt := u.route.Config(), u.Env.Now()
	u.runningCount += len(batch)
	u.driver.Load(config, batch, func(stored ring.Slots) {
		switch {
		case u.isStopped:
		case stored.Count() >= config.Quorum():
			u.handleSavedBatch(len(batch), u.Env.Now()-sentAt)
		default:
			u.window = max(1, u.window/2)
			u.Env.After(retryInterval/4, func() { u.retryBatch(batch) })
		}
	})
}

func (u *upload) handleSavedBatch(recordCount int, duration time.Duration) {
	if duration < fastReplyTime {
		u.window = min(u.window+recordCount, maxWindow)
	} else if duration > 2*fastReplyTime {
		u.window = max(1, u.window-recordCount/2)
	}
	u.runningCount -= recordCount
	u.recordCount += uint64(recordCount)
	u.progressAt = u.Env.Now()
	u.progress.LoadedCount += recordCount
	u.reportStep(StepLoad, u.prefix)
	u.sendBatches()
}

func (u *upload) retryBatch(batch []*record.Record) {
	err := u.driver.CheckCurrent(u.prefix)
	switch {
	case u.isStopped:
	case err != nil:
		u.stop()
		u.finishWithError(err)
	case u.Env.Now()-u.progressAt > u.getGroupTimeout():
		u.stop()
		u.replaceGroup()
	default:
		u.pending, u.runningCount = append(u.pending, batch...), u.runningCount-len(batch)
		u.sendBatches()
	}
}

func (u *upload) stop() {
	u.isStopped = true
	u.cancelRefresh()
}
