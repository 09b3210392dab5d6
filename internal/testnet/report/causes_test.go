package report

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/check"
)

func TestCausesArePerPeerSecondOfEachMinute(t *testing.T) {
	m := new(Measurements)
	for _, midpoint := range []time.Duration{30 * time.Second, 30 * time.Second, 90 * time.Second} {
		m.Uploads = append(m.Uploads, Upload{Midpoint: midpoint, Elapsed: time.Minute})
		m.CountSent(midpoint, "read", Traffic{Bytes: 6000, Datagrams: 60})
		m.CountSent(midpoint, "vote_reply", Traffic{Bytes: 3000, Datagrams: 60})
	}
	m.CountSent(time.Minute, "bulk_record_batch", Traffic{Bytes: 180_000, Datagrams: 180})
	m.CountSent(time.Minute-1, "invitation", Traffic{Bytes: 1200, Datagrams: 120})
	r := buildReport(t, "", m, check.Result{})

	listRates := func(rates map[string]Rate) []Rate {
		return []Rate{rates["reads_and_votes"], rates["copies_and_fetches"], rates[otherCause]}
	}
	assert.Equal(t, []Rate{{2, 150}, {}, {1, 10}}, listRates(r.Timeline[0].Causes))
	assert.Equal(t, []Rate{{2, 150}, {3, 3000}, {}}, listRates(r.Timeline[1].Causes))
	assert.Equal(t, Rate{1, 1000}, r.Causes["copies_and_fetches"])
	assert.Equal(t, Traffic{Bytes: 18_000, Datagrams: 180}, r.Messages["read"])
}

// A new type of the read path would otherwise count as membership, and look like a saving.
func TestCausesFollowTheRegisteredMessageTypes(t *testing.T) {
	otherTypes := []string{
		"busy", "network_revision", "erasure_hold_request", "erasure_hold_reply", "key_filter", "key_filter_request", "load", "load_reply",
		"subscribe", "subscribe_reply", "write_stored", "notification", "notification_ack",
	}
	typeNames := []string{"relay", "tunnel", "validation"}
	registration := regexp.MustCompile(`register\[\w+\]\(\d+, "(\w+)", (\w+)\)`)
	paths, err := filepath.Glob("../../format/message/*.go")
	require.NoError(t, err)
	for _, path := range paths {
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range registration.FindAllStringSubmatch(string(source), -1) {
			name, priority := match[1], match[2]
			typeNames = append(typeNames, name)
			if priority != "PriorityMembership" && !slices.Contains(otherTypes, name) {
				assert.NotEqual(t, otherCause, findCause(name), "add %s to typesByCause", name)
			}
		}
	}
	for _, listed := range typesByCause {
		assert.Subset(t, typeNames, listed)
	}
}
