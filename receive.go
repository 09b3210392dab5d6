package pollen

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// acknowledgementInterval separates the acknowledgements of one ReceiveEntries, each of which lists the inbox.
	acknowledgementInterval = time.Second
	// maxRunningAcknowledgements lets one proceed while another waits for a rotation.
	maxRunningAcknowledgements = 2
)

// ReceiveEntries passes each entry of the inbox name of key to handle, and acknowledges those for which it returns nil. The
// others stay for the next call, and their errors are part of the result. It acknowledges as it goes, and stops when ctx
// ends, so repeated calls drain any backlog. An entry is handled again if its acknowledgement fails.
// A flood delays no other sender: with ErrIncomplete, the listed entries are handled too.
func (c *Client) ReceiveEntries(ctx context.Context, key *Key, name string, handle func(Entry) error) error {
	address := Address{key.Owner(), name}
	entries, listErr := listInHalfOfTheTime(ctx, func(ctx context.Context) ([]Entry, error) { return c.ListEntries(ctx, address) })
	err := handleEntries(ctx, entries, handle, func(ids []EntryID) error { return c.AcknowledgeEntries(ctx, key, name, ids...) })
	return errors.Join(listErr, wrapError("receive entries of", address, err))
}

// listInHalfOfTheTime leaves time for the entries of an incomplete listing, unless it has none.
func listInHalfOfTheTime(ctx context.Context, list func(context.Context) ([]Entry, error)) ([]Entry, error) {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		half, cancel := context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
		if entries, err := list(half); len(entries) > 0 || !errors.Is(err, ErrUnavailable) {
			return entries, err
		}
	}
	return list(ctx)
}

// handleEntries runs handle on the caller's goroutine, and acknowledge on others.
func handleEntries(ctx context.Context, entries []Entry, handle func(Entry) error, acknowledge func([]EntryID) error) (err error) {
	interval := acknowledgementInterval
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		interval = min(interval, max(time.Until(deadline)/4, time.Millisecond))
	}
	handled, finished := make(chan EntryID), make(chan error, 1)
	go func() { finished <- acknowledgeInBatches(handled, interval, acknowledge) }()
	defer func() {
		close(handled)
		err = errors.Join(err, <-finished)
	}()
	var errs []error
	for _, entry := range entries {
		if ctx.Err() != nil {
			return errors.Join(append(errs, ctx.Err())...)
		}
		if err := handle(entry); err != nil {
			errs = append(errs, err)
		} else {
			handled <- entry.ID
		}
	}
	return errors.Join(errs...)
}

// acknowledgeInBatches passes the IDs from handled to acknowledge in each interval, and when handled is closed.
// After an interval without an acknowledgement, the next ID is passed at once.
func acknowledgeInBatches(handled <-chan EntryID, interval time.Duration, acknowledge func([]EntryID) error) error {
	var running errgroup.Group
	running.SetLimit(maxRunningAcknowledgements)
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	var waiting []EntryID
	isDue := false
	for {
		select {
		case <-ticker.C:
			isDue = true
		case id, isOpen := <-handled:
			if !isOpen {
				if len(waiting) > 0 {
					running.Go(func() error { return acknowledge(waiting) })
				}
				return running.Wait()
			}
			waiting = append(waiting, id)
		}
		if batch := waiting; isDue && len(batch) > 0 && running.TryGo(func() error { return acknowledge(batch) }) {
			waiting, isDue = nil, false
		}
	}
}
