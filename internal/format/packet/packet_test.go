package packet

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
)

var senderKey, receiverKey = identity.NewKey(identity.Seed{1}), identity.NewKey(identity.Seed{2})

func deriveKeys(t testing.TB, local, remote *identity.Key) *Keys {
	keys, err := NewKeyDeriver(local, [32]byte{}).DeriveKeys(remote.ID())
	require.NoError(t, err)
	return &keys
}

func TestRestoredSnapshotRepeatsNoNonceWithOtherContent(t *testing.T) {
	sendKeys, receiveKeys := deriveKeys(t, senderKey, receiverKey), deriveKeys(t, receiverKey, senderKey)
	nonces := map[string]bool{}
	for index := range 200 {
		// Each Sealer starts from the same state, as after a restore.
		plaintext := []byte{byte(index / 2)}
		datagram := NewSealer(senderKey).Seal(sendKeys, &Header{Form: FormResponse, Exchange: Exchange(index % 2)}, plaintext)
		nonces[string(datagram[1+ExchangeSize:][:12])] = true
		opened, err := Open(receiveKeys, datagram)
		require.NoError(t, err)
		assert.Equal(t, plaintext, opened)
	}
	assert.Len(t, nonces, 200)
}

func FuzzParseHeader(f *testing.F) {
	for _, form := range []Form{FormLong, FormShort, FormResponse} {
		f.Add(NewSealer(senderKey).Seal(new(Keys), &Header{Form: form}, []byte{1}))
	}
	for _, form := range []Form{FormReset, FormDiscover, FormIdentity} {
		f.Add((&Header{Form: form}).AppendTo(nil))
	}
	keys := deriveKeys(f, receiverKey, senderKey)
	f.Fuzz(func(t *testing.T, datagram []byte) {
		if h, isValid := ParseHeader(datagram); isValid {
			assert.True(t, bytes.HasPrefix(datagram, h.AppendTo(nil)))
			if h.Form.IsSealed() {
				_, err := Open(keys, datagram)
				assert.Error(t, err)
			}
		}
	})
}

func BenchmarkDeriveKeys(b *testing.B) {
	deriver := NewKeyDeriver(senderKey, [32]byte{})
	for b.Loop() {
		_, _ = deriver.DeriveKeys(receiverKey.ID())
	}
}
