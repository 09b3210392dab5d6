package identity

import "filippo.io/edwards25519"

// HasSmallOrder reports whether anyone can make a signature that ZIP 215 accepts for id.
func (id ID) HasSmallOrder() bool {
	point, err := new(edwards25519.Point).SetBytes(id[:])
	return err == nil && point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1
}
