// Package process runs a scenario with one operating system process for each peer, client and
// supervisor. The runner starts copies of its own executable, which call RunChild. A child runs
// the product's daemon with an emulated link around its socket and an adjustable clock,
// and takes commands from a pipe. It needs Linux.
package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/fileio"
	"pollen.example/pollen/internal/testnet/driver"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/shard"
)

const (
	// LogFileName is the file in Options.Directory that collects the logs of all children.
	LogFileName = "processes.log"
	// maxPendingEvents is the number of timers and replies that can wait for the driver.
	maxPendingEvents = 4096
)

// Options configure a Backend.
type Options struct {
	// Command is the executable and the arguments of a program that calls RunChild.
	Command []string
	// Directory receives the log and, until Run returns, the data directories of the children.
	Directory string
	LogLevel  slog.Level
}

// Backend implements driver.Backend.
type Backend struct {
	options  Options
	listener driver.Listener
	clock    networkClock
	// template holds the fields of a launch that are the same for all children.
	template launch
	// diskDirectory holds all data directories and disk images.
	diskDirectory string
	logFile       *os.File
	meter         *cpuMeter

	events chan func()
	// finished is closed when the driver takes no more events.
	finished chan struct{}

	// These fields belong to the thread of the driver.
	isFinished   bool
	machines     map[driver.ProcessID]*machine
	isPreloading bool
	isAttacking  bool
}

// New returns a Backend for one run.
func New(options Options) *Backend {
	return &Backend{
		options:  options,
		meter:    newCPUMeter(),
		events:   make(chan func(), maxPendingEvents),
		finished: make(chan struct{}),
		machines: map[driver.ProcessID]*machine{},
	}
}

// Name implements driver.Backend.
func (b *Backend) Name() string { return "processes" }

// Run implements driver.Backend.
func (b *Backend) Run(ctx context.Context, setup *driver.Setup, listener driver.Listener) (err error) {
	if err := checkPlatform(); err != nil {
		return err
	}
	mapExecutableInHugePages()
	// Holding the port keeps concurrent runs, which use the same addresses, apart.
	reservation, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		return fmt.Errorf("reserve a port: %w", err)
	}
	defer reservation.Close()
	if err := b.createFiles(setup.Shard); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.logFile.Close(), os.RemoveAll(b.diskDirectory)) }()
	defer b.killAll()

	b.listener, b.clock = listener, newNetworkClock(newClockOrigin(cmp.Or(setup.Shard.Start, time.Now())))
	basePort := reservation.LocalAddr().(*net.UDPAddr).AddrPort().Port()
	b.template = launch{Setup: setup, Origin: b.clock.origin, BasePort: basePort, LogLevel: b.options.LogLevel}
	b.After(-b.Now(), listener.OnStart)
	for !b.isFinished {
		select {
		case event := <-b.events:
			event()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (b *Backend) createFiles(machine shard.Shard) (err error) {
	if err := os.MkdirAll(b.options.Directory, fileio.DirectoryMode); err != nil {
		return err
	}
	const flags = os.O_WRONLY | os.O_CREATE | os.O_TRUNC | os.O_APPEND
	b.logFile, err = os.OpenFile(filepath.Join(b.options.Directory, LogFileName), flags, fileio.PublicMode)
	if err != nil {
		return err
	}
	if machine.IsPartial() { // The same command finds the disks again after a power loss.
		b.diskDirectory = filepath.Join(b.options.Directory, fmt.Sprintf("disks-%d", machine.Start.Unix()))
		err = os.MkdirAll(b.diskDirectory, fileio.DirectoryMode)
	} else {
		b.diskDirectory, err = os.MkdirTemp(b.options.Directory, "disks-")
	}
	if err != nil {
		return errors.Join(err, b.logFile.Close())
	}
	return nil
}

func (b *Backend) killAll() {
	close(b.finished)
	var pending sync.WaitGroup
	pending.Add(len(b.machines))
	for _, m := range b.machines {
		m.actions.post(func() {
			defer pending.Done()
			m.kill()
			_ = os.RemoveAll(m.dataDirectory) // Run removes the parent and reports any error.
		})
	}
	pending.Wait()
}

// deliver runs event on the thread of the driver, unless the run has ended.
func (b *Backend) deliver(event func()) {
	select {
	case b.events <- event:
	case <-b.finished:
	}
}

// Finish implements driver.Backend.
func (b *Backend) Finish() { b.isFinished = true }

// Now implements driver.Backend.
func (b *Backend) Now() time.Duration { return b.clock.now() }

// WallTime implements driver.Backend.
func (b *Backend) WallTime() time.Time { return b.clock.getWallTime() }

// After implements driver.Backend.
func (b *Backend) After(delay time.Duration, callback func()) env.Cancel {
	isCancelled := false
	timer := time.AfterFunc(delay, func() {
		b.deliver(func() {
			if !isCancelled {
				callback()
			}
		})
	})
	return func() {
		isCancelled = true
		timer.Stop()
	}
}

// post queues action for the machine of id, and reports its error as a failure of that process.
func (b *Backend) post(id driver.ProcessID, action func(*machine) error) {
	m := b.machines[id]
	if m == nil {
		m = newMachine(b, id)
		b.machines[id] = m
	}
	m.actions.post(func() {
		select {
		case <-b.finished:
		default:
			m.reportFailure(action(m))
		}
	})
}

func (b *Backend) postAction(id driver.ProcessID, action func(*machine)) {
	b.post(id, func(m *machine) error {
		action(m)
		return nil
	})
}

func (b *Backend) send(id driver.ProcessID, c command) {
	b.postAction(id, func(m *machine) { m.send(c) })
}

// Start implements driver.Backend.
func (b *Backend) Start(spec driver.ProcessSpec) {
	b.post(spec.ID, func(m *machine) error { return m.start(spec) })
	if b.isPreloading {
		b.send(spec.ID, command{Kind: commandSetPreloading, IsPreloading: true})
	}
	if b.isAttacking {
		b.send(spec.ID, command{Kind: commandStartAttack})
	}
}

// Kill implements driver.Backend.
func (b *Backend) Kill(id driver.ProcessID) { b.postAction(id, (*machine).kill) }

// Stop implements driver.Backend.
func (b *Backend) Stop(id driver.ProcessID) { b.postAction(id, (*machine).stop) }

// Pause implements driver.Backend.
func (b *Backend) Pause(id driver.ProcessID, clocks driver.StoppedClocks) {
	b.postAction(id, func(m *machine) { m.pause(clocks) })
}

// Resume implements driver.Backend.
func (b *Backend) Resume(id driver.ProcessID) { b.postAction(id, (*machine).resume) }

// SetConditions implements driver.Backend.
func (b *Backend) SetConditions(id driver.ProcessID, conditions link.Conditions) {
	b.send(id, command{Kind: commandSetConditions, Conditions: conditions})
}

// SetClockOffset implements driver.Backend.
func (b *Backend) SetClockOffset(id driver.ProcessID, offset time.Duration) {
	b.send(id, command{Kind: commandSetClockOffset, ClockOffset: offset})
}

// Send implements driver.Backend.
func (b *Backend) Send(id driver.ProcessID, request driver.Request) {
	b.send(id, command{Kind: commandRequest, Request: request, SentAt: b.Now()})
}

// SaveDisk implements driver.Backend.
func (b *Backend) SaveDisk(id driver.ProcessID, image int) {
	b.post(id, func(m *machine) error { return m.saveDisk(image) })
}

// RestoreDisk implements driver.Backend.
func (b *Backend) RestoreDisk(id driver.ProcessID, image int) {
	b.post(id, func(m *machine) error { return m.restoreDisk(image) })
}

// DamageDisk implements driver.Backend.
func (b *Backend) DamageDisk(id driver.ProcessID, fault driver.DiskFault) {
	b.post(id, func(m *machine) error { return m.damageDisk(fault) })
}

// SetPreloading implements driver.Backend.
func (b *Backend) SetPreloading(isPreloading bool) (isBypassed bool) {
	b.isPreloading = isPreloading
	b.broadcast(command{Kind: commandSetPreloading, IsPreloading: isPreloading})
	return true
}

// StartAttack implements driver.Backend.
func (b *Backend) StartAttack() {
	b.isAttacking = true
	b.broadcast(command{Kind: commandStartAttack})
}

func (b *Backend) broadcast(c command) {
	for id := range b.machines {
		b.send(id, c)
	}
}
