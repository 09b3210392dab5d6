package record

import (
	"fmt"

	"pollen.example/pollen/internal/format/keyspace"
)

// VerifyForKey checks that r is an authentic record of key. The deletion of an account is the final version of its names.
func (r *Record) VerifyForKey(networkID [32]byte, key keyspace.Key) error {
	if r.Key() != key && (!r.IsAccountDeletion() || !IsCoveredBy(key, r.Key())) {
		return fmt.Errorf("%w: record belongs to key %.8s, expected %.8s", ErrInvalid, r.Key(), key)
	}
	return r.Verify(networkID)
}

// VerifyAuthorship is Verify, but also refuses an owner that needs no secret key, and the kinds that no
// application signs by itself. Stores may hold such records.
func (r *Record) VerifyAuthorship(networkID [32]byte) error {
	if r.IsInInbox() {
		return fmt.Errorf("%w: kind %d belongs to an inbox", ErrInvalid, r.Kind)
	}
	if r.Owner.HasSmallOrder() {
		return fmt.Errorf("%w: owner %s has small order, so anyone can sign for it", ErrInvalid, r.Owner)
	}
	return r.Verify(networkID)
}
