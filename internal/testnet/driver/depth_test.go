package driver

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestLargeRingStartsWithTheGroupsThatItWouldHaveGrown(t *testing.T) {
	for peerCount, expected := range map[int]int{20: 1, 200: 4, 2000: 32, 13_000: 128, 50_000: 512, 300_000: 4096} {
		assert.Equal(t, expected, 1<<chooseGenesisDepth(peerCount, 64), "groups for %d peers", peerCount)
	}
}
