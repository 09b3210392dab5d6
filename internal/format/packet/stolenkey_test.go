package packet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/testnet/knownbug"
)

// The thief has the key of the receiver, and only the public ID of the sender.

func TestKnownBugStolenKeyDecryptsRecordedDatagrams(t *testing.T) {
	recorded := NewSealer(senderKey).Seal(deriveKeys(t, senderKey, receiverKey), &Header{Form: FormResponse}, []byte("vote"))
	plaintext, _ := Open(deriveKeys(t, receiverKey, senderKey), recorded)
	knownbug.ExpectFailure(t, "no forward secrecy", func(t require.TestingT) {
		require.Empty(t, plaintext, "no forward secrecy")
	}, func() {
		_, err := Open(deriveKeys(t, identity.NewKey(identity.Seed{9}), senderKey), recorded)
		require.Error(t, err, "the key of a third peer decrypts the datagram")
	})
}

// A direct vote has no other authentication, so the thief of a lookup key can answer for a whole quorum.
func TestKnownBugStolenKeyImpersonatesAnyPeerToItsOwner(t *testing.T) {
	targetKeys, attackerKeys := deriveKeys(t, receiverKey, senderKey), deriveKeys(t, receiverKey, senderKey)
	attackerKeys.send = attackerKeys.receive
	_, err := Open(targetKeys, NewSealer(receiverKey).Seal(attackerKeys, &Header{Form: FormResponse}, []byte("vote")))
	knownbug.ExpectFailure(t, "the forged reply is authentic", func(t require.TestingT) {
		require.Error(t, err, "the forged reply is authentic")
	}, func() {
		thirdKeys := deriveKeys(t, identity.NewKey(identity.Seed{9}), senderKey)
		_, err := Open(thirdKeys, NewSealer(receiverKey).Seal(attackerKeys, &Header{Form: FormResponse}, []byte("vote")))
		require.Error(t, err, "a third peer accepts the forged reply")
	})
}
