package report

import (
	"encoding/json"
	"encoding/xml"
	"testing"

	"github.com/stretchr/testify/require"

	run "pollen.example/pollen/internal/testnet/report"
)

func TestEncodeTimelineAcceptsMissingValues(t *testing.T) {
	var rows []run.Row
	require.NoError(t, json.Unmarshal([]byte(`[{"from_s":0,"lookup_p99_ms":400},{"from_s":60,"lookup_p99_ms":null}]`), &rows))
	image, err := EncodeTimeline(rows)
	require.NoError(t, err)
	require.NoError(t, xml.Unmarshal(image, new(any)))
	require.Contains(t, string(image), "lookup p99")

	_, err = EncodeTimeline(nil)
	require.ErrorContains(t, err, "no timeline")
}
