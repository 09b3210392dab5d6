package pollen

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/daemon"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/keyfile"
	"pollen.example/pollen/internal/lookup"
	"pollen.example/pollen/internal/ring"
)

func TestSavedReturnsNoEarlierThanSavedAt(t *testing.T) {
	supervisor := ring.Contact{ID: keyfile.Generate().ID(), Address: netip.MustParseAddrPort("127.0.0.1:9")}
	network := &ring.Network{Supervisor: supervisor, GroupSize: ring.MaxGroupSize, Timing: ring.DefaultTiming()}
	d, err := daemon.Start(daemon.Options{Network: network, ClientOnly: true, ListenAddress: "127.0.0.1:0"})
	require.NoError(t, err)
	defer d.Close()
	write := (*Client)(d).startWrite(t.Context(), "put", "name", func(_ *lookup.Client, options lookup.WriteOptions, onDone func(error)) env.Cancel {
		// The timer of the commit wait fires at once, as after a turn of the event loop that took as long.
		options.OnStored(200 * time.Millisecond)
		onDone(nil)
		return nil
	})
	_, err = write.Saved()
	require.NoError(t, err)
	require.False(t, time.Now().Before(write.SavedAt()))
}
