package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"pollen.example/pollen/internal/format/record"
)

// maxNumber keeps every duration, in seconds, within time.Duration.
const maxNumber = 1e9

// getRange returns the limits on the numbers under key. A key has the same limits in every table.
func getRange(key string) (low, high float64) {
	switch key {
	case "seed":
		return 0, math.MaxInt64
	case "clock_offset_s", "offset_s":
		return -maxNumber, maxNumber
	case "clock_rate_error_ppm":
		return -500_000, 500_000
	case "loss_percent", "duplicate_percent":
		return 0, 100
	case "size_bytes":
		return 0, record.MaxValueSize
	case "uplink_kbit", "nat_timeout_s", "group_size", "list_interval_s", "lease_s", "resize_delay_s", "heartbeat_s",
		"initial_versions", "lifetime_s", "lookup_timeout_s", "session_shape", "identities_per_address",
		"stall_s", "period_s", "key_count", "factor", "audit_timeout_s", "max_watch_delay_s", "every_s":
		return 1e-6, maxNumber
	}
	if key == "utilization" || strings.HasSuffix(key, "share") && key != "target_share" {
		return 0, 1
	}
	return 0, maxNumber
}

// supportedNames lists the strings, or the names in a table of shares, that a key allows.
var supportedNames = map[string][]string{
	"nat":                  {"public", "full_cone", "port_restricted", "symmetric", "udp_blocked"},
	"cold_state":           {"empty", ColdWarmupSnapshot},
	"session_distribution": {SessionWeibull, SessionLognormal},
	"share_basis":          {BasisOnline, BasisInitial},
	"select":               {SelectRandom, SelectRegion, SelectColluders, SelectLongestUptime, SelectGroup},
	"state":                {StateIntact, StateBackup, StateKeyOnly},
	"direction":            {DirectionInbound, DirectionOutbound, DirectionBoth},
	"supervisor_side":      {SideRegion, "rest"},
	"basis":                {BasisBrief, BasisProduct},
	"clients":              {ClientsCold, ClientsAffected, ClientsUnaffected, ClientsHardNAT, ClientsLogin, ClientsWatch},
}

// sectionKeys name the tables whose keys are fields. Any other table holds quantiles or shares.
var sectionKeys = []string{"", "network", "pollen", "records", "kind", "load", "churn", "attack", "event", "expect", "window"}

// checkValue applies the restrictions of key to the TOML value at path.
func checkValue(path, key string, value any) error {
	switch value := value.(type) {
	case map[string]any:
		return checkTable(path, key, value)
	case []any:
		for index, item := range value {
			if err := checkValue(fmt.Sprintf("%s[%d]", path, index), key, item); err != nil {
				return err
			}
		}
	case string:
		if names := supportedNames[key]; names != nil && !slices.Contains(names, value) {
			return fmt.Errorf("%s: unsupported value %q, expected one of %v", path, value, names)
		}
	default:
		number, err := convertNumber(value)
		if low, high := getRange(key); err == nil && (math.IsNaN(number) || number < low || number > high) {
			return fmt.Errorf("%s: value is %v, expected %v to %v", path, number, low, high)
		}
	}
	return nil
}

func checkTable(path, key string, table map[string]any) (err error) {
	if key == "event" {
		err = checkEventKeys(path, table)
	}
	for _, name := range slices.Sorted(maps.Keys(table)) {
		childPath := strings.TrimPrefix(path+"."+name, ".")
		if slices.Contains(sectionKeys, key) {
			err = cmp.Or(err, checkValue(childPath, name, table[name]))
		} else {
			err = cmp.Or(err, checkValue(path, key, name), checkValue(childPath, key, table[name]))
		}
	}
	return err
}

// checkEventKeys accepts only the keys of the event's own kind.
func checkEventKeys(path string, table map[string]any) error {
	kind, _ := table["kind"].(string)
	schema, isKnown := eventSchemas[kind]
	if !isKnown {
		return fmt.Errorf("%s: unsupported kind %q, expected one of %v", path, kind, slices.Sorted(maps.Keys(eventSchemas)))
	}
	supported := strings.Fields("kind at_s duration_s " + schema.required + " " + schema.optional)
	for _, key := range slices.Sorted(maps.Keys(table)) {
		if !slices.Contains(supported, key) {
			return fmt.Errorf("%s: unsupported key %q for kind %q, expected one of %v", path, key, kind, supported)
		}
	}
	for _, key := range strings.Fields("at_s " + schema.required) {
		if table[key] == nil {
			return fmt.Errorf("%s: kind %q requires the key %q", path, kind, key)
		}
	}
	return nil
}
