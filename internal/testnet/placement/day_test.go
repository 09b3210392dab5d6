package placement

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestComputedSlotShareMatchesTheSimulatedOne(t *testing.T) {
	slowtest.Skip(t)
	const groupCount = 100
	var meanColluderCount float64
	for limit := range ring.MaxGroupSize {
		meanColluderCount += ComputeRisk(limit).Share
	}
	steady := SimulateDay(DayOptions{GroupCount: groupCount, Seed: 1})
	assert.InEpsilon(t, meanColluderCount*groupCount, steady.ColluderSlotCount, 0.15)
	assert.Zero(t, steady.RefusingWrites)
}

func TestOutageAtNightRaisesTheSlotShareAndStopsWrites(t *testing.T) {
	night := SimulateDay(DayOptions{GroupCount: 10, HalvesAtNight: true, Seed: 1})
	outage := SimulateDay(DayOptions{GroupCount: 10, HalvesAtNight: true, OutageHours: 8, Seed: 1})
	assert.Greater(t, outage.ColluderSlotCount, 3*night.ColluderSlotCount/2)
	assert.Equal(t, 10, outage.RefusingWrites)
}
