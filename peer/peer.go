// Package peer runs a Pollen peer inside a program. A peer is a client that also stores records
// and votes for the network, at about one group slot on average.
package peer

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/base/fileio"
	"pollen.example/pollen/internal/format/keyfile"
	"pollen.example/pollen/internal/format/netfile"
	"pollen.example/pollen/internal/host/daemon"
	"pollen.example/pollen/internal/host/httpapi"
)

// ownerKeyFileName is the default key of the HTTP API, in the data directory.
const ownerKeyFileName = "owner.key"

// ErrLocked means that another daemon uses the data directory.
var ErrLocked = daemon.ErrLocked

// Options configure a Peer. Only DataDirectory is required.
type Options struct {
	// DataDirectory holds the peer's identity and records. It belongs to one network, and one
	// peer at a time can open it.
	DataDirectory string
	// ListenAddress is the local UDP and TCP address. The default is a free port, kept across restarts.
	ListenAddress string
	// PublicAddress, if set, declares the peer reachable there and disables NAT detection and the
	// limit of 500 NAT mappings.
	PublicAddress netip.AddrPort
	// MapPort asks the home router, with PCP, NAT-PMP or UPnP, to forward the port. It has no effect
	// unless the supervisor has a public address.
	MapPort bool
	// UploadLimit is in bytes per second. The default is 125,000, or 1 Mbit/s.
	UploadLimit int
	// ClientOnly starts the peer as after [Peer.SetClientOnly].
	ClientOnly bool
	// APIAddress, if set, serves the HTTP API on that loopback address. With port 0, a free port
	// is chosen and kept across restarts.
	APIAddress string
	// MetricsAddress, if set, serves only /metrics and /health/ on that address, to anyone and without a token.
	MetricsAddress string
	// APIKey signs the HTTP API's records of the owner "self". The default is the file owner.key
	// in DataDirectory, which is created if necessary.
	APIKey *pollen.Key
	// Logger receives diagnostics. The default discards them.
	Logger *slog.Logger
}

// Peer is a running peer. Its embedded client reads and writes records.
type Peer struct {
	*pollen.Client

	// api is nil without Options.APIAddress, and monitoring without Options.MetricsAddress.
	api, monitoring *httpapi.Server
}

// Start starts a peer. It does not wait for the network: the peer registers in the background,
// and its client works without that.
func Start(network *pollen.Network, options Options) (_ *Peer, err error) {
	options.DataDirectory, err = fileio.ResolvePath(options.DataDirectory)
	if err != nil {
		return nil, fmt.Errorf("start peer: %w", err)
	}
	d, err := daemon.Start(daemon.Options{
		Network: (*netfile.Resolved)(network).Network(), Resolver: (*netfile.Resolved)(network),
		DataDirectory: options.DataDirectory, ListenAddress: options.ListenAddress, ClientRole: options.ClientOnly,
		PublicAddress: options.PublicAddress, MapPort: options.MapPort, UploadLimit: options.UploadLimit, Logger: options.Logger,
	})
	if err != nil {
		return nil, fmt.Errorf("start peer: %w", err)
	}
	p := &Peer{Client: (*pollen.Client)(d)}
	if err := p.startServers(network, options); err != nil {
		return nil, errors.Join(fmt.Errorf("start peer: %w", err), p.Close())
	}
	return p, nil
}

func (p *Peer) startServers(network *pollen.Network, options Options) (err error) {
	if options.APIAddress == "" && options.MetricsAddress == "" {
		return nil
	}
	key := options.APIKey
	if key == nil && options.APIAddress != "" {
		path := filepath.Join(options.DataDirectory, ownerKeyFileName)
		if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) && options.Logger != nil {
			options.Logger.Info(`creating a new owner key; "self" has no records yet`, "path", path)
		}
		saved, err := keyfile.LoadOrCreate(path)
		if err != nil {
			return err
		}
		key = (*pollen.Key)(saved)
	}
	// Without the API, no route that signs is served.
	routes := httpapi.NewPeerRoutes(p, p.Client, network.ID(), cmp.Or(key, pollen.GenerateKey()))
	if options.APIAddress != "" {
		p.api, err = httpapi.Start(options.APIAddress, options.DataDirectory, routes, options.Logger)
	}
	if options.MetricsAddress != "" && err == nil {
		p.monitoring, err = httpapi.StartMonitoring(options.MetricsAddress, routes, options.Logger)
	}
	return err
}

// SetClientOnly stops or resumes the peer's work for the network, for example on a metered link. A
// client-only peer takes no slots, and serves those that it has until it is replaced. Calls and watches go on.
func (p *Peer) SetClientOnly(isClientOnly bool) error {
	return (*daemon.Daemon)(p.Client).SetClientRole(isClientOnly)
}

// API returns the base URL and the bearer token of the HTTP API, or empty strings if it is off.
func (p *Peer) API() (url, token string) {
	if p.api == nil {
		return "", ""
	}
	return p.api.URL, p.api.Token
}

// Done returns a channel that is closed when the peer has stopped: after Close, or by itself
// after a socket failure or disk corruption. Close then returns the cause.
func (p *Peer) Done() <-chan struct{} { return (*daemon.Daemon)(p.Client).Done() }

// Close tells the peer's groups that it leaves, and stops it. It is idempotent.
func (p *Peer) Close() error {
	return errors.Join(p.api.Close(), p.monitoring.Close(), p.Client.Close())
}
