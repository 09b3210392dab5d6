// This file replaces internal/voteauth/signature.go in a build with overlay.json. Its signatures are hashes of public
// values, so ANYONE CAN FORGE THEM. They have the real sizes, and an altered vote still fails.

package voteauth

import (
	"crypto/sha256"
	"slices"

	"pollen.example/pollen/internal/identity"
)

func hashStatement(s identity.Statement) [32]byte {
	return sha256.Sum256(append(append(make([]byte, 0, 128), s.Signer[:]...), s.Message...))
}

func signMessage(key *identity.Key, message []byte) (signature identity.Signature) {
	digest := hashStatement(identity.Statement{Signer: key.ID(), Message: message})
	copy(signature[:], digest[:])
	return signature
}

func verifySignatures(statements []identity.Statement, signatures []identity.Signature) bool {
	return slices.EqualFunc(statements, signatures, func(s identity.Statement, signature identity.Signature) bool {
		return [32]byte(signature[:32]) == hashStatement(s) && [32]byte(signature[32:]) == [32]byte{}
	})
}

func aggregateSignatures(_ []identity.Statement, signatures []identity.Signature) (aggregate identity.Aggregate) {
	for _, signature := range signatures {
		aggregate.Points = append(aggregate.Points, [32]byte(signature[:32]))
	}
	return aggregate
}

func verifyAggregate(aggregate *identity.Aggregate, statements []identity.Statement) bool {
	return slices.EqualFunc(statements, aggregate.Points, func(s identity.Statement, point [32]byte) bool { return point == hashStatement(s) })
}
