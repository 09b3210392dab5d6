// Package registrationload loads one supervisor with many registering peers on virtual time. The
// supervisor, the transport and the enrollment are production code. The peers run no groups, and
// the measured time excludes system calls, because no datagram reaches a socket.
package registrationload

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"time"

	"pollen.example/pollen/internal/coordinator"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/registration"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/store"
	"pollen.example/pollen/internal/testnet/report"
	"pollen.example/pollen/internal/testnet/virtual"
	"pollen.example/pollen/internal/transport"
)

const (
	// peersPerReachable makes two thirds of the peers register with relays.
	peersPerReachable = 3
	// joinDuration is the time over which the peers start.
	joinDuration = 200 * time.Second
	// sampleInterval is the window of Phase.PeakCoreShare.
	sampleInterval = 10 * time.Second
	// listDuration is the length of the phase in which lists are built and leases renewed.
	listDuration = 2 * time.Minute
	maxPhaseTime = time.Hour
)

// Report holds the measurements of one run.
type Report struct {
	PeerCount  int     `json:"peer_count"`
	GroupCount int     `json:"group_count"`
	Phases     []Phase `json:"phases"`
	// HeapBytes is the supervisor's live heap at the end, without its disk.
	HeapBytes int64 `json:"heap_bytes"`
}

// Phase holds the supervisor's load during one phase. Rates are per second of virtual time.
type Phase struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
	// MeanCoreShare and PeakCoreShare are the real time in callbacks per virtual time.
	MeanCoreShare     float64 `json:"mean_core_share"`
	PeakCoreShare     float64 `json:"peak_core_share"`
	LongestCallbackMS int64   `json:"longest_callback_ms"`
	// DatagramRate counts both directions.
	DatagramRate float64 `json:"datagram_rate"`
	UploadRate   float64 `json:"upload_bytes_rate"`
	MaxWork      uint32  `json:"max_work"`
	// Counters are cumulative since the supervisor started.
	Counters coordinator.Counters `json:"counters"`
}

type generator struct {
	*virtual.Network
	network    *ring.Network
	contacts   []ring.Contact
	meter      *meter
	disk       *store.MemoryDisk
	supervisor *coordinator.Supervisor
}

// Run registers peerCount peers and creates the ring. It then restarts the supervisor after an
// outage that outlasts every lease, and runs until it signs lists again. onPhase reports progress.
func Run(peerCount int, seed uint64, onPhase func(Phase)) (*Report, error) {
	if peerCount < 2*ring.MaxGroupSize {
		return nil, fmt.Errorf("peer count is %d, minimum is %d", peerCount, 2*ring.MaxGroupSize)
	}
	g := &generator{Network: virtual.New(seed), network: &ring.Network{
		Supervisor: ring.Contact{ID: makeKey(0).ID(), Address: virtual.MakeAddress(0)}, Timing: ring.DefaultTiming(),
		GroupSize: ring.MaxGroupSize, GenesisPeers: peerCount, GenesisDepth: uint8(bits.Len(uint(peerCount/ring.MaxGroupSize)) - 1),
	}}
	result := &Report{PeerCount: peerCount, GroupCount: 1 << g.network.GenesisDepth}
	g.schedulePeers(peerCount)
	isRunning := func(status coordinator.Status, _ time.Duration) bool {
		return status.State == coordinator.StateRunning && status.LeaseCount == peerCount
	}
	for _, step := range []struct {
		name    string
		prepare func() error
		isDone  func(coordinator.Status, time.Duration) bool
	}{
		{"join", g.startSupervisor, isRunning},
		{"reconnect", g.restartAfterOutage, isRunning},
		{"lists", func() error { return nil }, func(_ coordinator.Status, elapsed time.Duration) bool { return elapsed >= listDuration }},
	} {
		if err := step.prepare(); err != nil {
			return nil, err
		}
		phase, err := g.runPhase(step.name, step.isDone)
		if err != nil {
			return nil, err
		}
		result.Phases = append(result.Phases, phase)
		onPhase(phase)
	}
	result.HeapBytes = report.MeasureLiveHeap()
	g.stopSupervisor()
	result.HeapBytes -= report.MeasureLiveHeap()
	// The peers must stay referenced until the second measurement is done.
	g.RunFor(0)
	return result, nil
}

func makeKey(index int) *identity.Key {
	var seed identity.Seed
	binary.BigEndian.PutUint64(seed[:], uint64(index))
	return identity.NewKey(seed)
}

func (g *generator) startSupervisor() error {
	g.meter = &meter{Host: g.AddHost("supervisor", g.network.Supervisor.Address), usage: &usage{}, timers: map[uint64]func(){}}
	isNew := g.disk == nil
	if isNew {
		g.disk = store.NewMemoryDisk(g.meter)
	}
	g.disk.SetEnv(g.meter)
	s, err := store.Open(g.disk)
	if err != nil {
		return err
	}
	if isNew {
		coordinator.AllowGenesis(s)
	}
	if g.supervisor, err = coordinator.New(coordinator.Options{Env: g.meter, Network: g.network, Key: makeKey(0), Store: s}); err != nil {
		return err
	}
	g.meter.setReceiver(g.supervisor.Receive)
	return nil
}

func (g *generator) stopSupervisor() {
	g.meter.release()
	g.disk.Crash()
	g.supervisor = nil
}

func (g *generator) restartAfterOutage() error {
	g.stopSupervisor()
	g.RunFor(g.network.Timing.Lease * 3 / 2)
	return g.startSupervisor()
}

func (g *generator) schedulePeers(peerCount int) {
	for index := range peerCount {
		g.After(joinDuration*time.Duration(index)/time.Duration(peerCount), func() { g.startPeer(1 + index) })
	}
}

func (g *generator) startPeer(index int) {
	host, key, mux := g.AddHost("peer", virtual.MakeAddress(index)), makeKey(index), new(rpc.Mux)
	endpoint := transport.New(host, key, g.network.ID, transport.Options{})
	endpoint.SetHandler(mux.Dispatch)
	host.SetReceiver(endpoint.Receive)
	rpc.Handle(mux, func(request *rpc.Request, _ *message.Assignment) { request.Reply(&message.Ack{}) })
	contact := ring.Contact{ID: key.ID()}
	if index%peersPerReachable == 0 || len(g.contacts) < ring.MaxRelays {
		contact.Address = host.Address()
		g.contacts = append(g.contacts, contact)
	} else {
		contact.Relays = g.contacts[len(g.contacts)-ring.MaxRelays:]
	}
	for _, relay := range contact.Relays {
		// The second request verifies the address. No NAT is emulated, so no keepalive is needed.
		options := rpc.CallOptions{Timeout: time.Second}
		endpoint.Call(relay, &message.Ping{}, options, func(message.Message, error) {
			endpoint.Call(relay, &message.Ping{}, options, func(message.Message, error) {})
		})
	}
	registration.New(host, endpoint, mux, g.network, registration.Options{
		Contact: func() (ring.Contact, bool) { return contact, true }, Proofs: func() []*ring.Proof { return nil },
	})
}

func (g *generator) runPhase(name string, isDone func(coordinator.Status, time.Duration) bool) (Phase, error) {
	phase, used := Phase{Name: name}, &usage{}
	g.meter.usage = used
	for elapsed := sampleInterval; elapsed <= maxPhaseTime; elapsed += sampleInterval {
		previousBusyTime := used.busyTime
		g.RunFor(sampleInterval)
		status := g.supervisor.Status()
		phase.PeakCoreShare = max(phase.PeakCoreShare, float64(used.busyTime-previousBusyTime)/float64(sampleInterval))
		phase.MaxWork = max(phase.MaxWork, status.Work)
		if isDone(status, elapsed) {
			phase.Seconds, phase.Counters, phase.LongestCallbackMS = elapsed.Seconds(), status.Counters, used.longestCallback.Milliseconds()
			phase.MeanCoreShare = used.busyTime.Seconds() / phase.Seconds
			phase.DatagramRate, phase.UploadRate = float64(used.datagramCount)/phase.Seconds, float64(used.sentBytes)/phase.Seconds
			return phase, nil
		}
	}
	return phase, fmt.Errorf("phase %q did not end within %s", name, maxPhaseTime)
}
