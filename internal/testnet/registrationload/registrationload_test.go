package registrationload

import (
	"errors"
	"net"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/overlay"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// runLoad gives supervisors, built with buildFlags, the request rates of 100 times options.PeerCount peers.
func runLoad(t *testing.T, options Options, buildFlags ...string) Report {
	if runtime.GOOS != "linux" {
		t.Skip("the peers need all of 127.0.0.0/8")
	}
	executable := filepath.Join(t.TempDir(), "pollen")
	arguments := slices.Concat([]string{"build", "-buildvcs=false", "-o", executable}, buildFlags, []string{"pollen.example/pollen/cmd/pollen"})
	output, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	options.Executable, options.Directory, options.OnProgress = executable, t.TempDir(), func(Phase) {}
	options.ShardCount, options.Speedup, options.Seed = 2, 100, 1
	report, err := Run(t.Context(), options)
	// The timeouts of challenges do not shrink with the intervals.
	if !errors.Is(err, ErrLateList) {
		require.NoError(t, err)
	}
	require.Len(t, report.Phases, 2)
	return report
}

func TestEveryGroupGetsAListAfterARestoreAndARestart(t *testing.T) {
	slowtest.Skip(t)
	report := runLoad(t, Options{PeerCount: 600, SupervisorCount: 1})
	for _, phase := range report.Phases {
		require.Equal(t, 8, phase.ListedCount)
		require.GreaterOrEqual(t, phase.Supervisors[0].CountersignatureCount, uint64(8))
		require.Positive(t, phase.Supervisors[0].MaxResidentBytes)
		require.Zero(t, phase.OutageCount)
	}
	require.Positive(t, report.Phases[1].MaxListGapSeconds)
}

func TestEveryGroupGetsAListAfterTheLossOfOneOfSixSupervisors(t *testing.T) {
	slowtest.Skip(t)
	const peerCount = 600
	phase := runLoad(t, Options{PeerCount: peerCount, SupervisorCount: 6}).Phases[1]
	require.Equal(t, 8, phase.ListedCount)
	require.Zero(t, phase.OutageCount)
	require.Zero(t, phase.Supervisors[0])
	for _, load := range phase.Supervisors[1:] {
		require.InEpsilon(t, peerCount/3, load.Admission.EntryCount, 0.5)
		require.Positive(t, load.PeakDownloadRate)
	}
}

func TestOneProcessAmongEmulatedSupervisorsLearnsAllGroupsAndRegistersItsShare(t *testing.T) {
	slowtest.Skip(t)
	const peerCount, groupCount = 3600, 64
	for _, phase := range runLoad(t, Options{PeerCount: peerCount, SupervisorCount: 6, EmulatesOthers: true}).Phases {
		require.Equal(t, groupCount, phase.ListedCount)
		require.Len(t, phase.Supervisors, 1)
		load := phase.Supervisors[0]
		require.InEpsilon(t, peerCount/3, load.Admission.EntryCount, 0.5)
		require.Greater(t, load.CountersignatureCount, uint64(groupCount))
	}
}

func TestDefaultLinuxReceiveBufferSufficesForTheRatesOf300000Peers(t *testing.T) {
	slowtest.Skip(t)
	const maxDropRate = 1000.0
	overlayPath := overlay.Write(t, "../../host/daemon/listen.go", "SetReadBuffer(receiveBufferSize)", "SetReadBuffer(212992)")
	for _, phase := range runLoad(t, Options{PeerCount: 3000, SupervisorCount: 1}, "-overlay", overlayPath).Phases {
		load := phase.Supervisors[0]
		t.Logf("%s: %d drops in %.0f s, at up to %.0f datagrams a second", phase.Name, load.DropCount, phase.Seconds, load.PeakDatagramRate)
		require.LessOrEqual(t, float64(load.DropCount)/phase.Seconds, maxDropRate)
	}
}

func TestEmulatedGroupsCertifyEpochsUnderChurn(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the peers need all of 127.0.0.0/8")
	}
	supervisorSocket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer supervisorSocket.Close()
	options, key := Options{PeerCount: 128, ShardCount: 1, Speedup: 100}, identity.NewKey(identity.Seed{1})
	g := &generator{options: options, network: &ring.Network{ID: [32]byte{1}}, groupCount: 2}
	configureNetwork(g.network, options.Speedup)
	g.network.Supervisor = ring.Contact{ID: key.ID(), Address: supervisorSocket.LocalAddr().(*net.UDPAddr).AddrPort()}
	s, err := newShard(g.network, 1, 0, 1)
	require.NoError(t, err)
	defer s.socket.Close()
	g.populateShard(s, 0, key)
	s.clock.RunFor(10 * time.Second)
	require.Len(t, s.online, options.PeerCount)
	require.Len(t, s.groups, g.groupCount)
	for _, emulated := range s.groups {
		require.NotEmpty(t, emulated.proof.Steps)
		require.NoError(t, emulated.proof.Verify(g.network))
	}
}
