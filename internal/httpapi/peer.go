package httpapi

import (
	"context"
	_ "embed" // For openapi.json.
	"errors"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"pollen.example/pollen"
)

// readinessTimeout limits the quorum read behind /health/ready.
const readinessTimeout = 2 * time.Second

//go:embed openapi.json
var openAPIDocument []byte

// peerAPI serves the records of a network through one client.
type peerAPI struct {
	client *pollen.Client
	// key signs the records of the owner "self".
	key        *pollen.Key
	watchSlots *semaphore.Weighted
}

// PeerStatus is the body of a peer's /v1/status.
type PeerStatus struct {
	pollen.Status

	// Owner is the owner that "self" stands for.
	Owner pollen.Owner `json:"owner"`
}

// NewPeerRoutes returns the API of a peer.
func NewPeerRoutes(client *pollen.Client, key *pollen.Key) []Route {
	a := &peerAPI{client: client, key: key, watchSlots: semaphore.NewWeighted(pollen.MaxWatches)}
	return AddMetrics(a.collectMetrics, []Route{
		{Method: http.MethodPut, Path: "/v1/records/self/{name}", Handler: a.putOwnRecord},
		{Method: http.MethodDelete, Path: "/v1/records/self/{name}", Handler: a.deleteOwnRecord},
		{Method: http.MethodGet, Path: "/v1/records/{owner}/{name}", Handler: a.getRecord},
		{Method: http.MethodPut, Path: "/v1/records/{owner}/{name}", Handler: a.putSignedRecord},
		{Method: http.MethodGet, Path: "/v1/next-sequence/{owner}/{name}", Handler: a.getNextSequence},
		{Method: http.MethodPost, Path: "/v1/blobs/self", Handler: a.postOwnBlob},
		{Method: http.MethodGet, Path: "/v1/blobs/{owner}/{value_hash}", Handler: a.getBlob},
		{Method: http.MethodPut, Path: "/v1/blobs/{owner}/{value_hash}", Handler: a.putSignedBlob},
		{Method: http.MethodPost, Path: "/v1/lookup", Handler: a.lookUpBatch},
		{Method: http.MethodGet, Path: "/v1/watch", Handler: a.watchRecords},
		{Method: http.MethodPost, Path: "/v1/watch", Handler: a.watchRecords},
		{Method: http.MethodGet, Path: "/v1/status", Handler: a.getStatus},
		{Method: http.MethodGet, Path: "/v1/openapi.json", Handler: getOpenAPIDocument},
		NewHealthRoute("live", a.checkLiveness),
		NewHealthRoute("ready", a.checkReadiness),
	})
}

// NewHealthRoute returns GET /health/{name}, which answers 503 if check fails.
func NewHealthRoute(name string, check func(context.Context) error) Route {
	return Route{Method: http.MethodGet, Path: "/health/" + name, Handler: func(w http.ResponseWriter, r *http.Request) error {
		if err := check(r.Context()); err != nil {
			return NewProblem(http.StatusServiceUnavailable, "unavailable", "%v", err)
		}
		return WriteJSON(w, map[string]string{"status": "ok"})
	}}
}

func (a *peerAPI) getStatus(w http.ResponseWriter, _ *http.Request) error {
	status, err := a.client.Status()
	if err != nil {
		return err
	}
	return WriteJSON(w, PeerStatus{status, a.key.Owner()})
}

func getOpenAPIDocument(w http.ResponseWriter, _ *http.Request) error {
	return WriteBody(w, "application/json", openAPIDocument)
}

func (a *peerAPI) checkLiveness(context.Context) error {
	status, err := a.client.Status()
	if err == nil && status.Storage.Error != "" {
		return errors.New("storage: " + status.Storage.Error)
	}
	return err
}

func (a *peerAPI) checkReadiness(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	return a.client.Ping(ctx)
}
