// Package report turns the measurements of a run into verdicts, report.json and a text summary.
package report

import (
	"regexp"
	"time"
)

// The limits on the distinct error messages and notes in a report.
const (
	maxErrorKinds = 12
	maxNotes      = 20
)

// errorDetails matches the words of an error that vary: keys, counts and configurations.
var errorDetails = regexp.MustCompile(`[\w*/.]*\d[\w*/.]*|\b[a-f]{8}\b`)

// Measurements are the raw results of one machine. Times are relative to the start of the
// measurement.
type Measurements struct {
	Counters
	Operations []Operation
	// Joins last from the start of a process to its first saved write and successful lookup.
	Joins []*Operation
	// Freezes are the times for which a member took no writes because of a handoff.
	Freezes   []Operation
	Uploads   []Upload
	Polls     []Poll
	Resources []Resources
	Machine   []Usage
	// sentByMinute splits Counters.Messages by the start of the minute.
	sentByMinute map[time.Duration]TrafficByName
}

// Counters are the measurements that need no condensing.
type Counters struct {
	Backend    string
	Setup      Setup
	Produced   Produced
	Population Population
	Ring       RingParameters

	Messages        TrafficByName
	AttackActions   map[string]uint64
	Errors          map[string]int
	PeakNATMappings int
	// PeakStoredBytes is the largest size of the records of one honest peer.
	PeakStoredBytes uint64
	// GCPercent is that of an honest peer process at the end.
	GCPercent   int
	AuditedKeys int
	// UnreadableKeys holds the first keys of each machine for which the audit got no record.
	UnreadableKeys []UnreadableKey
	Supervisor     []Usage
	// State describes simulated peers with one slot. Only one machine simulates, so it is never merged.
	State           Samples
	ProcessFailures []string
	Notes           []string
	// PausedSeconds is the time for which each paused machine did not run.
	PausedSeconds     map[int]int
	RestartedMachines []int
}

// CountError counts the cause of a failed operation.
func (c *Counters) CountError(isWrite bool, cause string) {
	c.addErrors(map[bool]string{false: "lookup: ", true: "write: "}[isWrite]+errorDetails.ReplaceAllString(cause, "N"), 1)
}

func (c *Counters) addErrors(cause string, count int) {
	if c.Errors[cause] == 0 && len(c.Errors) >= maxErrorKinds {
		cause = "other"
	}
	c.Errors = AddCounts(c.Errors, map[string]int{cause: count})
}

// Tag is a set of properties of an operation's client and key.
type Tag uint16

// The properties.
const (
	TagCold Tag = 1 << iota
	TagAffected
	TagHardNAT
	TagLogin
	// TagAbsent marks a lookup of a key that had no saved write when the lookup began.
	TagAbsent
	TagFlashCrowd
	TagAttackTarget
	TagOwnerOffline
	TagTargetGroup
	TagPopular
	// TagWatch marks an update that a watch delivered. It starts with its write.
	TagWatch
)

// If returns t if condition holds, and else the empty set.
func (t Tag) If(condition bool) Tag {
	if condition {
		return t
	}
	return 0
}

// Has reports whether t includes all of other.
func (t Tag) Has(other Tag) bool { return t&other == other }

// Operation is one lookup, write or join.
type Operation struct {
	Start, Latency                time.Duration
	Tags                          Tag
	IsWrite, Succeeded, IsAborted bool
	// Stages is nil unless the operation is a traced lookup.
	Stages *Stages
}

// Traffic counts datagrams and their bytes at the IP layer.
type Traffic struct {
	Bytes     uint64 `json:"bytes"`
	Datagrams uint64 `json:"datagrams"`
}

// Add adds other to t.
func (t *Traffic) Add(other Traffic) {
	t.Bytes, t.Datagrams = t.Bytes+other.Bytes, t.Datagrams+other.Datagrams
}

// Upload is what one honest peer sent between two polls.
type Upload struct {
	Traffic
	Peer              int
	Midpoint, Elapsed time.Duration
	Tags              Tag
	// UplinkRate is in bytes per second, and zero for an unlimited uplink.
	UplinkRate float64
	// BacklogIntegral is the increase of link.Stats.BacklogIntegral.
	BacklogIntegral float64
}

// Resources describes one honest peer process at the end of the measurement.
type Resources struct {
	SlotCount   int
	MemoryBytes uint64
	// CPUShare is the mean share of one core.
	CPUShare float64
}

// Setup describes the phases before the warm-up.
type Setup struct {
	GenesisSeconds    float64 `json:"genesis_s"`
	PreloadSeconds    float64 `json:"preload_s"`
	PreloadedVersions int     `json:"preloaded_versions"`
	// IsEmulationBypassed reports that link emulation or upload limits were off during the preload.
	IsEmulationBypassed bool `json:"preload_bypassed_emulation"`
	// IsSeeded reports that the initial records were put directly into the stores.
	IsSeeded bool `json:"preload_seeded_stores"`
}

// Produced describes the initial honest peers and the preloaded records.
type Produced struct {
	// Samples is the mergeable form of Quantiles.
	Samples   Samples              `json:"-"`
	Quantiles map[string]Quantiles `json:"quantiles"`
	NAT       map[string]int       `json:"nat"`
	Regions   map[string]int       `json:"regions"`
}

func (p *Produced) merge(other *Produced) {
	p.NAT, p.Regions = AddCounts(p.NAT, other.NAT), AddCounts(p.Regions, other.Regions)
	if p.Samples == nil {
		p.Samples = map[string]Histogram{}
	}
	for name, samples := range other.Samples {
		p.Samples[name] = AddCounts(p.Samples[name], samples)
	}
}

func (p *Produced) summarize() Produced {
	return Produced{Quantiles: p.Samples.Summarize(), NAT: p.NAT, Regions: p.Regions}
}

// Population counts the changes to the set of peers.
type Population struct {
	Departures     int `json:"departures"`
	NewPeers       int `json:"new_peers"`
	Returns        int `json:"returns"`
	AddressChanges int `json:"address_changes"`
	DiskFaults     int `json:"disk_faults"`
	// DiskFaultExits counts the processes that exited because of a corrupt or full disk.
	DiskFaultExits int `json:"disk_fault_exits"`
}
