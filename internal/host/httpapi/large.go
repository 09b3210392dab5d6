package httpapi

import (
	"bytes"
	"io"
	"net/http"

	"pollen.example/pollen"
)

func (a *peerAPI) postLargeValue(w http.ResponseWriter, r *http.Request) error {
	value, expiry, err := readValue(r, pollen.MaxLargeValueSize)
	if err != nil {
		return err
	}
	options, err := parseIfExpired(r)
	if err != nil {
		return err
	}
	address, err := a.client.PutLargeValue(r.Context(), a.key, bytes.NewReader(value), nil, append(options, expiry)...)
	if err != nil {
		return err
	}
	return WriteJSON(w, address.Receipt())
}

// trackingWriter records whether a response has begun.
type trackingWriter struct {
	destination io.Writer
	hasWritten  bool
}

func (w *trackingWriter) Write(data []byte) (int, error) {
	w.hasWritten = true
	return w.destination.Write(data)
}

func (a *peerAPI) getLargeValue(w http.ResponseWriter, r *http.Request) error {
	address, err := a.parseBlobAddress(r)
	if err != nil {
		return err
	}
	if !r.ProtoAtLeast(1, 1) {
		// Without chunked encoding, a broken connection looks like the end of the body.
		var value bytes.Buffer
		if err := a.client.GetLargeValue(r.Context(), address, &value); err != nil {
			return err
		}
		return WriteBody(w, "application/octet-stream", value.Bytes())
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	body := &trackingWriter{destination: w}
	err = a.client.GetLargeValue(r.Context(), address, body)
	if err != nil && body.hasWritten {
		// Only a broken connection tells the client that the body is incomplete.
		panic(http.ErrAbortHandler)
	}
	return err
}
