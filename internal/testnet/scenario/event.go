package scenario

import (
	"strings"
	"time"
)

// The values of Event.Kind.
const (
	EventStorm             = "storm"
	EventSupervisorOutage  = "supervisor_outage"
	EventSupervisorSuspend = "supervisor_suspend"
	EventBootstrapOutage   = "bootstrap_outage"
	EventPartition         = "partition"
	EventLinkStall         = "link_stall"
	EventSuspend           = "suspend"
	EventClockStep         = "clock_step"
	EventAddressChange     = "address_change"
	EventStateRestore      = "state_restore"
	EventOwnerCrash        = "owner_crash"
	EventPopulationRamp    = "population_ramp"
	EventUplinkSaturation  = "uplink_saturation"
	EventFlashCrowd        = "flash_crowd"
	EventRequestFlood      = "request_flood"
	EventLoadSurge         = "load_surge"
	EventClientSurge       = "client_surge"
)

// The values of Event.Select.
const (
	SelectRandom        = "random"
	SelectRegion        = "region"
	SelectColluders     = "colluders"
	SelectLongestUptime = "longest_uptime"
	// SelectGroup selects members of the group of the first target key.
	SelectGroup = "group"
)

// The values of Event.Direction.
const (
	DirectionInbound  = "inbound"
	DirectionOutbound = "outbound"
	DirectionBoth     = "both"
)

// The values of Event.State.
const (
	StateIntact  = "intact"
	StateBackup  = "backup"
	StateKeyOnly = "key_only"
)

// SideRegion is the value of Event.SupervisorSide that puts the supervisor inside the region.
const SideRegion = "region"

// Event is one [[event]] table. eventSchemas lists the keys of each kind.
type Event struct {
	Departure
	Kind     string        `key:"kind"`
	At       time.Duration `key:"at_s"`
	Duration time.Duration `key:"duration_s"`

	Share  float64 `key:"share"`
	Select string  `key:"select"`
	Region string  `key:"region"`
	// MemberCount replaces Share for SelectGroup. Colluders are selected first, unless
	// SpareColluders is set.
	MemberCount    int  `key:"member_count"`
	SpareColluders bool `key:"spare_colluders"`

	// SupervisorIndex selects one supervisor, from 0. Without it, the event applies to all.
	SupervisorIndex *int          `key:"supervisor_index"`
	State           string        `key:"state"`
	StateAge        time.Duration `key:"state_age_s"`

	Direction         string        `key:"direction"`
	ColludersBridge   bool          `key:"colluders_bridge"`
	SupervisorSide    string        `key:"supervisor_side"`
	Stall             time.Duration `key:"stall_s"`
	Period            time.Duration `key:"period_s"`
	Utilization       float64       `key:"utilization"`
	QueueMilliseconds float64       `key:"queue_ms"`

	ChangeAddress       bool `key:"change_address"`
	MonotonicClockStops bool `key:"monotonic_clock_stops"`
	// AllClocksStop stops the wall clock too, as in a paused virtual machine.
	AllClocksStop bool         `key:"all_clocks_stop"`
	OffsetSeconds Distribution `key:"offset_s"`

	WriteShare       float64 `key:"write_share"`
	TargetShare      float64 `key:"target_share"`
	NewIdentityShare float64 `key:"new_identity_share"`

	Keys        string        `key:"keys"`
	KeyCount    int           `key:"key_count"`
	CreateAfter time.Duration `key:"create_after_s"`
	LookupRate  float64       `key:"lookups_per_peer_s"`
	WriteRate   float64       `key:"writes_per_key_s"`
	// ColdClientShare is the share of a flash crowd's lookups that come from a new process.
	ColdClientShare float64 `key:"cold_client_share"`

	ColluderLookupRate       float64 `key:"lookups_per_colluder_s"`
	ColluderWriteRate        float64 `key:"writes_per_colluder_s"`
	ColluderRegistrationRate float64 `key:"registrations_per_colluder_s"`

	// Factor multiplies the background load during a load_surge.
	Factor float64 `key:"factor"`
}

// End returns the time at which the event ends.
func (e *Event) End() time.Duration { return e.At + e.Duration }

// eventSchema lists the keys of one event kind, besides kind, at_s and duration_s.
type eventSchema struct{ required, optional string }

const (
	selectionKeys = "share select region member_count spare_colluders "
	departureKeys = "crash_share return_share downtime_s disk_loss_share disk_corrupt_share disk_full_share "
)

var eventSchemas = map[string]eventSchema{
	EventStorm:             {"", selectionKeys + departureKeys},
	EventSupervisorOutage:  {"", "supervisor_index state state_age_s"},
	EventBootstrapOutage:   {"share", ""},
	EventPartition:         {"region", "direction colluders_bridge supervisor_side"},
	EventLinkStall:         {"", selectionKeys + "direction stall_s period_s"},
	EventSuspend:           {"", selectionKeys + "change_address monotonic_clock_stops all_clocks_stop"},
	EventSupervisorSuspend: {"", "supervisor_index monotonic_clock_stops all_clocks_stop"},
	EventClockStep:         {"offset_s", selectionKeys},
	EventAddressChange:     {"", selectionKeys},
	EventStateRestore:      {"state_age_s", selectionKeys},
	EventOwnerCrash:        {"write_share", ""},
	EventPopulationRamp:    {"target_share", "select region new_identity_share"},
	EventUplinkSaturation:  {"utilization", selectionKeys + "queue_ms"},
	EventFlashCrowd:        {"keys", "key_count create_after_s lookups_per_peer_s writes_per_key_s cold_client_share"},
	EventRequestFlood:      {"", "lookups_per_colluder_s writes_per_colluder_s registrations_per_colluder_s"},
	EventLoadSurge:         {"factor", ""},
	EventClientSurge:       {"keys lookups_per_peer_s", ""},
}

// hasSelection reports whether the kind applies to a share of the selected peers.
func (s eventSchema) hasSelection() bool { return strings.HasPrefix(s.optional, selectionKeys) }
