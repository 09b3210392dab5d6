package promises

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base32"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strconv"
)

// This file implements docs/records.md without the product's code.

// encodeHeader returns the header of the record that o sent or returned.
func encodeHeader(owner []byte, o operation) []byte {
	const formatVersion, kindValue, kindTombstone, kindBlob, kindRevocation = 1, 0, 1, 2, 3
	kind, name := byte(kindValue), o.Name
	switch {
	case o.IsTombstone:
		kind = kindTombstone
	case o.IsRevocation:
		kind = kindRevocation
	case o.isBlob():
		kind, name = kindBlob, ""
	}
	header := append([]byte{formatVersion, kind}, owner...)
	header = binary.BigEndian.AppendUint64(header, o.Version.Sequence)
	header = binary.BigEndian.AppendUint64(header, uint64(o.ExpiresAt))
	valueHash := sha256.Sum256([]byte(o.Value))
	return slices.Concat(header, valueHash[:], []byte(name))
}

func hashHeader(header []byte) string {
	hash := sha256.Sum256(header)
	return hex.EncodeToString(hash[:])
}

// signer signs the records of one owner for one network.
type signer struct {
	key       ed25519.PrivateKey
	networkID []byte
}

func (s signer) getOwner() []byte { return s.key[ed25519.SeedSize:] }

func (s signer) formatOwner() string {
	return base32.StdEncoding.WithPadding(base32.NoPadding).EncodeToString(s.getOwner())
}

// signRecord sets the hash of o and returns its record as a JSON object.
func (s signer) signRecord(o *operation) map[string]any {
	header := encodeHeader(s.getOwner(), *o)
	o.Version.Hash = hashHeader(header)
	signature := ed25519.Sign(s.key, slices.Concat([]byte("pollen record v1\x00"), s.networkID, header))
	if o.IsForged {
		signature[0] ^= 1
	}
	kind := "value"
	if o.IsRevocation {
		kind = "revocation"
	}
	return map[string]any{
		"kind": kind, "owner": s.formatOwner(), "name": o.Name, "sequence": strconv.FormatUint(o.Version.Sequence, 10),
		"expires_at": o.ExpiresAt, "value": []byte(o.Value), "signature": signature,
	}
}
