// Package scenario parses and validates scenario files, which describe the world outside Pollen.
//
// The `key` tags name the TOML keys, and schema.go restricts their values.
package scenario

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// Scenario is one scenario file. An omitted key means no such load, fault or limit.
type Scenario struct {
	Name     string        `key:"name"`
	Seed     uint64        `key:"seed"`
	Warmup   time.Duration `key:"warmup_s"`
	Duration time.Duration `key:"duration_s"`
	Network  Network       `key:"network"`
	Pollen   Pollen        `key:"pollen"`
	Records  Records       `key:"records"`
	Load     Workload      `key:"load"`
	Churn    Churn         `key:"churn"`
	Attack   Attack        `key:"attack"`
	Events   []Event       `key:"event"`
	Expect   Expect        `key:"expect"`
}

// Weights maps names to shares that sum to 1.
type Weights map[string]float64

// Names returns the names in sorted order.
func (w Weights) Names() []string { return slices.Sorted(maps.Keys(w)) }

// Choose maps a uniform number in [0, 1) to a name. It returns "" if w is empty.
func (w Weights) Choose(uniform float64) (chosen string) {
	for _, name := range w.Names() {
		if w[name] > 0 && uniform >= 0 {
			chosen, uniform = name, uniform-w[name]
		}
	}
	return chosen
}

// Network describes the peers and their links.
type Network struct {
	// Peers lists population sizes. The first is the one that runs.
	Peers                   []int        `key:"peers"`
	Regions                 Weights      `key:"regions"`
	RTTMilliseconds         Distribution `key:"rtt_ms"`
	JitterMilliseconds      Distribution `key:"jitter_ms"`
	LossPercent             Distribution `key:"loss_percent"`
	UplinkKbit              Distribution `key:"uplink_kbit"`
	UplinkQueueMilliseconds float64      `key:"uplink_queue_ms"`
	NAT                     Weights      `key:"nat"`
	NATTimeoutSeconds       Distribution `key:"nat_timeout_s"`
	NATMaxMappings          int          `key:"nat_max_mappings"`
	AddressChangesPerHour   float64      `key:"address_changes_per_peer_h"`
	ClockOffsetSeconds      Distribution `key:"clock_offset_s"`
	ClockRateErrorPPM       Distribution `key:"clock_rate_error_ppm"`
	DuplicatePercent        Distribution `key:"duplicate_percent"`
}

// Pollen overrides parameters of the product. An omitted key has its production value.
type Pollen struct {
	GroupSize       int `key:"group_size"`
	SupervisorCount int `key:"supervisor_count"`
	// GenesisDepth is nil for the depth that gives 0.6 to 1.4 slots per peer.
	GenesisDepth *int          `key:"genesis_depth"`
	UploadLimit  int           `key:"upload_limit_bytes_s"`
	ListInterval time.Duration `key:"list_interval_s"`
	Lease        time.Duration `key:"lease_s"`
	Probation    time.Duration `key:"probation_s"`
	ResizeDelay  time.Duration `key:"resize_delay_s"`
	Heartbeat    time.Duration `key:"heartbeat_s"`
}

// Records describes the preloaded records.
type Records struct {
	CountPerPeer    float64      `key:"count_per_peer"`
	InitialVersions int          `key:"initial_versions"`
	Kinds           []RecordKind `key:"kind"`
}

// RecordKind is one class of records.
type RecordKind struct {
	Name        string       `key:"name"`
	Share       float64      `key:"share"`
	SizeBytes   Distribution `key:"size_bytes"`
	LookupShare float64      `key:"lookup_share"`
	WriteShare  float64      `key:"write_share"`
	IsBlob      bool         `key:"blob"`
	// DeleteShare and LifetimeSeconds apply to the writes after the preload.
	DeleteShare     float64      `key:"delete_share"`
	LifetimeSeconds Distribution `key:"lifetime_s"`
	// WatchesPerPeer is the number of keys of this kind that each honest peer watches while it runs.
	WatchesPerPeer int `key:"watches_per_peer"`
}

// ColdWarmupSnapshot is the key of Workload.ColdState for clients that start with cached routes.
const ColdWarmupSnapshot = "warmup_snapshot"

// Workload describes the operations of honest peers.
type Workload struct {
	LookupRate          float64       `key:"lookups_per_peer_s"`
	WriteRate           float64       `key:"writes_per_peer_s"`
	ZipfExponent        float64       `key:"zipf_exponent"`
	AbsentKeyShare      float64       `key:"absent_key_share"`
	CreateShare         float64       `key:"create_share"`
	ReadAfterWriteShare float64       `key:"read_after_write_share"`
	MultiDeviceShare    float64       `key:"multi_device_share"`
	LoginLookups        Distribution  `key:"login_lookups"`
	ColdClientShare     float64       `key:"cold_client_share"`
	ColdState           Weights       `key:"cold_state"`
	LookupTimeout       time.Duration `key:"lookup_timeout_s"`
	ApplicationRetries  int           `key:"application_retries"`
}

// Departure describes how peers leave and return.
type Departure struct {
	CrashShare      float64      `key:"crash_share"`
	ReturnShare     float64      `key:"return_share"`
	DowntimeSeconds Distribution `key:"downtime_s"`
	DiskLossShare   float64      `key:"disk_loss_share"`
	// DiskCorruptShare and DiskFullShare are shares of the returning peers.
	DiskCorruptShare float64 `key:"disk_corrupt_share"`
	DiskFullShare    float64 `key:"disk_full_share"`
}

// The values of Churn.SessionDistribution.
const (
	SessionWeibull   = "weibull"
	SessionLognormal = "lognormal"
)

// Churn describes background departures and the arrivals that replace them.
type Churn struct {
	Departure
	HourlyLeavePercent  float64 `key:"hourly_leave_percent"`
	SessionDistribution string  `key:"session_distribution"`
	SessionShape        float64 `key:"session_shape"`
}

// StrategyTargetedRejoin is the strategy that the driver performs itself, by restarting colluders.
const StrategyTargetedRejoin = "targeted_rejoin"

// The values of Attack.ShareBasis.
const (
	BasisOnline  = "online"
	BasisInitial = "initial"
)

// Attack describes the colluders.
type Attack struct {
	Share                float64       `key:"share"`
	ShareBasis           string        `key:"share_basis"`
	Start                time.Duration `key:"start_s"`
	Strategies           []string      `key:"strategies"`
	DelayMilliseconds    Distribution  `key:"delay_ms"`
	TargetKeyCount       int           `key:"target_key_count"`
	RejoinsPerHour       float64       `key:"rejoins_per_identity_h"`
	IdentitiesPerAddress int           `key:"identities_per_address"`
	// TargetGroupColluders, if positive, is the exact number of colluders that the group of the
	// first target key has when the preload starts.
	TargetGroupColluders int `key:"target_group_colluders"`
}

// PeerCount returns the initial population, colluders included.
func (s *Scenario) PeerCount() int { return s.Network.Peers[0] }

// ComputeMaxClockError returns a bound on the error of every peer's wall clock.
func (s *Scenario) ComputeMaxClockError() time.Duration {
	seconds := s.Network.ClockOffsetSeconds.getMaxMagnitude()
	// A process runs for at most this long before the warm-up.
	const maxSetupTime = time.Hour
	seconds += s.Network.ClockRateErrorPPM.getMaxMagnitude() / 1e6 * (maxSetupTime + s.Warmup + s.Duration).Seconds()
	for _, event := range s.Events {
		seconds += event.OffsetSeconds.getMaxMagnitude()
		if event.AllClocksStop {
			seconds += cmp.Or(event.Duration, s.Duration).Seconds()
		}
	}
	return time.Duration(seconds * float64(time.Second))
}
