package identity

import (
	"slices"

	"filippo.io/edwards25519/field"
	"github.com/oasisprotocol/curve25519-voi/curve"
)

// smallOrderCoordinates are the y coordinates of the points of small order. No other point has one.
var smallOrderCoordinates = func() (coordinates []ID) {
	for _, point := range curve.EIGHT_TORSION {
		coordinates = append(coordinates, ID(*curve.NewCompressedEdwardsY().SetEdwardsPoint(point)).getCoordinate())
	}
	return coordinates
}()

// getCoordinate returns the canonical encoding of the y coordinate of id.
func (id ID) getCoordinate() ID {
	y, _ := new(field.Element).SetBytes(id[:]) // It fails only for another length.
	return ID(y.Bytes())
}

// HasSmallOrder reports whether anyone can make a signature that ZIP 215 accepts for id.
func (id ID) HasSmallOrder() bool { return slices.Contains(smallOrderCoordinates, id.getCoordinate()) }
