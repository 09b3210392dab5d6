package scenario

import "time"

// Expect holds the limits of a run. A nil limit is not checked.
type Expect struct {
	MaxForged          int           `key:"max_forged"`
	MaxRolledBack      int           `key:"max_rolled_back"`
	MaxFalseNotFound   int           `key:"max_false_not_found"`
	MaxLostWrites      int           `key:"max_lost_writes"`
	MaxConflictingAcks int           `key:"max_conflicting_acks"`
	MaxUnanswered      int           `key:"max_unanswered"`
	MaxNonMonotonic    int           `key:"max_non_monotonic"`
	AuditSampleShare   float64       `key:"audit_sample_share"`
	AuditTimeout       time.Duration `key:"audit_timeout_s"`
	// MaxWatchDelay, if positive, is the age from which a saved write must have reached each watch.
	MaxWatchDelay time.Duration `key:"max_watch_delay_s"`
	// MaxMissingMachines and MaxPausedMachines allow faults from outside the program, on several machines.
	MaxMissingMachines int `key:"max_missing_machines"`
	MaxPausedMachines  int `key:"max_paused_machines"`

	MinReconfigurations   *float64 `key:"min_reconfigurations"`
	MaxEpochsPerGroupHour *float64 `key:"max_epochs_per_group_h"`
	MinSplits             *float64 `key:"min_splits"`
	MaxSplits             *float64 `key:"max_splits"`
	MinMerges             *float64 `key:"min_merges"`
	MaxMerges             *float64 `key:"max_merges"`
	MinRecoveries         *float64 `key:"min_recoveries"`
	MaxRecoveries         *float64 `key:"max_recoveries"`
	// GroupsFullBy is a time at which every group must be active, with all of its members online.
	GroupsFullBy      *time.Duration `key:"groups_full_by_s"`
	MaxGroupColluders *float64       `key:"max_group_colluders"`
	MaxPeerMemoryMB   *float64       `key:"max_peer_memory_mb"`
	MaxPeerStoredMB   *float64       `key:"max_peer_stored_mb"`
	MaxNATMappings    *float64       `key:"max_nat_mappings"`

	Windows []Window `key:"window"`
}

// The values of Window.Basis.
const (
	BasisBrief   = "brief"
	BasisProduct = "product"
)

// The values of Window.Clients.
const (
	ClientsCold       = "cold"
	ClientsAffected   = "affected"
	ClientsUnaffected = "unaffected"
	ClientsHardNAT    = "symmetric_or_udp_blocked"
	ClientsLogin      = "login"
	// ClientsWatch selects the updates that watches deliver, with their delay since the start of the write.
	ClientsWatch = "watch"
)

// The values of Window.Keys. KeysAttackTargets is also a value of Event.Keys.
const (
	KeysAbsent        = "absent"
	KeysBackground    = "background"
	KeysFlashCrowd    = "flash_crowd"
	KeysAttackTargets = "attack_targets"
	KeysOwnerOffline  = "owner_offline"
	// KeysTargetGroup are the keys that shared a group with the first target key at genesis.
	KeysTargetGroup = "target_group"
	KeysOtherGroups = "other_groups"
	// KeysPopular are the first few keys of each kind. KeysUnpopular are all others, except those of a flash crowd.
	KeysPopular   = "popular"
	KeysUnpopular = "unpopular"
)

// Window holds limits on the operations that start in [From, To).
type Window struct {
	From    time.Duration `key:"from_s"`
	To      time.Duration `key:"to_s"`
	Basis   string        `key:"basis"`
	Clients string        `key:"clients"`
	Keys    string        `key:"keys"`
	// Every, if positive, applies the limits to each consecutive interval of this length.
	Every time.Duration `key:"every_s"`

	MaxLookupP99Milliseconds      *float64 `key:"max_lookup_p99_ms"`
	MinLookupSuccessShare         *float64 `key:"min_lookup_success_share"`
	MaxLookupSuccessShare         *float64 `key:"max_lookup_success_share"`
	MaxWriteP99Milliseconds       *float64 `key:"max_write_p99_ms"`
	MaxStoredP99Milliseconds      *float64 `key:"max_write_stored_p99_ms"`
	MinWriteSuccessShare          *float64 `key:"min_write_success_share"`
	MaxJoinP99Seconds             *float64 `key:"max_join_p99_s"`
	MaxUploadMean                 *float64 `key:"max_upload_mean_bytes_s"`
	MaxUploadDatagrams            *float64 `key:"max_upload_mean_datagrams_s"`
	MaxUploadP99                  *float64 `key:"max_upload_p99_bytes_s"`
	MaxUploadPeak                 *float64 `key:"max_upload_peak_bytes_s"`
	MaxAddedDelayP99Milliseconds  *float64 `key:"max_added_delay_p99_ms"`
	MaxWriteFreezeP99Milliseconds *float64 `key:"max_write_freeze_p99_ms"`
	// MinGoodputShare limits the rate of successful lookups, relative to the lesser of the offered rate
	// and the highest rate of successful lookups in any interval of the window.
	MinGoodputShare         *float64 `key:"min_goodput_share"`
	MaxUplinkUtilizationP99 *float64 `key:"max_uplink_utilization_p99"`
}
