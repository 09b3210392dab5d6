package process

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/fileio"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyfile"
	"pollen.example/pollen/internal/host/daemon"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/adversary"
	"pollen.example/pollen/internal/testnet/agent"
	"pollen.example/pollen/internal/testnet/driver"
	"pollen.example/pollen/internal/testnet/link"
)

// contextDelay lets the timeout of a read precede that of its context. The report then has the
// progress of each failed read, and "context deadline exceeded" counts those with a late event loop.
const contextDelay = 50 * time.Millisecond

// maxLoopStallSeconds is the time after which a late event loop counts as stuck.
const maxLoopStallSeconds = 60

// preloadGCPercent spares a small heap most collections while it receives a whole range. It leaves a peer
// a few MB larger, so only runs on several machines use it; see journal/machines.md.
const preloadGCPercent = 400

// child is the state of one child process.
type child struct {
	launch
	clock   *machineClock
	socket  *emulatedSocket
	streams daemon.StreamOptions
	logger  *slog.Logger
	// defaultGCPercent is the setting from before the preload.
	defaultGCPercent int

	reportMutex sync.Mutex
	reports     *gob.Encoder

	// host is the running daemon or supervisor.
	host interface {
		Close() error
		Done() <-chan struct{}
	}
	// daemon and agent are nil in the supervisor, and colluder is nil in an honest process.
	daemon   *daemon.Daemon
	agent    *agent.Agent
	colluder *adversary.Colluder
}

// RunChild runs one process of a test network, under the control of the Backend that is connected
// to input and output. The program must exit when it returns.
func RunChild(input io.Reader, output io.Writer) error {
	c := &child{reports: gob.NewEncoder(output)}
	err := c.run(gob.NewDecoder(input))
	if err != nil {
		c.report(report{Failure: err.Error()})
	}
	return err
}

func (c *child) run(commands *gob.Decoder) error {
	if err := commands.Decode(&c.launch); err != nil {
		return fmt.Errorf("read launch parameters: %w", err)
	}
	switch c.Spec.Kind {
	case driver.KindPeer:
		daemon.ConfigurePeerRuntime()
	case driver.KindSupervisor:
		daemon.ConfigureSupervisorRuntime()
	case driver.KindClient: // An application has the defaults of the runtime.
	}
	c.defaultGCPercent = readGCPercent()
	if err := c.start(); err != nil {
		return err
	}
	results := make(chan error, 1)
	go func() { results <- c.serveCommands(commands) }()
	select {
	case err := <-results:
		return errors.Join(err, c.host.Close())
	case <-c.host.Done():
		return errors.Join(errors.New("daemon stopped"), c.host.Close())
	}
}

// readGCPercent returns -1 if the collector is off.
func readGCPercent() int {
	samples := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64())
}

func (c *child) start() (err error) {
	network := newNetworkClock(c.Origin)
	c.clock = &machineClock{network: network, wallOffset: c.Spec.ClockOffset, rateError: c.Spec.ClockRateError}
	c.logger = newLogger(os.Stderr, c.LogLevel, network).With("process", c.Spec.ID)
	model := link.New(c.Setup.NewTopology(), c.Spec.Profile, uint64(network.now()))
	model.SetConditions(c.Spec.Conditions)
	c.socket, err = listenEmulated(c.Spec.Profile.Site, model, socketPlan{c.Setup.Shard, c.BasePort}, network)
	if err != nil {
		return err
	}
	c.streams.Dial = c.socket.dialStream
	if c.Spec.Kind != driver.KindClient && model.IsListening(model.Address()) {
		c.streams.Listener, err = c.socket.listenStreams()
		if err != nil {
			return err
		}
	}
	if c.IsDiskFull {
		if err := failFileWrites(); err != nil {
			return err
		}
	}
	if c.Spec.Kind == driver.KindSupervisor {
		return c.startSupervisor()
	}
	return c.startDaemon()
}

func (c *child) startSupervisor() (err error) {
	if err := c.prepareSupervisorDirectory(); err != nil {
		return err
	}
	c.host, err = daemon.StartSupervisor(daemon.SupervisorOptions{
		Network: c.Setup.Network, DataDirectory: c.DataDirectory, Socket: c.socket, Streams: c.streams, Clock: c.clock, Logger: c.logger,
	})
	return err
}

// prepareSupervisorDirectory creates the network, or restores the key to an erased disk, as an
// operator would.
func (c *child) prepareSupervisorDirectory() error {
	key := c.Setup.DeriveSupervisorKey(c.Spec.SupervisorIndex)
	if c.Spec.AllowGenesis {
		return daemon.InitNetwork(c.DataDirectory, c.Setup.Network.ID, key)
	}
	if err := os.MkdirAll(c.DataDirectory, fileio.DirectoryMode); err != nil {
		return err
	}
	if err := keyfile.Save(filepath.Join(c.DataDirectory, daemon.SupervisorKeyFileName), key); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

func (c *child) startDaemon() (err error) {
	options := daemon.Options{
		Network: c.Setup.Network, DataDirectory: c.DataDirectory, Routes: agent.DecodeRoutes(c.Spec.Routes),
		Socket: c.socket, Streams: c.streams, Clock: c.clock, UploadLimit: c.Spec.UploadLimit, Logger: c.logger,
		IsLocalAddress: c.Spec.Profile.NAT.IsLocalAddress, NeedsMapping: c.Spec.Profile.NAT.NeedsMapping,
	}
	if c.Spec.Kind == driver.KindClient {
		options.ClientOnly, options.DataDirectory = true, ""
	}
	filtered := &colluderSocket{emulatedSocket: c.socket}
	if c.Spec.Profile.Role == link.Colluder {
		c.colluder = adversary.New(c.Setup.Network)
		options.Socket, filtered.colluder = filtered, c.colluder
	}
	freezes := new(agent.FreezeMeter)
	options.WrapTransport = func(e env.Env, key *identity.Key, transport rpc.Transport) rpc.Transport {
		transport = freezes.Wrap(e, transport)
		if c.colluder != nil {
			return c.colluder.Wrap(e, key, transport)
		}
		return transport
	}
	c.daemon, err = daemon.Start(options)
	if err != nil {
		return err
	}
	c.host = c.daemon
	filtered.daemon.Store(c.daemon)
	c.daemon.Do(func(n *node.Node) {
		adversary.AcceptEmulatedWork(n)
		c.agent = agent.New(n, c.Setup, freezes)
		if c.colluder != nil {
			c.colluder.Attach(n)
		}
	})
	return nil
}

// serveCommands returns nil at commandLeave.
func (c *child) serveCommands(commands *gob.Decoder) error {
	for {
		var next command
		if err := commands.Decode(&next); err != nil {
			return fmt.Errorf("read command: %w", err)
		}
		switch next.Kind {
		case commandRequest:
			c.handleRequest(next.Request, next.SentAt)
		case commandSetConditions:
			c.socket.accessLink(func(l *link.Link) { l.SetConditions(next.Conditions) })
		case commandSetClockOffset:
			c.clock.setWallOffset(next.ClockOffset)
		case commandSetPreloading:
			c.setPreloading(next.IsPreloading)
		case commandStartAttack:
			c.startAttack()
		case commandPause:
			c.socket.setOfflineUntil(math.MaxInt64)
			c.clock.setStopped(next.StoppedClocks)
			c.report(report{IsPaused: true})
		case commandResume:
			c.clock.setStopped(driver.NoClockStops)
			c.socket.setOfflineUntil(c.clock.network.now())
		case commandLeave:
			return nil
		}
	}
}

func (c *child) handleRequest(request driver.Request, sentAt time.Duration) {
	var memoryBytes uint64
	var cpuTime time.Duration
	var gcPercent int
	if request.MeasureResources {
		memoryBytes, cpuTime = measureResources()
		gcPercent = readGCPercent()
	}
	if c.daemon == nil { // The supervisor answers only status requests.
		status := &driver.Status{MemoryBytes: memoryBytes, CPUTime: cpuTime, GCPercent: gcPercent}
		c.socket.accessLink(func(l *link.Link) { status.Link = l.Stats() })
		c.report(report{Reply: &driver.Reply{ID: request.ID, Status: status}})
		return
	}
	if request.Action == driver.ActionGet {
		go c.getKey(request, sentAt)
		return
	}
	c.daemon.Do(func(*node.Node) {
		if request.Timeout > 0 {
			request.Timeout = c.computeTimeout(request, sentAt)
		}
		c.agent.Handle(request, func(reply driver.Reply) {
			if status := reply.Status; status != nil {
				status.MemoryBytes, status.CPUTime, status.GCPercent = memoryBytes, cpuTime, gcPercent
				c.socket.accessLink(func(l *link.Link) { status.Link = l.Stats() })
				if c.colluder != nil {
					status.AttackActions = c.colluder.Counts()
				}
			}
			c.report(report{Reply: &reply})
		})
	})
}

// computeTimeout returns what is left of request.Timeout. The start of this process counts towards it.
func (c *child) computeTimeout(request driver.Request, sentAt time.Duration) time.Duration {
	return max(time.Millisecond, request.Timeout-(c.clock.network.now()-sentAt))
}

// getKey reads as pollen.Client does, with a deadline that does not depend on the event loop.
func (c *child) getKey(request driver.Request, sentAt time.Duration) {
	timeout := c.computeTimeout(request, sentAt)
	ctx, cancel := context.WithTimeout(context.Background(), timeout+contextDelay)
	defer cancel()
	recorder, start := agent.LookupRecorder{IsTraced: request.IsTraced}, time.Now()
	result, err := c.daemon.Get(ctx, request.Key, recorder.BuildOptions(timeout))
	if errors.Is(err, daemon.ErrClosed) {
		return
	}
	result.Err = cmp.Or(err, result.Err)
	recorder.IsTraced = recorder.IsTraced && err == nil // After an error, the event loop may still record events.
	reply := recorder.BuildReply(result, time.Since(start))
	reply.ID = request.ID
	c.report(report{Reply: &reply})
	if err != nil {
		c.requireLoopTurn()
	}
}

// requireLoopTurn panics, which fails the run, if the event loop takes no turn in maxLoopStallSeconds.
// It counts sleeps, so that a suspension of the process counts as one second.
func (c *child) requireLoopTurn() {
	var hasTurned atomic.Bool
	go c.daemon.Do(func(*node.Node) { hasTurned.Store(true) })
	for range maxLoopStallSeconds {
		time.Sleep(time.Second)
		if hasTurned.Load() {
			return
		}
	}
	panic(fmt.Sprintf("event loop took no turn in %d s after a lookup's deadline", maxLoopStallSeconds))
}

func (c *child) setPreloading(isPreloading bool) {
	c.socket.accessLink(func(l *link.Link) { l.SetBypass(isPreloading) })
	limit, gcPercent := c.Spec.UploadLimit, c.defaultGCPercent
	if isPreloading {
		limit = max(limit, driver.PreloadUploadLimit)
	}
	if isPreloading && c.Setup.Shard.IsPartial() {
		gcPercent = preloadGCPercent
	}
	debug.SetGCPercent(gcPercent)
	if c.daemon != nil {
		c.daemon.Do(func(n *node.Node) { n.Transport.SetUploadLimit(limit) })
	}
	if !isPreloading && c.Setup.Shard.IsPartial() {
		debug.FreeOSMemory()
	}
}

func (c *child) startAttack() {
	if c.colluder != nil {
		c.daemon.Do(func(*node.Node) { c.colluder.SetPlan(c.Setup.NewAttackPlan()) })
	}
}

// report returns once r is in the pipe, so that a later crash cannot lose it.
func (c *child) report(r report) {
	if r.Reply != nil {
		r.Reply.SentAt = c.clock.network.now()
	}
	c.reportMutex.Lock()
	defer c.reportMutex.Unlock()
	_ = c.reports.Encode(&r) // It fails only if the runner has exited, which also ends the input.
}
