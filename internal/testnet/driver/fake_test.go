package driver

import (
	"context"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/testnet/link"
	"pollen.example/pollen/internal/testnet/virtual"
)

const fakeLatency = 50 * time.Millisecond

// fakeBackend is one atomic store behind all processes. It asserts the preconditions of Backend.
type fakeBackend struct {
	t          *testing.T
	clock      *virtual.Network
	setup      *Setup
	listener   Listener
	running    map[ProcessID]ProcessSpec
	isPaused   map[ProcessID]bool
	images     map[[2]int]bool
	versions   map[keyspace.Key][]Version
	callCounts map[string]int
	isFinished bool
	// seeded holds the members of the only group that were started as colluders.
	seeded map[ProcessID]bool
	// alterLookup, if set, changes the reply to a lookup. It returns false to drop the reply.
	alterLookup func(versions []Version, reply *Reply) bool
	// forgesWhenPaused forges the answers of lookups that a pause interrupts.
	forgesWhenPaused bool
	// With a backlogDelay, a lookup takes lookupTimeoutShare of its timeout. Timers wait that delay for the driver, and replies twice.
	backlogDelay       time.Duration
	lookupTimeoutShare float64
}

func newFakeBackend(t *testing.T) *fakeBackend {
	return &fakeBackend{
		t: t, clock: virtual.New(1), running: map[ProcessID]ProcessSpec{}, isPaused: map[ProcessID]bool{},
		images: map[[2]int]bool{}, versions: map[keyspace.Key][]Version{}, callCounts: map[string]int{}, seeded: map[ProcessID]bool{},
	}
}

func (b *fakeBackend) Run(_ context.Context, setup *Setup, listener Listener) error {
	b.setup, b.listener = setup, listener
	listener.OnStart()
	b.clock.RunUntil(24*time.Hour, func() bool { return b.isFinished })
	return nil
}

func (b *fakeBackend) recordCall(name string, id ProcessID, mustBeRunning bool) {
	b.callCounts[name]++
	_, isRunning := b.running[id]
	require.Equal(b.t, mustBeRunning, isRunning, "%s of process %d", name, id)
}

func (b *fakeBackend) Name() string       { return "fake" }
func (b *fakeBackend) Finish()            { b.isFinished = true }
func (b *fakeBackend) Now() time.Duration { return b.clock.Now() }
func (b *fakeBackend) StartAttack()       { b.callCounts["StartAttack"]++ }

func (b *fakeBackend) WallTime() time.Time { return b.clock.WallTime() }

func (b *fakeBackend) After(delay time.Duration, callback func()) env.Cancel {
	return b.clock.After(delay+b.backlogDelay, callback)
}

func (b *fakeBackend) Start(spec ProcessSpec) {
	b.recordCall("Start", spec.ID, false)
	for _, other := range b.running {
		require.NotEqual(b.t, other.Profile.Site, spec.Profile.Site, "two processes share a site")
	}
	b.running[spec.ID] = spec
	if spec.Profile.Role == link.Colluder && int(spec.ID) <= b.setup.Network.GroupSize {
		b.seeded[spec.ID] = true
	}
}

func (b *fakeBackend) Kill(id ProcessID) {
	b.recordCall("Kill", id, true)
	delete(b.running, id)
	delete(b.isPaused, id)
}

func (b *fakeBackend) Stop(id ProcessID) {
	b.recordCall("Stop", id, true)
	delete(b.running, id)
}

func (b *fakeBackend) Pause(id ProcessID, _ StoppedClocks) {
	b.recordCall("Pause", id, true)
	b.isPaused[id] = true
}

func (b *fakeBackend) Resume(id ProcessID) {
	b.recordCall("Resume", id, true)
	delete(b.isPaused, id)
}

func (b *fakeBackend) SetConditions(id ProcessID, conditions link.Conditions) {
	b.recordCall("SetConditions", id, true)
	spec := b.running[id]
	spec.Conditions = conditions
	b.running[id] = spec
}

func (b *fakeBackend) SetClockOffset(id ProcessID, _ time.Duration) {
	b.recordCall("SetClockOffset", id, true)
}
func (b *fakeBackend) SaveDisk(id ProcessID, image int)     { b.images[[2]int{int(id), image}] = true }
func (b *fakeBackend) DamageDisk(id ProcessID, _ DiskFault) { b.recordCall("DamageDisk", id, false) }
func (b *fakeBackend) SetPreloading(bool) bool              { return false }

func (b *fakeBackend) RestoreDisk(id ProcessID, image int) {
	b.recordCall("RestoreDisk", id, false)
	require.True(b.t, b.images[[2]int{int(id), image}], "image %d of process %d was not saved", image, id)
}

// Send applies a request at once. Replies arrive later, even if the process is killed meanwhile.
func (b *fakeBackend) Send(id ProcessID, request Request) {
	b.recordCall("Send", id, true)
	require.False(b.t, b.isPaused[id], "request to the paused process %d", id)
	reply := Reply{ID: request.ID}
	switch request.Action {
	case ActionGet, ActionWatch: // A watch delivers only the initial state.
		versions := b.versions[request.Key]
		reply.Versions = versions[max(0, len(versions)-1):]
		if len(versions) == 0 {
			reply.Outcome = OutcomeNotFound
		}
		if b.alterLookup != nil && !b.alterLookup(versions, &reply) {
			return
		}
	case ActionPut, ActionPreload:
		reply.Versions = b.storeDrafts(request.Drafts)
		attempt := Reply{ID: request.ID, Outcome: OutcomeAttempt, Versions: reply.Versions}
		b.After(fakeLatency/2, func() { b.listener.OnReply(id, attempt) })
	default:
		reply.Status = b.buildStatus(id)
	}
	latency := fakeLatency
	if b.backlogDelay > 0 && request.Action == ActionGet {
		reply.SentAt = b.Now() + scaleDuration(request.Timeout, b.lookupTimeoutShare)
		latency = reply.SentAt - b.Now() + b.backlogDelay
	}
	b.After(latency, func() {
		if b.forgesWhenPaused && b.isPaused[id] && request.Action == ActionGet {
			reply.Versions = []Version{{Sequence: 99}}
		}
		b.listener.OnReply(id, reply)
	})
}

func (b *fakeBackend) storeDrafts(drafts []Draft) (versions []Version) {
	for _, draft := range drafts {
		key := draft.Key
		sequence := uint64(len(b.versions[key]) + 1)
		version := Version{sequence, sha256.Sum256(fmt.Append(nil, key, sequence))}
		b.versions[key], versions = append(b.versions[key], version), append(versions, version)
	}
	return versions
}

// buildStatus makes the first peers the members of a single group. Each peer sends 1,000 bytes/s.
func (b *fakeBackend) buildStatus(id ProcessID) *Status {
	status := &Status{Link: link.Stats{SentBytes: uint64(b.Now().Milliseconds())}}
	if size := b.setup.Network.GroupSize; int(id) <= size {
		status.Memberships = []Membership{{Ref: ring.Ref{Epoch: 1}, GroupSize: size, Ready: true, Active: true}}
	}
	return status
}

func (b *fakeBackend) countPeers(role link.Role) (peerCount int) {
	for _, spec := range b.running {
		if spec.Kind == KindPeer && spec.Profile.Role == role {
			peerCount++
		}
	}
	return peerCount
}
