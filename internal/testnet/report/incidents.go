package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
)

// The limits on the size of Report.Incidents.
const (
	maxIncidentCount, maxIncidentKeyCount = 12, 8
	// minIncidentPollCount exceeds the one poll that can fall into an ordinary handoff.
	minIncidentPollCount = 3
)

// UnreadableKey is a key for which the audit got no record, and what the members' stores held after that.
type UnreadableKey struct {
	Position keyspace.Key `json:"-"`
	Name     string       `json:"key"`
	// Error is the result of the last lookup.
	Error string `json:"error"`
	// Route is the configuration that the client knew. AnswerCount of its members answered a request for their stored
	// record, which needs no quorum, and HolderCount of those had the latest saved version or a newer one.
	Route       string `json:"route"`
	AnswerCount int    `json:"answers"`
	HolderCount int    `json:"holders"`
}

// Incident describes a range that the audit could not read, or whose group was out of order in several polls.
type Incident struct {
	Range          string          `json:"range"`
	UnreadableKeys []UnreadableKey `json:"unreadable_keys,omitempty"`
	// Timeline counts the states of the online members in each poll, also during the audit, that differs from the previous one.
	Timeline []string `json:"timeline"`
	// Members lists the memberships at the last poll of the timeline, if the range has UnreadableKeys.
	Members []string `json:"members,omitempty"`
}

// isOutOfOrder reports whether no configuration in slots has a quorum of members that are active and report no stall.
func isOutOfOrder(slots []Slot) bool {
	counts := map[ring.Ref]int{}
	for _, slot := range slots {
		if slot.IsWorking {
			counts[slot.Ref]++
		}
		if 3*counts[slot.Ref] > 2*int(slot.GroupSize) {
			return false
		}
	}
	return true
}

// listIncidents returns the incidents of the ranges of groups, those with unreadable keys first and then the longest.
func (d *Digest) listIncidents(groups []*group) (incidents []Incident) {
	times, outOfOrderCounts := slices.Sorted(maps.Keys(d.Polls)), map[string]int{}
	for _, g := range groups {
		incident, previousSummary := Incident{Range: g.ref.Prefix.String()}, ""
		for _, key := range d.UnreadableKeys {
			if g.ref.Prefix.Contains(key.Position) && len(incident.UnreadableKeys) < maxIncidentKeyCount {
				incident.UnreadableKeys = append(incident.UnreadableKeys, key)
			}
		}
		var slots []Slot
		for _, at := range times {
			// The machines end one by one, so the last polls can be incomplete.
			if at < 0 || d.Polls[at].IsAudit && d.Polls[at].MachineCount < d.Polls[times[max(slices.Index(times, at)-1, 0)]].MachineCount {
				continue
			}
			slots = selectSlots(d.Polls[at].Slots, g.ref.Prefix)
			if isOutOfOrder(slots) {
				outOfOrderCounts[incident.Range]++
			}
			if summary := summarizeSlots(slots); summary != previousSummary {
				incident.Timeline, previousSummary = append(incident.Timeline, fmt.Sprintf("%d s: %s", at/time.Second, summary)), summary
			}
		}
		if len(incident.UnreadableKeys) > 0 {
			incident.Members = describeSlots(slots)
		}
		if len(incident.UnreadableKeys) > 0 || outOfOrderCounts[incident.Range] >= minIncidentPollCount {
			incidents = append(incidents, incident)
		}
	}
	slices.SortFunc(incidents, func(a, b Incident) int {
		return cmp.Or(len(b.UnreadableKeys)-len(a.UnreadableKeys), outOfOrderCounts[b.Range]-outOfOrderCounts[a.Range], strings.Compare(a.Range, b.Range))
	})
	return incidents[:min(len(incidents), maxIncidentCount)]
}

// selectSlots returns the slots that overlap prefix, sorted by configuration and state.
func selectSlots(slots []Slot, prefix keyspace.Prefix) (selected []Slot) {
	for _, slot := range slots {
		if slot.Ref.Prefix.Overlaps(prefix) {
			selected = append(selected, slot)
		}
	}
	slices.SortFunc(selected, func(a, b Slot) int {
		return cmp.Or(a.Ref.Compare(b.Ref), cmp.Compare(a.Ref.Prefix.Bits, b.Ref.Prefix.Bits), strings.Compare(a.State, b.State), a.Peer-b.Peer)
	})
	return selected
}

// summarizeSlots counts the states in each configuration of a result of selectSlots, and gives the median number of suspects.
func summarizeSlots(slots []Slot) string {
	var summaries []string
	for len(slots) > 0 {
		ref, stateCounts := slots[0].Ref, map[string]int{}
		var suspectCounts []uint8
		for ; len(slots) > 0 && slots[0].Ref == ref; slots = slots[1:] {
			stateCounts[slots[0].State]++
			suspectCounts = append(suspectCounts, slots[0].SuspectCount)
		}
		summary := ref.String()
		for _, state := range slices.Sorted(maps.Keys(stateCounts)) {
			summary += fmt.Sprintf(" %s=%d", state, stateCounts[state])
		}
		slices.Sort(suspectCounts)
		summaries = append(summaries, fmt.Sprintf("%s suspects=%d", summary, suspectCounts[len(suspectCounts)/2]))
	}
	return strings.Join(summaries, "; ")
}

func describeSlots(slots []Slot) (lines []string) {
	for _, slot := range slots {
		lines = append(lines, fmt.Sprintf("p%d %v %s suspects=%d records=%d", slot.Peer, slot.Ref, slot.State, slot.SuspectCount, slot.RecordCount))
	}
	return lines
}
