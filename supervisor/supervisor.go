// Package supervisor creates Pollen networks and runs their supervisor inside a program. The
// supervisor admits peers and samples the candidates for each group. It holds no records, and
// a client with cached routes or a running bootstrap peer does not depend on it.
package supervisor

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/fileio"
	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/netfile"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/daemon"
	"pollen.example/pollen/internal/host/httpapi"
)

// The errors of this package. Test for them with [errors.Is].
var (
	// ErrInvalidGenesis means that a field of Genesis is invalid.
	ErrInvalidGenesis = errors.New("invalid network parameters")
	// ErrLocked means that another daemon uses the data directory.
	ErrLocked = daemon.ErrLocked
	// ErrUnknownRange means that no group or gap has exactly the given prefix.
	ErrUnknownRange = coordinator.ErrUnknownRange
	// ErrNotStalled means that too few members of the group request a recovery.
	ErrNotStalled = coordinator.ErrNotStalled
	// ErrArbiterUnavailable means that the next range, which orders the recoveries of this one, must be repaired first.
	ErrArbiterUnavailable = coordinator.ErrArbiterUnavailable
	// ErrNoOrderer means that the party which may order the recovery has lost its state, so the range needs a reset.
	ErrNoOrderer = coordinator.ErrNoOrderer
	// ErrOtherSupervisor means that another supervisor orders the recoveries of the range.
	ErrOtherSupervisor = coordinator.ErrOtherSupervisor
	// ErrPromiseCount means that a number of promises is outside the limits for the group.
	ErrPromiseCount = coordinator.ErrPromiseCount
)

// Options configure a Supervisor. Only DataDirectory is required.
type Options struct {
	// DataDirectory is the directory that CreateNetwork wrote, a backup of it, or a directory
	// with only its supervisor.key. A copy from before the ring existed creates none.
	DataDirectory string
	// ListenAddress is the local UDP address. The default is the port in the network file.
	ListenAddress string
	// UploadLimit is in bytes per second. Zero selects the default.
	UploadLimit int
	// APIAddress, if set, serves the status page, metrics and operator actions on that loopback
	// address. With port 0, a free port is chosen and kept across restarts.
	APIAddress string
	// MetricsAddress, if set, serves only /metrics and /health/ on that address, to anyone and without a token.
	MetricsAddress string
	// Logger receives diagnostics. The default discards them.
	Logger *slog.Logger
}

// Supervisor is a running supervisor. It is safe for concurrent use.
type Supervisor struct {
	network *pollen.Network
	daemon  *daemon.Supervisor
	// api is nil without Options.APIAddress, and monitoring without Options.MetricsAddress.
	api, monitoring    *httpapi.Server
	defaultRootKeyFile string
}

// Start starts the supervisor of network.
func Start(network *pollen.Network, options Options) (_ *Supervisor, err error) {
	options.DataDirectory, err = fileio.ResolvePath(options.DataDirectory)
	if err != nil {
		return nil, fmt.Errorf("start supervisor: %w", err)
	}
	resolved := (*netfile.Resolved)(network)
	d, err := daemon.StartSupervisor(daemon.SupervisorOptions{
		Network: resolved.Network(), Resolver: resolved, DataDirectory: options.DataDirectory,
		ListenAddress: options.ListenAddress, UploadLimit: options.UploadLimit, Logger: options.Logger,
	})
	if err != nil {
		return nil, fmt.Errorf("start supervisor: %w", err)
	}
	s := &Supervisor{network: network, daemon: d, defaultRootKeyFile: filepath.Join(options.DataDirectory, RootKeyFileName)}
	routes := s.buildRoutes()
	if options.APIAddress != "" {
		s.api, err = httpapi.Start(options.APIAddress, options.DataDirectory, routes, options.Logger)
	}
	if options.MetricsAddress != "" && err == nil {
		s.monitoring, err = httpapi.StartMonitoring(options.MetricsAddress, routes, options.Logger)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start supervisor: %w", err), s.Close())
	}
	return s, nil
}

// API returns the base URL and the bearer token of the HTTP API, or empty strings if it is off.
// The status page is at URL/#token=TOKEN.
func (s *Supervisor) API() (url, token string) {
	if s.api == nil {
		return "", ""
	}
	return s.api.URL, s.api.Token
}

// Done returns a channel that is closed when the supervisor has stopped: after Close, or by
// itself after a socket failure or disk corruption. Close then returns the cause.
func (s *Supervisor) Done() <-chan struct{} { return s.daemon.Done() }

// Close stops the supervisor. It is idempotent.
func (s *Supervisor) Close() error {
	return errors.Join(s.api.Close(), s.monitoring.Close(), s.daemon.Close())
}

// Configuration names the members of one range at one time.
type Configuration struct {
	// Prefix is the range, such as "01*", or "*" for the whole ring.
	Prefix string `json:"prefix"`
	// Reset is the number of the latest reset in the history of the group, or 0.
	Reset uint32 `json:"reset"`
	// Generation increases with each recovery, and Epoch with each reconfiguration.
	Generation uint32 `json:"generation"`
	Epoch      uint64 `json:"epoch"`
}

func describeRef(ref ring.Ref) Configuration {
	return Configuration{ref.Prefix.String(), ref.ResetNumber(), uint32(ref.Generation), ref.Epoch}
}

// RecoverRange orders the recovery that a majority of the stalled group at prefix requests, and
// returns the ordered successor. The supervisor does so by itself unless it suspects a partition.
func (s *Supervisor) RecoverRange(ctx context.Context, prefix string) (Configuration, error) {
	return s.RecoverRangeFrom(ctx, prefix, 0)
}

// RecoverRangeFrom is RecoverRange from promiseCount members in place of a majority. In a group of 64,
// promiseCount is at least 22, and no saved write is lost if at most promiseCount - 22 members lie.
func (s *Supervisor) RecoverRangeFrom(ctx context.Context, prefix string, promiseCount int) (Configuration, error) {
	parsed, err := keyspace.ParsePrefix(prefix)
	if err != nil {
		return Configuration{}, fmt.Errorf("%w: %w", ErrUnknownRange, err)
	}
	ref, err := daemon.AwaitSupervisor(ctx, s.daemon, func(state *coordinator.Supervisor, finish func(ring.Ref, error)) env.Cancel {
		state.Recover(parsed, promiseCount, finish)
		return nil
	})
	if err != nil {
		return Configuration{}, err
	}
	return describeRef(ref), nil
}
