package daemon

import (
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/keyfile"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestSmallReceiveBufferLimitIsLogged(t *testing.T) {
	var output strings.Builder
	logger, path := slog.New(slog.NewTextHandler(&output, nil)), filepath.Join(t.TempDir(), "rmem_max")
	checkReceiveBufferLimit(logger, path)
	require.NoError(t, os.WriteFile(path, []byte("4194304\n"), 0o600))
	checkReceiveBufferLimit(logger, path)
	require.Empty(t, output.String())
	require.NoError(t, os.WriteFile(path, []byte("212992\n"), 0o600))
	checkReceiveBufferLimit(logger, path)
	require.Contains(t, output.String(), "rmem_max=212992")
}

func TestBlockedSupervisorKeepsMoreDatagramsThanItsReceiveBufferHolds(t *testing.T) {
	slowtest.Skip(t)
	const datagramSize, burstLength = 1200, 20
	const datagramCount = 4 * receiveBufferSize / datagramSize
	directory, key := t.TempDir(), keyfile.Generate()
	network := &ring.Network{
		ID: [32]byte{1}, Supervisor: ring.Contact{ID: key.ID(), Address: netip.MustParseAddrPort("127.0.0.1:1")},
		GroupSize: ring.MaxGroupSize, GenesisPeers: ring.MaxGroupSize, Timing: ring.DefaultTiming(),
	}
	require.NoError(t, InitNetwork(directory, network.ID, key))
	s, err := StartSupervisor(SupervisorOptions{Network: network, DataDirectory: directory, ListenAddress: "127.0.0.1:0"})
	require.NoError(t, err)
	defer s.Close()
	sender, err := net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(s.address))
	require.NoError(t, err)
	defer sender.Close()
	s.Do(func(*coordinator.Supervisor) {
		for index := range datagramCount {
			_, err := sender.Write(make([]byte, datagramSize))
			assert.NoError(t, err)
			if index%burstLength == 0 {
				time.Sleep(time.Millisecond)
			}
		}
	})
	require.Eventually(t, func() (hasReceived bool) {
		s.Do(func(state *coordinator.Supervisor) {
			hasReceived = state.Transport.Stats().Received.Datagrams >= datagramCount*9/10
		})
		return hasReceived
	}, 10*time.Second, 10*time.Millisecond)
}
