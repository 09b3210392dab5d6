package report

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"runtime"
	"strings"
	"time"

	"pollen.example/pollen/internal/testnet/check"
	"pollen.example/pollen/internal/testnet/scenario"
)

const (
	formatVersion      = 1
	maxProcessFailures = 10
	bytesPerMB         = 1e6
)

// FileName is the name of the report in an output directory.
const FileName = "report.json"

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
	// MissingMachines lists the machines whose measurements or history are absent or unchecked.
	MissingMachines []int `json:"missing_machines,omitempty"`
	// RestartedMachines lists the missing machines that rejoined. Their results start at the restart.
	RestartedMachines []int       `json:"restarted_machines,omitempty"`
	PausedSeconds     map[int]int `json:"paused_machines_s,omitempty"`

	// Lookups covers running clients and existing keys.
	Lookups          Latency `json:"lookups"`
	PopularLookups   Latency `json:"popular_lookups"`
	UnpopularLookups Latency `json:"unpopular_lookups"`
	AbsentLookups    Latency `json:"absent_lookups"`
	ColdLookups      Latency `json:"cold_lookups"`
	LoginLookups     Latency `json:"login_lookups"`
	WatchUpdates     Latency `json:"watch_updates"`
	Writes           Latency `json:"writes"`
	StoredWrites     Latency `json:"stored_writes"`
	Joins            Latency `json:"joins"`
	// WriteFreezes has one sample for each handoff and honest member that kept its slot.
	WriteFreezes Latency        `json:"write_freezes"`
	Errors       map[string]int `json:"errors,omitempty"`
	AuditedKeys  int            `json:"audited_keys"`

	// LookupStages describes the traced sample of Lookups.
	LookupStages *LookupStages `json:"lookup_stages,omitempty"`

	Upload          UploadRates       `json:"upload"`
	Causes          map[string]Rate   `json:"upload_by_cause"`
	Messages        TrafficByName     `json:"messages"`
	PeakNATMappings int               `json:"peak_nat_mappings"`
	Groups          Groups            `json:"groups"`
	AttackActions   map[string]uint64 `json:"attack_actions"`
	Population      Population        `json:"population"`
	Supervisor      *Load             `json:"supervisor,omitempty"`
	// Machines and Processes are nil if the backend does not measure memory and CPU time.
	Machines  *Machines  `json:"machines,omitempty"`
	Processes *Processes `json:"processes,omitempty"`
	// State describes a sample of the simulated peers that hold one slot at the end.
	State           map[string]Quantiles `json:"state,omitempty"`
	ProcessFailures []string             `json:"process_failures,omitempty"`
	Setup           Setup                `json:"setup"`
	Produced        Produced             `json:"produced"`
	Notes           []string             `json:"notes,omitempty"`
	Incidents       []Incident           `json:"incidents,omitempty"`
	Timeline        []Row                `json:"timeline"`
}

// Hardware describes the machine that built the report.
type Hardware struct {
	System string `json:"system"`
	Cores  int    `json:"cores"`
	CPU    string `json:"cpu,omitempty"`
	Memory string `json:"memory,omitempty"`
}

// Groups describes the ring during the measurement.
type Groups struct {
	Transitions
	EpochsPerGroupHour Number `json:"epochs_per_group_h"`
	// The first three counts and SlotsByNAT are from the last poll.
	Count            int            `json:"count"`
	WithQuorum       int            `json:"with_quorum"`
	Full             int            `json:"full"`
	SlotsByNAT       map[string]int `json:"honest_slots_by_nat"`
	MaxColluders     int            `json:"max_colluders"`
	MaxColluderShare Number         `json:"max_colluder_share"`
	// ColluderSlotShare is the mean over all groups and polls.
	ColluderSlotShare Number `json:"colluder_slot_share"`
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
	// GCPercent is the setting of the garbage collector: that of pollen peer, unless GOGC is set.
	GCPercent int `json:"gc_percent"`
}

// Build returns the report of a run on one machine.
func Build(s *scenario.Scenario, m *Measurements, result *check.Result) *Report {
	return NewDigest(s, m, 0).BuildReport(s, result, nil)
}

// BuildReport evaluates the expectations of s.
func (d *Digest) BuildReport(s *scenario.Scenario, result *check.Result, missingMachines []int) *Report {
	all := selection{To: s.Duration}
	run := d.Intervals[all]
	series, finalRing := d.replayPolls()
	r := &Report{
		Version: formatVersion, Scenario: s.Name, Seed: s.Seed, Peers: s.PeerCount(), Backend: d.Backend, Hardware: describeHardware(),
		Brief: Verdicts{true, []Verdict{}}, Product: Verdicts{true, []Verdict{}}, Check: result, MissingMachines: missingMachines,
		State: d.State.Summarize(), RestartedMachines: d.RestartedMachines, PausedSeconds: d.PausedSeconds,
		Lookups: NewLatency(run.Lookups), Writes: NewLatency(run.Writes), Joins: NewLatency(run.Joins),
		PopularLookups: d.summarizeKeys(all, scenario.KeysPopular), UnpopularLookups: d.summarizeKeys(all, scenario.KeysUnpopular),
		AbsentLookups: d.summarizeKeys(all, scenario.KeysAbsent),
		LoginLookups:  d.summarizeClients(all, scenario.ClientsLogin),
		ColdLookups:   d.summarizeClients(all, scenario.ClientsCold), WatchUpdates: d.summarizeClients(all, scenario.ClientsWatch),
		StoredWrites: NewLatency(run.Writes), WriteFreezes: NewLatency(run.Freezes), Errors: d.Errors,
		AuditedKeys: d.AuditedKeys, LookupStages: run.Stages.summarize(),
		Upload: run.summarizeUploads(), Causes: run.summarizeCauses(), Messages: d.Messages,
		PeakNATMappings: d.PeakNATMappings,
		Groups:          summarizeGroups(series, finalRing.Transitions, s.Duration), AttackActions: d.AttackActions, Population: d.Population,
		Supervisor: summarizeLoad(d.Supervisor, all), Machines: d.summarizeMachines(all),
		ProcessFailures: d.ProcessFailures[:min(len(d.ProcessFailures), maxProcessFailures)],
		Setup:           d.Setup, Produced: d.Produced.summarize(), Notes: d.Notes, Timeline: d.buildTimeline(s, series),
		Incidents: d.listIncidents(finalRing.groups),
	}
	if len(d.Memory) > 0 {
		r.Processes = &Processes{d.Memory.Quantiles(), d.OneSlotMemory.Quantiles(), d.CPU.Quantiles(), d.GCPercent}
	}
	r.judgeRun(s, d)
	for index := range s.Expect.Windows {
		r.judgeWindow(d, &s.Expect.Windows[index])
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

func summarizeGroups(series []Health, transitions Transitions, duration time.Duration) Groups {
	var groupHours float64
	groups := Groups{Transitions: transitions, RefilledSeconds: Number(math.Inf(1))}
	for _, health := range series {
		groups.Count, groups.WithQuorum, groups.Full, groups.SlotsByNAT = health.Groups, health.WithQuorum, health.Full, health.SlotsByNAT
		groupHours += float64(health.Groups) * duration.Hours() / float64(len(series))
		groups.MaxColluders = max(groups.MaxColluders, health.MaxColluders)
		groups.MaxColluderShare = max(groups.MaxColluderShare, Number(health.MaxColluderShare))
		groups.ColluderSlotShare += Number(health.ColluderSlots) / Number(max(1, health.Slots)*len(series))
		groups.MaxTargetColluders = max(groups.MaxTargetColluders, health.TargetColluders)
		groups.RefilledSeconds = min(groups.RefilledSeconds, Number(health.Time.Seconds()))
		if health.NotRefilled > 0 {
			groups.RefilledSeconds = Number(math.Inf(1))
		}
	}
	groups.EpochsPerGroupHour = Number(float64(transitions.Reconfigurations) / groupHours)
	return groups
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
