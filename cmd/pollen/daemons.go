package main

import (
	"context"
	"io"
	"io/fs"
	"log/slog"
	"net/netip"
	"os"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/format/capabilities"
	"pollen.example/pollen/internal/host/daemon"
	"pollen.example/pollen/peer"
	"pollen.example/pollen/supervisor"
)

const (
	peerRole       = "peer"
	supervisorRole = "supervisor"
)

// directoryFlags select the data directory of a daemon.
type directoryFlags struct {
	networkFlag

	DataDir string `help:"The daemon's data directory (default: one for this network in the user's data directory)." placeholder:"DIR" type:"path"`
}

// locate returns the network and the data directory of role.
func (f directoryFlags) locate(role string) (*pollen.Network, string, error) {
	network, err := f.loadNetwork()
	if err != nil {
		return nil, "", err
	}
	directory, err := locateDataDirectory(f.DataDir, role, network.ID())
	return network, directory, err
}

type metricsFlag struct {
	MetricsListen string `help:"Address at which other machines can read /metrics and /health/, without a token (default: none)." placeholder:"HOST:PORT"`
}

type daemonFlags struct {
	directoryFlags
	metricsFlag

	Listen      string     `help:"UDP and TCP address to bind (default: a free port for a peer; the network file's port for the supervisor)." placeholder:"HOST:PORT"`
	APIListen   string     `help:"Loopback address of the HTTP API; empty for none. Port 0 picks one and keeps it (default: ${api_address})." default:"${api_address}" placeholder:"HOST:PORT"`
	UploadLimit uint32     `help:"Upload limit in bytes per second (default: 125000 for a peer)." placeholder:"BYTES"`
	LogLevel    slog.Level `help:"One of debug, info, warn and error." default:"info"`
	LogFormat   string     `help:"One of text and json." default:"text" enum:"text,json"`
}

// runningDaemon is a peer or a supervisor.
type runningDaemon interface {
	API() (url, token string)
	Done() <-chan struct{}
	Close() error
}

// serveUntilStopped waits for a signal or a failure, and closes running.
func serveUntilStopped(ctx context.Context, running runningDaemon, directory string, logger *slog.Logger) error {
	url, _ := running.API()
	logger.Info("started", "version", capabilities.GetVersion(), "data_dir", directory, "api_url", url)
	select {
	case <-ctx.Done():
	case <-running.Done():
	}
	logger.Info("stopping")
	return running.Close()
}

type peerCommand struct {
	daemonFlags

	Role           string         `help:"peer, or client to take no slots and hand over the current ones, as on a metered link." enum:"peer,client" default:"peer"`
	PublicAddress  netip.AddrPort `help:"Address at which others reach this peer. It disables NAT detection and the limit on NAT mappings." placeholder:"IP:PORT"`
	MapPort        bool           `help:"Ask the home router to forward the port, with PCP, NAT-PMP or UPnP."`
	ExitWithParent bool           `help:"Stop when standard input ends, as a pipe does when the program that has started the peer exits." env:"-"`
	Key            string         `help:"Key that signs the API's \"self\" records (default: owner.key in the data directory)." placeholder:"FILE" type:"path"`
}

func (c *peerCommand) Run(ctx context.Context) error {
	daemon.ConfigurePeerRuntime()
	logger, flushLog := c.openLog()
	defer flushLog()
	network, directory, err := c.locate(peerRole)
	if err != nil {
		return err
	}
	options := peer.Options{
		DataDirectory: directory, ListenAddress: c.Listen, PublicAddress: c.PublicAddress, MapPort: c.MapPort,
		UploadLimit: int(c.UploadLimit), APIAddress: c.APIListen, MetricsAddress: c.MetricsListen,
		Logger: logger, ClientOnly: c.Role != peerRole,
	}
	if c.Key != "" {
		options.APIKey, err = loadKey(c.Key)
		if err != nil {
			return err
		}
	}
	p, err := peer.Start(network, options)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if c.ExitWithParent {
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin) // An error ends the input too.
			cancel()
		}()
	}
	return serveUntilStopped(ctx, p, directory, options.Logger)
}

type supervisorCommand struct {
	daemonFlags
}

func (c *supervisorCommand) Run(ctx context.Context) error {
	daemon.ConfigureSupervisorRuntime()
	logger, flushLog := c.openLog()
	defer flushLog()
	network, directory, err := c.locate(supervisorRole)
	if err != nil {
		return err
	}
	s, err := supervisor.Start(network, supervisor.Options{
		DataDirectory: directory, ListenAddress: c.Listen, UploadLimit: int(c.UploadLimit), APIAddress: c.APIListen, MetricsAddress: c.MetricsListen,
		Logger: logger,
	})
	if err != nil {
		return addHint(err, fs.ErrNotExist, `--data-dir must be the directory that "pollen network init" created, or a backup of it`)
	}
	return serveUntilStopped(ctx, s, directory, logger)
}
