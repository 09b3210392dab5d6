package resultmerge

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"
)

// Phase is a part of a run whose end all machines wait for.
type Phase string

// The phases whose duration is not known in advance.
const (
	PhaseGenesis Phase = "genesis"
	PhasePreload Phase = "preload"
	// PhaseReload and PhaseLastReload load the keys of machines that were absent after the phase before.
	PhaseReload     Phase = "reload"
	PhaseLastReload Phase = "last_reload"
	PhaseAudit      Phase = "audit"
)

var allPhases = []Phase{PhaseGenesis, PhasePreload, PhaseReload, PhaseLastReload, PhaseAudit}

// Opening is the answer of a barrier.
type Opening struct {
	// Time is the start of the next phase.
	Time time.Time
	// Absent lists the machines that had not arrived.
	Absent []int
}

const (
	// A barrier opens when all machines have arrived that were at the one before, or
	// Options.Timeout after all but Options.MaxMissing (at most about a tenth), or after arrivalShare of them if none may be missing.
	arrivalShare = 0.75
	// If more than a positive MaxMissing are absent, most are only slow, and the wait is longer by this factor.
	slowMachineFactor = 3
	// A barrier does not wait for a machine that has answered no probe for Options.Timeout / probeTimeoutDivisor.
	probeTimeoutDivisor = 4
	probeInterval       = 5 * time.Second
	// barrierTimeout limits one machine's wait.
	barrierTimeout = 20 * time.Minute
	// openingDelay lets every machine learn the opening time before it has passed.
	openingDelay = 2 * time.Second
)

// barrier counts the arrivals after one phase, and announces the start time of the next. It answers
// late and repeated arrivals with the same time.
type barrier struct {
	machine *Machine
	// previous is nil for the first barrier.
	previous *barrier
	opening  *announcement
	open     func()
	// startProbes starts probeMachine for each absent machine, once.
	startProbes func()

	mutex      sync.Mutex
	hasArrived map[int]bool
	// isUnreachable marks the machines whose latest probe failed.
	isUnreachable map[int]bool
}

func newBarrier(ctx context.Context, machine *Machine, previous *barrier) *barrier {
	b := &barrier{machine: machine, previous: previous, opening: newAnnouncement(), hasArrived: map[int]bool{}, isUnreachable: map[int]bool{}}
	ctx, stopProbes := context.WithCancel(ctx)
	b.startProbes = sync.OnceFunc(func() {
		for _, index := range b.listAbsent() {
			go b.probeMachine(ctx, index)
		}
	})
	b.open = sync.OnceFunc(func() {
		stopProbes()
		data, _ := encodeMessage(Opening{time.Now().Add(openingDelay), b.listAbsent()}) // It is always encodable.
		b.opening.publish(data)
	})
	return b
}

func (b *barrier) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if index, isValid := parseIndex(w, r, "index", len(b.machine.Hosts)); isValid {
		b.recordArrival(index)
		b.opening.ServeHTTP(w, r)
	}
}

func (b *barrier) recordArrival(index int) {
	b.mutex.Lock()
	if timeout := b.machine.computeBarrierTimeout(len(b.hasArrived) + 1); !b.hasArrived[index] && timeout > 0 {
		time.AfterFunc(timeout, b.open)
	}
	b.hasArrived[index] = true
	b.mutex.Unlock()
	if index > 0 && b.machine.MaxMissing > 0 { // Index 0 has no peers, and arrives long before the others.
		b.startProbes()
	}
	b.openIfComplete()
}

// openIfComplete opens b if all absent machines may count as lost.
func (b *barrier) openIfComplete() {
	absent := b.listAbsent()
	if len(absent) > b.machine.MaxMissing {
		return
	}
	b.mutex.Lock()
	if len(absent) <= b.machine.getMaxAbsent() {
		absent = slices.DeleteFunc(absent, func(index int) bool { return b.isUnreachable[index] })
	}
	b.mutex.Unlock()
	if len(absent) == 0 || b.previous.lacksAll(absent) {
		b.open()
	}
}

// probeMachine tells a lost machine from a slow one, until it arrives or ctx ends.
func (b *barrier) probeMachine(ctx context.Context, index int) {
	for hasArrived := false; !hasArrived; time.Sleep(probeInterval) {
		err := b.machine.call(ctx, b.machine.Timeout/probeTimeoutDivisor, index, "/liveness", nil, nil)
		if ctx.Err() != nil {
			return
		}
		b.mutex.Lock()
		b.isUnreachable[index], hasArrived = err != nil, b.hasArrived[index]
		b.mutex.Unlock()
		b.openIfComplete()
	}
}

// getMaxAbsent returns the most machines that a barrier takes for lost, and not for slow.
func (o *Options) getMaxAbsent() int { return min(o.MaxMissing, 1+len(o.Hosts)/10) }

// computeBarrierTimeout returns the longest wait after arrivalCount arrivals, or zero for no limit.
func (o *Options) computeBarrierTimeout(arrivalCount int) time.Duration {
	machineCount := len(o.Hosts)
	switch {
	case 2*arrivalCount <= machineCount:
		return 0
	case machineCount-arrivalCount <= o.getMaxAbsent():
		return o.Timeout
	case float64(arrivalCount) < arrivalShare*float64(machineCount):
		return 0
	case o.MaxMissing > 0:
		return slowMachineFactor * o.Timeout
	default:
		return o.Timeout
	}
}

// lacksAll reports whether none of machines has reached the last barrier, up to b, that the run used.
func (b *barrier) lacksAll(machines []int) bool {
	if b == nil {
		return false
	}
	absent := b.listAbsent()
	if len(absent) == len(b.machine.Hosts) {
		return b.previous.lacksAll(machines)
	}
	return !slices.ContainsFunc(machines, func(index int) bool { return !slices.Contains(absent, index) })
}

// listAbsent returns the machines that have not arrived.
func (b *barrier) listAbsent() (indexes []int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for index := range b.machine.Hosts {
		if !b.hasArrived[index] {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// WaitForPhase reports that this machine has finished phase, and waits for the others.
func (m *Machine) WaitForPhase(ctx context.Context, phase Phase) (opening Opening, err error) {
	if err := m.call(ctx, barrierTimeout, 0, fmt.Sprintf("/%s/%d", phase, m.Index), nil, &opening); err != nil {
		return opening, fmt.Errorf("wait for the other machines after the %s: %w", phase, err)
	}
	return opening, nil
}
