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
	// supervisorGCPercent trades memory for fewer collections, each of which slows the event loop.
	supervisorGCPercent = 200
)

// ConfigurePeerRuntime keeps a process that runs only a peer small, unless the environment tunes the runtime itself.
func ConfigurePeerRuntime() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(peerThreadCount)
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
