package httpapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/base/fileio"
)

// WriteJSON answers 200 with value.
func WriteJSON(w http.ResponseWriter, value any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return WriteBody(w, "application/json", append(body, '\n'))
}

// WriteBody answers 200 with body. It returns nil, for use as the last statement of a Handler.
func WriteBody(w http.ResponseWriter, contentType string, body []byte) error {
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Length", fmt.Sprint(len(body)))
	_, _ = w.Write(body) // An error means that the client has gone.
	return nil
}

// readBody returns a request body of at most limit bytes.
func readBody(r *http.Request, limit int) ([]byte, error) {
	// Either would make the body something else than the whole value.
	if r.Header.Get("Content-Range") != "" || !strings.EqualFold(cmp.Or(r.Header.Get("Content-Encoding"), "identity"), "identity") {
		return nil, newBadRequest("the request has Content-Range or Content-Encoding, expected a complete and unencoded body")
	}
	// The server would take such a body for an empty one.
	if !r.ProtoAtLeast(1, 1) && r.Header.Get("Content-Length") == "" {
		return nil, newBadRequest("the request uses %s, which needs Content-Length", r.Proto)
	}
	body, err := io.ReadAll(io.LimitReader(r.Body, int64(limit)+1))
	if err != nil {
		return nil, newBadRequest("read body: %v", err)
	}
	if len(body) > limit {
		return nil, fmt.Errorf("%w: body exceeds the limit of %d bytes", pollen.ErrValueTooLarge, limit)
	}
	return body, nil
}

// ReadJSON fills target from a request body of at most limit bytes.
func ReadJSON(r *http.Request, limit int, target any) error {
	body, err := readBody(r, limit)
	if err != nil {
		return err
	}
	return decodeJSON(body, target)
}

// readOptionalJSON is ReadJSON, but leaves target unchanged if the body is empty.
func readOptionalJSON(r *http.Request, limit int, target any) error {
	body, err := readBody(r, limit)
	if err != nil || len(body) == 0 {
		return err
	}
	return decodeJSON(body, target)
}

func decodeJSON(body []byte, target any) error {
	body, err := fileio.DecodeText(body)
	// The decoder would substitute U+FFFD, and so name another record.
	if err != nil || !utf8.Valid(body) || hasUnpairedSurrogate(body) {
		return newBadRequest("body has invalid UTF-8 or an unpaired surrogate")
	}
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return newBadRequest("body is not the expected JSON: %v", err)
	}
	if rest := bytes.TrimSpace(body[decoder.InputOffset():]); len(rest) > 0 {
		return newBadRequest("body has %d bytes after its JSON value", len(rest))
	}
	return nil
}

// escapePattern matches the escapes of JSON strings. Its group matches an unpaired surrogate.
var escapePattern = regexp.MustCompile(`(?i)\\ud[89ab]..\\ud[c-f]..|(\\ud[89a-f])|\\.`)

func hasUnpairedSurrogate(body []byte) bool {
	return slices.ContainsFunc(escapePattern.FindAllSubmatchIndex(body, -1), func(match []int) bool { return match[2] >= 0 })
}
