package resultmerge

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"pollen.example/pollen/internal/testnet/check"
	"pollen.example/pollen/internal/testnet/report"
	"pollen.example/pollen/internal/testnet/scenario"
)

// inbox keeps one encoded message from each of several senders. Decoding waits until it is closed,
// so that a slow machine 0 makes no sender late.
type inbox struct {
	mutex sync.Mutex
	// messages has nil for a sender that has not delivered.
	messages [][]byte
	// awaited holds the senders that waitAndClose still waits for.
	awaited               map[int]bool
	isClosed, keepsLatest bool
	complete              chan struct{}
}

func newInbox(senderCount int) *inbox {
	b := &inbox{messages: make([][]byte, senderCount), awaited: map[int]bool{}, complete: make(chan struct{})}
	for index := range senderCount {
		b.awaited[index] = true
	}
	return b
}

// deliver ignores a repeated message, unless keepsLatest is set.
func (b *inbox) deliver(index int, data []byte) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.messages[index] != nil && !b.keepsLatest {
		return nil
	}
	if b.isClosed {
		return fmt.Errorf("message %d arrived after the timeout", index)
	}
	b.messages[index] = data
	b.stopWaitingLocked(index)
	return nil
}

// stopWaiting makes the messages of senders optional.
func (b *inbox) stopWaiting(senders []int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, index := range senders {
		b.stopWaitingLocked(index)
	}
}

func (b *inbox) stopWaitingLocked(index int) {
	if b.awaited[index] && len(b.awaited) == 1 {
		close(b.complete)
	}
	delete(b.awaited, index)
}

func (b *inbox) getMessage(index int) []byte {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.messages[index]
}

func (b *inbox) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	index, isValid := parseIndex(w, r, "index", len(b.messages))
	if !isValid {
		return
	}
	if data, err := readMessage(r.Body); err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	} else if err := b.deliver(index, data); err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
	}
}

// waitAndClose returns the senders that did and did not deliver within timeout.
func (b *inbox) waitAndClose(ctx context.Context, timeout time.Duration) (received, missing []int) {
	select {
	case <-b.complete:
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isClosed = true
	for index, data := range b.messages {
		if data != nil {
			received = append(received, index)
		} else {
			missing = append(missing, index)
		}
	}
	return received, missing
}

// decodeEach passes the message of each sender of a closed inbox to visit.
func decodeEach[Message any](b *inbox, senders []int, visit func(*Message)) error {
	for _, index := range senders {
		message := new(Message)
		if err := decodeMessage(b.messages[index], message); err != nil {
			return fmt.Errorf("message %d: %w", index, err)
		}
		visit(message)
	}
	return nil
}

// announcement holds requests until it is published.
type announcement struct {
	data      []byte
	published chan struct{}
}

func newAnnouncement() *announcement { return &announcement{published: make(chan struct{})} }

func (a *announcement) publish(data []byte) {
	a.data = data
	close(a.published)
}

func (a *announcement) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	select {
	case <-a.published:
		_, _ = w.Write(a.data) // The client retries.
	case <-r.Context().Done():
	case <-time.After(holdTimeout):
		w.WriteHeader(http.StatusServiceUnavailable)
	}
}

// collector is the part of index 0.
type collector struct {
	*Machine
	backups, digests, verdicts *inbox
	barriers                   map[Phase]*barrier
	roster, end                *announcement
}

func newCollector(ctx context.Context, m *Machine, routes *http.ServeMux) *collector {
	c := &collector{
		Machine: m, backups: newInbox(len(m.Hosts)), digests: newInbox(len(m.Hosts)), verdicts: newInbox(m.countPartitions()),
		barriers: map[Phase]*barrier{}, roster: newAnnouncement(), end: newAnnouncement(),
	}
	// The local digest is the target of the merges, so an empty message stands for it.
	_ = c.digests.deliver(0, []byte{})
	c.backups.keepsLatest = true
	var previous *barrier
	for _, phase := range allPhases {
		previous = newBarrier(ctx, m, previous)
		c.barriers[phase] = previous
		routes.Handle(fmt.Sprintf("GET /%s/{index}", phase), c.barriers[phase])
	}
	routes.Handle("POST /backup/{index}", c.backups)
	routes.HandleFunc("GET /backup/{machine}/{partition}", c.serveBackup)
	routes.Handle("POST /digest/{index}", c.digests)
	routes.Handle("POST /verdict/{index}", c.verdicts)
	routes.Handle("GET /roster", c.roster)
	routes.Handle("GET /end", c.end)
	return c
}

func (c *collector) collectReport(ctx context.Context, s *scenario.Scenario, digest *report.Digest) (*report.Report, error) {
	// The barrier has already waited for the machines that the run expects to lose.
	if absent := c.barriers[PhaseAudit].listAbsent(); len(absent) <= c.MaxMissing {
		c.digests.stopWaiting(absent)
	}
	members, missing := c.digests.waitAndClose(ctx, c.Timeout)
	c.logProgress("%d of %d machines reported", len(members), len(c.Hosts))
	if err := c.runChecks(ctx, members); err != nil {
		return nil, err
	}
	checked, unchecked := c.verdicts.waitAndClose(ctx, 0)
	var result check.Result
	err := errors.Join(context.Cause(ctx), decodeEach(c.digests, members[1:], digest.Merge), decodeEach(c.verdicts, checked, func(v *verdict) {
		result.Merge(&v.Result)
		missing = append(missing, v.Missing...)
	}))
	if err != nil {
		return nil, err
	}
	for _, partition := range unchecked {
		missing = append(missing, roster(members).getChecker(partition))
	}
	result.UncheckedPartitions = len(unchecked)
	r := digest.BuildReport(s, &result, slices.Compact(slices.Sorted(slices.Values(missing))))
	return r, r.Save(filepath.Join(c.Directory, report.FileName))
}

// runChecks publishes members, and releases them when the verdicts are in or overdue.
func (c *collector) runChecks(ctx context.Context, members roster) error {
	defer c.end.publish(nil)
	data, err := encodeMessage(members)
	if err != nil {
		return err
	}
	c.roster.publish(data)
	start := time.Now()
	err = c.checkPartitions(ctx, members, func(partition int, result *verdict) error {
		data, err := encodeMessage(result)
		return errors.Join(err, c.verdicts.deliver(partition, data))
	})
	c.verdicts.waitAndClose(ctx, c.getCheckTimeout()-time.Since(start))
	return err
}
