package httpapi_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/pollentest"
)

// FuzzRequest checks that every request gets an answer, and that none is an internal error.
func FuzzRequest(f *testing.F) {
	baseURL, token := pollentest.New(f, pollentest.Options{}).Peers[0].API()
	methods := []string{http.MethodGet, http.MethodPut, http.MethodPost, http.MethodDelete}
	hexText := strings.Repeat("ab", 32)
	paths := []string{"records/self/a", "records/" + hexText + "/a", "next-sequence/self/a", "blobs/self", "blobs/" + hexText + "/" + hexText, "lookup", "watch"}
	for index := range uint8(len(methods)) {
		for _, path := range paths {
			f.Add(index, path, "address=self/a&timeout=1s&ttl=1h", `"`+hexText+`"`, `{"addresses":["self/a"]}`)
		}
	}
	f.Fuzz(func(t *testing.T, methodIndex uint8, path, query, condition, body string) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		request, err := http.NewRequestWithContext(ctx, methods[int(methodIndex)%len(methods)], baseURL, strings.NewReader(body))
		require.NoError(t, err)
		isUnsendable := func(r rune) bool { return r <= ' ' || r == 0x7f }
		if strings.ContainsFunc(query+condition, isUnsendable) {
			return
		}
		request.URL.Path, request.URL.RawQuery = "/v1/"+path, query
		request.Header.Set("Authorization", "Bearer "+token)
		if condition != "" {
			request.Header.Set([]string{"If-Match", "If-None-Match"}[methodIndex>>7], condition)
		}
		answer, err := http.DefaultTransport.RoundTrip(request)
		require.NoError(t, err)
		defer answer.Body.Close()
		require.NotEqual(t, http.StatusInternalServerError, answer.StatusCode)
	})
}
