package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"time"
)

// Anyone who reaches the monitoring port may use it, so its costs are bounded.
const (
	// maxMonitoringConnections is the number of requests for one path that can be answered within the write timeout.
	maxMonitoringConnections = int(2 * monitoringTimeout / minMonitoringInterval)
	maxMonitoringHeaderSize  = 8 << 10
	// monitoringTimeout closes a connection that sends no request, and ends a slow response.
	monitoringTimeout = 10 * time.Second
	// minMonitoringInterval separates two runs of the handler of one path.
	minMonitoringInterval = 100 * time.Millisecond
)

// StartMonitoring serves GET /metrics and GET /health/ of routes on any address, without a token, and nothing else. logger may be
// nil.
func StartMonitoring(address string, routes []Route, logger *slog.Logger) (*Server, error) {
	mux := http.NewServeMux()
	for _, route := range routes {
		if route.Method == http.MethodGet && (route.Path == "/metrics" || strings.HasPrefix(route.Path, "/health/")) {
			mux.Handle("GET "+route.Path, limitRate(route.Handler))
		}
	}
	listener, _, err := listenTCP(address)
	if err != nil {
		return nil, fmt.Errorf("serve metrics: %w", err)
	}
	logger = cmp.Or(logger, slog.New(slog.DiscardHandler))
	server := &http.Server{
		Handler: mux, ReadTimeout: monitoringTimeout, WriteTimeout: 2 * monitoringTimeout, MaxHeaderBytes: maxMonitoringHeaderSize,
		ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	// An idle connection would hold one of the few that are allowed.
	server.SetKeepAlivesEnabled(false)
	limited := limitAnonymousConnections(listener, maxMonitoringConnections, maxMonitoringConnections*maxMonitoringHeaderSize, 0)
	go func() {
		if err := server.Serve(limited); !errors.Is(err, http.ErrServerClosed) {
			logger.Error("metrics are no longer served", "error", err)
		}
	}()
	return &Server{Endpoint{URL: "http://" + listener.Addr().String()}, server}, nil
}

// limitRate runs handler for one request at a time, because a scrape takes the event loop and a readiness check makes a lookup.
func limitRate(handler Handler) http.HandlerFunc {
	running := make(chan struct{}, 1)
	return func(w http.ResponseWriter, r *http.Request) {
		select {
		case running <- struct{}{}:
		case <-r.Context().Done():
			return
		}
		defer time.AfterFunc(minMonitoringInterval, func() { <-running })
		w.Header().Set("Cache-Control", "no-store")
		if err := handler(w, r); err != nil {
			writeProblem(w, err)
		}
	}
}
