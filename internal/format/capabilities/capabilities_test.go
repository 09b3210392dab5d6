package capabilities_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/capabilities"
	"pollen.example/pollen/internal/format/message"
)

func TestRegistrationOfANewerBuildDecodes(t *testing.T) {
	decodeBuild := func(data []byte) capabilities.Build {
		decoded, err := message.Decode(data)
		require.NoError(t, err)
		return decoded.(*message.Registration).Build
	}
	puzzle := admission.Puzzle{Work: admission.MinWork}
	newer := capabilities.Build{Version: "v9.0.0-rc.1+build", Capabilities: 1<<2 | 1<<40}
	encoded := message.Encode(&message.Registration{Puzzle: puzzle, Build: newer})
	require.Equal(t, newer, decodeBuild(append(encoded, "appended field"...)))
	require.Equal(t, []string{"bit2", "bit40"}, newer.Capabilities.ListNames())
	for _, version := range []string{"", "a\n", "\x1b[2J", "\xff"} {
		require.Equal(t, "unknown", decodeBuild(message.Encode(&message.Registration{Puzzle: puzzle, Build: capabilities.Build{Version: version}})).Version)
	}
}
