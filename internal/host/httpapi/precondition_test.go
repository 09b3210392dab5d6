package httpapi_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/host/httpapi"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/peer"
	"pollen.example/pollen/pollentest"
)

// callDevice sends a request for the name "list", and returns the status, the ETag and the body.
func callDevice(t *testing.T, device *peer.Peer, method, body string, header http.Header) (status int, etag, text string) {
	baseURL, token := device.API()
	request := httptest.NewRequestWithContext(t.Context(), method, baseURL+"/v1/records/self/list", strings.NewReader(body))
	request.Header = header
	request.Header.Set("Authorization", "Bearer "+token)
	answer, err := http.DefaultTransport.RoundTrip(request)
	if !assert.NoError(t, err) {
		return 0, "", ""
	}
	defer answer.Body.Close()
	data, err := io.ReadAll(answer.Body)
	assert.NoError(t, err)
	return answer.StatusCode, answer.Header.Get("ETag"), string(data)
}

func TestConditionalWritesOfTwoDevicesLoseNoUpdate(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	network, key := pollentest.New(t, pollentest.Options{}), pollen.GenerateKey()
	devices := make([]*peer.Peer, 2)
	for index := range devices {
		device, err := peer.Start(network.Network, peer.Options{DataDirectory: t.TempDir(), APIAddress: httpapi.DefaultAddress, APIKey: key, ClientOnly: true})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, device.Close()) })
		devices[index] = device
	}
	condition, savedCount := http.Header{"If-None-Match": {"*"}}, 0
	for round := range 30 {
		values, statuses, bodies := []string{"first", "second"}, make([]int, 2), make([]string, 2)
		var writers sync.WaitGroup
		for index, device := range devices {
			writers.Go(func() {
				statuses[index], _, bodies[index] = callDevice(t, device, http.MethodPut, values[index], condition.Clone())
			})
		}
		writers.Wait()
		_, etag, value := callDevice(t, devices[round%2], http.MethodGet, "", http.Header{})
		for index, status := range statuses {
			if status == http.StatusOK {
				require.Equal(t, values[index], value, "statuses %v", statuses)
				savedCount++
			} else if status != http.StatusPreconditionFailed {
				require.Contains(t, bodies[index], `"outcome_unknown":true`)
			}
		}
		condition = http.Header{"If-Match": {etag}}
	}
	require.Positive(t, savedCount)
}

func TestConditionalWriteOfASignedRecordBelowItsBaseFails(t *testing.T) {
	a, key := newAPITest(t, pollentest.Options{PeerCount: 1}), pollen.GenerateKey()
	target := "/v1/records/" + key.Owner().String() + "/list?if_newer=succeed"
	etag := a.expect(t, 200, call{"putSignedRecord", target, a.signJSON(t, key, pollen.Record{Name: "list", Sequence: 3}), nil}).header.Get("ETag")
	a.expect(t, 409, call{"putSignedRecord", target, a.signJSON(t, key, pollen.Record{Name: "list", Sequence: 2}), []string{"If-Match", etag}})
}

func TestFailedPreconditionDelaysNoPutOfANameThatIsAhead(t *testing.T) {
	a, key := newAPITest(t, pollentest.Options{PeerCount: 1}), pollen.GenerateKey()
	device, err := peer.Start(a.network.Network, peer.Options{DataDirectory: t.TempDir(), APIAddress: httpapi.DefaultAddress, APIKey: key, ClientOnly: true})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, device.Close()) })
	a.URL, a.Token = device.API()
	address := key.Owner().String() + "/list"
	publish := func(sequence uint64, header ...string) call {
		return call{"putSignedRecord", "/v1/records/" + address, a.signJSON(t, key, pollen.Record{Name: "list", Sequence: sequence}), header}
	}
	// A sequence counts 256 for each Unix millisecond.
	a.expect(t, 200, publish(uint64(time.Now().Add(time.Hour).UnixMilli())*256))
	next := decodeJSON[struct {
		Sequence uint64 `json:"sequence,string"`
	}](t, a.expect(t, 200, call{operation: "getNextSequence", target: "/v1/next-sequence/" + address}).body)
	a.expect(t, 412, publish(next.Sequence, "If-None-Match", "*"))
	status, _, body := callDevice(t, device, http.MethodPut, "value", http.Header{})
	require.Equal(t, http.StatusOK, status, body)
}
