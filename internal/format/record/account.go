package record

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/wire"
)

// An account is an owner whose id is the hash of a root key. Its names are the items of one collection, and devices sign
// them. The root key signs only certificates and the control record, which has the empty name. spec/account.pml is the model.

// Limits of an account.
const (
	MaxDevices = 32
	// MaxAccountNames is the number of new names, deleted ones included, that each generation allows.
	MaxAccountNames = 1024
	// GenerationShift is the position of the generation, with its era, in the sequence of a device's record. So a
	// device cannot outrank the records of a later generation.
	GenerationShift = 38
	// MaxRevision is the highest sequence of a control record within its era.
	MaxRevision = 1<<(EraShift-GenerationShift) - 1
)

const (
	accountDomain     = "pollen account v1\x00"
	certificateDomain = "pollen device certificate v1\x00"
)

// accountPrefix is "account2" in the text form of an id. One in 2^40 keys has it by chance.
var accountPrefix = []byte{0x00, 0x84, 0xea, 0x36, 0x7a}

// DeriveAccount returns the id of the account of root.
func DeriveAccount(root identity.ID) identity.ID {
	hash := sha256.Sum256(append([]byte(accountDomain), root[:]...))
	return identity.ID(slices.Concat(accountPrefix, hash[:]))
}

// IsAccount reports whether owner is the id of an account instead of a key.
func IsAccount(owner identity.ID) bool { return bytes.HasPrefix(owner[:], accountPrefix) }

// deriveAccountKey returns the key of name, or the control key for the empty name.
func deriveAccountKey(account identity.ID, name string) keyspace.Key {
	controlKey := deriveControlKey(account, accountMarker, "")
	if name == "" {
		return controlKey
	}
	hash := sha256.Sum256(append(account[:], name...))
	return DeriveItemKey(controlKey, ItemID(hash[:]))
}

// Certificate names the signer of a record of an account. In the control record, Device is Root and Signature is zero.
type Certificate struct {
	Root, Device identity.ID
	// Signature is that of Root, for Device and Generation.
	Signature identity.Signature
	// Generation is zero if it is that of the record. See GetWriteGeneration.
	Generation uint64
}

// Code implements wire.Value. Record.Code adds Generation.
func (e *Certificate) Code(c *wire.Codec) {
	e.Root.Code(c)
	e.Device.Code(c)
	e.Signature.Code(c)
}

func buildCertificateMessage(networkID [32]byte, device identity.ID, generation uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Concat([]byte(certificateDomain), networkID[:], device[:]), generation)
}

// Device is one entry of an AccountControl.
type Device struct {
	ID identity.ID
	// FirstGeneration excludes what the key has signed before an earlier revocation.
	FirstGeneration uint64
	// Signature is that of its Certificate for the generation of the control record.
	Signature identity.Signature
}

// Code implements wire.Value.
func (d *Device) Code(c *wire.Codec) {
	d.ID.Code(c)
	wire.Uint(c, &d.FirstGeneration)
	d.Signature.Code(c)
}

// AccountControl is the value of the control record of an account.
type AccountControl struct {
	// MinGeneration is that of the latest revocation. Members refuse the writes of earlier ones.
	MinGeneration uint64
	Devices       []Device
	// IsSaved marks the copy of a control record that the root key signs once the original is saved. It has the same
	// sequence and a higher hash. Every higher control record then has its changes. spec/account_change.pml is the model.
	IsSaved bool
	// FirstUnsavedGeneration is that of the oldest change in this record that may not be saved, or zero.
	FirstUnsavedGeneration uint64
	// nonce selects the top bit of the record hash.
	nonce uint64
}

// Code implements wire.Value.
func (a *AccountControl) Code(c *wire.Codec) {
	wire.Uint(c, &a.MinGeneration)
	wire.Slice(c, &a.Devices, MaxDevices)
	if c.HasMore() {
		c.Flags(&a.IsSaved)
		wire.Uint(c, &a.FirstUnsavedGeneration)
		wire.Uint(c, &a.nonce)
	}
}

// IsAdditionSaved reports whether a saved control record is known to list device, which is one of Devices.
func (a *AccountControl) IsAdditionSaved(device Device) bool {
	return a.FirstUnsavedGeneration == 0 || device.FirstGeneration < a.FirstUnsavedGeneration
}

// FindDevice returns the index of id in Devices, or -1.
func (a *AccountControl) FindDevice(id identity.ID) int {
	return slices.IndexFunc(a.Devices, func(device Device) bool { return device.ID == id })
}

// GetControlGeneration returns the generation that the control record with sequence begins. It exceeds that of every
// earlier control record, even one whose write has failed.
func GetControlGeneration(sequence uint64) uint64 {
	return sequence>>EraShift<<(EraShift-GenerationShift) | sequence&MaxRevision
}

// GetNextControlSequence returns the sequence of the control record that follows highest in a range of era. The revision
// continues across eras, because it gives the allowance of names.
func GetNextControlSequence(highest uint64, era uint16) uint64 {
	next := max(highest, uint64(era)<<EraShift|highest&MaxRevision) + 1
	if next>>EraShift > 0 {
		next |= keepsItemsBit
	}
	return next
}

// GetWriteGeneration returns the generation in which a device signs with a certificate of certified, in a range of era. The
// root key is offline, so after a rollback that is revision 0 of the new era, which no control record begins. It outranks the
// generations that the rollback has lost, and the next control record outranks it.
func GetWriteGeneration(certified uint64, era uint16) uint64 {
	return max(certified, GetControlGeneration(uint64(era)<<EraShift))
}

// hasEarlierCertificate reports whether a device has signed r in revision 0 of an era.
func (r *Record) hasEarlierCertificate() bool {
	return r.IsSignedByDevice() && r.GetGeneration()&MaxRevision == 0
}

// SignAccountControl returns the control record with sequence, and certifies its devices anew. With RevocationSequence, it
// returns the deletion of the account, which covers all its names.
func SignAccountControl(networkID [32]byte, root *identity.Key, sequence uint64, control AccountControl) (*Record, error) {
	draft := Record{Kind: KindRevocation, Owner: DeriveAccount(root.ID()), Sequence: sequence}
	draft.Certificate = &Certificate{Root: root.ID(), Device: root.ID()}
	if sequence == RevocationSequence {
		return Sign(draft, networkID, root)
	}
	control.Devices = slices.Clone(control.Devices)
	for index, device := range control.Devices {
		control.Devices[index].Signature = root.Sign(buildCertificateMessage(networkID, device.ID, GetControlGeneration(sequence)))
	}
	draft.Kind = KindValue
	return SignWithHashBit(draft, networkID, root, control.IsSaved, func(attempt uint64) wire.Value {
		control.nonce = attempt
		return &control
	})
}

// IsAccountControl reports whether r is the control record of an account, or the promise of one.
func (r *Record) IsAccountControl() bool { return r.Certificate != nil && r.Name == "" }

// IsAccountDeletion reports whether r, which may be nil, is the final control record of an account.
func (r *Record) IsAccountDeletion() bool {
	return r != nil && r.IsAccountControl() && r.Kind == KindRevocation
}

// DecodeAccountControl returns the value of r, the valid control record of an account. That of a deletion has no devices.
func (r *Record) DecodeAccountControl() (control AccountControl) {
	_ = wire.Decode(r.Value, &control) // validateAccountFields reports the error.
	return control
}

// IsSignedByDevice reports whether r is a name of an account, or the promise of one.
func (r *Record) IsSignedByDevice() bool { return r.Certificate != nil && r.Name != "" }

// GetGeneration returns the generation of r, which a device has signed.
func (r *Record) GetGeneration() uint64 { return r.Sequence >> GenerationShift }

// IsRevokedBy reports whether control, the control record of the account of r or nil, excludes the device that has signed r.
// Members and readers both apply it.
func (r *Record) IsRevokedBy(control *Record) bool {
	// Only a record with a certificate of its own generation shows that a later control record lists its device.
	if control == nil || control.Kind != KindRevocation && r.GetGeneration() > GetControlGeneration(control.Sequence) && !r.hasEarlierCertificate() {
		return r.hasEarlierCertificate()
	}
	value := control.DecodeAccountControl()
	index := value.FindDevice(r.Certificate.Device)
	return index < 0 || r.GetGeneration() < value.Devices[index].FirstGeneration
}

func (r *Record) validateAccountFields() error {
	e := r.Certificate
	switch {
	case e == nil || DeriveAccount(e.Root) != r.Owner || e.Root.HasSmallOrder() || e.Device.HasSmallOrder():
		return fmt.Errorf("%w: owner %s and the certificate do not belong together", ErrInvalid, r.Owner)
	case r.Name != "" && r.Kind > KindTombstone:
		return fmt.Errorf("%w: a device signs only values and tombstones", ErrInvalid)
	case r.hasEarlierCertificate() != (e.Generation != 0) || e.Generation != 0 && e.Generation >= r.GetGeneration():
		return fmt.Errorf("%w: generation %d allows no certificate with generation %d", ErrInvalid, r.GetGeneration(), e.Generation)
	case r.Name != "":
		return ValidateName(r.Name)
	}
	isRevision := r.Kind == KindValue && r.Sequence%keepsItemsBit <= MaxRevision &&
		(r.Role != RoleRecord || wire.Decode(r.Value, new(AccountControl)) == nil)
	if *e != (Certificate{Root: e.Root, Device: e.Root}) || r.ExpiresAt != 0 || !isRevision && r.Kind != KindRevocation {
		return fmt.Errorf("%w: the control record of account %s is malformed", ErrInvalid, r.Owner)
	}
	return nil
}
