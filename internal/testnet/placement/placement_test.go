package placement

import (
	"bytes"
	"encoding/xml"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/slowtest"
)

func runSmallStudy(t *testing.T) (cases []Case) {
	scale := Scale{PeerCount: 4700, GroupCount: 64, DayCount: 3, RunCount: 2, RingCount: 2, Seed: 1}
	require.NoError(t, RunStudy(scale, func(c Case) { cases = append(cases, c) }))
	return cases
}

func TestRejoiningCapturesOnlyGroupsThatJoinsSelect(t *testing.T) {
	slowtest.Skip(t)
	cases := runSmallStudy(t)
	for _, c := range cases {
		switch {
		case c.Options.Rule != Sortition:
			assert.Greater(t, c.TargetMeanShare, 0.08, c.Name)
		case c.Options.Addressing == Retained:
			assert.Greater(t, c.MeanShare, 0.12, "more addresses must give more slots")
		default:
			assert.InDelta(t, 0.065, c.MeanShare, 0.016, c.Name)
			assert.LessOrEqual(t, c.MaxColluderCount, 21, c.Name)
		}
	}
	assert.NoError(t, xml.NewDecoder(bytes.NewReader(DrawPlot(cases))).Decode(&struct{}{}))
	assert.Equal(t, cases, runSmallStudy(t), "the same seed must give the same result")
}

func TestRunRejectsInvalidOptions(t *testing.T) {
	_, err := Run(Options{Rule: "other", PeerCount: 100, GroupCount: 1, ColluderShare: 0.05, HourlyLeaveShare: 0.15, DayCount: 1, RunCount: 1, RingCount: 1})
	assert.ErrorContains(t, err, `rule "other"`)
}
