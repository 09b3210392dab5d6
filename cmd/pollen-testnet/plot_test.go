package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlotScalesGoodputByTheOfferedLoad(t *testing.T) {
	panel, err := drawPanel([]byte(`{"scenario": "a<b", "timeline": [{"offered_lookups_s": 80, "successful_lookups_s": 40}]}`))
	require.NoError(t, err)
	require.Contains(t, panel, `250V150.0" stroke="#0072b2"`)
	require.Contains(t, panel, "a&lt;b")
	_, err = drawPanel([]byte(`{}`))
	require.ErrorContains(t, err, "no lookups")
}
