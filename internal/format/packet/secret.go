package packet

import (
	"errors"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"pollen.example/pollen/internal/format/identity"
)

// computeSharedSecret is alone in this file, which large simulations replace with a build overlay.
// It returns the result of X25519, from a constant-time multiplication on the Edwards curve.
func (d *KeyDeriver) computeSharedSecret(peer identity.ID) ([]byte, error) {
	point, err := curve.NewEdwardsPoint().SetCompressedY((*curve.CompressedEdwardsY)(&peer))
	if err != nil {
		return nil, err
	}
	if point.Mul(point, d.secret).IsIdentity() {
		return nil, errors.New("peer ID is a point of low order")
	}
	return curve.NewMontgomeryPoint().SetEdwards(point)[:], nil
}
