package faultinjection

import (
	"hash"
	"hash/crc32"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/invariant"
	"pollen.example/pollen/internal/testnet/virtual"
)

const (
	heartbeat     = 4 * time.Second
	sweepInterval = 250 * time.Millisecond
	// faultDuration is the length of the first phase of a run. The network must then converge
	// within convergenceTimeout, and pass the audit within auditTimeout.
	faultDuration      = 60 * time.Second
	convergenceTimeout = 10 * time.Minute
	auditTimeout       = 5 * time.Minute
)

// Result is the outcome of one seed.
type Result struct {
	invariant.Findings
	Seed uint64
	// Parameters describes what the seed selected.
	Parameters string
	// ReadCount and WriteCount count the operations that succeeded.
	ReadCount, WriteCount int
	// TacticCounts and FaultCounts count the actions of colluders and the injected faults, by name.
	TacticCounts, FaultCounts map[string]uint64
	// OutcomeCounts counts the results of reads and watches, by name.
	OutcomeCounts map[string]uint64
	// ConvergenceTime is the virtual time from the end of the faults until every range converged.
	ConvergenceTime time.Duration
	// TraceChecksum covers every datagram of the run.
	TraceChecksum uint32
}

// run is the state of one seed.
type run struct {
	parameters
	result  Result
	random  *rand.Rand
	network *virtual.Network
	// control is the host of the run's own timers and log records.
	control *virtual.Host
	// ring has every reset that was signed.
	ring    *ring.Network
	monitor *invariant.Monitor
	trace   hash.Hash32

	// Exactly one of supervisor and products is set.
	supervisor *supervisor
	products   []*productSupervisor
	machines   []*machine
	// erasedIDs are the identities that never return.
	erasedIDs map[identity.ID]bool
	// depleted holds the ranges in which a fault has taken the honest majority of a configuration.
	depleted                      []keyspace.Prefix
	oldDiskCount, wrongClockCount int
	orderedConfigs                []*ring.Config

	scheduler
	workload
	resets
	// pendingRepairs end the faults that are in effect.
	pendingRepairs []func()
}

// RunSeed runs one seed. It writes the debug log of all peers to logOutput unless that is nil.
func RunSeed(seed uint64, logOutput io.Writer) Result { return newRun(seed, logOutput).execute() }

func newRun(seed uint64, logOutput io.Writer) *run {
	network := virtual.New(seed)
	network.SetLogOutput(logOutput, slog.LevelDebug)
	r := &run{
		parameters: drawParameters(network.Random()), random: network.Random(), network: network,
		control: network.AddHost("campaign", virtual.MakeAddress(controlIndex)),
		monitor: invariant.NewMonitor(network.Now), trace: crc32.NewIEEE(),
		erasedIDs: map[identity.ID]bool{},
	}
	r.healedAt = map[*partition]time.Duration{}
	r.result = Result{Seed: seed, TacticCounts: map[string]uint64{}, FaultCounts: map[string]uint64{}, OutcomeCounts: map[string]uint64{}}
	r.hasProductSupervisor, r.hasExpiry = seed%5 == 0, seed%7 < 4
	r.keepsFullGroups = seed%20 < 10
	r.hasRestore, r.hasNAT, r.hasOverlaps = seed%8 == 3, seed%3 == 1, seed%2 == 0
	r.hasReplacement, r.hasDiscard = seed%20 == 5, seed%8 == 7
	r.hasLargeValues = seed%9 == 2 && r.groupSize > minGroupSize
	r.supervisorCount = 1
	if r.hasProductSupervisor {
		// Four supervisors divide the peers among them.
		r.supervisorCount = []int{1, 2, 1, 3, 4}[seed/40%5]
	}
	r.isGrowing = r.hasProductSupervisor && r.groupSize > minGroupSize && seed%10 == 0
	return r
}

func (r *run) execute() Result {
	r.result.Parameters = r.String()
	r.runPhases()
	r.result.Findings, r.result.TraceChecksum = r.monitor.Findings(), r.trace.Sum32()
	for _, m := range r.machines {
		r.collectTacticCounts(m)
	}
	return r.result
}

func (r *run) runPhases() {
	defer func() {
		if value := recover(); value != nil {
			r.monitor.ReportDefect("panic: %v\n%s", value, debug.Stack())
		}
	}()
	r.network.SetLink(r.transmit)
	r.monitor.SetGroupLimits(r.groupSize, r.colluderSlots, r.areOtherPeersCutOff)
	if r.keepsFullGroups {
		r.monitor.RequireFullGroups()
	}
	r.startNetwork()
	stopWorkload := r.startWorkload()
	stopFaults := env.Repeat(r.control, r.faultInterval, r.injectFault)
	r.runFor(faultDuration)
	stopFaults()
	stopWorkload()
	r.repairAll()
	r.checkService()
	switch {
	case !r.monitor.Findings().IsEmpty():
	case r.hasOverlaps:
		r.runOverlaps()
	case r.hasReplacement:
		r.replaceAllPeers()
	case r.hasDiscard:
		r.discardAbsentGroup()
	case r.hasRestore && r.restoreRing():
		r.result.OutcomeCounts["restored"]++
		r.checkService()
	}
}

// checkService requires that the ring converges and passes the audit.
func (r *run) checkService() {
	unconverged := r.waitForConvergence()
	r.reportUnavailability("no convergence", unconverged)
	// Running members would have confirmed a restored supervisor by then.
	var stopOperator env.Cancel
	stopOperator = r.control.After(r.ring.Timing.GetFenceWait(), func() {
		if slices.ContainsFunc(r.products, func(p *productSupervisor) bool { return p.wasRestored }) {
			stopOperator = env.Repeat(r.control, heartbeat, r.confirmRestoredSupervisors)
		}
	})
	r.reportUnavailability("audit incomplete", r.runAudit(unconverged))
	stopOperator()
	r.reportUnavailability("reset unfinished", r.waitForCommands())
}

// runFor runs the network and the monitor until duration passes or a violation occurs.
func (r *run) runFor(duration time.Duration) { r.waitUntil(duration, func() bool { return false }) }

// waitUntil runs the network and the monitor until isDone holds, timeout passes or a violation occurs.
func (r *run) waitUntil(timeout time.Duration, isDone func() bool) {
	for deadline := r.network.Now() + timeout; r.network.Now() < deadline && r.monitor.Findings().Violation == ""; {
		r.network.RunFor(sweepInterval)
		r.recordDownMachines()
		r.monitor.Sweep()
		if isDone() {
			return
		}
	}
}

// waitForConvergence waits until each part of the ring has once had a configuration in which all
// honest members were active. Colluders keep attacking and slots keep rotating meanwhile. It
// returns the parts that did not converge.
func (r *run) waitForConvergence() (pending []keyspace.Prefix) {
	r.reportUnavailability("reset unfinished", r.waitForCommands())
	startedAt := r.network.Now()
	for index := range uint64(1 << maxDepth) {
		pending = append(pending, keyspace.Prefix{}.Extend(index, maxDepth))
	}
	stopOperator := env.Repeat(r.control, heartbeat, func() { r.resetStalledRanges(pending, startedAt) })
	defer stopOperator()
	r.waitUntil(convergenceTimeout, func() bool {
		for _, config := range r.monitor.ListConverged() {
			// An order on its way is still an effect of the faults.
			if len(r.listOrderedSuccessors(config)) == 0 {
				pending = slices.DeleteFunc(pending, config.Prefix.Covers)
			}
		}
		return len(pending)+len(r.commands) == 0
	})
	r.result.ConvergenceTime = max(r.result.ConvergenceTime, r.network.Now()-startedAt)
	return pending
}

func (r *run) log(event string, attributes ...any) { r.control.Logger().Info(event, attributes...) }

func (r *run) logMemberships() {
	for _, m := range r.listRunning() {
		m.peer.Host.Logger().Info("load", "signal", m.peer.Node.Transport.GetLoadDelay(), "queue_delay", m.peer.Node.Transport.GetQueueDelay())
		for _, status := range m.peer.Node.Groups.Statuses() {
			m.peer.Host.Logger().Info("membership", "configuration", status.Config.Ref, "slot", status.Slot,
				"state", status.State, "active", status.Active, "stalled", status.Stalled, "suspects", slices.Collect(status.Suspects.All()))
		}
	}
}
