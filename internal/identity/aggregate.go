package identity

import (
	"crypto/sha256"
	"crypto/sha512"
	"slices"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

const (
	aggregateDomain = "pollen half-aggregate v1\x00"
	pointSize       = curve.CompressedPointSize
	// weightSize is the length of a weight in bytes. An attempt to cancel an invalid signature succeeds with probability 2^-128.
	weightSize = 16
)

// Statement is a message and the key that signs it.
type Statement struct {
	Signer  ID
	Message []byte
}

// Aggregate replaces n signatures (R, S) by their n points R and one weighted sum of their scalars S. It is the
// half-aggregation of Chalkias, Garillot, Kondi and Nikolaenko (CT-RSA 2021), with the validity rules of ZIP 215.
type Aggregate struct {
	Points [][pointSize]byte
	Sum    [scalar.ScalarSize]byte
}

// AggregateSignatures combines signatures, of which each must be valid for the statement with its index.
func AggregateSignatures(statements []Statement, signatures []Signature) Aggregate {
	aggregate := Aggregate{Points: make([][pointSize]byte, len(signatures))}
	for index := range signatures {
		aggregate.Points[index] = [pointSize]byte(signatures[index][:pointSize])
	}
	_, weights := aggregate.deriveScalars(statements)
	var sum, term scalar.Scalar
	for index := range signatures {
		_, _ = term.SetBytesModOrder(signatures[index][pointSize:]) // It fails only for another length.
		sum.Add(&sum, term.Mul(&term, &weights[index]))
	}
	_ = sum.ToBytes(aggregate.Sum[:]) // It fails only for another length.
	return aggregate
}

// Verify reports whether every signer of statements has signed its message.
func (a *Aggregate) Verify(statements []Statement) bool {
	sum, err := scalar.NewFromCanonicalBytes(a.Sum[:])
	if err != nil || len(statements) != len(a.Points) {
		return false
	}
	challenges, weights := a.deriveScalars(statements)
	scalars := append(make([]*scalar.Scalar, 0, 2*len(statements)+1), sum.Neg(sum))
	points := append(make([]*curve.EdwardsPoint, 0, cap(scalars)), curve.ED25519_BASEPOINT_POINT)
	for index := range statements {
		scalars = append(scalars, &weights[index], challenges[index].Mul(&challenges[index], &weights[index]))
		for _, encoding := range [...]curve.CompressedEdwardsY{a.Points[index], curve.CompressedEdwardsY(statements[index].Signer)} {
			point, err := curve.NewEdwardsPoint().SetCompressedY(&encoding)
			if err != nil {
				return false
			}
			points = append(points, point)
		}
	}
	return curve.NewEdwardsPoint().MultiscalarMulVartime(scalars, points).IsSmallOrder()
}

// deriveScalars returns the Ed25519 challenge and the weight of each signature. Each weight depends on all points, keys and
// messages, so a signer cannot choose its signature to cancel another.
func (a *Aggregate) deriveScalars(statements []Statement) (challenges, weights []scalar.Scalar) {
	challenges, weights = make([]scalar.Scalar, len(statements)), make([]scalar.Scalar, len(statements))
	transcript := sha256.New()
	transcript.Write([]byte(aggregateDomain))
	for index, s := range statements {
		digest := sha512.Sum512(slices.Concat(a.Points[index][:], s.Signer[:], s.Message))
		transcript.Write(digest[:])
		_, _ = challenges[index].SetBytesModOrderWide(digest[:]) // It fails only for another length.
	}
	seed := transcript.Sum(nil)
	for index := range weights {
		weight := sha256.Sum256(append(seed[:sha256.Size:sha256.Size], byte(index), byte(index>>8)))
		clear(weight[weightSize:])
		_, _ = weights[index].SetBits(weight[:]) // It fails only for another length.
	}
	return challenges, weights
}
