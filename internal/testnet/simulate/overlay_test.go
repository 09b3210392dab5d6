package simulate

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOverlayWithoutKeyExchangeBuilds(t *testing.T) {
	command := exec.CommandContext(t.Context(), "go", "build", "-overlay", "internal/testnet/simulate/testdata/overlay.json", "./internal/format/packet")
	command.Dir = "../../.."
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
