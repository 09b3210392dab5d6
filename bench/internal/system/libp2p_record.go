package system

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
)

// A libp2p key is libp2pKeyPrefix and the owner's public key. Its record is a signature of the
// remainder, a big-endian version and the value.
const (
	libp2pKeyPrefix     = "/" + recordName + "/"
	libp2pVersionOffset = ed25519.SignatureSize
	libp2pValueOffset   = libp2pVersionOffset + 8
)

func buildLibp2pKey(keyIndex int) string {
	owner := deriveOwnerID(keyIndex)
	return libp2pKeyPrefix + string(owner[:])
}

func signLibp2pRecord(keyIndex, version int, value []byte) []byte {
	body := append(binary.BigEndian.AppendUint64(nil, uint64(version)), value...)
	return slices.Concat(ed25519.Sign(deriveOwnerKey(keyIndex), body), body)
}

// libp2pValidator accepts records with the owner's signature and prefers the highest version.
type libp2pValidator struct{}

func (libp2pValidator) Validate(key string, signed []byte) error {
	owner := []byte(strings.TrimPrefix(key, libp2pKeyPrefix))
	if len(owner) != ed25519.PublicKeySize || len(signed) < libp2pValueOffset ||
		!ed25519.Verify(owner, signed[libp2pVersionOffset:], signed[:libp2pVersionOffset]) {
		return fmt.Errorf("record of %d bytes has no valid signature for key %q", len(signed), key)
	}
	return nil
}

func (libp2pValidator) Select(_ string, records [][]byte) (bestIndex int, err error) {
	for index, signed := range records {
		if bytes.Compare(signed[libp2pVersionOffset:], records[bestIndex][libp2pVersionOffset:]) > 0 {
			bestIndex = index
		}
	}
	return bestIndex, nil
}
