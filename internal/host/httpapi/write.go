package httpapi

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"time"

	"pollen.example/pollen"
)

const (
	// maxSignedRecordSize limits the JSON of one record: base64 value, escaped name and white space.
	maxSignedRecordSize = 16 << 10
	// maxLifetimeSeconds is the range of a time.Duration, about 292 years.
	maxLifetimeSeconds = math.MaxInt64 / int64(time.Second)
)

// writeStarter begins the write of a request.
type writeStarter func(ctx context.Context, options ...pollen.WriteOption) *pollen.PendingWrite

// runWrite starts the write of r with options and those of its query, and waits until it is saved.
func runWrite(w http.ResponseWriter, r *http.Request, options []pollen.WriteOption, start writeStarter) (*pollen.Record, error) {
	stage, stageErr := parseChoice(r, "wait", "saved", "stored")
	ifExpired, ifExpiredErr := parseIfExpired(r)
	if err := cmp.Or(stageErr, ifExpiredErr); err != nil {
		return nil, err
	}
	ctx, cancel := withDisconnectCheck(r.Context())
	defer cancel()
	saved, err := start(ctx, append(options, ifExpired...)...).Saved()
	if err == nil && stage == "stored" {
		w.Header().Set("Pollen-Saved-In-Ms", "0")
	}
	return saved, err
}

func parseIfExpired(r *http.Request) ([]pollen.WriteOption, error) {
	choice, err := parseChoice(r, "if_expired", "succeed", "fail")
	if choice != "fail" {
		return nil, err
	}
	return []pollen.WriteOption{pollen.FailIfExpired()}, nil
}

// writeRecord answers a request in which start writes a named record.
func (a *peerAPI) writeRecord(w http.ResponseWriter, r *http.Request, start writeStarter) error {
	precondition, err := parsePrecondition(r)
	if err != nil {
		return err
	}
	account, err := a.parseAccountOptions(r)
	if err != nil {
		return err
	}
	saved, err := runWrite(w, r, append(precondition, account...), start)
	if err != nil {
		return err
	}
	setVersionHeaders(w, saved)
	return WriteJSON(w, saved.Receipt())
}

// readValue returns a body of at most limit bytes, and the expiry in the query.
func readValue(r *http.Request, limit int) (value []byte, expiry pollen.WriteOption, err error) {
	expiry, err = parseExpiry(r)
	if err == nil {
		value, err = readBody(r, limit)
	}
	return value, expiry, err
}

func (a *peerAPI) putOwnRecord(w http.ResponseWriter, r *http.Request) error {
	value, expiry, err := readValue(r, pollen.MaxValueSize)
	if err != nil {
		return err
	}
	return a.writeRecord(w, r, func(ctx context.Context, options ...pollen.WriteOption) *pollen.PendingWrite {
		return a.client.StartPut(ctx, a.key, r.PathValue("name"), value, append(options, expiry)...)
	})
}

func (a *peerAPI) deleteOwnRecord(w http.ResponseWriter, r *http.Request) error {
	return a.writeRecord(w, r, func(ctx context.Context, options ...pollen.WriteOption) *pollen.PendingWrite {
		return a.client.StartDelete(ctx, a.key, r.PathValue("name"), options...)
	})
}

func (a *peerAPI) revokeOwnRecord(w http.ResponseWriter, r *http.Request) error {
	return a.writeRecord(w, r, func(ctx context.Context, options ...pollen.WriteOption) *pollen.PendingWrite {
		return a.client.StartRevoke(ctx, a.key, r.PathValue("name"), options...)
	})
}

func (a *peerAPI) putSignedRecord(w http.ResponseWriter, r *http.Request) error {
	address, err := a.parsePathAddress(r)
	if err != nil {
		return err
	}
	ifNewer, err := parseChoice(r, "if_newer", "fail", "succeed")
	if err != nil {
		return err
	}
	var signed pollen.Record
	if err := ReadJSON(r, maxSignedRecordSize, &signed); err != nil {
		problem := convertToProblem(err)
		problem.Detail += " (this path takes a signed record; send a raw value to /v1/records/self/{name})"
		return problem
	}
	if signed.Address() != address {
		return newBadRequest("the record is signed for %s, but the path names %s", signed.Address(), address)
	}
	return a.writeRecord(w, r, func(ctx context.Context, options ...pollen.WriteOption) *pollen.PendingWrite {
		if ifNewer == "fail" {
			options = append(options, pollen.FailIfNewer())
		}
		return a.client.StartPutSigned(ctx, &signed, options...)
	})
}

// parseExpiry returns the option that the query parameter expires_at or expires_in selects.
func parseExpiry(r *http.Request) (pollen.WriteOption, error) {
	if query := r.URL.Query(); !query.Has("expires_at") {
		seconds, err := parseSeconds(r, "expires_in", maxLifetimeSeconds)
		return pollen.WithLifetime(time.Duration(seconds) * time.Second), err
	} else if query.Has("expires_in") {
		return nil, newBadRequest("expires_at and expires_in are both set, expected at most one")
	}
	seconds, err := parseSeconds(r, "expires_at", pollen.MaxExpiry)
	return pollen.WithExpiry(time.Unix(seconds, 0)), err
}
