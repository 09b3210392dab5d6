package httpapi

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"pollen.example/pollen"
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
	if err := json.Unmarshal(body, target); err != nil {
		return newBadRequest("body is not the expected JSON: %v", err)
	}
	return nil
}
