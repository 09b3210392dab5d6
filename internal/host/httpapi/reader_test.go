package httpapi_test

import (
	"bufio"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/pollentest"
)

// The events exceed the buffers of both kernels, and the server sees no progress for 7 s.
func TestSlowWatcherGetsEveryState(t *testing.T) {
	slowtest.Skip(t)
	const recordCount = 100
	a := newAPITest(t, pollentest.Options{PeerCount: 1})
	var addresses []string
	for index := range recordCount {
		a.expect(t, 200, newPut(fmt.Sprint(index), strings.Repeat("x", pollen.MaxValueSize)))
		addresses = append(addresses, fmt.Sprint("self/", index))
	}
	request := encodeAddresses(t, addresses...)
	_, body := a.sendRaw(t, "POST /v1/watch HTTP/1.1", fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(request), request))
	lines := bufio.NewScanner(body)
	for eventCount := 0; eventCount < recordCount; {
		require.True(t, lines.Scan(), "the stream has ended after %d events", eventCount)
		if !strings.HasPrefix(lines.Text(), "data:") {
			continue
		}
		eventCount++
		if eventCount <= 7 {
			time.Sleep(time.Second)
		}
	}
}

func TestGetEvaluatesIfMatch(t *testing.T) {
	slowtest.Skip(t)
	a := newAPITest(t, pollentest.Options{PeerCount: 1})
	hash := decodeJSON[map[string]any](t, a.expect(t, 200, newPut("a", "x")).body)["hash"]
	for header, expectedStatus := range map[string]int{fmt.Sprintf(`"%s"`, hash): 200, "*": 200, `"other"`: 412, fmt.Sprintf(`W/"%s"`, hash): 412} {
		status, _ := a.sendRaw(t, "GET /v1/records/self/a HTTP/1.1", "If-Match: "+header+"\r\n\r\n")
		require.Equal(t, expectedStatus, status, header)
	}
}
