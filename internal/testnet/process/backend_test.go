//go:build linux

package process

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/netfile"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/driver"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/scenario"
	"pollen.example/pollen/internal/testnet/slowtest"
)

const (
	childArgument = "run-as-child"
	peerID        = driver.ProcessID(1)
)

func TestMain(m *testing.M) {
	if len(os.Args) != 2 || os.Args[1] != childArgument {
		m.Run()
	} else if RunChild(os.Stdin, os.Stdout) != nil {
		os.Exit(1)
	}
}

// fixture drives a Backend from the goroutine of a test.
type fixture struct {
	*testing.T
	backend  *Backend
	replies  chan driver.Reply
	failures chan error
}

func (f *fixture) OnStart()                                       {}
func (f *fixture) OnReply(_ driver.ProcessID, reply driver.Reply) { f.replies <- reply }
func (f *fixture) OnFailure(_ driver.ProcessID, err error)        { f.failures <- err }

func newFixture(t *testing.T) *fixture {
	t.Helper()
	directory := t.TempDir()
	f := &fixture{
		T: t, replies: make(chan driver.Reply, 16), failures: make(chan error, 16),
		backend: New(Options{Command: []string{os.Args[0], childArgument}, Directory: directory}),
	}
	setup := &driver.Setup{Scenario: &scenario.Scenario{}, Network: &ring.Network{
		Supervisor: ring.Contact{Address: link.Site{}.Address(0)},
		GroupSize:  4, GenesisPeers: 4, Timing: netfile.LocalTiming(),
	}}
	setup.Network.Supervisor.ID = setup.DeriveSupervisorKey(0).ID()
	result := make(chan error)
	go func() { result <- f.backend.Run(t.Context(), setup, f) }()
	t.Cleanup(func() {
		require.ErrorIs(t, <-result, context.Canceled)
		remaining, err := filepath.Glob(filepath.Join(directory, "*"))
		require.NoError(t, err)
		assert.Equal(t, []string{filepath.Join(directory, LogFileName)}, remaining)
	})
	return f
}

// runOnDriver runs action on the thread of the driver.
func (f *fixture) runOnDriver(action func(*Backend)) { f.backend.deliver(func() { action(f.backend) }) }

func startPeer(b *Backend) {
	b.Start(driver.ProcessSpec{ID: peerID, Profile: link.Profile{Site: link.Site{Host: 1}}})
}

func requestStatus(b *Backend) {
	b.Send(peerID, driver.Request{Action: driver.ActionStatus, MeasureResources: true})
}

func (f *fixture) receiveStatus() *driver.Status {
	select {
	case reply := <-f.replies:
		return reply.Status
	case err := <-f.failures:
		require.NoError(f, err)
	case <-time.After(time.Minute):
		require.FailNow(f, "no reply")
	}
	return nil
}

func TestCallsForOneProcessTakeEffectInOrder(t *testing.T) {
	f := newFixture(t)
	f.runOnDriver(func(b *Backend) {
		startPeer(b)
		b.Pause(peerID, driver.NoClockStops)
		b.SaveDisk(peerID, 1)
		b.Kill(peerID)
		startPeer(b)
		b.Stop(peerID)
		b.RestoreDisk(peerID, 1)
		startPeer(b)
		requestStatus(b)
	})
	assert.NotNil(t, f.receiveStatus())
	assert.Empty(t, f.failures)
}

func TestChildrenHaveTheGarbageCollectorSettingsOfTheDaemons(t *testing.T) {
	t.Setenv("GOGC", "")
	f := newFixture(t)
	f.runOnDriver(func(b *Backend) {
		b.SetPreloading(true)
		startPeer(b)
		b.SetPreloading(false)
		requestStatus(b)
	})
	assert.Equal(t, 50, f.receiveStatus().GCPercent)
	f.runOnDriver(func(b *Backend) {
		b.Start(driver.ProcessSpec{Kind: driver.KindSupervisor, AllowGenesis: true})
		b.Send(driver.SupervisorID, driver.Request{Action: driver.ActionStatus, MeasureResources: true})
	})
	assert.Equal(t, 200, f.receiveStatus().GCPercent)
}

func TestDiskFaultsAndImages(t *testing.T) {
	m := newMachine(&Backend{diskDirectory: t.TempDir()}, peerID)
	path, original := filepath.Join(m.dataDirectory, "store", "segment"), make([]byte, 1000)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, original, 0o600))
	require.NoError(t, m.saveDisk(7))

	require.NoError(t, m.damageDisk(driver.DiskCorrupt))
	corrupted, err := os.ReadFile(path)
	require.NoError(t, err)
	assert.Equal(t, corruptByteCount, bytes.Count(corrupted, []byte{0xff}))

	require.NoError(t, m.damageDisk(driver.DiskErased))
	assert.NoFileExists(t, path)
	require.NoError(t, m.restoreDisk(7))
	restored, err := os.ReadFile(path)
	require.NoError(t, err)
	assert.Equal(t, original, restored)
}

func TestPausedPeerAnswersOnlyAfterResume(t *testing.T) {
	f := newFixture(t)
	f.runOnDriver(func(b *Backend) {
		startPeer(b)
		b.Pause(peerID, driver.MonotonicClockStops)
		requestStatus(b)
	})
	assert.Never(t, func() bool { return len(f.replies) > 0 }, time.Second, 10*time.Millisecond)
	f.runOnDriver(func(b *Backend) { b.Resume(peerID) })
	status := f.receiveStatus()
	assert.Positive(t, status.MemoryBytes)
	assert.Positive(t, status.CPUTime)
}

func TestSupervisorRestartsFromAnErasedDisk(t *testing.T) {
	slowtest.Skip(t)
	f := newFixture(t)
	f.runOnDriver(func(b *Backend) {
		b.Start(driver.ProcessSpec{Kind: driver.KindSupervisor, AllowGenesis: true})
		b.Stop(driver.SupervisorID)
		b.DamageDisk(driver.SupervisorID, driver.DiskErased)
		b.Start(driver.ProcessSpec{Kind: driver.KindSupervisor})
		startPeer(b)
	})
	for isRegistered := false; !isRegistered; time.Sleep(50 * time.Millisecond) {
		f.runOnDriver(requestStatus)
		isRegistered = f.receiveStatus().Registered
		require.Less(t, f.backend.Now(), time.Minute)
	}
}

func TestStartFailureNamesItsCause(t *testing.T) {
	f := newFixture(t)
	f.runOnDriver(func(b *Backend) {
		startPeer(b)
		requestStatus(b)
	})
	f.receiveStatus()
	f.runOnDriver(func(b *Backend) {
		b.Start(driver.ProcessSpec{ID: peerID + 1, Profile: link.Profile{Site: link.Site{Host: 1}}})
	})
	assert.ErrorContains(t, <-f.failures, "address already in use")
}
