package httpapi

import (
	"context"
	"crypto/subtle"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"
)

// maxRequestTimeout limits the timeout query parameter.
const maxRequestTimeout = 10 * time.Minute

// Handler answers a request, or returns an error before it has written anything.
type Handler func(w http.ResponseWriter, r *http.Request) error

// Route is one operation of an API.
type Route struct {
	Method string
	// Path may contain {parameter} segments. A parameter in last position takes the rest of the
	// path verbatim: unlike http.ServeMux, the router does not rewrite "//" or "..".
	Path    string
	Handler Handler
	// IsPublic waives the token, for static files that reveal nothing.
	IsPublic bool
}

// router checks access and passes each request to the first route that matches.
type router struct {
	routes []Route
	token  string
}

func (rt *router) ServeHTTP(w http.ResponseWriter, r *http.Request) {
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
	route, allowedMethods := rt.findRoute(r)
	switch {
	case (route == nil || !route.IsPublic) && !rt.isAuthorized(r):
		w.Header().Set("WWW-Authenticate", "Bearer")
		return NewProblem(http.StatusUnauthorized, "unauthorized", `send "Authorization: Bearer TOKEN" with the token from the file %s in the data directory`, TokenFileName)
	case route == nil && len(allowedMethods) > 0:
		w.Header().Set("Allow", strings.Join(allowedMethods, ", "))
		return NewProblem(http.StatusMethodNotAllowed, "method_not_allowed", "method is %s, expected one of %v", r.Method, allowedMethods)
	case route == nil:
		return NewProblem(http.StatusNotFound, "unknown_path", "no operation has the path %.200q", r.URL.Path)
	case !r.URL.Query().Has("timeout"):
		return route.Handler(w, r)
	}
	text := r.URL.Query().Get("timeout")
	timeout, err := time.ParseDuration(text)
	if err != nil || timeout <= 0 || timeout > maxRequestTimeout {
		return newBadRequest("timeout is %.40q, expected a duration such as 2s, up to %s", text, maxRequestTimeout)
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
