package httpapi_test

import (
	"bufio"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/pollentest"
)

// apiTest drives the API of the first peer of a network.
type apiTest struct {
	apiClient

	network *pollentest.Network
}

func newAPITest(t *testing.T, options pollentest.Options) *apiTest {
	t.Parallel()
	a := &apiTest{network: pollentest.New(t, options)}
	a.apiClient = apiClient{spec: loadSpecification(t), compiler: jsonschema.NewCompiler(), succeeded: map[string]bool{}}
	a.URL, a.Token = a.network.Peers[0].API()
	return a
}

func TestPeerAPI(t *testing.T) {
	slowtest.Skip(t)
	a := newAPITest(t, pollentest.Options{})
	t.Run("access control", a.testAccessControl)
	t.Run("record lifecycle", a.testRecordLifecycle)
	t.Run("names", a.testNames)
	t.Run("invalid input", a.testInvalidInput)
	t.Run("conditional requests", a.testConditionalRequests)
	t.Run("signed records", a.testSignedRecords)
	t.Run("blobs", a.testBlobs)
	t.Run("large values", a.testLargeValues)
	t.Run("expiring blobs", a.testExpiringBlobs)
	t.Run("revocation", a.testRevocation)
	t.Run("inboxes", a.testInboxes)
	t.Run("accounts", a.testAccounts)
	t.Run("batch", a.testBatch)
	t.Run("watch", a.testWatch)
	t.Run("monitoring", a.testMonitoring)
	t.Run("settings", a.testSettings)
	t.Run("outage", a.testOutage)
	t.Run("coverage", func(t *testing.T) {
		for _, operations := range a.spec.Paths {
			for _, operation := range operations {
				require.True(t, a.succeeded[operation.OperationID], "no test of %s", operation.OperationID)
			}
		}
	})
}

func newPut(target, value string, header ...string) call {
	return call{"putOwnRecord", "/v1/records/self/" + target, value, header}
}

func newGet(target string, header ...string) call {
	return call{"getRecord", "/v1/records/" + target, "", header}
}

func decodeJSON[T any](t *testing.T, text string) (value T) {
	require.NoError(t, json.Unmarshal([]byte(text), &value))
	return value
}

func encodeJSON(t *testing.T, value any) string {
	data, err := json.Marshal(value)
	require.NoError(t, err)
	return string(data)
}

func encodeAddresses(t *testing.T, addresses ...string) string {
	return encodeJSON(t, map[string][]string{"addresses": addresses})
}

func (a *apiTest) signJSON(t *testing.T, key *pollen.Key, draft pollen.Record) string {
	signed, err := key.Sign(a.network.Network, draft)
	require.NoError(t, err)
	text := encodeJSON(t, signed)
	a.validate(t, "#/components/schemas/Record", []byte(text))
	return text
}

func (a *apiTest) testAccessControl(t *testing.T) {
	for path, operations := range a.spec.Paths {
		for _, operation := range operations {
			for _, authorization := range []string{"", "Bearer ", "Bearer " + a.Token + "x", "Basic " + a.Token} {
				a.expect(t, 401, call{operation.OperationID, path, "", []string{"Authorization", authorization}})
			}
			a.expect(t, 403, call{operation.OperationID, path, "", []string{"Origin", "http://localhost:3000"}})
			a.expect(t, 403, call{operation.OperationID, path, "", []string{"Host", "127.0.0.1.rebound.example"}})
		}
	}
	a.expect(t, 404, newGet("self/absent", "Host", "localhost:1", "Authorization", "bearer "+a.Token))
	header, _ := a.open(t, "OPTIONS", newPut("a", "", "Origin", "null"), 403)
	require.Empty(t, header.Get("Access-Control-Allow-Origin"))
	header, _ = a.open(t, "POST", call{target: "/v1/status"}, 405)
	require.Equal(t, "GET", header.Get("Allow"))
	header, _ = a.open(t, "GET", call{target: "/v2"}, 404)
	require.Equal(t, "application/problem+json", header.Get("Content-Type"))
}

func (a *apiTest) testRecordLifecycle(t *testing.T) {
	for _, value := range []string{"", strings.Repeat("\x00\xff", pollen.MaxValueSize/2)} {
		receipt := decodeJSON[pollen.Receipt](t, a.expect(t, 200, newPut("life", value)).body)
		found := a.expect(t, 200, newGet(strings.ToUpper(receipt.Owner.String())+"/life"))
		require.Equal(t, value, found.body)
		require.Equal(t, fmt.Sprint(receipt.Sequence), found.header.Get("Pollen-Sequence"))
		require.Equal(t, fmt.Sprintf("%q", receipt.Hash), found.header.Get("ETag"))
	}
	a.open(t, "HEAD", newGet("self/life"), 200)
	a.expect(t, 200, call{operation: "deleteOwnRecord", target: "/v1/records/self/life"})
	require.Contains(t, a.expect(t, 410, newGet("self/life")).body, `"deleted"`)
	a.expect(t, 200, newPut("life?expires_in=3600", "x"))
	require.NotEmpty(t, a.expect(t, 200, newGet("self/life")).header.Get("Pollen-Expires-At"))
	a.expect(t, 200, newPut("life?expires_at=1000", "x"))
	require.Contains(t, a.expect(t, 410, newGet("self/life")).body, `"expired"`)
}

func (a *apiTest) testNames(t *testing.T) {
	for _, name := range []string{"a/b", "a//b", "/a", "a/", "a/../b", "..", ".", "%2F", "100%", "a b+c?d#e;f", "é🌼", "\x00\n"} {
		escaped := url.PathEscape(name)
		receipt := decodeJSON[pollen.Receipt](t, a.expect(t, 200, newPut(strings.ReplaceAll(escaped, "%2F", "/"), name)).body)
		require.Equal(t, name, receipt.Name)
		require.Equal(t, name, a.expect(t, 200, newGet("self/"+escaped)).body)
	}
}

func (a *apiTest) testInvalidInput(t *testing.T) {
	require.Contains(t, a.expect(t, 413, newPut("a", strings.Repeat("x", pollen.MaxValueSize+1))).body, "4096")
	for _, target := range []string{
		"", "%ff", strings.Repeat("n", 256), "a?expires_in=0", "a?expires_in=1h", "a?expires_at=1800000000000",
		"a?expires_in=1&expires_at=1", "a?timeout=5", "a?timeout=1h",
		"a?expire_in=5", "a?expires_in=5;", "a?expires_in=5&expires_in=6", "a?wait=never", "a?quorum=true",
	} {
		a.expect(t, 400, newPut(target, "x"))
	}
	require.Contains(t, a.expect(t, 400, newGet("nobody/a")).body, "nobody")
	a.expect(t, 400, newGet("self/a?quorum=yes"))
	a.expect(t, 400, call{operation: "watchByQuery", target: "/v1/watch?timeout=1s&address=self/a&address=self/a;b"})
	a.expect(t, 400, newPut("a", "x", "Content-Range", "bytes 1-1/2"))
	for _, body := range []string{"{\"addresses\": [\"self/\xe9\"]}", `{"addresses": ["self/\ud83c"]}`, `{"addresses": ["self/a"], "quorum": true}`, `{"addresses": ["self/a"]}]`} {
		a.expect(t, 400, call{"lookUpBatch", "/v1/lookup", body, nil})
	}
	require.Contains(t, a.expect(t, 200, call{"lookUpBatch", "/v1/lookup", `{"addresses": ["self/\ud83c\udf3c\\ud83c"]}`, nil}).body, "🌼")
}

func (a *apiTest) testConditionalRequests(t *testing.T) {
	a.expect(t, 412, newPut("conditional", "0", "If-Match", "*"))
	first := a.expect(t, 200, newPut("conditional", "1", "If-None-Match", "*")).header.Get("ETag")
	a.expect(t, 412, newPut("conditional", "2", "If-None-Match", "*"))
	require.Empty(t, a.expect(t, 304, newGet("self/conditional", "If-None-Match", `"other", W/`+first)).body)
	a.expect(t, 412, newPut("conditional", "3", "If-Match", "W/"+first))
	a.expect(t, 200, newPut("conditional", "3", "If-Match", first))
	a.expect(t, 412, call{"deleteOwnRecord", "/v1/records/self/conditional", "", []string{"If-Match", first}})
	require.Contains(t, a.expect(t, 412, newPut("conditional", "4", "If-Match", `"other", `+first)).body, "current version")
	for _, malformed := range []string{"", strings.Trim(first, `"`), first + first, `"open`} {
		require.Contains(t, a.expect(t, 400, newPut("conditional", "4", "If-Match", malformed)).body, "double quotes")
		a.expect(t, 400, newPut("conditional", "4", "If-None-Match", malformed))
	}
	require.Equal(t, "3", a.expect(t, 200, newGet("self/conditional", "If-None-Match", first)).body)
}

func (a *apiTest) testSignedRecords(t *testing.T) {
	key := pollen.GenerateKey()
	address := key.Owner().String() + "/signed"
	publish := func(body string) call { return call{"putSignedRecord", "/v1/records/" + address, body, nil} }
	signed := a.signJSON(t, key, pollen.Record{Name: "signed", Sequence: 5, Value: []byte("x")})
	a.expect(t, 200, publish(signed))
	a.expect(t, 200, publish(strings.Replace(signed, `"5"`, "5", 1)))
	require.Equal(t, "x", a.expect(t, 200, newGet(address)).body)
	next := a.expect(t, 200, call{operation: "getNextSequence", target: "/v1/next-sequence/" + address + "?expires_in=90&ballot=true"})
	require.Regexp(t, `^{"sequence":"\d{15}","expires_at":"\d{10}"}`, next.body)

	a.expect(t, 409, call{"putSignedRecord", "/v1/records/" + address + "?if_newer=succeed", a.signJSON(t, key, pollen.Record{Name: "signed", Sequence: 3}), nil})
	require.NotContains(t, a.expect(t, 409, publish(a.signJSON(t, key, pollen.Record{Name: "signed", Sequence: 4}))).body, "outcome_unknown")
	require.NotContains(t, a.expect(t, 409, publish(a.signJSON(t, key, pollen.Record{Name: "signed", Sequence: 5}))).body, "outcome_unknown")
	require.Contains(t, a.expect(t, 400, publish(strings.Replace(signed, `"5"`, `"6"`, 1))).body, "signature")
	require.Contains(t, a.expect(t, 400, publish(a.signJSON(t, key, pollen.Record{Name: "other", Sequence: 9}))).body, "signed for")
	require.Contains(t, a.expect(t, 400, publish("raw value")).body, "/v1/records/self/")
	a.expect(t, 200, publish(a.signJSON(t, key, pollen.Record{Kind: pollen.KindTombstone, Name: "signed", Sequence: 6})))
	a.expect(t, 410, newGet(address))
}

func (a *apiTest) testBlobs(t *testing.T) {
	key, valueHash := pollen.GenerateKey(), pollen.Hash(sha256.Sum256([]byte("blob")))
	require.Contains(t, a.expect(t, 200, call{"postOwnBlob", "/v1/blobs/self", "blob", nil}).body, valueHash.String())
	require.Equal(t, "blob", a.expect(t, 200, call{operation: "getBlob", target: "/v1/blobs/self/" + valueHash.String()}).body)
	target := fmt.Sprintf("/v1/blobs/%s/%s", key.Owner(), valueHash)
	a.expect(t, 404, call{operation: "getBlob", target: target})
	a.expect(t, 400, call{"putSignedBlob", target, a.signJSON(t, key, pollen.Record{Name: "a", Sequence: 1, Value: []byte("blob")}), nil})
	a.expect(t, 200, call{"putSignedBlob", target, a.signJSON(t, key, pollen.Record{Kind: pollen.KindBlob, Sequence: 1, Value: []byte("blob")}), nil})
	require.Equal(t, "blob", a.expect(t, 200, call{operation: "getBlob", target: target}).body)
}

type resultBody struct {
	Outcome string
	Record  *pollen.Record
}

func (a *apiTest) testBatch(t *testing.T) {
	getRecord := func(addresses ...string) call {
		return call{"lookUpBatch", "/v1/lookup", encodeAddresses(t, addresses...), nil}
	}
	a.expect(t, 200, newPut("batch", "x"))
	results := decodeJSON[map[string][]resultBody](t, a.expect(t, 200, getRecord("self/absent", "self/batch")).body)["results"]
	require.Equal(t, resultBody{Outcome: "not_found"}, results[0])
	require.Equal(t, "x", string(results[1].Record.Value))
	require.NoError(t, results[1].Record.Verify(a.network.Network))
	require.Contains(t, a.expect(t, 400, getRecord("self/a", "b")).body, "addresses[1]")
	a.expect(t, 400, getRecord())
	a.expect(t, 400, getRecord(slices.Repeat([]string{"self/a"}, 1001)...))
}

func (a *apiTest) testWatch(t *testing.T) {
	for method, request := range map[string]call{
		"GET":  {operation: "watchByQuery", target: "/v1/watch?timeout=1m&address=self/GET&id=GET"},
		"POST": {operation: "watchByBody", target: "/v1/watch?timeout=1m&id=POST", body: encodeAddresses(t, "self/POST")},
	} {
		header, body := a.open(t, method, request, 200)
		require.Equal(t, "text/event-stream", header.Get("Content-Type"))
		lines := bufio.NewScanner(body)
		readEvent := func() resultBody {
			for !strings.HasPrefix(lines.Text(), "data: ") {
				require.True(t, lines.Scan())
			}
			defer lines.Scan()
			data := strings.TrimPrefix(lines.Text(), "data: ")
			a.validate(t, "#/components/schemas/Result", []byte(data))
			return decodeJSON[resultBody](t, data)
		}
		require.Equal(t, "not_found", readEvent().Outcome)
		a.expect(t, 200, newPut(method, "online"))
		require.Equal(t, "online", string(readEvent().Record.Value))

		a.expect(t, 400, request)
		change := call{operation: "changeWatch", target: "/v1/watch/" + method, body: fmt.Sprintf(`{"add": ["self/added"], "remove": ["self/%s"]}`, method)}
		require.JSONEq(t, `{"address_count": 1}`, a.expect(t, 200, change).body)
		a.expect(t, 200, newPut(method, "not delivered"))
		require.Equal(t, "not_found", readEvent().Outcome)
		change.body = `{"add": [` + strings.Repeat(`"self/a", `, pollen.MaxWatches) + `"self/a"], "remove": ["self/added"]}`
		a.expect(t, 429, change)
		change.body = `{"add": ["self/other"]}`
		require.JSONEq(t, `{"address_count": 2}`, a.expect(t, 200, change).body)
		require.Equal(t, "not_found", readEvent().Outcome)
	}
	a.expect(t, 404, call{operation: "changeWatch", target: "/v1/watch/unknown", body: "{}"})
	large := call{"watchByBody", "/v1/watch", encodeAddresses(t, slices.Repeat([]string{"self/a"}, pollen.MaxWatches/2)...), nil}
	_, events := a.open(t, "POST", large, 200)
	// A client that does not read would lose its slots to the next request.
	go func() { _, _ = io.Copy(io.Discard, events) }()
	a.expect(t, 429, large)
}

func (a *apiTest) testLargeValues(t *testing.T) {
	post := func(operation, target, body string) string {
		return decodeJSON[map[string]string](t, a.expect(t, 200, call{operation, target, body, nil}).body)["value_hash"]
	}
	value := strings.Repeat("manifest.", 4*4096)
	hash := post("postLargeValue", "/v1/large-values/self", value)
	require.Equal(t, value, a.expect(t, 200, call{operation: "getLargeValue", target: "/v1/large-values/self/" + hash}).body)
	a.expect(t, 404, call{operation: "getLargeValue", target: "/v1/large-values/self/" + pollen.Hash{}.String()})
	a.expect(t, 413, call{"postLargeValue", "/v1/large-values/self", strings.Repeat("x", pollen.MaxLargeValueSize+1), nil})

	root := a.expect(t, 200, call{operation: "getBlob", target: "/v1/blobs/self/" + hash}).body
	hash = post("postOwnBlob", "/v1/blobs/self", root[:len(root)-7]+"missing")
	_, body := a.open(t, "GET", call{target: "/v1/large-values/self/" + hash}, 200)
	_, err := io.ReadAll(body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func (a *apiTest) testMonitoring(t *testing.T) {
	status := decodeJSON[pollen.Status](t, a.expect(t, 200, call{operation: "getStatus", target: "/v1/status"}).body)
	require.Equal(t, "public", status.Reachability)
	require.NotEmpty(t, status.Slots)
	require.Positive(t, status.Upload.ByteCount)
	a.expect(t, 200, call{operation: "getOpenAPIDocument", target: "/v1/openapi.json"})
	a.expect(t, 200, call{operation: "checkReadiness", target: "/health/ready"})
	metrics := a.expect(t, 200, call{operation: "getMetrics", target: "/metrics"}).body
	require.Contains(t, metrics, "\npollen_registered 1\n")
	require.Contains(t, metrics, `pollen_http_request_duration_seconds_count{method="GET",outcome="ok",path="/v1/status"} 1`)
}

func (a *apiTest) testSettings(t *testing.T) {
	for _, query := range []string{"role=server", "role=client&upload_limit=1", "role=client&upload_limit=fast"} {
		a.expect(t, 400, call{operation: "changeSettings", target: "/v1/settings?" + query})
	}
	status := decodeJSON[pollen.Status](t, a.expect(t, 200, call{operation: "changeSettings", target: "/v1/settings?upload_limit=900000"}).body)
	require.Equal(t, "peer", status.Role)
	require.Equal(t, 900_000, status.Upload.Limit)
}

func (a *apiTest) testOutage(t *testing.T) {
	for _, p := range a.network.Peers[1:] {
		go p.Close()
	}
	for _, p := range a.network.Peers[1:] {
		<-p.Done()
	}
	require.NotEmpty(t, a.expect(t, 503, newGet("self/absent?timeout=200ms")).header.Get("Retry-After"))
	a.expect(t, 503, newPut("a?timeout=200ms", "x"))
	require.Contains(t, a.expect(t, 200, call{"lookUpBatch", "/v1/lookup?timeout=200ms", encodeAddresses(t, "self/a"), nil}).body, `"unavailable"`)
	require.Contains(t, a.expect(t, 200, call{operation: "getMetrics", target: "/metrics"}).body, `pollen_lookup_duration_seconds_count{outcome="unavailable"} 2`)
	a.expect(t, 503, call{operation: "checkReadiness", target: "/health/ready?timeout=200ms"})
	a.expect(t, 200, call{operation: "checkLiveness", target: "/health/live"})
}

func TestWriteWaitsUntilSavedOrStored(t *testing.T) {
	a := newAPITest(t, pollentest.Options{})
	require.Equal(t, "0", a.expect(t, 200, newPut("a?wait=stored", "x")).header.Get("Pollen-Saved-In-Ms"))
	require.Empty(t, a.expect(t, 200, newPut("a?wait=saved", "y")).header.Get("Pollen-Saved-In-Ms"))
}

func TestClientThatStopsReadingLosesItsWatchSlots(t *testing.T) {
	slowtest.Skip(t)
	a := newAPITest(t, pollentest.Options{})
	a.expect(t, 200, newPut("large", strings.Repeat("x", pollen.MaxValueSize)))
	body := encodeAddresses(t, slices.Repeat([]string{"self/large"}, pollen.MaxWatches*3/5)...)
	// sendRaw fails the test if the server closes the connection without a response.
	openStalledWatch := func() (status int) {
		status, _ = a.sendRaw(t, "POST /v1/watch HTTP/1.1", fmt.Sprintf("Content-Length: %d\r\n\r\n%s", len(body), body))
		return status
	}
	require.Equal(t, 200, openStalledWatch())
	// A request evicts the first watch only once its write has blocked.
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); {
		status := openStalledWatch()
		if status == 200 {
			return
		}
		require.Equal(t, 429, status)
	}
	require.Fail(t, "the first watch has kept its slots for a minute")
}

func (a *apiTest) testExpiringBlobs(t *testing.T) {
	expiry := decodeJSON[map[string]string](t, a.expect(t, 200, call{operation: "getExpiry", target: "/v1/expiry?expires_in=3600"}).body)
	require.InDelta(t, time.Now().Unix()+3600, decodeJSON[int64](t, expiry["expires_at"]), 60)
	a.expect(t, 400, call{operation: "getExpiry", target: "/v1/expiry"})
	for path, operations := range map[string][2]string{"/v1/blobs/": {"postOwnBlob", "getBlob"}, "/v1/large-values/": {"postLargeValue", "getLargeValue"}} {
		for query, status := range map[string]int{"expires_in=3600": 200, "expires_at=1000": 410} {
			receipt := decodeJSON[map[string]string](t, a.expect(t, 200, call{operations[0], path + "self?" + query, "expiring", nil}).body)
			a.expect(t, status, call{operation: operations[1], target: path + receipt["address"]})
			a.expect(t, 404, call{operation: operations[1], target: path + "self/" + receipt["value_hash"]})
		}
	}
}

func (a *apiTest) testRevocation(t *testing.T) {
	a.expect(t, 200, newPut("stolen", "x"))
	a.expect(t, 200, call{operation: "revokeOwnRecord", target: "/v1/revocations/self/stolen"})
	require.Contains(t, a.expect(t, 410, newGet("self/stolen")).body, `"revoked"`)
	require.Contains(t, a.expect(t, 409, newPut("stolen", "x")).body, `"revoked"`)
	a.expect(t, 409, call{operation: "getNextSequence", target: "/v1/next-sequence/self/stolen"})
}
