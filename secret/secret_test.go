package secret_test

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hpke"
	"fmt"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/secret"
)

func TestOnlyTheSameSecretDecryptsAnUnalteredValue(t *testing.T) {
	key := secret.Generate()
	ciphertext := key.Encrypt([]byte("hello"))
	require.Len(t, ciphertext, len("hello")+secret.EncryptOverhead)
	require.NotEqual(t, ciphertext, key.Encrypt([]byte("hello")))
	plaintext, err := key.Decrypt(ciphertext)
	require.NoError(t, err)
	require.Equal(t, "hello", string(plaintext))

	_, err = key.Derive("other").Decrypt(ciphertext)
	require.ErrorIs(t, err, pollen.ErrInvalid)
	for size := range ciphertext {
		_, err = key.Decrypt(ciphertext[:size])
		require.ErrorIs(t, err, pollen.ErrInvalid)
	}
}

// An application may give a derived Secret to its contacts, whatever the purpose is called.
func TestDerivedSecretIsNoKeyOfItsParent(t *testing.T) {
	parent := secret.Generate()
	for _, purpose := range []string{"cipher", "seal"} {
		derived := parent.Derive(purpose)
		block, err := aes.NewCipher(derived[:])
		require.NoError(t, err)
		aead, err := cipher.NewGCMWithRandomNonce(block)
		require.NoError(t, err)
		_, err = aead.Open(nil, nil, parent.Encrypt([]byte("hello")), nil)
		require.Error(t, err, purpose)
		privateKey, err := hpke.DHKEM(ecdh.X25519()).DeriveKeyPair(derived[:])
		require.NoError(t, err)
		require.NotEqual(t, []byte(parent.PublicKey()), privateKey.PublicKey().Bytes(), purpose)
	}
}

func TestOutputOmitsTheKey(t *testing.T) {
	key := secret.Generate()
	for _, format := range []string{"%v", "%#v", "%s", "%x", "%d"} {
		require.Equal(t, "secret", fmt.Sprintf(format, key), format)
	}
	var output strings.Builder
	slog.New(slog.NewJSONHandler(&output, nil)).Info("started", "key", key)
	require.Contains(t, output.String(), `"key":"secret"`)
}

func TestJSONValuesRoundTrip(t *testing.T) {
	key := secret.Generate()
	ciphertext, err := key.EncryptJSON([]secret.Secret{key})
	require.NoError(t, err)
	var decoded []secret.Secret
	require.NoError(t, key.DecryptJSON(ciphertext, &decoded))
	require.Equal(t, []secret.Secret{key}, decoded)
	require.ErrorIs(t, key.DecryptJSON(ciphertext, new(string)), pollen.ErrInvalid)
}

func TestSealedEntryOpensOnlyForItsRecipientAndSender(t *testing.T) {
	recipient, sender := secret.Generate(), pollen.GenerateKey().Owner()
	sealed, err := secret.Seal(recipient.PublicKey(), sender, []byte("hello"))
	require.NoError(t, err)
	require.Len(t, sealed, len("hello")+secret.SealOverhead)
	plaintext, err := recipient.Open(pollen.Entry{Sender: sender, Value: sealed})
	require.NoError(t, err)
	require.Equal(t, "hello", string(plaintext))

	_, err = secret.Generate().Open(pollen.Entry{Sender: sender, Value: sealed})
	require.ErrorIs(t, err, pollen.ErrInvalid)
	for _, entry := range []pollen.Entry{{Sender: pollen.GenerateKey().Owner(), Value: sealed}, {Sender: sender, Value: sealed[:5]}, {}} {
		_, err = recipient.Open(entry)
		require.ErrorIs(t, err, pollen.ErrInvalid)
	}
	for _, key := range []secret.PublicKey{nil, make([]byte, 32)} {
		_, err = secret.Seal(key, sender, nil)
		require.ErrorIs(t, err, pollen.ErrInvalid)
	}
}
