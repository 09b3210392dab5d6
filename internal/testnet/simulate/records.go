package simulate

import (
	"cmp"
	"slices"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/membership/group"
	"pollen.example/pollen/internal/storage/store"
)

// seedRecords stores records at every member of their groups, and then calls onDone in the process of loader.
func (b *Backend) seedRecords(loader *process, records []*record.Record, onDone func(error)) {
	keys := make([]keyspace.Key, len(records))
	for index, r := range records {
		keys[index] = r.Key()
	}
	var firstErr error
	pendingCount := 0
	finishPeer := func(err error) {
		firstErr = cmp.Or(firstErr, err)
		pendingCount--
		if pendingCount == 0 {
			loader.host.After(0, func() { onDone(firstErr) })
		}
	}
	loader.lane.post(b.driver, loader.lane.Now(), func() {
		b.forEachProcess(func(p *process) {
			if p.peer == nil || p.peer.Node.Groups == nil {
				return
			}
			pendingCount++
			p.host.After(0, func() {
				storeRecords(p.peer.Node.GetStore(), selectOwnRecords(p.peer.Node.Groups.Statuses(), keys, records), func(err error) {
					p.lane.post(b.driver, p.lane.Now(), func() { finishPeer(err) })
				})
			})
		})
	})
}

func selectOwnRecords(statuses []group.Status, keys []keyspace.Key, records []*record.Record) (selected []*record.Record) {
	for index, key := range keys {
		if slices.ContainsFunc(statuses, func(status group.Status) bool { return status.Config.Prefix.Contains(key) }) {
			selected = append(selected, records[index])
		}
	}
	return selected
}

func storeRecords(s *store.Store, records []*record.Record, onDone func(error)) {
	if len(records) == 0 {
		onDone(nil)
		return
	}
	for ; len(records) > 0 && !s.IsBacklogged(); records = records[1:] {
		if _, err := s.Put(records[0]); err != nil {
			onDone(err)
			return
		}
	}
	s.Sync(func() { storeRecords(s, records, onDone) })
}
