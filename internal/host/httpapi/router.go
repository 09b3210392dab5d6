package httpapi

import (
	"context"
	"crypto/subtle"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// evictionTimeout is the time in which a blocked write must end once another request lacks capacity. Otherwise a client may
	// read as slowly as it likes: its kernel shows progress only in steps of about 64 kB, so a steady one looks stalled.
	evictionTimeout = 2 * time.Second
	// sendBufferSize limits the kernel's buffer of a connection, and one write. A blocked write continues only when
	// much of that buffer is free, so a large one would hide the progress of a slow client.
	sendBufferSize = 16 << 10
)

// Handler answers a request, or returns an error before it has written anything.
type Handler func(w http.ResponseWriter, r *http.Request) error

// Route is one operation of an API.
type Route struct {
	Method string
	// Path may contain {parameter} segments. A parameter in last position takes the rest of the
	// path verbatim: unlike http.ServeMux, the router does not rewrite "//" or "..".
	Path    string
	Handler Handler
	// Parameters names the query parameters that Handler reads, besides timeout.
	Parameters []string
	// DefaultTimeout, unless it is zero, applies without that parameter.
	DefaultTimeout time.Duration
	// IsPublic waives the token, for static files that reveal nothing.
	IsPublic bool
}

// router checks access and passes each request to the first route that matches.
type router struct {
	routes []Route
	token  string
	// writers are those of the requests in progress, with the latest deadline that acquireSlots has set.
	writers map[timeoutWriter]time.Time
	mutex   sync.Mutex
}

// timeoutWriter starts each write and each flush of a response without a deadline, so that the deadline of an eviction
// ends only one that is already blocked.
type timeoutWriter struct {
	http.ResponseWriter
	router *router
}

func (w timeoutWriter) Write(data []byte) (writtenSize int, err error) {
	for part := range slices.Chunk(data, sendBufferSize) {
		w.setDeadline(time.Time{})
		size, err := w.ResponseWriter.Write(part)
		writtenSize += size
		if err != nil {
			return writtenSize, err
		}
	}
	return writtenSize, nil
}

// FlushError serves http.ResponseController.
func (w timeoutWriter) FlushError() error {
	w.setDeadline(time.Time{})
	return http.NewResponseController(w.ResponseWriter).Flush()
}

func (w timeoutWriter) setDeadline(deadline time.Time) {
	_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(deadline) // The next write fails too.
}

// acquireSlots takes count of slots for the response w. If they are missing, it first disconnects the clients that do not read.
func acquireSlots(ctx context.Context, w http.ResponseWriter, slots *semaphore.Weighted, count int64) error {
	if slots.TryAcquire(count) {
		return nil
	}
	if own, isRouted := w.(timeoutWriter); isRouted {
		own.router.mutex.Lock()
		for other, deadline := range own.router.writers {
			if time.Now().After(deadline) {
				own.router.writers[other] = time.Now().Add(evictionTimeout)
				other.setDeadline(own.router.writers[other])
			}
		}
		own.router.mutex.Unlock()
	}
	return slots.Acquire(ctx, count)
}

func (rt *router) addWriter(w timeoutWriter) {
	rt.mutex.Lock()
	defer rt.mutex.Unlock()
	if rt.writers == nil {
		rt.writers = map[timeoutWriter]time.Time{}
	}
	rt.writers[w] = time.Time{}
}

// removeWriter also clears the deadline of w, because the server writes the end of the response later.
func (rt *router) removeWriter(w timeoutWriter) {
	rt.mutex.Lock()
	defer rt.mutex.Unlock()
	delete(rt.writers, w)
	w.setDeadline(time.Time{})
}

// Unwrap serves http.ResponseController.
func (w timeoutWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (rt *router) ServeHTTP(response http.ResponseWriter, r *http.Request) {
	w := timeoutWriter{response, rt}
	rt.addWriter(w)
	defer rt.removeWriter(w)
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	if err := rt.dispatch(w, r); err != nil {
		writeProblem(w, err)
	}
}

func (rt *router) dispatch(w http.ResponseWriter, r *http.Request) error {
	if err := checkOrigin(r); err != nil {
		return err
	}
	addProof(w, r, rt.token)
	route, allowedMethods := rt.findRoute(r)
	isAuthorized := rt.isAuthorized(r)
	if connection, isTracked := r.Context().Value(connectionKey{}).(*trackedConnection); isTracked && isAuthorized {
		connection.release()
	}
	switch {
	case (route == nil || !route.IsPublic) && !isAuthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
		return NewProblem(http.StatusUnauthorized, "unauthorized", `send "Authorization: Bearer TOKEN" with the token from the file %s in the data directory`, TokenFileName)
	case route == nil && len(allowedMethods) > 0:
		w.Header().Set("Allow", strings.Join(allowedMethods, ", "))
		return NewProblem(http.StatusMethodNotAllowed, "method_not_allowed", "method is %s, expected one of %v", r.Method, allowedMethods)
	case route == nil:
		return NewProblem(http.StatusNotFound, "unknown_path", "no operation has the path %.200q", r.URL.Path)
	case route.IsPublic:
		return route.Handler(w, r)
	}
	if err := checkQuery(r.URL.RawQuery, route.Parameters); err != nil {
		return err
	}
	timeout, err := parseTimeout(r, route.DefaultTimeout)
	if err != nil {
		return err
	}
	if timeout == 0 {
		return route.Handler(w, r)
	}
	ctx, cancel := context.WithTimeout(r.Context(), timeout)
	defer cancel()
	return route.Handler(w, r.WithContext(ctx))
}

// findRoute returns the route of r, or else the methods that its path allows.
func (rt *router) findRoute(r *http.Request) (found *Route, allowedMethods []string) {
	for index, route := range rt.routes {
		if !matchPath(route.Path, r) {
			continue
		}
		if route.Method == r.Method || route.Method == http.MethodGet && r.Method == http.MethodHead {
			return &rt.routes[index], nil
		}
		allowedMethods = append(allowedMethods, route.Method)
	}
	return nil, allowedMethods
}

// matchPath reports whether the path of r matches pattern, and sets its path values.
func matchPath(pattern string, r *http.Request) bool {
	expected := strings.Split(pattern, "/")
	actual := strings.SplitN(r.URL.Path, "/", len(expected))
	if len(actual) != len(expected) {
		return false
	}
	for index, segment := range expected {
		if strings.HasPrefix(segment, "{") {
			r.SetPathValue(strings.Trim(segment, "{}"), actual[index])
		} else if segment != actual[index] {
			return false
		}
	}
	return true
}

func (rt *router) isAuthorized(r *http.Request) bool {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	return strings.EqualFold(scheme, "Bearer") && subtle.ConstantTimeCompare([]byte(strings.TrimSpace(token)), []byte(rt.token)) == 1
}

// checkOrigin refuses web pages, even with the token: DNS rebinding shows in Host, and a
// cross-origin request in Origin.
func checkOrigin(r *http.Request) error {
	if !isLoopbackHost(r.Host) {
		return NewProblem(http.StatusForbidden, "forbidden", "Host is %.100q, expected localhost or a loopback address", r.Host)
	}
	if origin := r.Header.Get("Origin"); origin != "" {
		return NewProblem(http.StatusForbidden, "forbidden", "Origin is %.100q, but web pages may not use this API", origin)
	}
	return nil
}

// isLoopbackHost reports whether hostPort, whose port is optional, names the local machine.
func isLoopbackHost(hostPort string) bool {
	host := (&url.URL{Host: hostPort}).Hostname()
	address, _ := netip.ParseAddr(host)
	return address.IsLoopback() || strings.EqualFold(host, "localhost")
}
