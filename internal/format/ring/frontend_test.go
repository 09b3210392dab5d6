package ring

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/wire"
)

// buildMixedConfig returns a configuration whose translated members precede the public ones.
func buildMixedConfig(translatedCount, publicCount int) *Config {
	config := &Config{Members: make([]Member, MaxGroupSize)}
	for slot := range config.Members {
		config.Members[slot] = Member{ID: identity.ID{byte(slot)}, IsTranslated: slot < translatedCount}
		if slot < translatedCount+publicCount {
			config.Members[slot].Address = netip.MustParseAddrPort("127.0.0.1:7000")
		}
	}
	return config
}

func TestTranslatedMembersAreFrontendsOnlyIfPublicOnesAreFew(t *testing.T) {
	config := buildMixedConfig(30, minMonitors)
	require.Equal(t, Slots(1<<minMonitors-1)<<30, config.Frontends())
	require.Equal(t, config.Frontends()|(1<<(MaxMonitors-minMonitors)-1), config.Monitors())

	config = buildMixedConfig(30, minMonitors-1)
	require.Equal(t, config.Reachable(), config.Frontends())
	require.Equal(t, Slots(1<<MaxMonitors-1), config.Monitors())
}

func TestTranslatedFlagIsOneOptionalByte(t *testing.T) {
	for _, address := range []string{"127.0.0.1:7000", "[::1]:7000"} {
		member := Member{Address: netip.MustParseAddrPort(address)}
		plain := wire.Encode(&member)
		member.IsTranslated = true
		flagged := wire.Encode(&member)
		require.Len(t, plain, len(member.ID)+1+member.Address.Addr().BitLen()/8+2)
		require.Len(t, flagged, len(plain)+1)

		var decoded Member
		require.NoError(t, wire.Decode(flagged, &decoded))
		require.Equal(t, member, decoded)
		flagged[len(flagged)-1] = relaysBit
		require.ErrorIs(t, wire.Decode(flagged, &decoded), wire.ErrMalformed)
	}
}
