// Package report presents the results as JSON, Markdown tables and an SVG plot.
package report

import (
	"encoding/json"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"

	"pollen.example/pollen/bench/internal/workload"
)

const formatVersion = 1

var comparedModules = []string{"github.com/anacrolix/dht/v2", "github.com/libp2p/go-libp2p", "github.com/libp2p/go-libp2p-kad-dht"}

// Report is one comparison.
type Report struct {
	Format    int               `json:"format"`
	StartedAt time.Time         `json:"started_at"`
	Scenario  string            `json:"scenario"`
	Options   workload.Options  `json:"options"`
	Machine   Machine           `json:"machine"`
	Versions  map[string]string `json:"versions"`
	Systems   []System          `json:"systems"`
}

// Machine describes the hardware. Each workload.Usage holds the load average of its interval.
type Machine struct {
	CPU       string `json:"cpu"`
	CoreCount int    `json:"core_count"`
	// CoresPerSystem is GOMAXPROCS of each system's process.
	CoresPerSystem int `json:"cores_per_system"`
}

// System is the result of one DHT.
type System struct {
	Name string `json:"name"`
	workload.Result
}

// New returns a Report without systems.
func New(scenarioName string, options workload.Options, coresPerSystem int) *Report {
	r := &Report{
		Format: formatVersion, StartedAt: time.Now().UTC().Truncate(time.Second), Scenario: scenarioName, Options: options,
		Machine:  Machine{CPU: runtime.GOARCH, CoreCount: runtime.NumCPU(), CoresPerSystem: coresPerSystem},
		Versions: map[string]string{"go": runtime.Version()},
	}
	if processors, err := cpu.Info(); err == nil && len(processors) > 0 {
		r.Machine.CPU = processors[0].ModelName
	}
	if build, isKnown := debug.ReadBuildInfo(); isKnown {
		for _, module := range build.Deps {
			if slices.Contains(comparedModules, module.Path) {
				r.Versions[module.Path] = module.Version
			}
		}
		for _, setting := range build.Settings {
			if setting.Key == "vcs.revision" {
				r.Versions["pollen"] = setting.Value
			}
		}
	}
	return r
}

// EncodeJSON returns the report without the individual latencies.
func (r *Report) EncodeJSON() ([]byte, error) {
	encoded, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return nil, fmt.Errorf("encode report: %w", err)
	}
	return append(encoded, '\n'), nil
}
