package resultmerge

import (
	"context"
	"fmt"
	"net/http"
)

// BackUpHistory sends the history so far to index 0, if machines may be missing. The checkers use
// this backup in place of a history that is lost. It must hold every put of this machine to a key
// whose history.Entry.Writer is another machine.
func (m *Machine) BackUpHistory(ctx context.Context) error {
	if m.MaxMissing == 0 {
		return nil
	}
	partitions, err := m.splitHistory()
	if err == nil {
		err = m.call(ctx, barrierTimeout, 0, fmt.Sprintf("/backup/%d", m.Index), partitions, nil)
	}
	if err != nil {
		return fmt.Errorf("back up the history: %w", err)
	}
	return nil
}

func (c *collector) serveBackup(w http.ResponseWriter, r *http.Request) {
	if index, isValid := parseIndex(w, r, "machine", len(c.Hosts)); isValid {
		if c.MaxMissing > 0 && c.backups.getMessage(index) == nil {
			// The machine never finished its preload, so another one has sent and recorded the same records.
			empty, _ := encodeMessage(historyPart{}) // It is always encodable.
			_, _ = w.Write(empty)                    // The client retries.
			return
		}
		var partitions [][]byte
		if err := decodeMessage(c.backups.getMessage(index), &partitions); err != nil {
			http.Error(w, fmt.Sprintf("machine %d has no backup: %v", index, err), http.StatusNotFound)
			return
		}
		writePartition(w, r, partitions)
	}
}
