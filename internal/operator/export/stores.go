package export

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"pollen.example/pollen/internal/format/archive"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/stored"
	"pollen.example/pollen/internal/storage/store"
)

const (
	// occupancyBits is the length of the prefixes by which an inventory remembers where a store has records.
	occupancyBits = 12
	// verificationBatchSize is the number of signatures that are verified together.
	verificationBatchSize = 256
)

// StoppedStore opens the store of a stopped peer, and passes it to read. Several run concurrently.
type StoppedStore func(read func(*store.Store) error) error

// inventory describes stopped stores, of which only a few are open at a time.
type inventory struct {
	network *ring.Network
	stores  []StoppedStore
	// occupied holds, for each store, the prefixes in which it has records.
	occupied [][]keyspace.Prefix
	// configs are those in which a store was ready to serve. named also has their successors and the unready ones.
	configs, named map[ring.Ref]*ring.Config
	// slots holds, for each identity, the configurations whose slots its store still has.
	slots map[identity.ID][]ring.Ref
	// depth is the length of the longest prefix of a group that any store has known.
	depth uint8
}

// versionedRecord saves the hash that each comparison would cost.
type versionedRecord struct {
	*record.Record

	version record.Version
}

// MergeStores passes disjoint ranges that cover prefixes to output. Each has the newest version of every key that any
// of stores holds, and counts the members of its newest group whose slot one of them still has.
func MergeStores(
	ctx context.Context,
	network *ring.Network,
	stores []StoppedStore,
	prefixes []keyspace.Prefix,
	output Output,
) error {
	v := &inventory{
		network: network,
		stores:  stores,
		configs: map[ring.Ref]*ring.Config{},
		named:   map[ring.Ref]*ring.Config{},
		slots:   map[identity.ID][]ring.Ref{},
	}
	v.occupied = make([][]keyspace.Prefix, len(stores))
	err := v.readStores(ctx, func(int) bool { return true }, v.addStore)
	if err != nil {
		return err
	}
	for _, prefix := range keyspace.Union(prefixes) {
		for _, part := range v.partitionRange(prefix) {
			err := v.exportRange(ctx, part, output)
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// partitionRange cuts prefix at the borders of the newest groups. It cuts a gap into ranges of one group each, so that the
// records which a peer has left in one do not make the others pass for supplied.
func (v *inventory) partitionRange(prefix keyspace.Prefix) (parts []ring.Part) {
	var boundaries []keyspace.Prefix
	for _, occupied := range slices.Concat(v.occupied...) {
		boundaries = append(boundaries, occupied.Truncate(min(occupied.Length, v.depth)))
	}
	slices.SortFunc(boundaries, keyspace.Prefix.Compare)
	boundaries = slices.Compact(boundaries)
	for _, part := range ring.PartitionByNewest(prefix, slices.Collect(maps.Values(v.configs))) {
		if part.Config != nil {
			parts = append(parts, part)
			continue
		}
		for _, gap := range keyspace.Partition(part.Prefix, boundaries) {
			parts = append(parts, ring.Part{Prefix: gap})
		}
	}
	return parts
}

// readStores passes each selected store to read, one at a time. It opens several at once, since opening is slow.
func (v *inventory) readStores(
	ctx context.Context,
	isSelected func(index int) bool,
	read func(int, *store.Store) error,
) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(min(runtime.GOMAXPROCS(0), WorkerCount))
	var mutex sync.Mutex
	for index, open := range v.stores {
		workers.Go(func() error {
			if ctx.Err() != nil || !isSelected(index) {
				return ctx.Err()
			}
			return open(func(s *store.Store) error {
				mutex.Lock()
				defer mutex.Unlock()
				return read(index, s)
			})
		})
	}
	return workers.Wait()
}

func (v *inventory) addStore(index int, s *store.Store) error {
	var occupied []keyspace.Prefix
	for entry := range s.Entries(keyspace.Prefix{}) {
		prefix := entry.Key.Prefix(occupancyBits)
		if len(occupied) == 0 || occupied[len(occupied)-1] != prefix {
			occupied = append(occupied, prefix)
		}
	}
	v.occupied[index] = keyspace.Union(occupied)
	memberships, err := stored.ListSlots(s)
	for _, m := range memberships {
		v.slots[m.MemberID], v.depth = append(v.slots[m.MemberID], m.Config.Ref), max(v.depth, m.Config.Prefix.Length)
		for _, config := range append(m.Successors, m.Config) {
			v.named[config.Ref] = config
		}
		if m.IsReady && !m.Config.IsLoading() {
			v.configs[m.Config.Ref] = m.Config
		}
	}
	dropped, droppedErr := stored.ReadDropped(s)
	for _, ref := range dropped.ListRefs() {
		v.depth = max(v.depth, ref.Prefix.Length)
	}
	return cmp.Or(err, droppedErr)
}

// countMembers returns the number of members of config that have a slot which satisfies isCounted.
func (v *inventory) countMembers(config *ring.Config, isCounted func(ring.Ref) bool) (memberCount int) {
	for _, member := range config.Members {
		if slices.ContainsFunc(v.slots[member.ID], isCounted) {
			memberCount++
		}
	}
	return memberCount
}

// mayHaveLaterWrites reports whether a later group than that of part may have saved writes that the stores lack. Each
// write of a successor is in any quorum of its members that have not left it yet, and so have its slot or an earlier one.
func (v *inventory) mayHaveLaterWrites(part ring.Part) bool {
	for ref, successor := range v.named {
		isLater := ref.Prefix.Overlaps(part.Prefix) && ref.Compare(part.Config.Ref) > 0
		if isLater && v.countMembers(successor, func(held ring.Ref) bool { return held == ref || ref.Supersedes(held) }) < successor.Quorum() {
			return true
		}
	}
	return v.network.Resets.IsReplaced(part.Config.Ref)
}

func (v *inventory) exportRange(ctx context.Context, part ring.Part, output Output) error {
	exported, newest := archive.Range{Prefix: part.Prefix}, map[keyspace.Key]versionedRecord{}
	if part.Config != nil {
		exported.SetGroup(part.Config, v.countMembers(part.Config, func(held ring.Ref) bool { return held == part.Config.Ref }))
		exported.IsComplete = exported.IsComplete && !v.mayHaveLaterWrites(part)
	}
	hasRecords := func(index int) bool { return slices.ContainsFunc(v.occupied[index], part.Prefix.Overlaps) }
	err := v.readStores(ctx, hasRecords, func(_ int, s *store.Store) error { return v.mergeStore(s, part.Prefix, newest) })
	if err != nil {
		return err
	}
	var records []*record.Record
	compareKeys := func(a, b keyspace.Key) int { return bytes.Compare(a[:], b[:]) }
	for _, key := range slices.SortedFunc(maps.Keys(newest), compareKeys) {
		// A peer stores no record of a future era, so a later one shows a group that no store has belonged to.
		// It does not show a discard.
		if era := newest[key].Era(); era > exported.Era {
			exported = archive.Range{Prefix: part.Prefix, Era: era, KeptEraCount: era - exported.GetMinEra()}
		}
		records = append(records, newest[key].Record)
	}
	return output(exported, records)
}

// mergeStore adds the records of s that newest lacks, or holds without their value.
func (v *inventory) mergeStore(s *store.Store, prefix keyspace.Prefix, newest map[keyspace.Key]versionedRecord) error {
	var added []*record.Record
	for entry := range s.Entries(prefix) {
		if held, exists := newest[entry.Key]; exists {
			order := entry.Version.Compare(held.version)
			if order < 0 || order == 0 && (entry.Pruned || !held.Pruned) {
				continue
			}
		}
		r, err := s.Get(entry.Key)
		if err != nil {
			return err
		}
		newest[entry.Key], added = versionedRecord{r, entry.Version}, append(added, r)
	}
	for batch := range slices.Chunk(added, verificationBatchSize) {
		err := record.VerifyAll(batch, v.network.ID)
		if err != nil {
			return err
		}
	}
	return nil
}
