package packet

import (
	"crypto/ecdh"

	"filippo.io/edwards25519"

	"pollen.example/pollen/internal/identity"
)

// computeSharedSecret is alone in this file, which large simulations replace with a build overlay.
func (d *KeyDeriver) computeSharedSecret(peer identity.ID) ([]byte, error) {
	point, err := new(edwards25519.Point).SetBytes(peer[:])
	if err != nil {
		return nil, err
	}
	public, err := ecdh.X25519().NewPublicKey(point.BytesMontgomery())
	if err != nil {
		return nil, err
	}
	return d.secret.ECDH(public)
}
