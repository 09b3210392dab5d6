package httpapi

import (
	"context"
	"errors"
	"net/http"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/daemon"
	"pollen.example/pollen/internal/lookup"
)

// precondition evaluates the conditional headers of a write. etag is empty if the address has no live value.
type precondition func(etag string) error

// parsePrecondition returns nil if r has no conditional header.
func parsePrecondition(r *http.Request, address pollen.Address) precondition {
	required, excluded := r.Header.Values("If-Match"), r.Header.Values("If-None-Match")
	if len(required) == 0 && len(excluded) == 0 {
		return nil
	}
	return func(etag string) error {
		if len(required) > 0 && (etag == "" || !matchETag(required, etag, "")) {
			return NewProblem(http.StatusPreconditionFailed, "precondition_failed", "If-Match does not name the current version of %s", address)
		}
		if etag != "" && matchETag(excluded, etag, weakPrefix) {
			return NewProblem(http.StatusPreconditionFailed, "precondition_failed", "If-None-Match names the current version of %s", address)
		}
		return nil
	}
}

// withPrecondition returns the context for a put or deletion that the peer signs. The write evaluates the
// headers itself, atomically with the conditional writes of all devices.
func withPrecondition(r *http.Request, address pollen.Address) context.Context {
	check := parsePrecondition(r, address)
	if check == nil {
		return r.Context()
	}
	return daemon.WithCondition(r.Context(), func(current lookup.GetResult) error {
		if current.Classify() != lookup.OutcomeLive {
			return check("")
		}
		return check(formatETag(current.Record.Hash()))
	})
}

// checkPrecondition runs check, unless it is nil, on the result of a quorum read. No write through
// this API comes between the read and the write, but one of another device can.
func (a *peerAPI) checkPrecondition(ctx context.Context, address pollen.Address, check precondition) error {
	if check == nil {
		return nil
	}
	current, err := a.client.Get(pollen.WithQuorum(ctx), address)
	switch {
	case errors.Is(err, pollen.ErrNotFound):
		return check("")
	case err != nil:
		return err
	}
	return check(formatETag(current.Hash()))
}
