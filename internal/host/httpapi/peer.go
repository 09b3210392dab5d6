package httpapi

import (
	"context"
	_ "embed" // For openapi.json.
	"errors"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"pollen.example/pollen"
)

const (
	// defaultTimeout limits all steps of one read or write together.
	defaultTimeout = 10 * time.Second
	// readinessTimeout limits the quorum read behind /health/ready.
	readinessTimeout = 2 * time.Second
)

//go:embed openapi.json
var openAPIDocument []byte

// Peer holds the methods that a peer.Peer has besides those of its client.
type Peer interface {
	SetClientOnly(isClientOnly bool) error
	CheckReady(ctx context.Context) error
}

// peerAPI serves the records of a network through one client.
type peerAPI struct {
	peer      Peer
	client    *pollen.Client
	networkID string
	// key signs the records of the owner "self".
	key *pollen.Key
	// watchSlots and batchSlots count the addresses of the requests in progress.
	watchSlots, batchSlots *semaphore.Weighted
	// runningWatches holds a *runningWatch for each id.
	runningWatches sync.Map
}

// PeerStatus is the body of a peer's /v1/status.
type PeerStatus struct {
	pollen.Status

	// Owner is the owner that "self" stands for.
	Owner pollen.Owner `json:"owner"`
}

// NewPeerRoutes returns the API of a peer.
func NewPeerRoutes(peer Peer, client *pollen.Client, networkID string, key *pollen.Key) []Route {
	a := &peerAPI{
		peer: peer, client: client, networkID: networkID, key: key,
		watchSlots: semaphore.NewWeighted(pollen.MaxWatches), batchSlots: semaphore.NewWeighted(maxRunningAddresses),
	}
	routes := AddMetrics(a.collectMetrics, []Route{
		newTimedRoute(http.MethodPut, "/v1/records/self/{name}", a.putOwnRecord, "wait", "expires_in", "expires_at"),
		newTimedRoute(http.MethodDelete, "/v1/records/self/{name}", a.deleteOwnRecord, "wait"),
		newTimedRoute(http.MethodPut, "/v1/revocations/self/{name}", a.revokeOwnRecord, "wait"),
		newReadRoute(http.MethodGet, "/v1/records/{owner}/{name}", a.getRecord),
		newTimedRoute(http.MethodPut, "/v1/records/{owner}/{name}", a.putSignedRecord, "wait", "if_newer", "if_expired"),
		newTimedRoute(http.MethodGet, "/v1/next-sequence/{owner}/{name}", a.getNextSequence, "expires_in", "ballot"),
		newTimedRoute(http.MethodGet, "/v1/expiry", a.getExpiry, "expires_in"),
		newTimedRoute(http.MethodPost, "/v1/blobs/self", a.postOwnBlob, "wait", "if_expired", "expires_in", "expires_at"),
		newReadRoute(http.MethodGet, "/v1/blobs/{owner}/{value_hash}", a.getBlob),
		newTimedRoute(http.MethodPut, "/v1/blobs/{owner}/{value_hash}", a.putSignedBlob, "wait", "if_expired"),
		{Method: http.MethodPost, Path: "/v1/large-values/self", Parameters: []string{"if_expired", "expires_in", "expires_at"}, Handler: a.postLargeValue},
		{Method: http.MethodGet, Path: "/v1/large-values/{owner}/{value_hash}", Handler: a.getLargeValue},
		newTimedRoute(http.MethodPut, "/v1/accounts/self", a.createAccount),
		newTimedRoute(http.MethodDelete, "/v1/accounts/self", a.deleteAccount),
		newTimedRoute(http.MethodPut, "/v1/accounts/self/devices/{device}", a.changeDevice((*pollen.Client).AddDevice)),
		newTimedRoute(http.MethodDelete, "/v1/accounts/self/devices/{device}", a.changeDevice((*pollen.Client).RevokeDevice)),
		newTimedRoute(http.MethodPut, "/v1/accounts/{account}/records/{name}", a.putOwnRecord, "expires_in", "expires_at"),
		newTimedRoute(http.MethodDelete, "/v1/accounts/{account}/records/{name}", a.deleteOwnRecord),
		newTransferRoute(http.MethodGet, "/v1/accounts/{account}/records", a.listRecords),
		newTimedRoute(http.MethodGet, "/v1/accounts/{account}", a.getAccount),
		newTransferRoute(http.MethodPut, "/v1/inboxes/self/{name}", a.createInbox),
		newTransferRoute(http.MethodDelete, "/v1/inboxes/self/{name}", a.acknowledgeEntries, "entry"),
		newTimedRoute(http.MethodPost, "/v1/inboxes/{owner}/{name}", a.appendEntry, "ticket"),
		newTransferRoute(http.MethodGet, "/v1/inboxes/{owner}/{name}", a.listEntries),
		newTransferRoute(http.MethodDelete, "/v1/inbox-overflow/self/{name}", a.discardOverflow),
		newTimedRoute(http.MethodGet, "/v1/inbox-tickets/self/{name}", a.issueTicket, "label"),
		{Method: http.MethodGet, Path: "/v1/inbox-events/{owner}/{name}", Parameters: []string{"partial"}, Handler: a.watchInbox},
		a.newBatchRoute(),
		{Method: http.MethodGet, Path: "/v1/watch", Parameters: []string{"address", "partial", "id"}, Handler: a.watchRecords},
		{Method: http.MethodPost, Path: "/v1/watch", Parameters: []string{"partial", "id"}, Handler: a.watchRecords},
		newTimedRoute(http.MethodPost, "/v1/watch/{id}", a.changeWatch),
		{Method: http.MethodGet, Path: "/v1/status", Handler: a.getStatus},
		{Method: http.MethodPost, Path: "/v1/settings", Parameters: []string{"role", "upload_limit"}, Handler: a.changeSettings},
		{Method: http.MethodGet, Path: "/v1/openapi.json", Handler: getOpenAPIDocument},
		NewHealthRoute("live", a.checkLiveness),
		NewHealthRoute("ready", a.checkReadiness),
	})
	for index, route := range routes {
		routes[index].Handler = func(w http.ResponseWriter, r *http.Request) error {
			if err := a.checkIdentity(r); err != nil {
				return err
			}
			return route.Handler(w, r)
		}
	}
	return routes
}

// newTimedRoute returns a route with the default timeout.
func newTimedRoute(method, path string, handler Handler, parameters ...string) Route {
	return Route{Method: method, Path: path, Handler: handler, Parameters: parameters, DefaultTimeout: defaultTimeout}
}

// newTransferRoute leaves the default timeout to the client, which counts it from the latest progress.
func newTransferRoute(method, path string, handler Handler, parameters ...string) Route {
	return Route{Method: method, Path: path, Handler: handler, Parameters: parameters}
}

// checkIdentity refuses a client that expects another network or owner, as after a restart on a new data directory.
func (a *peerAPI) checkIdentity(r *http.Request) error {
	for _, field := range []struct{ header, actual string }{
		{"Pollen-Network", a.networkID}, {"Pollen-Owner", a.key.Owner().String()},
	} {
		if expected := r.Header.Get(field.header); expected != "" && !strings.EqualFold(expected, field.actual) {
			return newBadRequest("%s is %.80q, but the peer has %s: connect again", field.header, expected, field.actual)
		}
	}
	return nil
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
	return a.peer.CheckReady(ctx)
}
