package shard

import (
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLoadHosts(t *testing.T) {
	load := func(text string) ([]netip.AddrPort, error) {
		path := filepath.Join(t.TempDir(), "hosts")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		return LoadHosts(t.Context(), path)
	}
	hosts, err := load("\ufeff# machines\r\n127.0.0.2:2000 # first\r\n\r\n  127.0.0.3:2000")
	require.NoError(t, err)
	assert.Equal(t, []netip.AddrPort{netip.MustParseAddrPort("127.0.0.2:2000"), netip.MustParseAddrPort("127.0.0.3:2000")}, hosts)
	for text, expected := range map[string]string{
		"127.0.0.2:2000":                  "lists 1 hosts",
		"127.0.0.2:2000\n127.0.0.3":       "hosts:2: address 127.0.0.3: missing port",
		"127.0.0.2:2000\n127.0.0.3:65000": `port is "65000"`,
		"127.0.0.2:2000\n127.0.0.2:2000":  "also on line 1",
	} {
		_, err := load(text)
		assert.ErrorContains(t, err, expected)
	}
}

func TestWorkersAddUpToTheNetwork(t *testing.T) {
	for _, machineCount := range []int{0, 2, 7, 1001} {
		itemCount, roundedCount, numbers := 0, 0, map[int]bool{}
		network := Shard{Hosts: make([]netip.AddrPort, machineCount)}
		for index := range network.WorkerCount() {
			worker := network.SelectWorker(index)
			itemCount += worker.CountItems(50_003)
			roundedCount += worker.Round(2.3)
			numbers[worker.Globalize(1)], numbers[worker.Globalize(2)] = true, true
		}
		assert.Equal(t, 50_003, itemCount)
		assert.InDelta(t, 2.3*float64(network.WorkerCount()), roundedCount, 0.5)
		assert.Len(t, numbers, 2*network.WorkerCount())
	}
}
