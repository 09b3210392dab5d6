package httpapi

import (
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/record"
)

const (
	// selfOwner stands for the daemon's own owner in paths and addresses.
	selfOwner = "self"
	// maxSignedRecordSize limits the JSON of one record: base64 value, escaped name and white space.
	maxSignedRecordSize = 16 << 10
)

// parseAddress parses OWNER/NAME, where OWNER may be "self".
func (a *peerAPI) parseAddress(text string) (pollen.Address, error) {
	if owner, name, _ := strings.Cut(text, "/"); strings.EqualFold(owner, selfOwner) {
		text = a.key.Owner().String() + "/" + name
	}
	return pollen.ParseAddress(text)
}

func (a *peerAPI) parsePathAddress(r *http.Request) (pollen.Address, error) {
	return a.parseAddress(r.PathValue("owner") + "/" + r.PathValue("name"))
}

func (a *peerAPI) getRecord(w http.ResponseWriter, r *http.Request) error {
	address, err := a.parsePathAddress(r)
	if err != nil {
		return err
	}
	found, err := a.client.Get(r.Context(), address)
	return writeValue(w, r, found, err)
}

// writeValue answers with the outcome of a read.
func writeValue(w http.ResponseWriter, r *http.Request, found *pollen.Record, err error) error {
	if found != nil {
		setVersionHeaders(w, found)
	}
	if err != nil {
		return err
	}
	if matchETag(r.Header.Values("If-None-Match"), found) {
		w.WriteHeader(http.StatusNotModified)
		return nil
	}
	return WriteBody(w, "application/octet-stream", found.Value)
}

func setVersionHeaders(w http.ResponseWriter, version *pollen.Record) {
	w.Header().Set("Cache-Control", "private, no-cache")
	w.Header().Set("ETag", formatETag(version))
	w.Header().Set("Pollen-Sequence", strconv.FormatUint(version.Sequence, 10))
	if !version.ExpiresAt.IsZero() {
		w.Header().Set("Pollen-Expires-At", strconv.FormatInt(version.ExpiresAt.Unix(), 10))
	}
}

func formatETag(version *pollen.Record) string { return `"` + version.Hash().String() + `"` }

// matchETag reports whether the values of an If-Match or If-None-Match header include version.
func matchETag(values []string, version *pollen.Record) bool {
	for tag := range strings.SplitSeq(strings.Join(values, ","), ",") {
		if tag = strings.TrimPrefix(strings.TrimSpace(tag), "W/"); tag == "*" || tag != "" && tag == formatETag(version) {
			return true
		}
	}
	return false
}

// checkPreconditions evaluates the conditional headers of a write with a quorum read. The read
// and the write are not atomic.
func (a *peerAPI) checkPreconditions(r *http.Request, address pollen.Address) error {
	required, excluded := r.Header.Values("If-Match"), r.Header.Values("If-None-Match")
	if len(required) == 0 && len(excluded) == 0 {
		return nil
	}
	current, err := a.client.Get(r.Context(), address)
	if err != nil && !errors.Is(err, pollen.ErrNotFound) {
		return err
	}
	exists := err == nil
	if len(required) > 0 && (!exists || !matchETag(required, current)) {
		return NewProblem(http.StatusPreconditionFailed, "precondition_failed", "If-Match does not name the current version of %s", address)
	}
	if exists && matchETag(excluded, current) {
		return NewProblem(http.StatusPreconditionFailed, "precondition_failed", "If-None-Match names the current version of %s", address)
	}
	return nil
}

// writeRecord answers a request in which save writes to address.
func (a *peerAPI) writeRecord(w http.ResponseWriter, r *http.Request, address pollen.Address, save func() (*pollen.Record, error)) error {
	if err := a.checkPreconditions(r, address); err != nil {
		return err
	}
	saved, err := save()
	if err != nil {
		return err
	}
	setVersionHeaders(w, saved)
	return WriteJSON(w, saved.Receipt())
}

func (a *peerAPI) putOwnRecord(w http.ResponseWriter, r *http.Request) error {
	expiresAt, err := parseExpiry(r)
	if err != nil {
		return err
	}
	value, err := readBody(r, pollen.MaxValueSize)
	if err != nil {
		return err
	}
	address := pollen.Address{Owner: a.key.Owner(), Name: r.PathValue("name")}
	return a.writeRecord(w, r, address, func() (*pollen.Record, error) {
		return a.client.Put(r.Context(), a.key, address.Name, value, pollen.WithExpiry(expiresAt))
	})
}

func (a *peerAPI) deleteOwnRecord(w http.ResponseWriter, r *http.Request) error {
	address := pollen.Address{Owner: a.key.Owner(), Name: r.PathValue("name")}
	return a.writeRecord(w, r, address, func() (*pollen.Record, error) { return a.client.Delete(r.Context(), a.key, address.Name) })
}

func (a *peerAPI) putSignedRecord(w http.ResponseWriter, r *http.Request) error {
	address, err := a.parsePathAddress(r)
	if err != nil {
		return err
	}
	var signed pollen.Record
	if err := ReadJSON(r, maxSignedRecordSize, &signed); err != nil {
		return newHint(err, "this path takes a signed record; send a raw value to /v1/records/self/{name}")
	}
	if signed.Address() != address {
		return newBadRequest("the record is signed for %s, but the path names %s", signed.Address(), address)
	}
	return a.writeRecord(w, r, address, func() (*pollen.Record, error) { return &signed, a.client.Publish(r.Context(), &signed) })
}

// newHint returns the problem of err, with hint appended to its detail.
func newHint(err error, hint string) *ProblemError {
	problem := convertToProblem(err)
	return NewProblem(problem.Status, problem.Code, "%s (%s)", problem.Detail, hint)
}

func (a *peerAPI) getNextSequence(w http.ResponseWriter, r *http.Request) error {
	address, err := a.parsePathAddress(r)
	if err != nil {
		return err
	}
	sequence, err := a.client.GetNextSequence(r.Context(), address)
	if err != nil {
		return err
	}
	return WriteJSON(w, map[string]string{"sequence": strconv.FormatUint(sequence, 10)})
}

// parseExpiry returns the time that the query parameter expires_at or expires_in selects.
func parseExpiry(r *http.Request) (time.Time, error) {
	query, name, origin := r.URL.Query(), "expires_at", int64(0)
	switch {
	case query.Has("expires_at") && query.Has("expires_in"):
		return time.Time{}, newBadRequest("expires_at and expires_in are both set, expected at most one")
	case query.Has("expires_in"):
		name, origin = "expires_in", time.Now().Unix()
	case !query.Has("expires_at"):
		return time.Time{}, nil
	}
	seconds, err := strconv.ParseInt(query.Get(name), 10, 64)
	if err != nil || seconds <= 0 || seconds > record.MaxExpiresAt-origin {
		return time.Time{}, newBadRequest("%s is %.40q, expected seconds from 1 to %d", name, query.Get(name), record.MaxExpiresAt-origin)
	}
	return time.Unix(origin+seconds, 0), nil
}
