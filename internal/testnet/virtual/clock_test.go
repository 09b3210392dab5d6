package virtual_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pollen.example/pollen/internal/testnet/virtual"
)

func TestClockFaultsAffectBothClocksAndTimers(t *testing.T) {
	network := virtual.New(1)
	host := network.AddHost("host", virtual.MakeAddress(0))
	host.SetClockRateError(0.25)
	start, wallStart, hasFired := host.Now(), host.WallTime(), false
	host.After(10*time.Second, func() { hasFired = true })
	host.SuspendAllClocks()
	network.RunFor(time.Minute)
	host.Resume()
	network.RunUntil(time.Hour, func() bool { return hasFired })
	assert.InDeltaSlice(t, []float64{68, 10, 10},
		[]float64{network.Now().Seconds(), (host.Now() - start).Seconds(), host.WallTime().Sub(wallStart).Seconds()}, 0.001)
}
