package httpapi

import (
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"time"
)

// maxRequestTimeout limits the timeout query parameter.
const maxRequestTimeout = 10 * time.Minute

// checkQuery refuses a query that is malformed, or has a parameter that the handler would ignore.
// Every route accepts timeout, and only address and entry may be repeated.
func checkQuery(rawQuery string, parameters []string) error {
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return newBadRequest("query %.200q is not percent-encoded: %v", rawQuery, err)
	}
	accepted := append([]string{"timeout"}, parameters...)
	for name, values := range query {
		if !slices.Contains(accepted, name) {
			return newBadRequest("query parameter is %.40q, expected one of %q", name, accepted)
		}
		if len(values) > 1 && name != "address" && name != "entry" {
			return newBadRequest("query parameter %s occurs %d times, expected once", name, len(values))
		}
	}
	return nil
}

// parseTimeout returns the query parameter timeout, or defaultTimeout if it is absent.
func parseTimeout(r *http.Request, defaultTimeout time.Duration) (time.Duration, error) {
	query := r.URL.Query()
	if !query.Has("timeout") {
		return defaultTimeout, nil
	}
	timeout, err := time.ParseDuration(query.Get("timeout"))
	if err != nil || timeout <= 0 || timeout > maxRequestTimeout {
		return 0, newBadRequest("timeout is %.40q, expected a duration such as 2s, up to %s", query.Get("timeout"), maxRequestTimeout)
	}
	return timeout, nil
}

// parseSeconds returns the query parameter name, or zero if it is absent.
func parseSeconds(r *http.Request, name string, limit int64) (int64, error) {
	query := r.URL.Query()
	if !query.Has(name) {
		return 0, nil
	}
	seconds, err := strconv.ParseInt(query.Get(name), 10, 64)
	if err != nil || seconds <= 0 || seconds > limit {
		return 0, newBadRequest("%s is %.40q, expected seconds from 1 to %d", name, query.Get(name), limit)
	}
	return seconds, nil
}

// parseChoice returns the query parameter name, or the first of choices if it is absent.
func parseChoice(r *http.Request, name string, choices ...string) (string, error) {
	query := r.URL.Query()
	if !query.Has(name) {
		return choices[0], nil
	}
	if !slices.Contains(choices, query.Get(name)) {
		return "", newBadRequest("%s is %.40q, expected one of %q", name, query.Get(name), choices)
	}
	return query.Get(name), nil
}
