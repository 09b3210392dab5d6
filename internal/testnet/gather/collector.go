package gather

import (
	"context"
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

// inbox merges at most one message from each of several senders.
type inbox[Message any] struct {
	merge      func(*Message)
	mutex      sync.Mutex
	isReceived []bool
	isClosed   bool
	// complete is closed when every sender has delivered.
	complete chan struct{}
}

func newInbox[Message any](senderCount int, merge func(*Message)) *inbox[Message] {
	return &inbox[Message]{merge: merge, isReceived: make([]bool, senderCount), complete: make(chan struct{})}
}

// deliver ignores a repeated message. It calls decode under the lock, so that one decoded message
// exists at a time.
func (b *inbox[Message]) deliver(index int, decode func(*Message) error) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isReceived[index] {
		return nil
	}
	if b.isClosed {
		return fmt.Errorf("message %d arrived after the timeout", index)
	}
	message := new(Message)
	if err := decode(message); err != nil {
		return err
	}
	b.merge(message)
	if b.isReceived[index] = true; !slices.Contains(b.isReceived, false) {
		close(b.complete)
	}
	return nil
}

func (b *inbox[Message]) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	index, isValid := parseIndex(w, r, len(b.isReceived))
	if !isValid {
		return
	}
	data, err := readMessage(r.Body)
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	} else if err := b.deliver(index, func(message *Message) error { return decodeMessage(data, message) }); err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
	}
}

// waitAndClose returns the senders that did and did not deliver within timeout.
func (b *inbox[Message]) waitAndClose(ctx context.Context, timeout time.Duration) (received, missing []int) {
	select {
	case <-b.complete:
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isClosed = true
	for index, isReceived := range b.isReceived {
		if isReceived {
			received = append(received, index)
		} else {
			missing = append(missing, index)
		}
	}
	return received, missing
}

// announcement holds requests until it is published.
type announcement struct {
	data      []byte
	published chan struct{}
}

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
	*machine
	digests     *inbox[report.Digest]
	verdicts    *inbox[verdict]
	roster, end announcement

	digest      *report.Digest
	result      check.Result
	unreachable []int
}

func newCollector(m *machine, digest *report.Digest, routes *http.ServeMux) *collector {
	c := &collector{machine: m, digest: digest, digests: newInbox(len(m.Hosts), digest.Merge)}
	c.verdicts = newInbox(len(m.partitions), func(v *verdict) {
		c.result.Merge(&v.Result)
		c.unreachable = append(c.unreachable, v.Unreachable...)
	})
	// The local digest is the target of the merges, so an empty message stands for it.
	_ = c.digests.deliver(0, func(*report.Digest) error { return nil })
	c.roster.published, c.end.published = make(chan struct{}), make(chan struct{})
	routes.Handle("POST /digest/{index}", c.digests)
	routes.Handle("POST /verdict/{index}", c.verdicts)
	routes.Handle("GET /roster", &c.roster)
	routes.Handle("GET /end", &c.end)
	return c
}

func (c *collector) collectReport(ctx context.Context, s *scenario.Scenario) (*report.Report, error) {
	defer c.end.publish(nil)
	members, missing := c.digests.waitAndClose(ctx, c.Timeout)
	c.logProgress("%d of %d machines reported", len(members), len(c.Hosts))
	data, err := encodeMessage(members)
	if err != nil {
		return nil, err
	}
	c.roster.publish(data)
	start := time.Now()
	err = c.checkPartitions(ctx, members, func(partition int, result *verdict) error {
		return c.verdicts.deliver(partition, func(message *verdict) error { *message = *result; return nil })
	})
	if err != nil {
		return nil, err
	}
	_, unchecked := c.verdicts.waitAndClose(ctx, c.getCheckTimeout()-time.Since(start))
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	for _, partition := range unchecked {
		missing = append(missing, roster(members).getChecker(partition))
	}
	if len(unchecked) > 0 {
		c.digest.Notes = append(c.digest.Notes, fmt.Sprintf("%d of %d history partitions were not checked", len(unchecked), len(c.partitions)))
	}
	missing = slices.Compact(slices.Sorted(slices.Values(append(missing, c.unreachable...))))
	r := c.digest.BuildReport(s, &c.result, missing)
	return r, r.Save(filepath.Join(c.Directory, report.FileName))
}
