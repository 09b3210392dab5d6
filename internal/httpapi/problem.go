package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"

	"pollen.example/pollen"
)

// ProblemError is an error in the format of RFC 9457.
type ProblemError struct {
	Title  string `json:"title"`
	Status int    `json:"status"`
	// Code is a stable name of the cause.
	Code   string `json:"code"`
	Detail string `json:"detail"`
}

// NewProblem returns a ProblemError whose detail is formatted like fmt.Sprintf.
func NewProblem(status int, code, format string, arguments ...any) *ProblemError {
	return &ProblemError{http.StatusText(status), status, code, fmt.Sprintf(format, arguments...)}
}

func (p *ProblemError) Error() string { return p.Detail }

func newBadRequest(format string, arguments ...any) *ProblemError {
	return NewProblem(http.StatusBadRequest, "invalid", format, arguments...)
}

// problemCauses maps errors to responses. The first match applies.
var problemCauses = []struct {
	err    error
	status int
	code   string
}{
	{pollen.ErrDeleted, http.StatusGone, "deleted"},
	{pollen.ErrExpired, http.StatusGone, "expired"},
	{pollen.ErrNotFound, http.StatusNotFound, "not_found"},
	{pollen.ErrValueTooLarge, http.StatusRequestEntityTooLarge, "too_large"},
	{pollen.ErrInvalid, http.StatusBadRequest, "invalid"},
	{pollen.ErrSuperseded, http.StatusConflict, "superseded"},
	{pollen.ErrQuota, http.StatusTooManyRequests, "quota"},
	{pollen.ErrUnavailable, http.StatusServiceUnavailable, "unavailable"},
	{pollen.ErrClosed, http.StatusServiceUnavailable, "unavailable"},
	{context.Canceled, http.StatusServiceUnavailable, "unavailable"},
	{context.DeadlineExceeded, http.StatusServiceUnavailable, "unavailable"},
}

func convertToProblem(err error) *ProblemError {
	if problem, ok := errors.AsType[*ProblemError](err); ok {
		return problem
	}
	for _, cause := range problemCauses {
		if errors.Is(err, cause.err) {
			return NewProblem(cause.status, cause.code, "%v", err)
		}
	}
	return NewProblem(http.StatusInternalServerError, "internal", "%v", err)
}

func writeProblem(w http.ResponseWriter, err error) {
	problem := convertToProblem(err)
	if problem.Status == http.StatusServiceUnavailable || problem.Status == http.StatusTooManyRequests {
		w.Header().Set("Retry-After", "1")
	}
	w.Header().Set("Content-Type", "application/problem+json")
	w.WriteHeader(problem.Status)
	_ = json.NewEncoder(w).Encode(problem) // An error means that the client has gone.
}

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
