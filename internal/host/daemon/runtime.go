package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
)

const (
	// peerThreadCount covers the event loop. Disk calls block on threads of their own, and a second
	// processor only adds wake-ups; journal/wake-ups.md has the figures.
	peerThreadCount = 1
	// peerGCPercent trades some CPU for a smaller heap.
	peerGCPercent = 50
	// peerBallastSize adds 2 MiB to the allocations between two collections, which a small heap would otherwise need every
	// few seconds. A higher peerGCPercent would multiply large heaps too. See journal/peer-memory.md.
	peerBallastSize = 4 << 20
	// supervisorGCPercent trades memory for fewer collections, each of which slows the event loop.
	supervisorGCPercent = 200
)

// ballast counts as live heap. Its pages are never touched, so they take no physical memory.
var ballast []byte //nolint:unused // The garbage collector reads it.

// ConfigurePeerRuntime keeps a process that runs only a peer small, unless the environment tunes the runtime itself.
func ConfigurePeerRuntime() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(peerThreadCount)
	}
	if os.Getenv("GOGC") == "" {
		ballast = make([]byte, peerBallastSize)
	}
	setDefaultGCPercent(peerGCPercent)
}

// ConfigureSupervisorRuntime is ConfigurePeerRuntime for a process that runs only the supervisor.
func ConfigureSupervisorRuntime() { setDefaultGCPercent(supervisorGCPercent) }

func setDefaultGCPercent(percent int) {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(percent)
	}
}
