package httpapi_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"mime"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/host/httpapi"
)

// specification is the part of openapi.json that the tests read. Schemas are compiled from the file.
type specification struct {
	Paths map[string]map[string]struct {
		OperationID string
		Responses   map[string]responseSpecification
	}
	Components struct {
		Responses map[string]responseSpecification
	}
}

type responseSpecification struct {
	Ref     string `json:"$ref"`
	Headers map[string]any
	Content map[string]struct{ Schema any }
}

func loadSpecification(t *testing.T) (spec specification) {
	data, err := os.ReadFile("openapi.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &spec))
	return spec
}

// apiClient calls operations by their id, and checks each response against openapi.json.
type apiClient struct {
	httpapi.Endpoint

	spec     specification
	compiler *jsonschema.Compiler
	// succeeded holds the operations that have answered 200.
	succeeded map[string]bool
}

// call is one request. Its target is the path and the query; its header alternates names and values.
type call struct {
	operation, target, body string
	header                  []string
}

type response struct {
	header http.Header
	body   string
}

func (c *apiClient) findOperation(t *testing.T, id string) (method, path string) {
	for path, operations := range c.spec.Paths {
		for method, operation := range operations {
			if operation.OperationID == id {
				return method, path
			}
		}
	}
	require.FailNow(t, "unknown operation", id)
	return "", ""
}

// open returns a response with the expected status. Its body is closed when the test ends.
func (c *apiClient) open(t *testing.T, method string, call call, expectedStatus int) (http.Header, io.Reader) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), strings.ToUpper(method), c.URL+call.target, strings.NewReader(call.body))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+c.Token)
	for index := 0; index < len(call.header); index += 2 {
		request.Header.Set(call.header[index], call.header[index+1])
	}
	request.Host = request.Header.Get("Host")
	answer, err := http.DefaultTransport.RoundTrip(request)
	require.NoError(t, err)
	t.Cleanup(func() { answer.Body.Close() })
	require.Equal(t, expectedStatus, answer.StatusCode, "%s %s", method, call.target)
	c.succeeded[call.operation] = c.succeeded[call.operation] || expectedStatus == http.StatusOK
	return answer.Header, answer.Body
}

func (c *apiClient) expect(t *testing.T, expectedStatus int, call call) response {
	t.Helper()
	method, path := c.findOperation(t, call.operation)
	header, reader := c.open(t, method, call, expectedStatus)
	body, err := io.ReadAll(reader)
	require.NoError(t, err)

	documented, found := c.spec.Paths[path][method].Responses[fmt.Sprint(expectedStatus)]
	require.True(t, found, "%s does not document status %d", call.operation, expectedStatus)
	pointer := fmt.Sprintf("#/paths/%s/%s/responses/%d", escapePointer(path), method, expectedStatus)
	if documented.Ref != "" {
		pointer, documented = documented.Ref, c.spec.Components.Responses[strings.TrimPrefix(documented.Ref, "#/components/responses/")]
	}
	for _, name := range []string{"ETag", "Pollen-Sequence"} {
		require.Equal(t, documented.Headers[name] != nil, header.Get(name) != "", "header %s", name)
	}
	if len(documented.Content) > 0 {
		mediaType, _, err := mime.ParseMediaType(header.Get("Content-Type"))
		require.NoError(t, err)
		require.Contains(t, documented.Content, mediaType)
		if documented.Content[mediaType].Schema != nil {
			c.validate(t, pointer+"/content/"+escapePointer(mediaType)+"/schema", body)
		}
	}
	return response{header, string(body)}
}

func escapePointer(segment string) string { return strings.ReplaceAll(segment, "/", "~1") }

func (c *apiClient) validate(t *testing.T, pointer string, document []byte) {
	t.Helper()
	schema, err := c.compiler.Compile("openapi.json" + pointer)
	require.NoError(t, err)
	value, err := jsonschema.UnmarshalJSON(bytes.NewReader(document))
	require.NoError(t, err)
	require.NoError(t, schema.Validate(value))
}

func TestSpecificationListsExactlyTheRoutes(t *testing.T) {
	var documented, served []string
	for path, operations := range loadSpecification(t).Paths {
		for method := range operations {
			documented = append(documented, strings.ToUpper(method)+" "+path)
		}
	}
	for _, route := range httpapi.NewPeerRoutes(nil, nil, "", nil) {
		served = append(served, route.Method+" "+route.Path)
		require.False(t, route.IsPublic, route.Path)
	}
	require.ElementsMatch(t, documented, served)
}
