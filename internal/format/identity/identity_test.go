package identity_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
)

func TestParseIDIgnoresCaseOnly(t *testing.T) {
	id := identity.NewKey(identity.Seed{1}).ID()
	parsed, err := identity.ParseID(strings.ToUpper(id.String()))
	require.NoError(t, err)
	require.Equal(t, id, parsed)
	for _, text := range []string{"", id.String()[1:], id.String() + "\n", id.String()[:51] + "7"} {
		_, err := identity.ParseID(text)
		require.ErrorContains(t, err, "52 base32 characters")
	}
}

func TestCachedSignatureIsValidOnlyForItsKeyAndMessage(t *testing.T) {
	key, message := identity.NewKey(identity.Seed{1}), []byte("message")
	signature := key.Sign(message)
	for range 2 {
		require.True(t, key.ID().Verify(message, signature))
		require.False(t, key.ID().Verify([]byte("other"), signature))
		require.False(t, identity.NewKey(identity.Seed{2}).ID().Verify(message, signature))
	}
}
