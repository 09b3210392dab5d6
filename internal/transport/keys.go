package transport

import (
	"bytes"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/sha512"

	"github.com/cloudflare/circl/dh/x25519" //nolint:staticcheck // Deprecated for not being post-quantum; a KEM needs a handshake.
	conversion "github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"pollen.example/pollen/internal/identity"
)

const (
	keyDomain = "pollen pair keys v1\x00"
	keySize   = 32
)

// linkID names a pair of peers in a short header.
type linkID [6]byte

// pairKeys are the secrets that two peers share.
type pairKeys struct {
	send, receive, vote [keySize]byte
	linkID              linkID
}

// keyDeriver computes pair keys from the local identity.
type keyDeriver struct {
	self      identity.ID
	secret    x25519.Key
	networkID [32]byte
}

func newKeyDeriver(key *identity.Key, networkID [32]byte) *keyDeriver {
	seed := key.Seed()
	// The first half of this digest is the Ed25519 secret scalar (RFC 8032, section 5.1.5).
	digest := sha512.Sum512(seed[:])
	return &keyDeriver{self: key.ID(), secret: x25519.Key(digest[:x25519.Size]), networkID: networkID}
}

// deriveKeys returns false if peer is not a curve point or has low order.
func (d *keyDeriver) deriveKeys(peer identity.ID) (pairKeys, bool) {
	point, isPoint := conversion.EdPublicKeyToX25519(peer[:])
	if !isPoint {
		return pairKeys{}, false
	}
	var shared x25519.Key
	if !x25519.Shared(&shared, &d.secret, (*x25519.Key)(point)) {
		return pairKeys{}, false
	}
	lower, higher := d.self, peer
	isHigher := bytes.Compare(d.self[:], peer[:]) > 0
	if isHigher {
		lower, higher = higher, lower
	}
	info := keyDomain + string(lower[:]) + string(higher[:])
	material, err := hkdf.Key(sha256.New, shared[:], d.networkID[:], info, 3*keySize+len(linkID{}))
	if err != nil {
		return pairKeys{}, false
	}
	keys := pairKeys{
		send: [keySize]byte(material), receive: [keySize]byte(material[keySize:]),
		vote: [keySize]byte(material[2*keySize:]), linkID: linkID(material[3*keySize:]),
	}
	if isHigher {
		keys.send, keys.receive = keys.receive, keys.send
	}
	return keys, true
}
