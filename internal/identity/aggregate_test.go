package identity_test

import (
	"fmt"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/identity"
)

func signStatements(count int) (statements []identity.Statement, signatures []identity.Signature) {
	for index := range count {
		key, message := identity.NewKey(identity.Seed{byte(index)}), fmt.Append(nil, "message", index%3)
		statements, signatures = append(statements, identity.Statement{Signer: key.ID(), Message: message}), append(signatures, key.Sign(message))
	}
	return statements, signatures
}

func TestAggregateVerifiesOnlyItsOwnStatements(t *testing.T) {
	for _, count := range []int{1, 2, 43} {
		statements, signatures := signStatements(count)
		aggregate := identity.AggregateSignatures(statements, signatures)
		require.True(t, aggregate.Verify(statements))
		require.False(t, aggregate.Verify(statements[1:]))
		last := statements[count-1]
		// ID 2 is not a point of the curve.
		for _, altered := range []identity.Statement{
			{Signer: last.Signer, Message: []byte("other")},
			{Signer: identity.NewKey(identity.Seed{255}).ID(), Message: last.Message},
			{Signer: identity.ID{2}, Message: last.Message},
		} {
			require.False(t, aggregate.Verify(append(slices.Clone(statements[:count-1]), altered)))
		}
	}
}

// An unweighted sum would accept these signatures.
func TestAggregateRejectsErrorsThatCancel(t *testing.T) {
	statements, signatures := signStatements(2)
	first, err := edwards25519.NewScalar().SetCanonicalBytes(signatures[0][32:])
	require.NoError(t, err)
	second, err := edwards25519.NewScalar().SetCanonicalBytes(signatures[1][32:])
	require.NoError(t, err)
	copy(signatures[0][32:], first.Add(first, second).Bytes())
	clear(signatures[1][32:])
	aggregate := identity.AggregateSignatures(statements, signatures)
	require.False(t, aggregate.Verify(statements))
}

// Otherwise one faulty signer could pass the check of the aggregator, and invalidate the aggregate.
func TestAggregateAcceptsEverySignatureThatVerifies(t *testing.T) {
	statements, signatures := signStatements(2)
	// The key has order 4, and the point is a non-canonical encoding of the identity.
	statement, signature := identity.Statement{Message: []byte("any")}, identity.Signature{0: 0xee, 31: 0x7f}
	copy(signature[1:31], slices.Repeat([]byte{0xff}, 30))
	require.True(t, statement.Signer.Verify(statement.Message, signature))
	statements = append(statements, statement)
	aggregate := identity.AggregateSignatures(statements, append(signatures, signature))
	require.True(t, aggregate.Verify(statements))
}
