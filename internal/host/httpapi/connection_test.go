package httpapi_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/host/httpapi"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/pollentest"
)

// sendRaw sends the request line with the token, and then rest. It returns the status and the body.
func (a *apiTest) sendRaw(t *testing.T, requestLine, rest string) (int, io.Reader) {
	connection, err := net.Dial("tcp", strings.TrimPrefix(a.URL, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	fmt.Fprintf(connection, "%s\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n%s", requestLine, a.Token, rest)
	answer, err := http.ReadResponse(bufio.NewReader(connection), nil) //nolint:bodyclose // Closing the connection ends the body.
	require.NoError(t, err)
	return answer.StatusCode, answer.Body
}

func TestHTTP10GetsAWholeLargeValueOrAnError(t *testing.T) {
	slowtest.Skip(t)
	a := newAPITest(t, pollentest.Options{PeerCount: 1})
	value := strings.Repeat("x", 5000)
	address := decodeJSON[map[string]string](t, a.expect(t, 200, call{"postLargeValue", "/v1/large-values/self", value, nil}).body)["address"]
	status, body := a.sendRaw(t, "GET /v1/large-values/"+address+" HTTP/1.0", "\r\n")
	received, err := io.ReadAll(body)
	require.NoError(t, err)
	require.Equal(t, []any{200, value}, []any{status, string(received)})

	// The second chunk has the wrong size for this root, which shows only after the first.
	root := []byte(a.expect(t, 200, call{operation: "getBlob", target: "/v1/blobs/" + address}).body)
	root[len("pollen large v1\x00")+3]++
	address = decodeJSON[map[string]string](t, a.expect(t, 200, call{"postOwnBlob", "/v1/blobs/self", string(root), nil}).body)["address"]
	status, _ = a.sendRaw(t, "GET /v1/large-values/"+address+" HTTP/1.0", "\r\n")
	require.Equal(t, 400, status)

	status, _ = a.sendRaw(t, "PUT /v1/records/self/a HTTP/1.0", "Transfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n")
	require.Equal(t, 400, status)
}

func TestSlowReaderStaysConnected(t *testing.T) {
	slowtest.Skip(t)
	a := newAPITest(t, pollentest.Options{PeerCount: 1})
	a.expect(t, 200, newPut("large", strings.Repeat("x", pollen.MaxValueSize)))
	request := encodeAddresses(t, slices.Repeat([]string{"self/large"}, 1000)...)
	_, body := a.sendRaw(t, "POST /v1/lookup HTTP/1.1", fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(request), request))
	var received bytes.Buffer
	// This is 100 kB/s, for longer than the write timeout.
	for range 100 {
		_, err := io.CopyN(&received, body, 8000)
		require.NoError(t, err)
		time.Sleep(80 * time.Millisecond)
	}
	_, err := io.Copy(&received, body)
	require.NoError(t, err)
	require.Equal(t, 1000, strings.Count(received.String(), `"signature"`))
}

func TestClientSendsTheTokenOnlyToItsDaemon(t *testing.T) {
	slowtest.Skip(t)
	a := newAPITest(t, pollentest.Options{PeerCount: 1})
	getStatus := func(baseURL string) error {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, baseURL+"/v1/status", http.NoBody)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+a.Token)
		answer, err := httpapi.Endpoint{URL: baseURL, Token: a.Token}.NewClient().Do(request)
		if err != nil {
			return err
		}
		require.Equal(t, 200, answer.StatusCode)
		return answer.Body.Close()
	}
	require.NoError(t, getStatus(a.URL))
	target, err := url.Parse(a.URL)
	require.NoError(t, err)
	for _, handler := range []http.Handler{http.NotFoundHandler(), httputil.NewSingleHostReverseProxy(target)} {
		other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			assert.Empty(t, r.Header.Get("Authorization"))
			handler.ServeHTTP(w, r)
		}))
		require.ErrorContains(t, getStatus(other.URL), "does not prove")
		other.Close()
	}
}

func TestRequestForAnotherIdentityIsRefused(t *testing.T) {
	a := newAPITest(t, pollentest.Options{PeerCount: 1})
	a.expect(t, 400, newPut("a", "x", "Pollen-Owner", pollen.GenerateKey().Owner().String()))
	a.expect(t, 400, newPut("a", "x", "Pollen-Network", strings.Repeat("0", 64)))
	a.expect(t, 404, newGet("self/a"))
}

// putIfMatch sends 8 concurrent puts that require the present version, in turn to peerCount peers. It returns their sequences by
// status, and the sequence that a read finds afterwards. The only 503 that it allows is an unknown outcome from an overlap.
func (a *apiTest) putIfMatch(t *testing.T, peerCount int) (sequences map[int][]uint64, finalSequence uint64) {
	key := pollen.GenerateKey()
	target := "/v1/records/" + key.Owner().String() + "/counter"
	etag := a.expect(t, 200, call{"putSignedRecord", target, a.signJSON(t, key, pollen.Record{Name: "counter", Sequence: 1}), nil}).header.Get("ETag")
	statuses := make([]int, 8)
	var writers sync.WaitGroup
	for index := range statuses {
		baseURL, token := a.network.Peers[index%peerCount].API()
		body := a.signJSON(t, key, pollen.Record{Name: "counter", Sequence: uint64(2 + index)})
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPut, baseURL+target+"?if_newer=succeed", strings.NewReader(body))
		request.Header = http.Header{"Authorization": {"Bearer " + token}, "If-Match": {etag}}
		writers.Go(func() {
			answer, err := http.DefaultTransport.RoundTrip(request)
			if !assert.NoError(t, err) {
				return
			}
			defer answer.Body.Close()
			statuses[index] = answer.StatusCode
			content, err := io.ReadAll(answer.Body)
			assert.NoError(t, err)
			if answer.StatusCode == http.StatusServiceUnavailable {
				assert.Regexp(t, `overlaps this write.*"outcome_unknown":true`, string(content))
			} else {
				assert.NotContains(t, string(content), "outcome_unknown")
			}
		})
	}
	writers.Wait()
	sequences = map[int][]uint64{}
	for index, status := range statuses {
		sequences[status] = append(sequences[status], uint64(2+index))
	}
	final, err := a.network.Peers[0].Get(t.Context(), pollen.Address{Owner: key.Owner(), Name: "counter"})
	require.NoError(t, err)
	return sequences, final.Sequence
}

func TestConditionalWritesThroughOnePeerLoseNoUpdate(t *testing.T) {
	slowtest.Skip(t)
	a := newAPITest(t, pollentest.Options{})
	for range 5 {
		sequences, finalSequence := a.putIfMatch(t, 1)
		require.Equal(t, []uint64{finalSequence}, sequences[200])
		require.Len(t, sequences[412], 7)
	}
}

// A peer that stalls between its fence and its record gets an unknown outcome, and a test on real sockets cannot rule that out.
// TestOneOfSimultaneousSignedConditionalRecordsIsSaved in package lookup allows none. See journal/stalled-conditional-write.md.
func TestConditionalWritesOfTwoExternalSignersLoseNoUpdate(t *testing.T) {
	slowtest.Skip(t)
	const roundCount, maxUnknownCount = 200, 10
	a, unknownCount := newAPITest(t, pollentest.Options{}), 0
	// Nearly every round shows the race. A loser gets 409 if the other peer's write began with a higher sequence.
	for range roundCount {
		sequences, finalSequence := a.putIfMatch(t, 2)
		require.Subset(t, []int{200, 409, 412, 503}, slices.Collect(maps.Keys(sequences)))
		if len(sequences[200]) > 0 {
			require.Equal(t, []uint64{finalSequence}, sequences[200], "two writes of one version succeeded, or the saved one was replaced: %v", sequences)
		} else {
			require.Contains(t, sequences[503], finalSequence, "no write took effect, or a refused one did: %v", sequences)
		}
		unknownCount += len(sequences[503])
	}
	require.LessOrEqual(t, unknownCount, maxUnknownCount)
}

func TestExpiredSignedRecordIsRefusedOnlyOnRequest(t *testing.T) {
	a, key := newAPITest(t, pollentest.Options{PeerCount: 1}), pollen.GenerateKey()
	address := key.Owner().String() + "/presence"
	expired := a.signJSON(t, key, pollen.Record{Name: "presence", Sequence: 1, ExpiresAt: time.Unix(1000, 0)})
	a.expect(t, 503, call{"putSignedRecord", "/v1/records/" + address + "?if_newer=succeed&if_expired=fail", expired, nil})
	a.expect(t, 404, newGet(address))
	a.expect(t, 200, call{"putSignedRecord", "/v1/records/" + address + "?if_newer=succeed", expired, nil})
}
