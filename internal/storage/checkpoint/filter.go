package checkpoint

import (
	"encoding/binary"
	"math/bits"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/storage/store"
)

// keyFilter is a Bloom filter with one hash function and 8 bits for each key. A false positive only
// keeps a key from being pruned.
type keyFilter struct {
	salt uint64
	bits []byte
}

func buildKeyFilter(index store.Index, prefix keyspace.Prefix, salt uint64) keyFilter {
	recordCount, _ := index.Usage(prefix)
	if recordCount >= message.MaxKeyFilterSize {
		return keyFilter{salt, []byte{0xff}}
	}
	filter := keyFilter{salt, make([]byte, recordCount+1)}
	for entry := range index.Entries(prefix) {
		position := filter.findPosition(entry.Key)
		filter.bits[position/8] |= 1 << (position % 8)
	}
	return filter
}

// findPosition uses multiply-shift hashing on the end of key, which is itself a hash. The three keys of a name must share
// a position, because a member that holds a record acknowledges the promises up to it. spec/promise.pml checks that.
func (f keyFilter) findPosition(key keyspace.Key) uint64 {
	position, _ := bits.Mul64(binary.BigEndian.Uint64(key[len(key)-8:])*(f.salt|1), 8*uint64(len(f.bits)))
	return position
}

func (f keyFilter) mayContain(key keyspace.Key) bool {
	position := f.findPosition(key)
	return f.bits[position/8]>>(position%8)&1 == 1
}
