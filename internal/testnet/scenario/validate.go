package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"pollen.example/pollen/internal/format/ring"
)

// Limits of a run.
const (
	MinPeers   = 4
	MaxPeers   = 300_000
	MaxRecords = 50_000_000
	// MaxKeyCount limits the keys of a flash crowd or an attack.
	MaxKeyCount = 100_000
	// maxIdentitiesPerAddress is the number of ports that the link emulation gives one address.
	maxIdentitiesPerAddress          = 256
	maxWindowIntervals               = 1000
	minSessionShape, maxSessionShape = 0.1, 10.0
)

// validator collects the violated rules that involve more than one key.
type validator struct {
	*Scenario
	problems []error
}

func (v *validator) require(condition bool, format string, arguments ...any) {
	if !condition {
		v.problems = append(v.problems, fmt.Errorf(format, arguments...))
	}
}

func (s *Scenario) validate() error {
	if len(s.Network.Peers) == 0 {
		return errors.New("network.peers: the key is required")
	}
	v := &validator{Scenario: s}
	v.require(s.Duration > 0, "duration_s: the key is required and must be positive")
	v.require(s.PeerCount() >= MinPeers && s.PeerCount() <= MaxPeers,
		"network.peers: value is %d, expected %d to %d", s.PeerCount(), MinPeers, MaxPeers)
	v.require(s.Pollen.GroupSize <= ring.MaxGroupSize,
		"pollen.group_size: value is %d, limit is %d", s.Pollen.GroupSize, ring.MaxGroupSize)
	v.require(s.Pollen.SupervisorCount >= 1 && s.Pollen.SupervisorCount <= ring.MaxSupervisors,
		"pollen.supervisor_count: value is %d, expected 1 to %d", s.Pollen.SupervisorCount, ring.MaxSupervisors)
	v.require(s.Pollen.GenesisDepth == nil || *s.Pollen.GenesisDepth <= ring.MaxDepth, "pollen.genesis_depth: limit is %d", ring.MaxDepth)
	v.require(s.Churn.SessionShape >= minSessionShape && s.Churn.SessionShape <= maxSessionShape,
		"churn.session_shape: value is %v, expected %v to %v", s.Churn.SessionShape, minSessionShape, maxSessionShape)
	v.validateDeparture("churn", s.Churn.Departure)
	v.validateRecords()
	v.validateAttack()
	for index := range s.Events {
		v.validateEvent(fmt.Sprintf("event[%d]", index), &s.Events[index])
	}
	for index := range s.Expect.Windows {
		v.validateWindow(fmt.Sprintf("expect.window[%d]", index), &s.Expect.Windows[index])
	}
	return errors.Join(v.problems...)
}

// FindKind returns the index of the record kind with name, or -1.
func (r *Records) FindKind(name string) int {
	return slices.IndexFunc(r.Kinds, func(kind RecordKind) bool { return kind.Name == name })
}

func (v *validator) validateRecords() {
	var share, lookupShare, writeShare float64
	for index, kind := range v.Records.Kinds {
		v.require(kind.Name != "" && len(kind.Name) <= 200 && v.Records.FindKind(kind.Name) == index,
			"records.kind[%d].name: value is %q, expected a unique name of 1 to 200 bytes", index, kind.Name)
		v.require(!kind.IsBlob || kind.DeleteShare == 0 && kind.LifetimeSeconds == nil && kind.WatchesPerPeer == 0,
			"records.kind[%d].blob: blobs support no delete_share, lifetime_s or watches_per_peer", index)
		v.require(kind.WatchesPerPeer == 0 || kind.Share*v.Records.CountPerPeer > 0, "records.kind[%d].watches_per_peer: the key requires preloaded records", index)
		share, lookupShare, writeShare = share+kind.Share, lookupShare+kind.LookupShare, writeShare+kind.WriteShare
	}
	requireSum := func(isUsed bool, key string, sum float64) {
		v.require(!isUsed || math.Abs(sum-1) <= shareTolerance, "records.kind: the values of %s sum to %.4g, expected 1", key, sum)
	}
	requireSum(v.Records.CountPerPeer > 0, "share", share)
	requireSum(v.Load.LookupRate > 0 || v.Load.LoginLookups != nil, "lookup_share", lookupShare)
	requireSum(v.Load.WriteRate > 0, "write_share", writeShare)
	versionCount := v.Records.CountPerPeer * float64(v.PeerCount()) * float64(v.Records.InitialVersions)
	v.require(versionCount <= MaxRecords, "records: the preload has %.0f versions, limit is %d", versionCount, MaxRecords)
}

func (v *validator) validateAttack() {
	attack := v.Attack
	hasColluders := attack.Share > 0 || attack.TargetGroupColluders > 0
	v.require(attack.Share <= 0.5, "attack.share: value is %v, limit is 0.5", attack.Share)
	v.require(hasColluders || len(attack.Strategies) == 0, "attack.strategies: the key requires a positive attack.share")
	v.require((attack.RejoinsPerHour > 0) == slices.Contains(attack.Strategies, StrategyTargetedRejoin),
		"attack.rejoins_per_identity_h: a positive value and the strategy targeted_rejoin require each other")
	v.requireSelection("attack", attack.Share, float64(v.PeerCount()))
	v.require(attack.TargetKeyCount <= MaxKeyCount, "attack.target_key_count: value is %d, limit is %d", attack.TargetKeyCount, MaxKeyCount)
	v.require(attack.TargetKeyCount == 0 || v.Records.CountPerPeer > 0, "attack.target_key_count: the key requires records.count_per_peer")
	v.require(attack.IdentitiesPerAddress <= maxIdentitiesPerAddress,
		"attack.identities_per_address: value is %d, limit is %d", attack.IdentitiesPerAddress, maxIdentitiesPerAddress)
	v.require(attack.TargetGroupColluders <= v.Pollen.GroupSize,
		"attack.target_group_colluders: value is %d, group size is %d", attack.TargetGroupColluders, v.Pollen.GroupSize)
}

func (v *validator) validateDeparture(path string, departure Departure) {
	v.require(departure.DiskLossShare+departure.DiskCorruptShare+departure.DiskFullShare <= 1,
		"%s: disk_loss_share, disk_corrupt_share and disk_full_share sum to more than 1", path)
}

func (v *validator) validateEvent(path string, event *Event) {
	v.require(event.At <= v.Duration, "%s.at_s: value is %v, after duration_s of %v", path, event.At.Seconds(), v.Duration.Seconds())
	v.require(event.SupervisorIndex == nil || *event.SupervisorIndex < v.Pollen.SupervisorCount,
		"%s.supervisor_index: expected a value below pollen.supervisor_count of %d", path, v.Pollen.SupervisorCount)
	v.validateSelection(path, event)
	v.validateDeparture(path, event.Departure)
	switch event.Kind {
	case EventSupervisorOutage:
		v.require(event.StateAge == 0 || event.State == StateBackup, `%s.state_age_s: the key requires state = "backup"`, path)
	case EventLinkStall:
		v.require((event.Stall == 0) == (event.Period == 0) && event.Stall <= event.Period,
			"%s: stall_s and period_s require each other, and stall_s must not exceed period_s", path)
	case EventFlashCrowd:
		v.require(event.Keys == KeysAttackTargets || v.Records.FindKind(event.Keys) >= 0,
			"%s.keys: value is %q, expected a record kind or %q", path, event.Keys, KeysAttackTargets)
		v.require(event.KeyCount <= MaxKeyCount, "%s.key_count: value is %d, limit is %d", path, event.KeyCount, MaxKeyCount)
		v.require(event.Keys != KeysAttackTargets || (event.CreateAfter == 0 && event.KeyCount <= v.Attack.CountTargetKeys() && v.Records.CountPerPeer > 0),
			"%s: %q requires preloaded records, no create_after_s and a key_count within attack.target_key_count", path, KeysAttackTargets)
	case EventClientSurge:
		kind := v.Records.FindKind(event.Keys)
		v.require(kind >= 0 && v.Records.Kinds[kind].Share*v.Records.CountPerPeer*float64(v.PeerCount()) >= 1,
			"%s.keys: value is %q, expected a record kind with preloaded records", path, event.Keys)
	case EventRequestFlood:
		v.require(v.Attack.Share > 0, "%s: request_flood requires a positive attack.share", path)
	case EventPopulationRamp:
		v.require(event.Select != SelectColluders && event.Select != SelectGroup, "%s.select: a ramp does not support %q", path, event.Select)
		v.require(event.TargetShare*float64(v.PeerCount()) <= MaxPeers, "%s.target_share: the population exceeds %d peers", path, MaxPeers)
	}
}

// CountTargetKeys returns the number of target keys, which is 1 if the scenario names none.
func (a *Attack) CountTargetKeys() int { return max(1, a.TargetKeyCount) }

func (v *validator) validateSelection(path string, event *Event) {
	if _, isKnown := v.Network.Regions[event.Region]; event.Kind == EventPartition || event.Select == SelectRegion {
		v.require(isKnown, "%s.region: value is %q, expected one of network.regions %v", path, event.Region, v.Network.Regions.Names())
	} else {
		v.require(event.Region == "", `%s.region: the key requires select = "region"`, path)
	}
	v.require(event.Select == SelectGroup || (event.MemberCount == 0 && !event.SpareColluders),
		`%s: member_count and spare_colluders require select = "group"`, path)
	v.require(event.Select != SelectColluders || v.Attack.Share > 0, `%s.select: "colluders" requires a positive attack.share`, path)
	v.require(event.Share > 0 || event.MemberCount > 0 || !eventSchemas[event.Kind].hasSelection(),
		"%s.share: kind %q requires a positive share", path, event.Kind)
	candidateCount := float64(v.countPeakPeers())
	switch event.Select {
	case SelectRegion:
		candidateCount *= v.Network.Regions[event.Region]
	case SelectColluders:
		candidateCount *= v.Attack.Share
	case SelectGroup:
		candidateCount = float64(v.Pollen.GroupSize)
	}
	v.requireSelection(path, event.Share, candidateCount)
}

// countPeakPeers returns the largest population, after any ramp.
func (v *validator) countPeakPeers() int {
	share := 1.0
	for _, event := range v.Events {
		share = max(share, event.TargetShare)
	}
	return int(share * float64(v.PeerCount()))
}

func (v *validator) requireSelection(path string, share, candidateCount float64) {
	v.require(share == 0 || math.Round(share*candidateCount) > 0, "%s.share: value is %v, which selects no peer of %.0f", path, share, candidateCount)
}

func (v *validator) validateWindow(path string, window *Window) {
	v.require(window.From < window.To && window.To <= v.Duration,
		"%s: from_s is %v and to_s is %v, expected from_s < to_s <= duration_s", path, window.From.Seconds(), window.To.Seconds())
	v.require(window.Basis != "", "%s.basis: the key is required", path)
	keyNames := []string{
		KeysAbsent, KeysBackground, KeysFlashCrowd, KeysAttackTargets, KeysOwnerOffline, KeysTargetGroup, KeysOtherGroups, KeysPopular, KeysUnpopular,
	}
	v.require(window.Keys == "" || slices.Contains(keyNames, window.Keys), "%s.keys: unsupported value %q, expected one of %v", path, window.Keys, keyNames)
	hasOperationLimit := cmp.Or(window.MaxLookupP99Milliseconds, window.MinLookupSuccessShare, window.MaxLookupSuccessShare,
		window.MinGoodputShare, window.MaxWriteP99Milliseconds, window.MaxStoredP99Milliseconds, window.MinWriteSuccessShare) != nil
	uplinkLimit := cmp.Or(window.MaxUplinkUtilizationP99, window.MaxAddedDelayP99Milliseconds)
	hasPeerLimit := cmp.Or(window.MaxJoinP99Seconds, window.MaxWriteFreezeP99Milliseconds,
		window.MaxUploadMean, window.MaxUploadDatagrams, window.MaxUploadP99, window.MaxUploadPeak, uplinkLimit) != nil
	v.require(window.Keys == "" || hasOperationLimit || !hasPeerLimit, "%s.keys: the key applies only to limits on lookups and writes", path)
	v.require(uplinkLimit == nil || v.Network.UplinkKbit != nil, "%s: a limit on utilization or added delay requires network.uplink_kbit", path)
	v.require(window.MinGoodputShare == nil || window.Every > 0 && window.Every < window.To-window.From,
		"%s.min_goodput_share: the key requires an every_s below the length of the window", path)
	v.require(window.Every == 0 || (window.To-window.From)/window.Every <= maxWindowIntervals,
		"%s.every_s: the window has more than %d intervals", path, maxWindowIntervals)
}
