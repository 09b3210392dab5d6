package registrationload

import (
	"cmp"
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

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyfile"
	"pollen.example/pollen/internal/format/netfile"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/daemon"
	"pollen.example/pollen/internal/host/httpapi"
	"pollen.example/pollen/supervisor"
)

const (
	networkFileName     = "network.toml"
	supervisorCoreCount = 4
)

var statusClient = &http.Client{Transport: new(http.Transport), Timeout: 10 * time.Second}

// supervisorProcess runs "pollen supervisor".
type supervisorProcess struct {
	// command is nil unless it runs.
	command   *exec.Cmd
	directory string
	address   netip.AddrPort
	// cpuSeconds and dropCount are the totals of the process at the latest sample.
	cpuSeconds float64
	dropCount  int
}

// createSupervisors sets the supervisors of the network, and writes their keys and the network file. It returns the first key.
func (g *generator) createSupervisors() (firstKey *identity.Key, err error) {
	var contacts []ring.Contact
	for index := range g.options.SupervisorCount {
		if index > 0 && g.options.EmulatesOthers {
			contacts = append(contacts, g.shards[(index-1)%len(g.shards)].addRemoteSupervisor(index, keyfile.Generate()))
			continue
		}
		socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			return nil, err
		}
		defer socket.Close() // The next supervisor must not get its port.
		key := keyfile.Generate()
		s := &supervisorProcess{directory: filepath.Join(g.options.Directory, strconv.Itoa(index)), address: socket.LocalAddr().(*net.UDPAddr).AddrPort()}
		if err := errors.Join(os.Mkdir(s.directory, 0o700), keyfile.Save(filepath.Join(s.directory, daemon.SupervisorKeyFileName), key)); err != nil {
			return nil, err
		}
		firstKey, contacts, g.supervisors = cmp.Or(firstKey, key), append(contacts, ring.Contact{ID: key.ID(), Address: s.address}), append(g.supervisors, s)
	}
	g.network.Supervisor, g.network.ExtraSupervisors = contacts[0], contacts[1:]
	return firstKey, netfile.Save(filepath.Join(g.options.Directory, networkFileName), g.network)
}

func (s *supervisorProcess) start(ctx context.Context, executable string) error {
	networkPath := filepath.Join(filepath.Dir(s.directory), networkFileName)
	command := exec.CommandContext(ctx, executable, "supervisor", "--network", networkPath, "--data-dir", s.directory)
	// The garbage collector settings of the generator do not apply to the supervisor.
	command.Stderr, command.Env = os.Stderr, append(os.Environ(), fmt.Sprint("GOMAXPROCS=", supervisorCoreCount), "GOGC=", "GOMEMLIMIT=")
	if err := command.Start(); err != nil {
		return err
	}
	s.command, s.cpuSeconds, s.dropCount = command, 0, 0
	return nil
}

func (s *supervisorProcess) kill() {
	if s.command != nil {
		_ = s.command.Process.Kill() // It may have exited.
		_ = s.command.Wait()         // The error names the signal.
		s.command = nil
	}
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
