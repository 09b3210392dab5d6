package report

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	"pollen.example/pollen/internal/testnet/check"
	"pollen.example/pollen/internal/testnet/scenario"
)

const (
	formatVersion = 1
	// maxTimelineRows makes the rows of a long scenario span several minutes.
	maxTimelineRows    = 60
	maxProcessFailures = 10
	bytesPerMB         = 1e6
)

// Report is the content of report.json.
type Report struct {
	Version  int      `json:"version"`
	Scenario string   `json:"scenario"`
	Seed     uint64   `json:"seed"`
	Peers    int      `json:"peers"`
	Backend  string   `json:"backend"`
	Hardware Hardware `json:"hardware"`

	// Passed reports whether every expectation of both bases holds.
	Passed  bool          `json:"passed"`
	Brief   Verdicts      `json:"brief"`
	Product Verdicts      `json:"product"`
	Check   *check.Result `json:"check"`

	// Lookups covers running clients and existing keys.
	Lookups       Latency        `json:"lookups"`
	AbsentLookups Latency        `json:"absent_lookups"`
	ColdLookups   Latency        `json:"cold_lookups"`
	Writes        Latency        `json:"writes"`
	Joins         Latency        `json:"joins"`
	Errors        map[string]int `json:"errors,omitempty"`
	AuditedKeys   int            `json:"audited_keys"`

	Upload          UploadRates        `json:"upload"`
	Messages        map[string]Traffic `json:"messages"`
	PeakNATMappings int                `json:"peak_nat_mappings"`
	Groups          Groups             `json:"groups"`
	AttackActions   map[string]uint64  `json:"attack_actions"`
	Population      Population         `json:"population"`
	// Processes is nil if the backend does not measure memory and CPU time.
	Processes       *Processes `json:"processes,omitempty"`
	ProcessFailures []string   `json:"process_failures,omitempty"`
	Setup           Setup      `json:"setup"`
	Produced        Produced   `json:"produced"`
	Notes           []string   `json:"notes,omitempty"`
	Timeline        []Row      `json:"timeline"`
}

// Hardware describes the machine of the run.
type Hardware struct {
	System string `json:"system"`
	Cores  int    `json:"cores"`
	CPU    string `json:"cpu,omitempty"`
	Memory string `json:"memory,omitempty"`
}

// Groups describes the ring during the measurement.
type Groups struct {
	Transitions
	// The first three counts and SlotsByNAT are from the last poll.
	Count            int            `json:"count"`
	WithQuorum       int            `json:"with_quorum"`
	Full             int            `json:"full"`
	SlotsByNAT       map[string]int `json:"honest_slots_by_nat"`
	MaxColluders     int            `json:"max_colluders"`
	MaxColluderShare Number         `json:"max_colluder_share"`
	// MaxTargetColluders is the largest number of colluders in the group of the first target key.
	MaxTargetColluders int `json:"max_target_colluders"`
	// RefilledSeconds is the time by which each group had been full since the last departure that
	// an event caused.
	RefilledSeconds Number `json:"refilled_s"`
}

// Processes describes the honest peer processes.
type Processes struct {
	MemoryMB        Quantiles `json:"memory_mb"`
	OneSlotMemoryMB Quantiles `json:"one_slot_memory_mb"`
	CPUPercent      Quantiles `json:"cpu_percent"`
}

// Row describes one minute, or several in a long scenario.
type Row struct {
	FromSeconds     float64 `json:"from_s"`
	Peers           int     `json:"peers"`
	Groups          int     `json:"groups"`
	GroupsFull      int     `json:"groups_full"`
	Lookups         int     `json:"lookups"`
	LookupSuccess   Number  `json:"lookup_success_share"`
	LookupP50       Number  `json:"lookup_p50_ms"`
	LookupP99       Number  `json:"lookup_p99_ms"`
	WriteSuccess    Number  `json:"write_success_share"`
	WriteP99        Number  `json:"write_p99_ms"`
	UploadMeanBytes Number  `json:"upload_mean_bytes_s"`
}

// Build evaluates the expectations of s.
func Build(s *scenario.Scenario, m *Measurements, result *check.Result) *Report {
	all := selection{to: s.Duration}
	r := &Report{
		Version: formatVersion, Scenario: s.Name, Seed: s.Seed, Peers: s.PeerCount(), Backend: m.Backend, Hardware: describeHardware(),
		Brief: Verdicts{true, []Verdict{}}, Product: Verdicts{true, []Verdict{}}, Check: result,
		Lookups: m.summarize(all, false), Writes: m.summarize(all, true), Joins: m.summarizeJoins(all),
		AbsentLookups: m.summarize(selection{to: s.Duration, keys: scenario.KeysAbsent}, false),
		ColdLookups:   m.summarize(selection{to: s.Duration, clients: scenario.ClientsCold}, false),
		Errors:        m.Errors, AuditedKeys: m.AuditedKeys,
		Upload: m.summarizeUploads(all), Messages: m.Messages, PeakNATMappings: m.PeakNATMappings,
		Groups: m.summarizeGroups(), AttackActions: m.AttackActions, Population: m.Population, Processes: m.summarizeProcesses(),
		ProcessFailures: m.ProcessFailures[:min(len(m.ProcessFailures), maxProcessFailures)],
		Setup:           m.Setup, Produced: m.Produced, Notes: m.Notes, Timeline: m.buildTimeline(s.Duration),
	}
	r.judgeRun(s, m)
	for index := range s.Expect.Windows {
		r.judgeWindow(s, m, &s.Expect.Windows[index])
	}
	r.Passed = r.Brief.Passed && r.Product.Passed
	return r
}

// Save writes r as JSON.
func (r *Report) Save(path string) error {
	data, err := json.MarshalIndent(r, "", " ")
	if err == nil {
		err = os.WriteFile(path, append(data, '\n'), 0o644)
	}
	if err != nil {
		return fmt.Errorf("save report: %w", err)
	}
	return nil
}

func (m *Measurements) summarizeGroups() Groups {
	groups := Groups{Transitions: m.Transitions, RefilledSeconds: Number(math.Inf(1))}
	for _, health := range m.Health {
		groups.Count, groups.WithQuorum, groups.Full, groups.SlotsByNAT = health.Groups, health.WithQuorum, health.Full, health.SlotsByNAT
		groups.MaxColluders = max(groups.MaxColluders, health.MaxColluders)
		groups.MaxColluderShare = max(groups.MaxColluderShare, Number(health.MaxColluderShare))
		groups.MaxTargetColluders = max(groups.MaxTargetColluders, health.TargetColluders)
		groups.RefilledSeconds = min(groups.RefilledSeconds, Number(health.Time.Seconds()))
		if health.NotRefilled > 0 {
			groups.RefilledSeconds = Number(math.Inf(1))
		}
	}
	return groups
}

func (m *Measurements) summarizeProcesses() *Processes {
	if len(m.Resources) == 0 {
		return nil
	}
	var memory, oneSlotMemory, cpu []float64
	for _, resources := range m.Resources {
		memory, cpu = append(memory, float64(resources.MemoryBytes)/bytesPerMB), append(cpu, resources.CPUShare*100)
		if resources.SlotCount == 1 {
			oneSlotMemory = append(oneSlotMemory, float64(resources.MemoryBytes)/bytesPerMB)
		}
	}
	return &Processes{NewQuantiles(memory), NewQuantiles(oneSlotMemory), NewQuantiles(cpu)}
}

func (m *Measurements) buildTimeline(duration time.Duration) (rows []Row) {
	step := time.Duration(math.Ceil(duration.Minutes()/maxTimelineRows)) * time.Minute
	for from := time.Duration(0); from < duration; from += step {
		interval := selection{from: from, to: min(from+step, duration)}
		lookups, writes := m.summarize(interval, false), m.summarize(interval, true)
		row := Row{
			FromSeconds: from.Seconds(), Lookups: lookups.Count, LookupSuccess: lookups.SuccessShare,
			LookupP50: lookups.Milliseconds.P50, LookupP99: lookups.Milliseconds.P99,
			WriteSuccess: writes.SuccessShare, WriteP99: writes.Milliseconds.P99, UploadMeanBytes: m.summarizeUploads(interval).MeanBytes,
		}
		if index := slices.IndexFunc(m.Health, func(health Health) bool { return health.Time >= interval.to }); index >= 0 {
			row.Peers, row.Groups, row.GroupsFull = m.Health[index].Peers, m.Health[index].Groups, m.Health[index].Full
		}
		rows = append(rows, row)
	}
	return rows
}

func describeHardware() Hardware {
	return Hardware{
		System: runtime.GOOS + "/" + runtime.GOARCH, Cores: runtime.NumCPU(),
		CPU: readField("/proc/cpuinfo", "model name"), Memory: readField("/proc/meminfo", "MemTotal"),
	}
}

// readField returns the value of the first "name: value" line, or "" if the system has no such file.
func readField(path, name string) string {
	data, _ := os.ReadFile(path)
	for line := range strings.Lines(string(data)) {
		if key, value, _ := strings.Cut(line, ":"); strings.TrimSpace(key) == name {
			return strings.TrimSpace(value)
		}
	}
	return ""
}
