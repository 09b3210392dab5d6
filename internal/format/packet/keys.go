package packet

import (
	"bytes"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"pollen.example/pollen/internal/format/identity"
)

const (
	keyDomain    = "pollen pair keys v1\x00"
	nonceDomain  = "pollen nonce key v1\x00"
	tagKeyDomain = "pollen tag key v1\x00"
	keySize      = 32
)

// LinkID names a pair of peers in a short header.
type LinkID [6]byte

// Keys are the secrets that two peers share.
type Keys struct {
	send, receive [keySize]byte
	// Vote authenticates the votes that pass through a forwarder.
	Vote   [keySize]byte
	LinkID LinkID
}

// KeyDeriver computes Keys from the local identity.
type KeyDeriver struct {
	self identity.ID
	// secret is clamped and not reduced modulo the group order, so it clears the cofactor.
	secret    *scalar.Scalar
	networkID [32]byte
}

// NewKeyDeriver returns a KeyDeriver whose keys are valid only in the network with networkID.
func NewKeyDeriver(key *identity.Key, networkID [32]byte) *KeyDeriver {
	seed := key.Seed()
	// The first half of this digest is the Ed25519 secret scalar (RFC 8032, section 5.1.5).
	digest := sha512.Sum512(seed[:])
	digest[0], digest[keySize-1] = digest[0]&248, digest[keySize-1]&127|64
	secret, err := scalar.NewFromBits(digest[:keySize])
	if err != nil {
		panic(err) // The key size is constant.
	}
	return &KeyDeriver{self: key.ID(), secret: secret, networkID: networkID}
}

// NewSealer returns the Sealer of the peer that holds key.
func NewSealer(key *identity.Key) *Sealer {
	seed := key.Seed()
	return &Sealer{nonceMAC: hmac.New(sha256.New, append([]byte(nonceDomain), seed[:]...))}
}

// DeriveKeys fails if peer is not a curve point or has low order.
func (d *KeyDeriver) DeriveKeys(peer identity.ID) (Keys, error) {
	pair := d.sortPair(peer)
	shared, err := d.loadSharedSecret(peer, pair)
	if err != nil {
		return Keys{}, err
	}
	info := keyDomain + string(pair[0][:]) + string(pair[1][:])
	material, err := hkdf.Key(sha256.New, shared, d.networkID[:], info, 3*keySize+len(LinkID{}))
	if err != nil {
		return Keys{}, err
	}
	keys := Keys{
		send: [keySize]byte(material), receive: [keySize]byte(material[keySize:]),
		Vote: [keySize]byte(material[2*keySize:]), LinkID: LinkID(material[3*keySize:]),
	}
	if pair[0] != d.self {
		keys.send, keys.receive = keys.receive, keys.send
	}
	return keys, nil
}

// DeriveTagKey returns a key for the tags of package voteauth, which is independent of Keys. It is the one-step
// derivation of NIST SP 800-56C, because HKDF would add a tenth to the cost. It fails like DeriveKeys.
func (d *KeyDeriver) DeriveTagKey(peer identity.ID) ([keySize]byte, error) {
	pair := d.sortPair(peer)
	shared, err := d.loadSharedSecret(peer, pair)
	if err != nil {
		return [keySize]byte{}, err
	}
	input := append(append(append(make([]byte, 0, 192), 0, 0, 0, 1), shared...), tagKeyDomain...)
	return sha256.Sum256(append(append(append(input, d.networkID[:]...), pair[0][:]...), pair[1][:]...)), nil
}

func (d *KeyDeriver) sortPair(peer identity.ID) [2]identity.ID {
	if bytes.Compare(d.self[:], peer[:]) > 0 {
		return [2]identity.ID{peer, d.self}
	}
	return [2]identity.ID{d.self, peer}
}
