package record

import (
	"cmp"
	"fmt"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
)

// Role selects one of the three max-registers of a name.
//
// A promise or a fence is the header of a record, with a proof that the owner has signed it. It has the version of that
// record, but nobody can derive the record from it. Both are called promises where the difference does not matter.
type Role uint8

// The roles.
const (
	RoleRecord Role = iota
	// RolePromise announces an unconditional write.
	RolePromise
	// RoleFence announces a conditional write.
	RoleFence
	// RoleCount is the number of roles.
	RoleCount
)

// SharedKeyBits is the length of the prefix that the three keys of a name share. They differ in the next two bits.
const SharedKeyBits = 30

// DeriveKey returns the key at which members store role for the name at nameKey. It is its own inverse. A name whose key
// is such a key of another name would be a collision of SHA-256 in the other 254 bits.
func (role Role) DeriveKey(nameKey keyspace.Key) keyspace.Key {
	nameKey[SharedKeyBits/8] ^= [...]byte{RolePromise: 2, RoleFence: 1}[role]
	return nameKey
}

// BuildPromise returns the promise or the fence of r, as role selects. It needs no secret key. The result is valid
// exactly if r is, and its Signature depends on salt.
func (r *Record) BuildPromise(networkID [32]byte, role Role, salt uint64) (*Record, error) {
	if r.Role != RoleRecord || role == RoleRecord || r.IsFinal() || r.IsInInbox() {
		return nil, fmt.Errorf("%w: kind %d with role %d has no promise with role %d", ErrInvalid, r.Kind, r.Role, role)
	}
	if err := r.validateFields(); err != nil {
		return nil, err
	}
	proof, err := r.GetSigner().ProveSignature(r.buildSignedMessage(networkID), r.Signature, byte(role), salt)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	promise := *r
	promise.Role, promise.SignaturePoint, promise.Signature = role, proof.Point, proof.Signature
	promise.Value, promise.Pruned = nil, false
	return &promise, nil
}

// addSignature adds the signature of a record, or the proof of a promise, to batch.
func (r *Record) addSignature(batch *identity.Batch, networkID [32]byte) {
	message := r.buildSignedMessage(networkID)
	if e := r.Certificate; r.IsSignedByDevice() {
		batch.Add(e.Root, buildCertificateMessage(networkID, e.Device, cmp.Or(e.Generation, r.GetGeneration())), e.Signature)
	}
	if r.Kind == KindEntry {
		r.addEnvelopeSignatures(batch, networkID)
	}
	if r.Role == RoleRecord {
		batch.Add(r.GetSigner(), message, r.Signature)
	} else {
		batch.AddProof(r.GetSigner(), message, byte(r.Role), identity.Proof{Point: r.SignaturePoint, Signature: r.Signature})
	}
}
