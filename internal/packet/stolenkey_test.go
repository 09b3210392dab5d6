package packet

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/knownbug"
)

// The thief has the key of the receiver, and only the public ID of the sender.
func TestKnownBugStolenKeyDecryptsRecordedDatagrams(t *testing.T) {
	recorded := NewSealer(senderKey).Seal(deriveKeys(t, senderKey, receiverKey), &Header{Form: FormResponse}, []byte("vote"))
	plaintext, _ := Open(deriveKeys(t, receiverKey, senderKey), recorded)
	knownbug.ExpectFailure(t, "no forward secrecy", func(t require.TestingT) { require.Empty(t, plaintext, "no forward secrecy") })
}
