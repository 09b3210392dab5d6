// Package driver drives a scenario: genesis, preload, load, churn, events and the audit. It is
// single-threaded, event-driven and seeded, and it does all I/O through a Backend, so real
// processes and the simulator share it.
package driver

import (
	"context"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/adversary"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/shard"
)

// PreloadUploadLimit replaces the upload limit during the preload. It is in bytes per second.
const PreloadUploadLimit = 4 << 20

// Backend runs the processes of a test network.
//
// The driver calls it from one thread, and no method waits for a process. The backend runs timers
// and Listener methods on that thread, one at a time, and never from inside one of its own methods
// other than Run. Calls for one ProcessID take effect in order, so Kill, RestoreDisk, Start and
// Send may follow each other at once. All arguments are plain data.
type Backend interface {
	// Name returns "processes" or "simulation".
	Name() string
	// Run calls Listener.OnStart, then runs timers and delivers replies until Finish is called or
	// ctx ends. It stops every process before it returns.
	Run(ctx context.Context, setup *Setup, listener Listener) error
	// Finish makes Run return.
	Finish()
	// Now returns the time since the start of Run, or since Shard.Start if that is set, on the clock of the links.
	Now() time.Duration
	// WallTime returns the calendar time of a process without a clock offset.
	WallTime() time.Time
	// After runs callback once, after delay.
	After(delay time.Duration, callback func()) env.Cancel

	// Start starts a process that is not running, on the disk that its ID had last.
	Start(spec ProcessSpec)
	// Kill ends a process, paused or not, at once. Unsynced writes may be lost.
	Kill(id ProcessID)
	// Stop ends a process after it has announced its exit.
	Stop(id ProcessID)
	// Pause suspends a process until Resume.
	Pause(id ProcessID, clocks StoppedClocks)
	Resume(id ProcessID)
	// SetConditions replaces the link faults of a running or paused process.
	SetConditions(id ProcessID, conditions link.Conditions)
	// SetClockOffset replaces the wall clock offset of a running or paused process.
	SetClockOffset(id ProcessID, offset time.Duration)
	// Send passes a request to agent.Agent.Handle in a running peer or client.
	Send(id ProcessID, request Request)

	// SaveDisk copies the disk of a process, running or not, as a crash would leave it.
	SaveDisk(id ProcessID, image int)
	// RestoreDisk replaces the disk of a stopped process with a saved image.
	RestoreDisk(id ProcessID, image int)
	// DamageDisk applies a fault to the disk of a stopped process.
	DamageDisk(id ProcessID, fault DiskFault)

	// SetPreloading brackets the preload. While it is set, the backend may bypass link emulation
	// and upload limits. It reports whether it does.
	SetPreloading(isPreloading bool) (isBypassed bool)
	// StartAttack activates the strategies of all current and future colluders.
	StartAttack()
}

// Listener receives the events of a Backend.
type Listener interface {
	OnStart()
	// OnReply delivers a reply. A backend delivers every reply that a process emitted, even if the
	// process was killed before the delivery.
	OnReply(id ProcessID, reply Reply)
	// OnFailure reports that a process ended or could not start, without Kill or Stop.
	OnFailure(id ProcessID, err error)
}

// Setup holds what all processes of a run share.
type Setup struct {
	// Scenario includes the effective seed and peer count.
	Scenario *scenario.Scenario
	Network  *ring.Network
	// TargetKeys are the keys whose groups the colluders attack.
	TargetKeys []keyspace.Key
	// Shard is this machine's part of the network.
	Shard shard.Shard
}

// DeriveSupervisorKey returns the key of the supervisor with index.
func (s *Setup) DeriveSupervisorKey(index int) *identity.Key {
	return identity.NewKey(deriveSeed("supervisor", s.Scenario.Seed, uint64(index)))
}

// NewTopology returns the topology of the run. Regions are indexed in the order of their names.
func (s *Setup) NewTopology() *link.Topology {
	network := s.Scenario.Network
	var shares []float64
	for _, name := range network.Regions.Names() {
		shares = append(shares, network.Regions[name])
	}
	return link.NewTopology(s.Scenario.Seed, shares, func(probability float64) time.Duration {
		return scaleDuration(time.Millisecond, network.RTTMilliseconds.Quantile(probability))
	})
}

// minFloodSenders weakens the floods of fewer colluders, so that small networks stay cheap to run.
const minFloodSenders = 25

// NewAttackPlan returns the plan of the colluders. Together they flood at the rate of one sender.
func (s *Setup) NewAttackPlan() adversary.Plan {
	attack := s.Scenario.Attack
	return adversary.Plan{
		Strategies: attack.Strategies, DelayMilliseconds: attack.DelayMilliseconds, TargetKeys: s.TargetKeys, Seed: s.Scenario.Seed,
		FloodShare: 1 / max(minFloodSenders, attack.Share*float64(s.Scenario.PeerCount()), float64(attack.TargetGroupColluders)),
	}
}

// ProcessID names a process and its disk across restarts. IDs are small consecutive numbers.
type ProcessID int

// SupervisorID is the ProcessID of the first supervisor. The others follow the initial peers.
const SupervisorID ProcessID = 0

// ProcessKind selects the program of a process.
type ProcessKind uint8

// The programs.
const (
	// KindPeer is a peer with a disk. It is a colluder if its link.Profile has that role.
	KindPeer ProcessKind = iota
	// KindClient is a client without a disk. Its ID is never started again.
	KindClient
	KindSupervisor
)

// ProcessSpec describes one start of a process. No two running processes share a link.Site.
type ProcessSpec struct {
	ID          ProcessID
	Kind        ProcessKind
	Profile     link.Profile
	Conditions  link.Conditions
	ClockOffset time.Duration
	// ClockRateError is the fraction by which both clocks of the process run fast.
	ClockRateError float64
	// UploadLimit is the node's limit in bytes per second. Zero selects the product's default.
	UploadLimit int
	// HasCPUPriority asks for more than an equal share of a saturated machine. No measured process has it.
	HasCPUPriority bool
	// SupervisorIndex is the position of a supervisor in the network file.
	SupervisorIndex int
	// AllowGenesis is set for the first start of the first supervisor.
	AllowGenesis bool
	// Routes is a Reply.Routes for a client to start with; agent.DecodeRoutes decodes it.
	Routes []byte
}

// StoppedClocks selects the clocks that do not count the time of a pause.
type StoppedClocks uint8

// The kinds of pause, which correspond to SIGSTOP, a suspended laptop and a paused virtual machine.
const (
	NoClockStops StoppedClocks = iota
	MonotonicClockStops
	AllClocksStop
)

// DiskFault is the argument of Backend.DamageDisk.
type DiskFault uint8

// The disk faults.
const (
	// DiskErased leaves an empty disk, so a peer gets a new identity.
	DiskErased DiskFault = iota
	// DiskCorrupt overwrites some of the synced bytes.
	DiskCorrupt
	// DiskFull makes writes fail during the next run of the process.
	DiskFull
)

func scaleDuration(unit time.Duration, factor float64) time.Duration {
	return time.Duration(float64(unit) * factor)
}
