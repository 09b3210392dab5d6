package bls

import (
	"bytes"
	"crypto/sha256"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	lru "github.com/hashicorp/golang-lru/v2"

	"pollen.example/pollen/internal/wire"
)

// The numbers of valid signatures and of decoded keys that the process remembers.
const (
	maxCachedSignatures = 4096
	maxDecodedKeys      = 512
)

// validSignatures lets the reads under one certificate share its pairing. New fails only for a size below 1.
var validSignatures, _ = lru.New[[sha256.Size]byte, struct{}](maxCachedSignatures)

// decodedKeys saves the square root of each absent signer's key. A dozen of them cost as much as a pairing,
// and the same members are absent from most certificates of a group.
var decodedKeys, _ = lru.New[PublicKey, curve.G2Affine](maxDecodedKeys)

func decodeKey(key PublicKey) (point curve.G2Affine, isValid bool) {
	if point, isValid = decodedKeys.Get(key); !isValid && decodePoint(key[:], &point) {
		decodedKeys.Add(key, point)
		return point, true
	}
	return point, isValid
}

// decodePoint decodes a point of the curve, which may be outside the prime-order subgroup.
func decodePoint(data []byte, point interface{ IsOnCurve() bool }) bool {
	return curve.NewDecoder(bytes.NewReader(data), curve.NoSubgroupChecks()).Decode(point) == nil && point.IsOnCurve()
}

// Aggregate returns the sum of shares. If one is malformed, the result is an invalid Signature.
func Aggregate(shares ...Share) Signature {
	var sum curve.G1Jac
	var point curve.G1Affine
	for _, share := range shares {
		if !decodePoint(share[:], &point) {
			return Signature{}
		}
		sum.AddMixed(&point)
	}
	return point.FromJacobian(&sum).Bytes()
}

// SumKeys returns the sum of added minus that of removed.
func SumKeys(added, removed []PublicKey) (sum PublicKey, isValid bool) {
	point, isValid := sumKeyPoints(added, removed)
	return point.Bytes(), isValid
}

func sumKeyPoints(added, removed []PublicKey) (point curve.G2Affine, isValid bool) {
	var sum curve.G2Jac
	for _, keys := range [][]PublicKey{removed, added} {
		sum.Neg(&sum)
		for _, key := range keys {
			if point, isValid = decodeKey(key); !isValid {
				return point, false
			}
			sum.AddMixed(&point)
		}
	}
	point.FromJacobian(&sum)
	return point, !point.IsInfinity()
}

// VerifyPossession reports whether key is valid and someone knows its secret key. Without that
// check, one signer could choose a key that cancels all others in a sum.
func VerifyPossession(key PublicKey, proof Signature) bool {
	var point curve.G2Affine
	return decodePoint(key[:], &point) && point.IsInSubGroup() && verifyTagged(possessionTag, key, nil, key[:], proof)
}

// Verify reports whether the keys in sum, except those in absent, have signed message. Each of
// them must have passed VerifyPossession.
func Verify(sum PublicKey, absent []PublicKey, message []byte, signature Signature) bool {
	return verifyTagged(signatureTag, sum, absent, message, signature)
}

func verifyTagged(tag string, sum PublicKey, absent []PublicKey, message []byte, signature Signature) bool {
	cacheKey := sha256.Sum256(wire.Append([]byte(tag), wire.Func(func(c *wire.Codec) {
		sum.Code(c)
		wire.Slice(c, &absent, len(absent))
		signature.Code(c)
		c.Fixed(message)
	})))
	if validSignatures.Contains(cacheKey) {
		return true
	}
	var signaturePoint curve.G1Affine
	keyPoint, isValid := sumKeyPoints([]PublicKey{sum}, absent)
	messagePoint, err := curve.HashToG1(message, []byte(tag))
	if err != nil || !isValid || !decodePoint(signature[:], &signaturePoint) || !signaturePoint.IsInSubGroup() {
		return false
	}
	_, _, _, generator := curve.Generators()
	isValid, err = curve.PairingCheck([]curve.G1Affine{messagePoint, *signaturePoint.Neg(&signaturePoint)}, []curve.G2Affine{keyPoint, generator})
	if err != nil || !isValid {
		return false
	}
	validSignatures.Add(cacheKey, struct{}{})
	return true
}
