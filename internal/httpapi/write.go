package httpapi

import (
	"math"
	"net/http"
	"time"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/daemon"
	"pollen.example/pollen/internal/record"
)

const (
	// maxSignedRecordSize limits the JSON of one record: base64 value, escaped name and white space.
	maxSignedRecordSize = 16 << 10
	// maxLifetimeSeconds is the range of a time.Duration, about 292 years.
	maxLifetimeSeconds = math.MaxInt64 / int64(time.Second)
)

func newWriteRoute(method, path string, handler Handler, parameters ...string) Route {
	return Route{Method: method, Path: path, Handler: handler, Parameters: parameters, DefaultTimeout: defaultTimeout}
}

// runWrite starts the write of r, and waits until it is saved. A stored write is saved.
func runWrite(w http.ResponseWriter, r *http.Request, start func() *pollen.PendingWrite) (*pollen.Record, error) {
	stage, err := parseChoice(r, "wait", "saved", "stored")
	if err != nil {
		return nil, err
	}
	written, err := start().Saved()
	if err == nil && stage == "stored" {
		w.Header().Set("Pollen-Saved-In-Ms", "0")
	}
	return written, err
}

// writeRecord answers a request in which start writes to address.
func (a *peerAPI) writeRecord(w http.ResponseWriter, r *http.Request, address pollen.Address, check precondition, start func() *pollen.PendingWrite) error {
	releaseLock, err := a.writeLocks.acquireLock(r.Context(), address)
	if err != nil {
		return err
	}
	defer releaseLock()
	if err := a.checkPrecondition(r.Context(), address, check); err != nil {
		return err
	}
	written, err := runWrite(w, r, start)
	releaseLock()
	if err != nil {
		return err
	}
	setVersionHeaders(w, written)
	return WriteJSON(w, written.Receipt())
}

// readValue returns a body of at most limit bytes, and the expiry in the query.
func readValue(r *http.Request, limit int) (value []byte, expiry pollen.PutOption, err error) {
	if expiry, err = parseExpiry(r); err == nil {
		value, err = readBody(r, limit)
	}
	return value, expiry, err
}

func (a *peerAPI) putOwnRecord(w http.ResponseWriter, r *http.Request) error {
	value, expiry, err := readValue(r, pollen.MaxValueSize)
	if err != nil {
		return err
	}
	address := pollen.Address{Owner: a.key.Owner(), Name: r.PathValue("name")}
	return a.writeRecord(w, r, address, nil, func() *pollen.PendingWrite {
		return a.client.StartPut(withPrecondition(r, address), a.key, address.Name, value, expiry)
	})
}

func (a *peerAPI) deleteOwnRecord(w http.ResponseWriter, r *http.Request) error {
	address := pollen.Address{Owner: a.key.Owner(), Name: r.PathValue("name")}
	return a.writeRecord(w, r, address, nil, func() *pollen.PendingWrite {
		return a.client.StartDelete(withPrecondition(r, address), a.key, address.Name)
	})
}

func (a *peerAPI) revokeOwnRecord(w http.ResponseWriter, r *http.Request) error {
	address := pollen.Address{Owner: a.key.Owner(), Name: r.PathValue("name")}
	return a.writeRecord(w, r, address, parsePrecondition(r, address), func() *pollen.PendingWrite { return a.client.StartRevoke(r.Context(), a.key, address.Name) })
}

// withExpiryCheck applies the query parameter if_expired to the write of handler.
func withExpiryCheck(handler Handler) Handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		ifExpired, err := parseChoice(r, "if_expired", "succeed", "fail")
		if err != nil {
			return err
		}
		if ifExpired == "fail" {
			r = r.WithContext(daemon.WithRequiresLive(r.Context()))
		}
		return handler(w, r)
	}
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
	check := parsePrecondition(r, address)
	if check != nil {
		r = r.WithContext(daemon.WithRequiresNewest(r.Context()))
	}
	return a.writeRecord(w, r, address, check, func() *pollen.PendingWrite {
		if ifNewer == "succeed" {
			return a.client.StartPutSigned(r.Context(), &signed)
		}
		return a.client.StartPublish(r.Context(), &signed)
	})
}

// nextSequence holds the fields that an application needs to sign a record itself.
type nextSequence struct {
	Sequence  uint64       `json:"sequence,string"`
	ExpiresAt int64        `json:"expires_at,string,omitzero"`
	Ballot    *ballotDraft `json:"ballot,omitzero"`
}

// ballotDraft holds the fields of the ballot of pollen.Client.ProposeSequence that its signer cannot choose.
type ballotDraft struct {
	Name     string `json:"name"`
	Sequence uint64 `json:"sequence,string"`
}

func (a *peerAPI) getNextSequence(w http.ResponseWriter, r *http.Request) error {
	address, err := a.parsePathAddress(r)
	if err != nil {
		return err
	}
	lifetime, err := parseSeconds(r, "expires_in", maxLifetimeSeconds)
	if err != nil {
		return err
	}
	usesBallot, err := parseChoice(r, "ballot", "false", "true")
	if err != nil {
		return err
	}
	var next nextSequence
	var ballot *pollen.Record
	if usesBallot == "true" {
		next.Sequence, ballot, err = a.client.ProposeSequence(r.Context(), address)
	} else {
		next.Sequence, err = a.client.GetNextSequence(r.Context(), address)
	}
	if err != nil {
		return err
	} else if ballot != nil {
		next.Ballot = &ballotDraft{ballot.Name, ballot.Sequence}
	}
	if lifetime > 0 {
		now, err := a.client.GetNetworkTime(daemon.WithLifetime(r.Context(), time.Duration(lifetime)*time.Second), address)
		if err != nil {
			return err
		}
		next.ExpiresAt = now.Round(time.Second).Unix() + lifetime
	}
	return WriteJSON(w, next)
}

// parseExpiry returns the option that the query parameter expires_at or expires_in selects.
func parseExpiry(r *http.Request) (pollen.PutOption, error) {
	if query := r.URL.Query(); !query.Has("expires_at") {
		seconds, err := parseSeconds(r, "expires_in", maxLifetimeSeconds)
		return pollen.WithLifetime(time.Duration(seconds) * time.Second), err
	} else if query.Has("expires_in") {
		return nil, newBadRequest("expires_at and expires_in are both set, expected at most one")
	}
	seconds, err := parseSeconds(r, "expires_at", record.MaxExpiresAt)
	return pollen.WithExpiry(time.Unix(seconds, 0)), err
}
