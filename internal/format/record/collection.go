package record

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/wire"
)

// A collection, which is an inbox or an account, is a control record and a set of items in one range. An item's key is
// the control key with an ItemID in the middle, where the control key has zeros. The control record covers every item with
// a lower version: stores drop such an item, and the control record stands for it in every comparison.

const (
	itemIDOffset = 4
	// listingRoleBits are the role bits that no Role has.
	listingRoleBits = 3
	// keepsItemsBit is set in the sequence of the control record of an account after era 0. That exceeds the sequences of the
	// names of earlier eras, which a rollback keeps.
	keepsItemsBit = 1 << (EraShift - 1)
	// The markers of the two kinds of collection. See blobMarker.
	inboxMarker, accountMarker = 0xfe, 0xfd
)

// ItemID identifies an item within its collection. It is never zero.
type ItemID [16]byte

// GetItemID returns the ItemID in key.
func GetItemID(key keyspace.Key) ItemID { return ItemID(key[itemIDOffset:]) }

// DeriveItemKey returns the key of an item in the collection of controlKey.
func DeriveItemKey(controlKey keyspace.Key, id ItemID) keyspace.Key {
	copy(controlKey[itemIDOffset:], id[:])
	return controlKey
}

// MaskItem returns the control key for every key of a collection, and the same result for the three keys of any name.
// The remaining 126 bits identify the collection or the name.
func MaskItem(key keyspace.Key) keyspace.Key {
	key[SharedKeyBits/8] &^= listingRoleBits
	return DeriveItemKey(key, ItemID{})
}

// IsControlKey reports whether key is that of a control record.
func IsControlKey(key keyspace.Key) bool { return key == MaskItem(key) }

// IsCoveredBy reports whether a control record at controlKey covers the lower versions of key.
func IsCoveredBy(key, controlKey keyspace.Key) bool {
	return GetItemID(key) != ItemID{} && MaskItem(key) == controlKey
}

// CoversItems reports whether a control record of version v covers the lower versions of its items. See keepsItemsBit.
func (v Version) CoversItems() bool { return v.Sequence&keepsItemsBit == 0 || v.IsRevocation() }

// DeriveListingKey returns the key at which members vote on the whole collection of key. It holds no record.
func DeriveListingKey(key keyspace.Key) keyspace.Key {
	key = MaskItem(key)
	key[SharedKeyBits/8] |= listingRoleBits
	return key
}

// IsListingKey reports whether key is a result of DeriveListingKey.
func IsListingKey(key keyspace.Key) bool { return key == DeriveListingKey(key) }

// IsChange reports whether a member's vote on key has a state that the holder of known lacks.
func IsChange(key keyspace.Key, vote, known Version) bool {
	return vote.Compare(known) > 0 || vote != known && IsListingKey(key)
}

func deriveControlKey(owner identity.ID, marker byte, name string) keyspace.Key {
	return MaskItem(sha256.Sum256(append(append(owner[:], marker), name...)))
}

// SignWithHashBit signs draft, a control record, with the first result of buildValue for which the top bit of the record
// hash equals isHigh. Hashes order the records of one sequence, so a high one outranks every low one.
func SignWithHashBit(draft Record, networkID [32]byte, key *identity.Key, isHigh bool, buildValue func(attempt uint64) wire.Value) (*Record, error) {
	for attempt := uint64(0); ; attempt++ {
		draft.Value = wire.Encode(buildValue(attempt))
		signed, err := Sign(draft, networkID, key)
		if err != nil || signed.Version().Hash[0] >= 0x80 == isHigh {
			return signed, err
		}
	}
}

// Item is the key and the version of one record of a collection.
type Item struct {
	Key     keyspace.Key
	Version Version
}

// CompareItems orders items by key.
func CompareItems(a, b Item) int { return slices.Compare(a.Key[:], b.Key[:]) }

// ComputeListingVersion returns the vote on a collection that consists of items, which are in key order and include the
// control record. It has the sequence of that record plus 1, and a digest. Listing versions have no order.
func ComputeListingVersion(items []Item) Version {
	version, hash := Version{Sequence: 1}, sha256.New()
	var buffer []byte
	for _, item := range items {
		if IsControlKey(item.Key) {
			version.Sequence = min(item.Version.Sequence, RevocationSequence-1) + 1
		}
		buffer = binary.BigEndian.AppendUint64(append(buffer[:0], item.Key[:]...), item.Version.Sequence)
		hash.Write(append(buffer, item.Version.Hash[:]...))
	}
	version.Hash = [16]byte(hash.Sum(nil))
	return version
}
