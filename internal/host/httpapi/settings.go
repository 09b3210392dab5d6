package httpapi

import (
	"net/http"
	"strconv"
)

// changeSettings applies the query parameters role and upload_limit, or neither if one is invalid.
func (a *peerAPI) changeSettings(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	role, err := parseChoice(r, "role", "peer", "client")
	if err != nil {
		return err
	}
	if query.Has("upload_limit") {
		limit, err := strconv.Atoi(query.Get("upload_limit"))
		if err != nil {
			return newBadRequest("upload_limit is %.40q, expected bytes per second", query.Get("upload_limit"))
		}
		if err := a.client.SetUploadLimit(limit); err != nil {
			return newBadRequest("%v", err)
		}
	}
	if query.Has("role") {
		if err := a.peer.SetClientOnly(role == "client"); err != nil {
			return err
		}
	}
	return a.getStatus(w, r)
}
