package store

import (
	"bytes"
	"errors"
	"slices"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
)

// ErrForeignRecords means that no record of a damaged Store is signed for the expected network.
var ErrForeignRecords = errors.New("the records belong to another network")

// VerifyRecords must follow an Open that found damage, before the first commit. The search for the frame after
// a gap can find one that an owner has embedded in a value, and damage discards the state that names the network.
// VerifyRecords deletes the records that are not signed for networkID. If no record is, and no
// discarded state blob holds networkID, it changes nothing.
func (s *Store) VerifyRecords(networkID [32]byte) error {
	var rejected []keyspace.Key
	isOwnNetwork := slices.ContainsFunc(s.discardedStates, func(at location) bool {
		var state stateChange
		return s.readValue(at, &state) == nil && bytes.Equal(state.value, networkID[:])
	})
	for _, entry := range slices.Collect(s.Entries(keyspace.Prefix{})) {
		r, err := s.Get(entry.Key)
		if err != nil {
			return err
		}
		isSigned := record.VerifyAll([]*record.Record{r}, networkID) == nil && !r.Owner.HasSmallOrder()
		isOwnNetwork = isOwnNetwork || isSigned
		// A signature shows neither that a value has expired nor that an era has begun.
		if !isSigned || s.suspectOffsets[entry.offset] && (r.Pruned || r.Era() > 0) {
			rejected = append(rejected, entry.Key)
		}
	}
	if len(rejected) > 0 && !isOwnNetwork {
		return ErrForeignRecords
	}
	for _, key := range rejected {
		s.DeleteOutside(key.Prefix(keyspace.MaxPrefixLength).ListComplement())
	}
	return nil
}
