// This file replaces internal/transport/keys.go in a build with overlay.json. Its keys are a hash of
// two public identities, so they are NOT SECRET. It is only for large simulations, which spend a
// third of their time in X25519 otherwise. See journal/scale.md.

package transport

import (
	"bytes"
	"crypto/sha512"

	"pollen.example/pollen/internal/identity"
)

const keySize = 32

type linkID [6]byte

type pairKeys struct {
	send, receive, vote [keySize]byte
	linkID              linkID
}

type keyDeriver struct{ self identity.ID }

func newKeyDeriver(key *identity.Key, _ [32]byte) *keyDeriver { return &keyDeriver{key.ID()} }

func (d *keyDeriver) deriveKeys(peer identity.ID) (pairKeys, bool) {
	lower, higher := d.self, peer
	isHigher := bytes.Compare(d.self[:], peer[:]) > 0
	if isHigher {
		lower, higher = higher, lower
	}
	material := sha512.Sum512(append(lower[:], higher[:]...))
	keys := pairKeys{
		send: [keySize]byte(material[:]), receive: [keySize]byte(material[8:]),
		vote: [keySize]byte(material[16:]), linkID: linkID(material[58:]),
	}
	if isHigher {
		keys.send, keys.receive = keys.receive, keys.send
	}
	return keys, true
}
