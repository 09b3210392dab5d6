package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/supervisor"
)

func TestRingStatusShowsCausesAndUnknownValues(t *testing.T) {
	text := formatSupervisorStatus(supervisor.Status{Summary: "Summary.", Warnings: []string{"Warning."}, Groups: []supervisor.Group{
		{Configuration: supervisor.Configuration{Prefix: "0*"}, Size: 8, Health: "unavailable", Cause: "Cause.", NextStep: "Step."},
		{Configuration: supervisor.Configuration{Prefix: "1*"}, Health: "ok", OutageSeconds: new(int64(70)), RecoveredSecondsAgo: new(int64(5))},
	}})
	require.Regexp(t, `0\* +0.0 +unavailable +unknown of 8 +unknown\n`, text)
	require.Contains(t, text, "Range 0* is unavailable. Cause.\n  Step.\nRange 1* recovered 5 s ago, after an outage of 70 s.\nWarning.\nSummary.\n")
}
