package registrationload

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"pollen.example/pollen/internal/daemon"
	"pollen.example/pollen/internal/httpapi"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyfile"
	"pollen.example/pollen/internal/netfile"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/supervisor"
)

const (
	networkFileName     = "network.toml"
	supervisorCoreCount = 4
)

var statusClient = &http.Client{Transport: new(http.Transport), Timeout: 10 * time.Second}

// supervisorProcess is a running "pollen supervisor".
type supervisorProcess struct {
	command   *exec.Cmd
	directory string
}

// createNetwork sets the supervisor of network, and writes its key and the network file to directory.
func createNetwork(directory string, network *ring.Network, key *identity.Key) error {
	socket, err := net.ListenPacket("udp4", "127.0.0.1:0")
	if err != nil {
		return err
	}
	network.Supervisor = ring.Contact{ID: key.ID(), Address: socket.LocalAddr().(*net.UDPAddr).AddrPort()}
	return errors.Join(socket.Close(), keyfile.Save(filepath.Join(directory, daemon.SupervisorKeyFileName), key),
		netfile.Save(filepath.Join(directory, networkFileName), network))
}

func startSupervisor(ctx context.Context, executable, directory string) (*supervisorProcess, error) {
	command := exec.CommandContext(ctx, executable, "supervisor", "--network", filepath.Join(directory, networkFileName), "--data-dir", directory)
	// The garbage collector settings of the generator do not apply to the supervisor.
	command.Stderr, command.Env = os.Stderr, append(os.Environ(), fmt.Sprint("GOMAXPROCS=", supervisorCoreCount), "GOGC=", "GOMEMLIMIT=")
	if err := command.Start(); err != nil {
		return nil, err
	}
	return &supervisorProcess{command, directory}, nil
}

func (s *supervisorProcess) kill() {
	_ = s.command.Process.Kill() // It may have exited.
	_ = s.command.Wait()         // The error names the signal.
}

func (s *supervisorProcess) getStatus(ctx context.Context) (status supervisor.Status, err error) {
	endpoint, err := httpapi.FindEndpoint(s.directory)
	if err != nil {
		return status, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, endpoint.URL+"/v1/status", nil)
	if err != nil {
		return status, err
	}
	request.Header.Set("Authorization", "Bearer "+endpoint.Token)
	response, err := statusClient.Do(request)
	if err != nil {
		return status, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&status)
	return status, err
}

func (s *supervisorProcess) measureUsage() (cpuSeconds float64, residentBytes uint64, err error) {
	child := &process.Process{Pid: int32(s.command.Process.Pid)}
	times, timesErr := child.Times()
	memory, memoryErr := child.MemoryInfo()
	if err := errors.Join(timesErr, memoryErr); err != nil {
		return 0, 0, err
	}
	return times.User + times.System, memory.RSS, nil
}

// countSocketDrops returns the number of datagrams that the kernel has dropped at the UDP socket bound to address.
func countSocketDrops(address netip.AddrPort) (int, error) {
	const tablePath = "/proc/net/udp"
	table, err := os.ReadFile(tablePath)
	if err != nil {
		return 0, err
	}
	localAddress := fmt.Sprintf("%08X:%04X", binary.NativeEndian.Uint32(address.Addr().AsSlice()), address.Port())
	for line := range strings.Lines(string(table)) {
		if fields := strings.Fields(line); len(fields) > 1 && fields[1] == localAddress {
			return strconv.Atoi(fields[len(fields)-1])
		}
	}
	return 0, fmt.Errorf("%s has no socket with address %s", tablePath, address)
}
