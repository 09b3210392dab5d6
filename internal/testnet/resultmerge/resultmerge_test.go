package resultmerge

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/history"
	"pollen.example/pollen/internal/testnet/report"
	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/slowtest"
)

const (
	machineCount = 4
	keyCount     = 20
	clockError   = 10 * time.Millisecond
	scenarioText = "duration_s = 60\n[network]\npeers = 10\n[expect]\nmax_forged = 0\nmax_rolled_back = 0\n"
)

type fixture struct {
	*testing.T
	scenario  *scenario.Scenario
	hosts     []netip.AddrPort
	histories [machineCount][]history.Entry
	// restartedIndex is 0 if no machine has restarted.
	restartedIndex int
}

// newFixture lets each machine write keyCount keys, and read those of the next machine.
func newFixture(t *testing.T) *fixture {
	s, err := scenario.Parse([]byte(scenarioText))
	require.NoError(t, err)
	f := &fixture{T: t, scenario: s}
	for index := range machineCount {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		f.hosts = append(f.hosts, netip.MustParseAddrPort(listener.Addr().String()))
		for key := range keyCount {
			f.addEntry(index, history.OpPut, index, key, 1, 0)
			f.addEntry(index, history.OpGet, (index+1)%machineCount, key, 1, time.Second)
		}
	}
	return f
}

func (f *fixture) addEntry(index int, op string, writer, key int, sequence uint64, at time.Duration) {
	f.histories[index] = append(f.histories[index], history.Entry{
		Client: fmt.Sprint(index), Op: op, Key: fmt.Sprintf("%d/%d", writer, key), Writer: writer,
		Start: int64(at), End: int64(at), Sequence: sequence, Hash: "aa",
		Outcome: map[string]string{history.OpPut: history.Saved, history.OpGet: history.OK}[op],
	})
}

// makeMeasurements gives each machine one lookup and one member of a group, which changes once.
func makeMeasurements(index int) *report.Measurements {
	m := &report.Measurements{
		Operations: []report.Operation{{Latency: time.Duration(index+1) * 100 * time.Millisecond, Succeeded: true}},
		Machine:    []report.Usage{{Elapsed: time.Second, CPUShare: float64(index) / 10, BusyShare: float64(index) / 4}},
	}
	m.Produced.Samples = map[string]report.Histogram{"jitter_ms": {float64(index): 1}}
	if index == 0 {
		m.Supervisor = []report.Usage{{Elapsed: time.Second, SentBytes: 500}}
	}
	m.Uploads = []report.Upload{{Elapsed: time.Second}}
	m.CountSent(0, "read", report.Traffic{Bytes: uint64(100 * index), Datagrams: uint64(index)})
	m.Ring.FullSize = machineCount
	for epoch, at := range []time.Duration{-time.Second, time.Minute} {
		m.Polls = append(m.Polls, report.Poll{Time: at, Peers: 1, Slots: []report.Slot{
			{Ref: ring.Ref{Epoch: uint64(epoch)}, GroupSize: machineCount, IsActive: true, IsReadyColluder: index%2 == 1},
		}})
	}
	return m
}

func (f *fixture) startMachine(index int, timeout time.Duration) *Machine {
	options := Options{
		Hosts: f.hosts, Index: index, Directory: f.TempDir(), ClockError: clockError, Timeout: timeout,
		MaxMissing: f.scenario.Expect.MaxMissingMachines, IsRestarted: index > 0 && index == f.restartedIndex,
	}
	file, err := os.Create(filepath.Join(options.Directory, history.FileName))
	require.NoError(f, err)
	writer := history.NewWriter(file)
	for _, entry := range f.histories[index] {
		require.NoError(f, writer.Write(entry))
	}
	require.NoError(f, errors.Join(writer.Flush(), file.Close()))
	m, err := Start(f.Context(), options)
	require.NoError(f, err)
	f.Cleanup(func() { m.Close(f.Context()) })
	return m
}

// runMachines returns the report of index 0.
func (f *fixture) runMachines(timeout time.Duration, others ...int) *report.Report {
	return f.mergeResults(f.startMachine(0, timeout), others...)
}

func (f *fixture) mergeResults(first *Machine, others ...int) *report.Report {
	var machines sync.WaitGroup
	defer machines.Wait()
	for _, index := range others {
		m := f.startMachine(index, first.Timeout)
		first.collector.barriers[PhaseAudit].recordArrival(index)
		machines.Go(func() {
			r, err := m.MergeResults(f.Context(), f.scenario, makeMeasurements(index))
			assert.NoError(f, err)
			assert.Nil(f, r)
		})
	}
	first.collector.barriers[PhaseAudit].recordArrival(0)
	r, err := first.MergeResults(f.Context(), f.scenario, makeMeasurements(0))
	require.NoError(f, err)
	assert.FileExists(f, filepath.Join(first.Directory, report.FileName))
	return r
}

func TestRunMergesAllMachines(t *testing.T) {
	r := newFixture(t).runMachines(time.Minute, 1, 2, 3)
	assert.True(t, r.Passed)
	assert.Equal(t, []int{2 * keyCount * machineCount, keyCount * machineCount}, []int{r.Check.Operations, r.Check.Keys})
	assert.Equal(t, report.Quantiles{Min: 100, P10: 100, P50: 200, P90: 400, P99: 400, Max: 400}, r.Lookups.Milliseconds)
	assert.Equal(t, []int{1, 1, 1, 2}, []int{r.Groups.Count, r.Groups.Full, r.Groups.Reconfigurations, r.Groups.MaxColluders})
	assert.Equal(t, []int{3, 2, 1, 0}, r.Machines.Busiest)
	assert.InDelta(t, 75, float64(r.Machines.BusyPercent.Max), 0)
	row := r.Timeline[0]
	assert.Equal(t, report.Rate{Datagrams: 1.5, Bytes: 150}, row.Causes["reads_and_votes"])
	assert.Equal(t, []report.Number{0.5, 30, 500, 3},
		[]report.Number{row.MaxColluderShare, row.Machines.CPUPercent.Max, row.Supervisor.UploadBytes, r.Produced.Quantiles["jitter_ms"].Max})
}

func TestRunAllowsForClockErrorOnlyBetweenMachines(t *testing.T) {
	f := newFixture(t)
	f.addEntry(1, history.OpPut, 1, 0, 2, time.Minute)
	f.addEntry(2, history.OpGet, 1, 0, 1, time.Minute+clockError)
	f.addEntry(3, history.OpGet, 1, 0, 2, time.Minute-clockError)
	f.addEntry(2, history.OpGet, 1, 0, 1, time.Minute+clockError+1)
	f.addEntry(1, history.OpGet, 1, 0, 1, time.Minute+1)
	f.addEntry(2, history.OpGet, 1, 1, 9, time.Minute)
	r := f.runMachines(time.Minute, 1, 2, 3)
	assert.False(t, r.Passed)
	assert.Equal(t, []int{2, 1, 2}, []int{r.Check.RolledBack, r.Check.Forged, r.Check.WithinClockError})
}

func TestRunNamesAMachineThatNeverReports(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	r := newFixture(t).runMachines(3*time.Second, 1, 3)
	assert.False(t, r.Passed)
	assert.Equal(t, []int{2}, r.MissingMachines)
	assert.Equal(t, []int{3, 6 * keyCount, 0}, []int{r.Lookups.Count, r.Check.Operations, r.Check.Forged})
	assert.Equal(t, []int{3 * keyCount, keyCount}, []int{r.Check.Unverified, r.Check.UnmatchedAnswers})
}

func TestRunNamesAMachineThatFailsAfterItReported(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	f := newFixture(t)
	f.scenario.Expect.MaxMissingMachines = 1
	first := f.startMachine(0, 3*time.Second)
	first.collector.barriers[PhaseAudit].recordArrival(2)
	failed := &Machine{Options: Options{Hosts: f.hosts}, client: newClient(f.hosts[2].Addr())}
	sent := make(chan error)
	go func() {
		sent <- failed.call(t.Context(), time.Minute, 0, "/digest/2", report.NewDigest(f.scenario, makeMeasurements(2), 2), nil)
	}()
	r := f.mergeResults(first, 1, 3)
	require.NoError(t, <-sent)
	assert.Equal(t, []int{2}, r.MissingMachines)
	assert.Equal(t, 1, r.Check.UncheckedPartitions)
	assert.False(t, r.Passed)
	assert.Equal(t, []int{4, 0}, []int{r.Lookups.Count, r.Check.Forged})
}

func TestRunWithAnExpectedLossChecksTheOtherKeysCompletely(t *testing.T) {
	for name, isRestarted := range map[string]bool{"destroyed": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.scenario.Expect.MaxMissingMachines = 1
			// Machine 2 preloads two keys of machine 1, and then writes its own keys.
			f.histories[2] = nil
			f.addEntry(2, history.OpPut, 1, 100, 1, 0)
			f.addEntry(2, history.OpPut, 1, 101, 2, 0)
			first, lost := f.startMachine(0, time.Minute), f.startMachine(2, time.Minute)
			require.NoError(t, lost.BackUpHistory(t.Context()))
			lost.Close(t.Context())
			f.histories[2] = nil
			f.addEntry(3, history.OpGet, 1, 100, 1, time.Second)
			f.addEntry(3, history.OpGet, 1, 100, 9, time.Second)
			f.histories[3] = append(f.histories[3], history.Entry{
				Client: "3", Op: history.OpGet, Key: "1/101", Writer: 1, Start: 1e9, End: 1e9, Outcome: history.NotFound,
			})
			f.addEntry(2, history.OpGet, 2, 0, 1, time.Second)
			others, unverifiedCount := []int{1, 3}, keyCount
			if isRestarted {
				f.restartedIndex, others, unverifiedCount = 2, []int{1, 2, 3}, keyCount+1
			}
			r := f.mergeResults(first, others...)
			assert.Equal(t, []int{2}, r.MissingMachines)
			assert.Equal(t, []int{1, 1, unverifiedCount}, []int{r.Check.Forged, r.Check.FalseNotFound, r.Check.Unverified})
		})
	}
}

func TestBarrierGivesAllMachinesOneTime(t *testing.T) {
	const lateness = 300 * time.Millisecond
	// The last machine arrives before the timeout, and then after it.
	for _, timeout := range []time.Duration{time.Minute, time.Millisecond} {
		f, start := newFixture(t), time.Now()
		var machines sync.WaitGroup
		var times [machineCount]time.Time
		for index := range times {
			m := f.startMachine(index, timeout)
			machines.Go(func() {
				time.Sleep(time.Duration(index/(machineCount-1)) * lateness)
				opening, err := m.WaitForPhase(t.Context(), PhasePreload)
				times[index] = opening.Time
				assert.NoError(t, err)
			})
		}
		machines.Wait()
		assert.Equal(t, [machineCount]time.Time{times[0], times[0], times[0], times[0]}, times)
		assert.GreaterOrEqual(t, times[0].Sub(start), min(lateness, timeout)+openingDelay)
	}
}

func TestBarrierWaitsForASlowMachineButNotForALostOne(t *testing.T) {
	slowtest.Skip(t)
	const timeout, lastIndex = 8 * time.Second, machineCount - 1
	for name, expectedAbsent := range map[string][]int{"slow": nil, "lost": {lastIndex}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, start := newFixture(t), time.Now()
			f.scenario.Expect.MaxMissingMachines = 1
			var machines sync.WaitGroup
			for index := range machineCount - len(expectedAbsent) {
				m := f.startMachine(index, timeout)
				machines.Go(func() {
					time.Sleep(time.Duration(index/lastIndex) * timeout / 2)
					opening, err := m.WaitForPhase(t.Context(), PhaseGenesis)
					assert.NoError(t, err)
					assert.Equal(t, expectedAbsent, opening.Absent)
				})
			}
			machines.Wait()
			assert.Less(t, time.Since(start), timeout)
		})
	}
}

func TestBarrierWaitsLongerForManyMachinesThanForFew(t *testing.T) {
	for _, test := range []struct{ machineCount, maxMissing, arrivalCount, expectedMinutes int }{
		{1000, 20, 749, 0}, {1000, 20, 750, 3}, {1000, 20, 980, 1}, {1000, 0, 750, 1}, {11, 20, 1, 0}, {11, 20, 8, 0}, {11, 20, 9, 1},
	} {
		options := Options{Hosts: make([]netip.AddrPort, test.machineCount), MaxMissing: test.maxMissing, Timeout: time.Minute}
		assert.Equal(t, time.Duration(test.expectedMinutes)*time.Minute, options.computeBarrierTimeout(test.arrivalCount), "%+v", test)
	}
}

func TestRunFailsWithoutIndexZero(t *testing.T) {
	f := newFixture(t)
	_, err := f.startMachine(1, time.Millisecond).MergeResults(t.Context(), f.scenario, makeMeasurements(1))
	assert.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestServerRejectsAnUnlistedAddress(t *testing.T) {
	request, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/roster", nil), httptest.NewRecorder()
	request.RemoteAddr = "127.0.0.2:1"
	restrictToHosts(newFixture(t).hosts, http.NewServeMux()).ServeHTTP(recorder, request)
	assert.Equal(t, http.StatusForbidden, recorder.Code)
}
