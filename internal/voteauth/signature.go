package voteauth

import "pollen.example/pollen/internal/identity"

// Large simulations replace this file with a build overlay.

func signMessage(key *identity.Key, message []byte) identity.Signature { return key.Sign(message) }

func verifySignatures(statements []identity.Statement, signatures []identity.Signature) bool {
	batch := identity.Batch{HasRecurringSigners: true, IsSingleUse: true}
	for index, s := range statements {
		batch.Add(s.Signer, s.Message, signatures[index])
	}
	return batch.Verify()
}

var (
	aggregateSignatures = identity.AggregateSignatures
	verifyAggregate     = (*identity.Aggregate).Verify
)
