package httpapi

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"pollen.example/pollen"
)

const (
	// selfOwner stands for the daemon's own owner in paths and addresses.
	selfOwner = "self"
	// weakPrefix marks a weak entity tag, which never satisfies If-Match (RFC 9110, section 13.1.1).
	weakPrefix = "W/"
)

// parseAddress parses OWNER/NAME, where OWNER may be "self".
func (a *peerAPI) parseAddress(text string) (pollen.Address, error) {
	return pollen.ParseAddress(a.replaceSelf(text))
}

// replaceSelf returns the address text with the daemon's owner in place of "self".
func (a *peerAPI) replaceSelf(text string) string {
	if owner, name, _ := strings.Cut(text, "/"); strings.EqualFold(owner, selfOwner) {
		return a.key.Owner().String() + "/" + name
	}
	return text
}

func (a *peerAPI) parsePathAddress(r *http.Request) (pollen.Address, error) {
	return a.parseAddress(r.PathValue("owner") + "/" + r.PathValue("name"))
}

// newReadRoute returns a route that accepts the query parameter quorum. It has no effect, because every read asks one.
func newReadRoute(method, path string, handler Handler) Route {
	return newTimedRoute(method, path, func(w http.ResponseWriter, r *http.Request) error {
		if _, err := parseChoice(r, "quorum", "false", "true"); err != nil {
			return err
		}
		return handler(w, r)
	}, "quorum")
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
	if required := r.Header.Values("If-Match"); len(required) > 0 && !matchETag(required, formatETag(found.Hash()), "") {
		return fmt.Errorf("%w: the current version is %s, but If-Match is %.200s", pollen.ErrPreconditionFailed, found.Hash(), strings.Join(required, ", "))
	}
	if matchETag(r.Header.Values("If-None-Match"), formatETag(found.Hash()), weakPrefix) {
		w.WriteHeader(http.StatusNotModified)
		return nil
	}
	return WriteBody(w, "application/octet-stream", found.Value)
}

func setVersionHeaders(w http.ResponseWriter, version *pollen.Record) {
	w.Header().Set("Cache-Control", "private, no-cache")
	w.Header().Set("ETag", formatETag(version.Hash()))
	w.Header().Set("Pollen-Sequence", strconv.FormatUint(version.Sequence, 10))
	if !version.ExpiresAt.IsZero() {
		w.Header().Set("Pollen-Expires-At", strconv.FormatInt(version.ExpiresAt.Unix(), 10))
	}
}

func formatETag(recordHash pollen.Hash) string { return `"` + recordHash.String() + `"` }

// matchETag reports whether the values of an If-Match or If-None-Match header include etag,
// with or without optionalPrefix.
func matchETag(values []string, etag, optionalPrefix string) bool {
	for tag := range strings.SplitSeq(strings.Join(values, ","), ",") {
		tag = strings.TrimPrefix(strings.TrimSpace(tag), optionalPrefix)
		if tag == "*" || tag == etag {
			return true
		}
	}
	return false
}
