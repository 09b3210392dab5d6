package resultmerge

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"sync"
	"time"
)

// Phase is a part of a run whose end all machines wait for.
type Phase string

// The phases whose duration is not known in advance.
const (
	PhaseGenesis Phase = "genesis"
	PhasePreload Phase = "preload"
	PhaseAudit   Phase = "audit"
)

const (
	// A barrier opens when all machines have arrived, or Options.Timeout after arrivalShare of them.
	arrivalShare = 0.75
	// barrierTimeout limits one machine's wait.
	barrierTimeout = 20 * time.Minute
	// openingDelay lets every machine learn the opening time before it has passed.
	openingDelay = 2 * time.Second
)

// barrier counts the arrivals after one phase, and announces the start time of the next. It answers
// late and repeated arrivals with the same time.
type barrier struct {
	options *Options
	opening *announcement
	open    func()

	mutex      sync.Mutex
	hasArrived map[int]bool
	timer      *time.Timer
}

func newBarrier(options *Options) *barrier {
	b := &barrier{options: options, opening: newAnnouncement(), hasArrived: map[int]bool{}}
	b.open = sync.OnceFunc(func() {
		data, _ := encodeMessage(time.Now().Add(openingDelay)) // A time is always encodable.
		b.opening.publish(data)
	})
	return b
}

func (b *barrier) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if index, isValid := parseIndex(w, r, "index", len(b.options.Hosts)); isValid {
		b.recordArrival(index)
		b.opening.ServeHTTP(w, r)
	}
}

func (b *barrier) recordArrival(index int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.hasArrived[index] = true
	machineCount := len(b.options.Hosts)
	requiredCount := min(int(math.Ceil(arrivalShare*float64(machineCount))), machineCount-b.options.MaxMissing)
	if len(b.hasArrived) == machineCount {
		b.open()
	} else if b.timer == nil && len(b.hasArrived) >= requiredCount {
		b.timer = time.AfterFunc(b.options.Timeout, b.open)
	}
}

// listAbsent returns the machines that have not arrived.
func (b *barrier) listAbsent() (indexes []int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for index := range b.options.Hosts {
		if !b.hasArrived[index] {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// WaitForPhase reports that this machine has finished phase, and returns the time at which all
// machines begin the next one.
func (m *Machine) WaitForPhase(ctx context.Context, phase Phase) (opensAt time.Time, err error) {
	if err := m.call(ctx, barrierTimeout, 0, fmt.Sprintf("/%s/%d", phase, m.Index), nil, &opensAt); err != nil {
		return opensAt, fmt.Errorf("wait for the other machines after the %s: %w", phase, err)
	}
	return opensAt, nil
}
