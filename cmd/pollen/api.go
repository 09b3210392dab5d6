package main

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"pollen.example/pollen/internal/host/httpapi"
)

// findEndpoint returns the API of the daemon of role. It reads the network file only to locate
// the default data directory.
func (f directoryFlags) findEndpoint(role string) (httpapi.Endpoint, error) {
	directory := f.DataDir
	if directory == "" {
		var err error
		_, directory, err = f.locate(role)
		if err != nil {
			return httpapi.Endpoint{}, err
		}
	}
	endpoint, err := httpapi.FindEndpoint(directory)
	if err != nil {
		return endpoint, newDaemonError(err)
	}
	return endpoint, nil
}

func newDaemonError(err error) error {
	return &commandError{fmt.Errorf("no daemon answers: %w", err), exitUnavailable, "start the daemon, or name the --data-dir of a running one"}
}

// callAPI sends a request without a body and decodes the JSON response into target.
func callAPI(ctx context.Context, endpoint httpapi.Endpoint, method, path string, target any) error {
	request, err := http.NewRequestWithContext(ctx, method, endpoint.URL+path, http.NoBody)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+endpoint.Token)
	response, err := endpoint.NewClient().Do(request)
	if err != nil {
		return newDaemonError(err)
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return json.NewDecoder(response.Body).Decode(target)
	}
	problem := new(httpapi.ProblemError)
	if json.NewDecoder(response.Body).Decode(problem) != nil {
		return newDaemonError(fmt.Errorf("%s answers %s", endpoint.URL, response.Status))
	}
	return problem
}
