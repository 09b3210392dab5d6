package certificate

import (
	"fmt"
	"slices"

	"pollen.example/pollen/internal/certified/bls"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/wire"
)

const credentialDomain = "pollen BLS credential v1\x00"

// Credential binds a BLS key to a peer's identity.
type Credential struct {
	Key        bls.PublicKey
	Possession bls.Signature
	Signature  identity.Signature
}

// NewCredential returns the Credential of secretKey for the holder of identityKey.
func NewCredential(identityKey *identity.Key, secretKey *bls.SecretKey) *Credential {
	key, possession := secretKey.ProvePossession()
	return &Credential{key, possession, identityKey.Sign(append([]byte(credentialDomain), key[:]...))}
}

// IsValid reports whether id has chosen the key of d, and the key may be added to others.
func (d *Credential) IsValid(id identity.ID) bool {
	return id.Verify(append([]byte(credentialDomain), d.Key[:]...), d.Signature) && bls.VerifyPossession(d.Key, d.Possession)
}

// Code implements wire.Value.
func (d *Credential) Code(c *wire.Codec) {
	d.Key.Code(c)
	d.Possession.Code(c)
	d.Signature.Code(c)
}

// Update derives the Header of a configuration from an earlier Header. It lists only the slots that
// change, and its verifier needs no KeyTable.
type Update struct {
	// Replaced proves the previous keys of the slots that change. ReplacedIDs are their holders.
	Replaced    KeyProof
	ReplacedIDs []identity.ID
	// Added are those of the replaced slots that get a key. Credentials is in their order.
	Added       ring.Slots
	Credentials []Credential
}

// Code implements wire.Value.
func (u *Update) Code(c *wire.Codec) {
	u.Replaced.Code(c)
	wire.Slice(c, &u.ReplacedIDs, ring.MaxGroupSize)
	wire.Uint(c, &u.Added)
	wire.Slice(c, &u.Credentials, ring.MaxGroupSize)
}

// ListUnchanged returns the slots that have the same holder in t and in config.
func (t *KeyTable) ListUnchanged(config *ring.Config) (unchanged ring.Slots) {
	for slot := range (t.GetHeader().Slots & config.AllSlots()).All() {
		if t.getID(slot) == config.Members[slot].ID {
			unchanged = unchanged.With(slot)
		}
	}
	return unchanged
}

// BuildUpdate returns the Update from t to config, and the resulting table without its Chain. New
// members that are not in credentials get no key.
func (t *KeyTable) BuildUpdate(config *ring.Config, credentials map[identity.ID]*Credential) (*Update, *KeyTable) {
	u, next, unchanged := new(Update), &KeyTable{Signers: t.Signers}, t.ListUnchanged(config)
	for slot := range (config.AllSlots() &^ unchanged).All() {
		id := config.Members[slot].ID
		if credential := credentials[id]; credential != nil {
			u.Added, u.Credentials = u.Added.With(slot), append(u.Credentials, *credential)
			next.Signers[slot] = Signer{id, credential.Key}
		}
	}
	removed := t.GetHeader().Slots &^ unchanged
	for slot := range removed.All() {
		u.ReplacedIDs = append(u.ReplacedIDs, t.getID(slot))
	}
	u.Replaced = t.proveKeys(removed | u.Added)
	return u, next
}

// Apply returns a Header of config. If previous is zero or authentic, each key of the result belongs to
// the holder of its slot and has a proof of possession.
func (u *Update) Apply(previous *Header, config *ring.Config) (*Header, error) {
	next := &Header{Ref: config.Ref, Size: uint8(config.Size()), Slots: previous.Slots&^u.Replaced.Slots | u.Added}
	isWellFormed := u.Added&^u.Replaced.Slots == 0 && next.Slots&^config.AllSlots() == 0 &&
		len(u.Credentials) == u.Added.Count() && len(u.ReplacedIDs) == len(u.Replaced.Keys)
	if !isWellFormed || !u.Replaced.matchesHeader(previous) || !u.keepsOnlyMembers(previous, config) {
		return nil, fmt.Errorf("%w: the update does not lead from the header of %s to %s", ring.ErrUnproven, previous.Ref, config.Ref)
	}
	var keys []bls.PublicKey
	for position, slot := range slices.Collect(u.Added.All()) {
		if !u.Credentials[position].IsValid(config.Members[slot].ID) {
			return nil, fmt.Errorf("%w: invalid credential for slot %d of %s", ring.ErrUnproven, slot, config.Ref)
		}
		keys = append(keys, u.Credentials[position].Key)
	}
	next.MembersHash = hashMembers(next.Slots, func(slot int) identity.ID { return config.Members[slot].ID })
	next.KeyRoot, _ = u.Replaced.computeRoot(u.Added, keys)
	if previous.Slots != 0 {
		keys = append(keys, previous.KeySum)
	}
	var isValid bool
	if next.KeySum, isValid = bls.SumKeys(keys, u.Replaced.Keys); !isValid {
		return nil, fmt.Errorf("%w: the keys of %s have no valid sum", ring.ErrUnproven, config.Ref)
	}
	return next, nil
}

// keepsOnlyMembers reports whether each slot of previous that u leaves alone has the same holder in
// config. Otherwise a series of updates could accumulate the colluders of many epochs.
func (u *Update) keepsOnlyMembers(previous *Header, config *ring.Config) bool {
	position := -1
	return previous.MembersHash == hashMembers(previous.Slots, func(slot int) identity.ID {
		if !u.Replaced.Slots.Has(slot) {
			return config.Members[slot].ID
		}
		position++
		return u.ReplacedIDs[position]
	})
}
