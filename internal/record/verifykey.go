package record

import (
	"fmt"

	"pollen.example/pollen/internal/keyspace"
)

// VerifyForKey checks that r is an authentic record of key.
func (r *Record) VerifyForKey(networkID [32]byte, key keyspace.Key) error {
	if r.Key() != key {
		return fmt.Errorf("%w: record belongs to key %.8s, expected %.8s", ErrInvalid, r.Key(), key)
	}
	return r.Verify(networkID)
}
