package gather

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

	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/testnet/history"
	"pollen.example/pollen/internal/testnet/report"
	"pollen.example/pollen/internal/testnet/scenario"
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
			f.addEntry(index, history.OpPut, fmt.Sprintf("%d/%d", index, key), 1, 0)
			f.addEntry(index, history.OpGet, fmt.Sprintf("%d/%d", (index+1)%machineCount, key), 1, time.Second)
		}
	}
	return f
}

func (f *fixture) addEntry(index int, op, key string, sequence uint64, at time.Duration) {
	f.histories[index] = append(f.histories[index], history.Entry{
		Client: fmt.Sprint(index), Op: op, Key: key, Start: int64(at), End: int64(at), Sequence: sequence, Hash: "aa",
		Outcome: map[string]string{history.OpPut: history.Saved, history.OpGet: history.OK}[op],
	})
}

// makeMeasurements gives each machine one lookup and one member of a group, which changes once.
func makeMeasurements(index int) *report.Measurements {
	m := &report.Measurements{
		Operations: []report.Operation{{Latency: time.Duration(index+1) * 100 * time.Millisecond, Succeeded: true}},
		Machine:    []report.Usage{{Elapsed: time.Second, CPUShare: float64(index) / 10}},
	}
	m.Produced.Samples = map[string]report.Histogram{"jitter_ms": {float64(index): 1}}
	if index == 0 {
		m.Supervisor = []report.Usage{{Elapsed: time.Second, SentBytes: 500}}
	}
	m.Ring.FullSize = machineCount
	for epoch, at := range []time.Duration{-time.Second, time.Minute} {
		m.Polls = append(m.Polls, report.Poll{Time: at, Peers: 1, Slots: []report.Slot{
			{Ref: ring.Ref{Epoch: uint64(epoch)}, GroupSize: machineCount, IsActive: true, IsReadyColluder: index%2 == 1},
		}})
	}
	return m
}

func (f *fixture) makeOptions(index int, timeout time.Duration) Options {
	options := Options{Hosts: f.hosts, Index: index, Directory: f.TempDir(), ClockError: clockError, Timeout: timeout}
	file, err := os.Create(filepath.Join(options.Directory, history.FileName))
	require.NoError(f, err)
	writer := history.NewWriter(file)
	for _, entry := range f.histories[index] {
		require.NoError(f, writer.Write(entry))
	}
	require.NoError(f, errors.Join(writer.Flush(), file.Close()))
	return options
}

// runMachines returns the report of index 0.
func (f *fixture) runMachines(timeout time.Duration, others ...int) *report.Report {
	var machines sync.WaitGroup
	defer machines.Wait()
	for _, index := range others {
		options := f.makeOptions(index, timeout)
		machines.Go(func() {
			r, err := Run(f.Context(), options, f.scenario, makeMeasurements(index))
			assert.NoError(f, err)
			assert.Nil(f, r)
		})
	}
	options := f.makeOptions(0, timeout)
	r, err := Run(f.Context(), options, f.scenario, makeMeasurements(0))
	require.NoError(f, err)
	assert.FileExists(f, filepath.Join(options.Directory, report.FileName))
	return r
}

func TestRunMergesAllMachines(t *testing.T) {
	r := newFixture(t).runMachines(time.Minute, 1, 2, 3)
	assert.True(t, r.Passed)
	assert.Equal(t, []int{2 * keyCount * machineCount, keyCount * machineCount}, []int{r.Check.Operations, r.Check.Keys})
	assert.Equal(t, report.Quantiles{Min: 100, P10: 100, P50: 200, P90: 400, P99: 400, Max: 400}, r.Lookups.Milliseconds)
	assert.Equal(t, []int{1, 1, 1, 2}, []int{r.Groups.Count, r.Groups.Full, r.Groups.Reconfigurations, r.Groups.MaxColluders})
	assert.Equal(t, []int{3, 2, 1, 0}, r.Machines.Busiest)
	row := r.Timeline[0]
	assert.Equal(t, []report.Number{0.5, 30, 500, 3},
		[]report.Number{row.MaxColluderShare, row.Machines.CPUPercent.Max, row.Supervisor.UploadBytes, r.Produced.Quantiles["jitter_ms"].Max})
}

func TestRunAllowsForClockErrorOnlyBetweenMachines(t *testing.T) {
	f := newFixture(t)
	f.addEntry(1, history.OpPut, "1/0", 2, time.Minute)
	f.addEntry(2, history.OpGet, "1/0", 1, time.Minute+clockError)
	f.addEntry(3, history.OpGet, "1/0", 2, time.Minute-clockError)
	f.addEntry(2, history.OpGet, "1/0", 1, time.Minute+clockError+1)
	f.addEntry(1, history.OpGet, "1/0", 1, time.Minute+1)
	f.addEntry(2, history.OpGet, "1/1", 9, time.Minute)
	r := f.runMachines(time.Minute, 1, 2, 3)
	assert.False(t, r.Passed)
	assert.Equal(t, []int{2, 1, 2}, []int{r.Check.RolledBack, r.Check.Forged, r.Check.WithinClockError})
}

func TestRunNamesAMachineThatNeverReports(t *testing.T) {
	t.Parallel()
	r := newFixture(t).runMachines(3*time.Second, 1, 3)
	assert.False(t, r.Passed)
	assert.Equal(t, []int{2}, r.MissingMachines)
	assert.Equal(t, []int{3, 6 * keyCount, 0, keyCount}, []int{r.Lookups.Count, r.Check.Operations, r.Check.Forged, r.Check.Unverified})
}

func TestRunNamesAMachineThatFailsAfterItReported(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	failed := &machine{Options: Options{Hosts: f.hosts}, client: newClient(f.hosts[2].Addr())}
	sent := make(chan error)
	go func() {
		sent <- failed.call(t.Context(), time.Minute, 0, "/digest/2", report.NewDigest(f.scenario, makeMeasurements(2), 2), nil)
	}()
	r := f.runMachines(3*time.Second, 1, 3)
	require.NoError(t, <-sent)
	assert.Equal(t, []int{2}, r.MissingMachines)
	assert.Equal(t, []string{"1 of 4 history partitions were not checked"}, r.Notes)
	assert.Equal(t, []int{4, 0}, []int{r.Lookups.Count, r.Check.Forged})
}

func TestRunFailsWithoutIndexZero(t *testing.T) {
	f := newFixture(t)
	_, err := Run(t.Context(), f.makeOptions(1, time.Millisecond), f.scenario, makeMeasurements(1))
	assert.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestServerRejectsAnUnlistedAddress(t *testing.T) {
	request, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/roster", nil), httptest.NewRecorder()
	request.RemoteAddr = "127.0.0.2:1"
	restrictToHosts(newFixture(t).hosts, http.NewServeMux()).ServeHTTP(recorder, request)
	assert.Equal(t, http.StatusForbidden, recorder.Code)
}
