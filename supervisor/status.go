package supervisor

import (
	"time"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/host/daemon"
)

// Status is the supervisor's view of the network.
type Status struct {
	// Role is "supervisor".
	Role      string `json:"role"`
	NetworkID string `json:"network_id"`
	// NetworkRevision is the newest known revision of the network file, or zero without a root key.
	NetworkRevision uint64 `json:"network_revision"`
	// State is "awaiting_genesis", "refilling" (after a restart), "running", "standby" (unable to sign, beside other
	// supervisors) or "removed".
	State string `json:"state"`
	// Supervisors are in the order of the network file.
	Supervisors []ListedSupervisor `json:"supervisors"`
	// Health is the worst Group.Health, with a gap as "unknown". Summary is one sentence about all ranges.
	Health  string `json:"health"`
	Summary string `json:"summary"`
	// Warnings describe problems of the supervisor itself: its disk, its clock, late lists and its network file.
	Warnings []string `json:"warnings"`
	// ClockOffsetSeconds is how far the supervisor's clock is ahead of the median member's, or nil if that is unknown.
	ClockOffsetSeconds *float64 `json:"clock_offset_seconds"`
	// LateListCount is the number of groups whose next candidate list is overdue by a list interval.
	LateListCount int `json:"late_list_count"`
	// OldKeyGroupCount is the number of groups that may still depend on a previous supervisor key.
	OldKeyGroupCount int `json:"old_key_group_count"`
	// Groups are in key order. If the ring has over 1,024, each of several supervisors lists only its own of the GroupCount.
	Groups     []Group `json:"groups"`
	GroupCount int     `json:"group_count"`
	// Gaps are the prefixes without a known configuration.
	Gaps      []string  `json:"gaps"`
	Admission Admission `json:"admission"`
	// ListCount and CountersignatureCount count the signatures since the start.
	ListCount             uint64 `json:"list_count"`
	CountersignatureCount uint64 `json:"countersignature_count"`
	// StorageError is set while writes to the disk fail.
	StorageError string `json:"storage_error,omitzero"`
}

// ListedSupervisor describes one supervisor of the network.
type ListedSupervisor struct {
	Key     string `json:"key"`
	Address string `json:"address"`
	// State is as in Status, or "down" for another supervisor that does not answer.
	State   string `json:"state"`
	IsLocal bool   `json:"local"`
	// GroupCount is the number of groups whose candidate lists it signs.
	GroupCount int `json:"group_count"`
}

// Group describes the newest known configuration of one range. A nil field is unknown, as after a restart.
type Group struct {
	Configuration

	// Era increases with each reset that discards the records of the range.
	Era uint16 `json:"era"`
	// Features is always empty: this release has no optional feature.
	Features []string `json:"features"`
	// Health is "ok", "degraded", "unknown", "read_only" or "unavailable", from probes of the members.
	Health string `json:"health"`
	// Cause and NextStep are sentences for the operator. They are empty if Health is "ok".
	Cause    string `json:"cause,omitzero"`
	NextStep string `json:"next_step,omitzero"`
	// OutageSeconds is the duration of the current or latest outage. RecoveredSecondsAgo is set for an hour after it.
	OutageSeconds       *int64 `json:"outage_seconds,omitzero"`
	RecoveredSecondsAgo *int64 `json:"recovered_seconds_ago,omitzero"`
	// Size is the number of members, and RegisteredCount the number that hold a lease.
	Size            int  `json:"size"`
	RegisteredCount *int `json:"registered_count"`
	// AgeSeconds is the time since the configuration became known.
	AgeSeconds *int64 `json:"age_seconds"`
	// Resize is "split" or "merge" while one is ordered.
	Resize string `json:"resize,omitzero"`
	// RecordCount and ByteCount are the members' estimates.
	RecordCount *uint64 `json:"record_count"`
	ByteCount   *uint64 `json:"byte_count"`
}

// Admission describes the registry of peers.
type Admission struct {
	// PeerCount is the number of registered peers that answer, in all shards. The other fields are about this supervisor.
	PeerCount int `json:"peer_count"`
	// Builds divides PeerCount, the most common build first.
	Builds []Build `json:"builds"`
	// EntryCount includes abandoned registrations, and AddressCount is their distinct addresses.
	EntryCount   int `json:"entry_count"`
	AddressCount int `json:"address_count"`
	// Demand is the recent number of registrations and renewals per second.
	Demand float64 `json:"demand"`
	// Work is the expected number of hashes that the next registration costs.
	Work uint32 `json:"work"`
	// RegistrationCount, RefusalCount and FailedChallengeCount count events since the start.
	RegistrationCount    uint64 `json:"registration_count"`
	RefusalCount         uint64 `json:"refusal_count"`
	FailedChallengeCount uint64 `json:"failed_challenge_count"`
}

// Build counts the peers that advertise one version and set of capabilities.
type Build struct {
	Version      string   `json:"version"`
	Capabilities []string `json:"capabilities"`
	PeerCount    int      `json:"peer_count"`
}

// Status returns a snapshot. Its only error is pollen.ErrClosed.
func (s *Supervisor) Status() (status Status, err error) {
	err = pollen.ErrClosed
	var local coordinator.Status
	isGenesisBlocked := false
	s.daemon.Do(func(state *coordinator.Supervisor) {
		local = state.Status()
		status, isGenesisBlocked, err = describeStatus(local), state.IsGenesisBlocked(), nil
		if storeErr := s.daemon.StoreError(); storeErr != nil {
			status.StorageError = storeErr.Error()
		}
	})
	status.NetworkID = s.network.ID()
	addSummary(&status)
	if isGenesisBlocked {
		status.Summary = daemon.BlockedGenesisHint
	}
	status.Warnings = append(status.Warnings, s.listNetworkFileWarnings(status.NetworkRevision)...)
	status.Warnings = append(status.Warnings, listResetWarnings(local)...)
	return status, err
}

func describeStatus(local coordinator.Status) Status {
	status := Status{
		Role: "supervisor", NetworkRevision: local.NetworkRevision, State: local.State, GroupCount: local.GroupCount, Groups: []Group{}, Gaps: []string{},
		ListCount: local.Counters.Lists, CountersignatureCount: local.Counters.Countersignatures, ClockOffsetSeconds: local.ClockOffsetSeconds,
		Admission: Admission{
			PeerCount: local.PeerCount, Builds: []Build{}, EntryCount: local.EntryCount, AddressCount: local.AddressCount,
			Demand: local.Demand, Work: local.Work, RegistrationCount: local.Counters.Registrations,
			RefusalCount: local.Counters.RefusedRegistrations, FailedChallengeCount: local.Counters.FailedChallenges,
		},
	}
	for _, listed := range local.Supervisors {
		described := ListedSupervisor{listed.ID.String(), listed.Address.String(), listed.State, listed.IsLocal, listed.GroupCount}
		status.Supervisors = append(status.Supervisors, described)
	}
	for _, count := range local.Builds {
		status.Admission.Builds = append(status.Admission.Builds, Build{count.Build.Version, count.Build.Capabilities.ListNames(), count.PeerCount})
	}
	for _, group := range local.Groups {
		status.Groups = append(status.Groups, Group{
			Configuration: describeRef(group.Ref), Era: group.Era, Health: group.Health, Cause: group.Cause, NextStep: group.NextStep,
			OutageSeconds: convertToSeconds(group.OutageDuration), RecoveredSecondsAgo: convertToSeconds(group.RecoveryAge),
			Size: group.Size, RegisteredCount: group.RegisteredCount, AgeSeconds: convertToSeconds(group.Age),
			Features: []string{}, Resize: group.Resize, RecordCount: group.RecordCount, ByteCount: group.ByteCount,
		})
		if group.MayUseOldKey {
			status.OldKeyGroupCount++
		}
		if group.IsListLate {
			status.LateListCount++
		}
	}
	for _, gap := range local.Gaps {
		status.Gaps = append(status.Gaps, gap.String())
	}
	return status
}

func convertToSeconds(duration *time.Duration) *int64 {
	if duration == nil {
		return nil
	}
	return new(int64(duration.Seconds()))
}
