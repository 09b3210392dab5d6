package supervisor

import (
	"cmp"
	"context"
	"embed"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"pollen.example/pollen/internal/control/coordinator"
	"pollen.example/pollen/internal/host/httpapi"
)

//go:embed page/index.html page/status.js page/status.css
var pageFiles embed.FS

func (s *Supervisor) buildRoutes() []httpapi.Route {
	return httpapi.AddMetrics(s.collectMetrics, []httpapi.Route{
		newPageRoute("/", "index.html", "text/html"),
		newPageRoute("/status.js", "status.js", "text/javascript"),
		newPageRoute("/status.css", "status.css", "text/css"),
		{Method: http.MethodGet, Path: "/v1/status", Handler: s.getStatus},
		{Method: http.MethodPost, Path: "/v1/ranges/{prefix}/recover", Parameters: []string{"promises"}, Handler: s.postRecovery},
		httpapi.NewHealthRoute("live", s.checkLiveness),
		httpapi.NewHealthRoute("ready", s.checkReadiness),
	})
}

// newPageRoute serves a file of the status page. It needs no token, because the page holds no
// data: its script reads the token from the URL fragment.
func newPageRoute(path, fileName, contentType string) httpapi.Route {
	return httpapi.Route{Method: http.MethodGet, Path: path, IsPublic: true, Handler: func(w http.ResponseWriter, _ *http.Request) error {
		content, err := pageFiles.ReadFile("page/" + fileName)
		if err != nil {
			return err
		}
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		return httpapi.WriteBody(w, contentType+"; charset=utf-8", content)
	}}
}

func (s *Supervisor) getStatus(w http.ResponseWriter, _ *http.Request) error {
	status, err := s.Status()
	if err != nil {
		return err
	}
	return httpapi.WriteJSON(w, status)
}

func (s *Supervisor) postRecovery(w http.ResponseWriter, r *http.Request) error {
	text := cmp.Or(r.URL.Query().Get("promises"), "0")
	promiseCount, err := strconv.Atoi(text)
	if err != nil {
		return httpapi.NewProblem(http.StatusBadRequest, "invalid_request", "promises is %q, expected an integer", text)
	}
	configuration, err := s.RecoverRangeFrom(r.Context(), r.PathValue("prefix"), promiseCount)
	switch {
	case err == nil:
		return httpapi.WriteJSON(w, configuration)
	case errors.Is(err, ErrUnknownRange):
		return httpapi.NewProblem(http.StatusNotFound, "unknown_range", "%v", err)
	case errors.Is(err, ErrPromiseCount):
		return httpapi.NewProblem(http.StatusBadRequest, "invalid_request", "%v", err)
	default:
		return httpapi.NewProblem(http.StatusConflict, "refused", "%v", err)
	}
}

func (s *Supervisor) checkLiveness(context.Context) error {
	status, err := s.Status()
	if err == nil && status.StorageError != "" {
		return errors.New("storage: " + status.StorageError)
	}
	return err
}

func (s *Supervisor) checkReadiness(context.Context) error {
	status, err := s.Status()
	if err == nil && (status.State != coordinator.StateRunning || len(status.Gaps) > 0) {
		return fmt.Errorf("state is %s, with %d gaps in the ring", status.State, len(status.Gaps))
	}
	return err
}
