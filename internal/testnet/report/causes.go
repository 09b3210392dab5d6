package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// otherCause covers membership statements, registration, NAT traversal, watches and every type that is not listed.
const otherCause = "membership_and_other"

// typesByCause lists the keys of transport.Stats.Sent for each cause.
// A vote counts as a read even if it answers a write.
var typesByCause = map[string][]string{
	"reads_and_votes": {
		"read", "listing_request", "listing_page", "vote_reply", "record_vote_reply", "vote_batch", "listing_request", "listing_page",
		"shared_read", "read_ack", "read_result", "relayed_read", "relayed_results", "round", "round_reply", "disclosure", "accusation",
		"key_hot", "attest_request", "attest_ack", "attestation", "sign_request", "signed_vote_reply",
	},
	"copies_and_fetches":   {"bulk_record_batch", "record_batch", "record_batch_request"},
	"routing":              {"route_request", "route_reply", "referral_request", "referral", "route_offer", "route_list_request", "route_list", "page_request", "page_reply"},
	"relays_and_tunnels":   {"relay", "tunnel"},
	"writes":               {"write"},
	"pings_and_heartbeats": {"ping", "pong", "validation", "heartbeat"},
	"summaries":            {"summary_request", "summary"},
	otherCause:             nil,
}

func findCause(typeName string) string {
	for cause, typeNames := range typesByCause {
		if slices.Contains(typeNames, typeName) {
			return cause
		}
	}
	return otherCause
}

// TrafficByName is indexed by a message type or by a cause.
type TrafficByName map[string]Traffic

// Add adds traffic to the entry of name, and creates t if it is nil.
func (t *TrafficByName) Add(name string, traffic Traffic) {
	if *t == nil {
		*t = TrafficByName{}
	}
	total := (*t)[name]
	total.Add(traffic)
	(*t)[name] = total
}

// Merge adds all entries of other.
func (t *TrafficByName) Merge(other TrafficByName) {
	for name, traffic := range other {
		t.Add(name, traffic)
	}
}

// Sum returns the total of all entries.
func (t TrafficByName) Sum() (total Traffic) {
	for _, traffic := range t {
		total.Add(traffic)
	}
	return total
}

// CountSent adds what an honest process sent of one message type, in a period with the given midpoint.
func (m *Measurements) CountSent(midpoint time.Duration, typeName string, traffic Traffic) {
	m.Messages.Add(typeName, traffic)
	if m.sentByMinute == nil {
		m.sentByMinute = map[time.Duration]TrafficByName{}
	}
	minute := midpoint.Truncate(time.Minute)
	sent := m.sentByMinute[minute]
	sent.Add(typeName, traffic)
	m.sentByMinute[minute] = sent
}

// sumCauses returns the traffic of the minutes that begin in s.
func (m *Measurements) sumCauses(s selection) (causes TrafficByName) {
	for minute, sent := range m.sentByMinute {
		if s.contains(minute) {
			for typeName, traffic := range sent {
				causes.Add(findCause(typeName), traffic)
			}
		}
	}
	return causes
}

// Rate is what an honest peer sends in a second, on average.
type Rate struct {
	Datagrams Number `json:"datagrams_s"`
	Bytes     Number `json:"bytes_s"`
}

// summarizeCauses has an entry for every cause, so that all rows of a timeline have the same keys.
func (i Interval) summarizeCauses() map[string]Rate {
	rates, seconds := map[string]Rate{}, Number(i.PeerSeconds)
	for cause := range typesByCause {
		rates[cause] = Rate{Number(i.Causes[cause].Datagrams) / seconds, Number(i.Causes[cause].Bytes) / seconds}
	}
	return rates
}

func describeCauses(rates map[string]Rate) string {
	var parts []string
	for _, cause := range slices.Sorted(maps.Keys(rates)) {
		parts = append(parts, fmt.Sprintf("%s %.1f", cause, rates[cause].Datagrams))
	}
	return strings.Join(parts, ", ")
}
