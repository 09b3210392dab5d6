package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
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
	// OutcomeUnknown says that the failed write may still take effect.
	OutcomeUnknown bool `json:"outcome_unknown,omitzero"`
	// Entries and Results are those of an incomplete listing.
	Entries []pollen.Entry  `json:"entries,omitzero"`
	Results []pollen.Result `json:"results,omitzero"`
}

// NewProblem returns a ProblemError whose detail is formatted like fmt.Sprintf.
func NewProblem(status int, code, format string, arguments ...any) *ProblemError {
	return &ProblemError{Title: http.StatusText(status), Status: status, Code: code, Detail: fmt.Sprintf(format, arguments...)}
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
	{pollen.ErrPreconditionFailed, http.StatusPreconditionFailed, "precondition_failed"},
	{pollen.ErrDeleted, http.StatusGone, "deleted"},
	{pollen.ErrExpired, http.StatusGone, "expired"},
	{pollen.ErrNotFound, http.StatusNotFound, "not_found"},
	{pollen.ErrValueTooLarge, http.StatusRequestEntityTooLarge, "too_large"},
	{pollen.ErrInvalid, http.StatusBadRequest, "invalid"},
	{pollen.ErrSuperseded, http.StatusConflict, "superseded"},
	{pollen.ErrRevoked, http.StatusConflict, "revoked"},
	{pollen.ErrQuota, http.StatusTooManyRequests, "quota"},
	{pollen.ErrSignerRevoked, http.StatusConflict, "signer_revoked"},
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
			problem := NewProblem(cause.status, cause.code, "%v", err)
			if errors.Is(err, pollen.ErrRevoked) {
				problem.Code = "revoked"
			}
			if errors.Is(err, pollen.ErrUnavailable) && problem.Code == "signer_revoked" {
				problem = NewProblem(http.StatusServiceUnavailable, problem.Code, "%v", err)
			}
			problem.OutcomeUnknown = errors.Is(err, pollen.ErrOutcomeUnknown)
			return problem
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
