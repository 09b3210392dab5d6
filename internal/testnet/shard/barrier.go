package shard

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"strconv"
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
	// A barrier opens when all machines have arrived, or stragglerTimeout after arrivalShare of them.
	arrivalShare     = 0.75
	stragglerTimeout = 2 * time.Minute
	// barrierTimeout limits one machine's wait.
	barrierTimeout = 20 * time.Minute
	// openingDelay lets every machine learn the opening time before it has passed.
	openingDelay = 2 * time.Second
	retryDelay   = time.Second
)

type barrier struct {
	mutex   sync.Mutex
	arrived map[int]bool
	timer   *time.Timer
	once    sync.Once
	// opensAt is set before opened is closed.
	opensAt time.Time
	opened  chan struct{}
}

func (b *barrier) open() {
	b.once.Do(func() {
		b.opensAt = time.Now().Add(openingDelay)
		close(b.opened)
	})
}

func (b *barrier) recordArrival(index, machineCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.arrived[index] = true
	if len(b.arrived) == machineCount {
		b.open()
	} else if b.timer == nil && float64(len(b.arrived)) >= arrivalShare*float64(machineCount) {
		b.timer = time.AfterFunc(stragglerTimeout, b.open)
	}
}

func (s Shard) getBarrierAddress() string {
	return netip.AddrPortFrom(s.Hosts[0].Addr(), s.Hosts[0].Port()+barrierPortOffset).String()
}

// ServeBarriers makes machine 0 count arrivals until ctx ends. A request carries only an index, and
// its response only a time. On other machines it does nothing.
func (s Shard) ServeBarriers(ctx context.Context) error {
	if s.Index != 0 || !s.IsPartial() {
		return nil
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp4", s.getBarrierAddress())
	if err != nil {
		return fmt.Errorf("listen for the other machines: %w", err)
	}
	mux := http.NewServeMux()
	for _, phase := range []Phase{PhaseGenesis, PhasePreload, PhaseAudit} {
		b := &barrier{arrived: map[int]bool{}, opened: make(chan struct{})}
		mux.HandleFunc("PUT /"+string(phase)+"/{index}", func(writer http.ResponseWriter, request *http.Request) {
			index, err := strconv.Atoi(request.PathValue("index"))
			if err != nil || index < 0 || index >= len(s.Hosts) {
				http.Error(writer, "index is not in the host list", http.StatusBadRequest)
				return
			}
			b.recordArrival(index, len(s.Hosts))
			select {
			case <-b.opened:
				_ = json.NewEncoder(writer).Encode(b.opensAt) // The machine retries.
			case <-request.Context().Done():
			}
		})
	}
	server := &http.Server{Handler: mux, ReadHeaderTimeout: time.Minute}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go func() { _ = server.Serve(listener) }() // It returns when ctx ends.
	return nil
}

// WaitForPhase reports that this machine has finished phase, and returns the time since Start at
// which all machines begin the next one.
func (s Shard) WaitForPhase(ctx context.Context, phase Phase) (time.Duration, error) {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	for {
		opensAt, err := s.reportArrival(ctx, phase)
		if err == nil {
			return opensAt.Sub(s.Start), nil
		}
		select {
		case <-ctx.Done():
			return 0, fmt.Errorf("wait for the other machines after the %s: %w", phase, err)
		case <-time.After(retryDelay):
		}
	}
}

func (s Shard) reportArrival(ctx context.Context, phase Phase) (opensAt time.Time, err error) {
	url := fmt.Sprintf("http://%s/%s/%d", s.getBarrierAddress(), phase, s.Index)
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, url, nil)
	if err != nil {
		return opensAt, err
	}
	// Unlike the default transport, this one uses no proxy.
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return opensAt, err
	}
	defer response.Body.Close()
	return opensAt, json.NewDecoder(response.Body).Decode(&opensAt)
}
