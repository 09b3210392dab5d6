package localnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/fileio"
	"pollen.example/pollen/internal/format/netfile"
	"pollen.example/pollen/internal/format/ring"
)

const (
	// MaxPeers limits Options.PeerCount.
	MaxPeers = 5000
	// startTimeout is the time that the ring has to serve writes after the last process started.
	startTimeout = 2 * time.Minute
)

// Options describe a local network.
type Options struct {
	Directory            string
	PeerCount, GroupSize int
	// SupervisorCount is 1 if it is zero.
	SupervisorCount int
	// Executable is the absolute path of pollen.
	Executable string
}

// FindExecutable returns the path of the pollen beside the running program, or else on PATH.
func FindExecutable() (string, error) {
	self, _ := os.Executable() // On failure the name below is relative, and LookPath rejects it.
	path, err := exec.LookPath(filepath.Join(filepath.Dir(self), "pollen"))
	if err != nil {
		path, err = exec.LookPath("pollen")
	}
	if err != nil {
		return "", fmt.Errorf("pollen is neither beside %s nor on PATH: build both with \"make build\"", self)
	}
	return filepath.Abs(path)
}

// Up starts a network and returns once every group has saved a write. If the directory holds a
// stopped network of the same size, Up restarts it with its records. After an error, none of the
// processes that Up started is running.
func Up(ctx context.Context, options Options) (processes []Process, err error) {
	if options.PeerCount < 1 || options.PeerCount > MaxPeers || options.GroupSize < 1 || options.GroupSize > ring.MaxGroupSize {
		return nil, fmt.Errorf("got %d peers and group size %d, expected 1 to %d and 1 to %d",
			options.PeerCount, options.GroupSize, MaxPeers, ring.MaxGroupSize)
	}
	options.SupervisorCount = cmp.Or(options.SupervisorCount, 1)
	if options.SupervisorCount < 1 || options.SupervisorCount > ring.MaxSupervisors {
		return nil, fmt.Errorf("got %d supervisors, expected 1 to %d", options.SupervisorCount, ring.MaxSupervisors)
	}
	options.Directory, err = filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	var ports []*reservedPort
	processes, err = loadStoppedNetwork(ctx, options)
	if errors.Is(err, fs.ErrNotExist) {
		ports, err = reservePorts((options.SupervisorCount + options.PeerCount) * portsPerProcess)
		if err != nil {
			return nil, err
		}
		defer releasePorts(ports)
		processes, err = createNetwork(options, ports)
	}
	if err != nil {
		return nil, err
	}
	if err := startNetwork(ctx, options.Directory, processes, ports); err != nil {
		_, stopErr := stopProcesses(context.WithoutCancel(ctx), processes)
		return nil, errors.Join(err, stopErr)
	}
	return processes, nil
}

// loadStoppedNetwork returns fs.ErrNotExist only if the directory is free for a new network.
func loadStoppedNetwork(ctx context.Context, options Options) ([]Process, error) {
	file, err := netfile.Read(filepath.Join(options.Directory, NetworkFileName))
	if err != nil {
		return nil, err
	}
	processes, err := ReadProcesses(options.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has a %s but no %s: use another directory", options.Directory, NetworkFileName, ProcessesFileName)
	}
	if err != nil {
		return nil, err
	}
	peerCount := len(slices.DeleteFunc(slices.Clone(processes), func(p Process) bool { return p.Role != RolePeer }))
	switch running, err := findRunning(ctx, processes); {
	case err != nil:
		return nil, err
	case len(running) > 0:
		return nil, fmt.Errorf("%d processes of %s are running: stop them with \"pollen-testnet down\"", len(running), options.Directory)
	case peerCount != options.PeerCount || len(processes)-peerCount != options.SupervisorCount || file.GroupSize != options.GroupSize:
		return nil, fmt.Errorf("%s holds a network of %d peers with group size %d and --supervisors %d: use those values or another directory",
			options.Directory, peerCount, file.GroupSize, len(processes)-peerCount)
	}
	return processes, nil
}

// startNetwork sets the PID of each process. ports is empty for a restart.
func startNetwork(ctx context.Context, directory string, processes []Process, ports []*reservedPort) error {
	// The first write lets Down find the processes if this program is killed.
	if err := writeProcesses(directory, processes); err != nil {
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	for index := range processes {
		if len(ports) > 0 {
			releasePorts(ports[index*portsPerProcess:][:portsPerProcess])
		}
		if err := errors.Join(context.Cause(ctx), startProcess(&processes[index], fail)); err != nil {
			return err
		}
	}
	if err := writeProcesses(directory, processes); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, startTimeout, fmt.Errorf("ring not ready after %s: see the logs in %s", startTimeout, directory))
	defer cancel()
	return waitUntilReady(ctx, directory, processes)
}

func startProcess(p *Process, onExit func(error)) error {
	logPath := p.getLogPath()
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, fileio.PrivateMode)
	if err != nil {
		return err
	}
	defer logFile.Close()
	cmd := exec.Command(p.Command[0], p.Command[1:]...) //nolint:gosec,noctx // The process must outlive its parent.
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = logFile, logFile, getDetachedAttributes()
	if err := cmd.Start(); err != nil {
		return err
	}
	p.PID = cmd.Process.Pid
	go func() {
		_ = cmd.Wait()
		onExit(fmt.Errorf("process %d ended (%v): see %s", cmd.Process.Pid, cmd.ProcessState, logPath))
	}()
	return nil
}
