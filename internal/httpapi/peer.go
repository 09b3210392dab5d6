package httpapi

import (
	"context"
	_ "embed" // For openapi.json.
	"encoding/hex"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/daemon"
	"pollen.example/pollen/internal/group"
	"pollen.example/pollen/internal/node"
)

const (
	// defaultTimeout limits all steps of one read or write together.
	defaultTimeout = 10 * time.Second
	// readinessTimeout limits the quorum read behind /health/ready.
	readinessTimeout = 2 * time.Second
)

//go:embed openapi.json
var openAPIDocument []byte

// peerAPI serves the records of a network through one client.
type peerAPI struct {
	client *pollen.Client
	// key signs the records of the owner "self".
	key *pollen.Key
	// watchSlots and batchSlots count the addresses of the requests in progress.
	watchSlots, batchSlots *semaphore.Weighted
	writeLocks             addressLocks
}

// PeerStatus is the body of a peer's /v1/status.
type PeerStatus struct {
	pollen.Status

	// Owner is the owner that "self" stands for.
	Owner pollen.Owner `json:"owner"`
}

// NewPeerRoutes returns the API of a peer.
func NewPeerRoutes(client *pollen.Client, key *pollen.Key) []Route {
	a := &peerAPI{client: client, key: key, watchSlots: semaphore.NewWeighted(pollen.MaxWatches), batchSlots: semaphore.NewWeighted(maxRunningAddresses)}
	routes := AddMetrics(a.collectMetrics, []Route{
		newWriteRoute(http.MethodPut, "/v1/records/self/{name}", a.putOwnRecord, "wait", "expires_in", "expires_at"),
		newWriteRoute(http.MethodDelete, "/v1/records/self/{name}", a.deleteOwnRecord, "wait"),
		newWriteRoute(http.MethodPut, "/v1/revocations/self/{name}", a.revokeOwnRecord, "wait"),
		newReadRoute(http.MethodGet, "/v1/records/{owner}/{name}", a.getRecord),
		newWriteRoute(http.MethodPut, "/v1/records/{owner}/{name}", withExpiryCheck(a.putSignedRecord), "wait", "if_newer", "if_expired"),
		newWriteRoute(http.MethodGet, "/v1/next-sequence/{owner}/{name}", a.getNextSequence, "expires_in", "ballot"),
		newWriteRoute(http.MethodPost, "/v1/blobs/self", withExpiryCheck(a.postOwnBlob), "wait", "if_expired", "expires_in", "expires_at"),
		newReadRoute(http.MethodGet, "/v1/blobs/{owner}/{value_hash}", a.getBlob),
		newWriteRoute(http.MethodPut, "/v1/blobs/{owner}/{value_hash}", withExpiryCheck(a.putSignedBlob), "wait", "if_expired"),
		{Method: http.MethodPost, Path: "/v1/large-values/self", Parameters: []string{"expires_in", "expires_at"}, Handler: a.postLargeValue},
		{Method: http.MethodGet, Path: "/v1/large-values/{owner}/{value_hash}", Handler: a.getLargeValue},
		newReadRoute(http.MethodPost, "/v1/lookup", a.lookUpBatch),
		{Method: http.MethodGet, Path: "/v1/watch", Parameters: []string{"address"}, Handler: a.watchRecords},
		{Method: http.MethodPost, Path: "/v1/watch", Handler: a.watchRecords},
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

// checkIdentity refuses a client that expects another network or owner, as after a restart on a new data directory.
func (a *peerAPI) checkIdentity(r *http.Request) error {
	for _, field := range []struct{ header, actual string }{
		{"Pollen-Network", hex.EncodeToString((*daemon.Daemon)(a.client).Network().ID[:])}, {"Pollen-Owner", a.key.Owner().String()},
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

// checkMemberships fails until the peer is registered and votes in all its slots, so that the next one can be restarted.
func checkMemberships(status node.Status) error {
	if status.HasUnreplacedIdentity {
		return errors.New("the data directory is a copy, and its groups have not yet replaced the former identity")
	}
	for _, slot := range status.Memberships {
		// In a handoff, a continuing member votes in the previous configuration meanwhile, unless it has restarted since.
		isPredecessor := func(other group.Status) bool {
			return other.Ready && other.Config.Prefix.Covers(slot.Config.Prefix) && other.Config.Epoch+1 == slot.Config.Epoch
		}
		if slot.State == "catching_up" && !slices.ContainsFunc(status.Memberships, isPredecessor) {
			return errors.New("still catching up in range " + slot.Config.Prefix.String())
		}
	}
	return nil
}

func (a *peerAPI) checkReadiness(ctx context.Context) error {
	status, err := a.client.Status()
	if status.RegistrationError != "" {
		return errors.New("not registered: " + status.RegistrationError)
	}
	(*daemon.Daemon)(a.client).Do(func(n *node.Node) { err = checkMemberships(n.Status()) })
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	return a.client.Ping(ctx)
}
