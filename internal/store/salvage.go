package store

import (
	"errors"
	"slices"

	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/record"
)

// ErrForeignRecords means that no record of a damaged Store is signed for the expected network.
var ErrForeignRecords = errors.New("the records belong to another network")

// gaps bounds the bytes of the log that belong to no valid frame. It is zero if there are none.
type gaps struct{ start, end int64 }

func (g *gaps) add(start, end int64) {
	if g.end == 0 {
		g.start = start
	}
	g.end = end
}

// VerifyRecords must follow an Open that found damage, before the first commit. The search for the frame after
// a gap can find one that an owner has embedded in a value, and damage discards the state that names the network.
// VerifyRecords deletes the records that are not signed for networkID. If no record is, it changes nothing.
func (s *Store) VerifyRecords(networkID [32]byte) error {
	var rejected []keyspace.Key
	hasSignedRecord := false
	for _, entry := range slices.Collect(s.Entries(keyspace.Prefix{})) {
		r, err := s.Get(entry.Key)
		if err != nil {
			return err
		}
		isSigned := r.Verify(networkID) == nil && !r.Owner.HasSmallOrder()
		hasSignedRecord = hasSignedRecord || isSigned
		// A signature shows neither that a value has expired nor that an era has begun.
		mayBeEmbedded := s.gaps.start < entry.offset && entry.offset < s.gaps.end+record.MaxValueSize
		if !isSigned || mayBeEmbedded && (r.Pruned || r.Era() > 0) {
			rejected = append(rejected, entry.Key)
		}
	}
	if len(rejected) > 0 && !hasSignedRecord {
		return ErrForeignRecords
	}
	for _, key := range rejected {
		s.DeleteOutside(key.Prefix(keyspace.MaxPrefixLength).ListComplement())
	}
	return nil
}
