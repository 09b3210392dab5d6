package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"pollen.example/pollen"
)

const (
	// maxBatchSize limits the addresses of one lookup request.
	maxBatchSize = 1000
	// maxAddressJSONSize, in bytes, allows an address whose characters are all escaped.
	maxAddressJSONSize = 2100
	// maxRunningAddresses limits the memory of all lookup requests, whose results wait for their clients.
	maxRunningAddresses = 16 * maxBatchSize
)

// parseAddresses returns up to limit addresses in the query of a GET, or else in the JSON body. Only a watch with an id may have none.
func (a *peerAPI) parseAddresses(r *http.Request, limit int) ([]pollen.Address, error) {
	var request struct {
		Addresses []string `json:"addresses"`
	}
	if r.Method != http.MethodPost {
		request.Addresses = r.URL.Query()["address"]
	} else if err := ReadJSON(r, limit*maxAddressJSONSize, &request); err != nil {
		return nil, err
	}
	if count := len(request.Addresses); count == 0 && !r.URL.Query().Has("id") || count > limit {
		return nil, newBadRequest("the request has %d addresses, expected 1 to %d", count, limit)
	}
	return a.parseAddressList("addresses", request.Addresses)
}

func (a *peerAPI) parseAddressList(field string, texts []string) ([]pollen.Address, error) {
	addresses := make([]pollen.Address, len(texts))
	for index, text := range texts {
		var err error
		addresses[index], err = a.parseAddress(text)
		if err != nil {
			return nil, fmt.Errorf("%s[%d]: %w", field, index, err)
		}
	}
	return addresses, nil
}

// newBatchRoute has no default timeout, because that of GetBatch counts from the latest answer.
func (a *peerAPI) newBatchRoute() Route {
	route := newReadRoute(http.MethodPost, "/v1/lookup", a.getRecords)
	route.DefaultTimeout = 0
	return route
}

func (a *peerAPI) getRecords(w http.ResponseWriter, r *http.Request) error {
	addresses, err := a.parseAddresses(r, maxBatchSize)
	if err != nil {
		return err
	}
	acquireContext := r.Context()
	if _, hasDeadline := acquireContext.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		acquireContext, cancel = context.WithTimeout(acquireContext, defaultTimeout)
		defer cancel()
	}
	if err := acquireSlots(acquireContext, w, a.batchSlots, int64(len(addresses))); err != nil {
		return fmt.Errorf("wait for other batches, of %d addresses at most: %w", maxRunningAddresses, err)
	}
	defer a.batchSlots.Release(int64(len(addresses)))
	results := a.client.GetBatch(r.Context(), addresses)
	w.Header().Set("Content-Type", "application/json")
	_ = writeResults(w, results) // An error means that the client has gone.
	return nil
}

// writeResults encodes one result at a time, so that a slow client holds no second copy of them.
func writeResults(w io.Writer, results []pollen.Result) error {
	separator := `{"results":[`
	for _, result := range results {
		data, err := json.Marshal(result)
		if err != nil {
			return err
		}
		if _, err := fmt.Fprintf(w, "%s%s", separator, data); err != nil {
			return err
		}
		separator = ","
	}
	_, err := io.WriteString(w, "]}\n")
	return err
}
