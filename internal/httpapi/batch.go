package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"

	"pollen.example/pollen"
)

const (
	// maxBatchSize limits the addresses of one lookup request.
	maxBatchSize     = 1000
	maxBatchBodySize = 2 << 20
	// maxRunningAddresses limits the memory of all lookup requests, whose results wait for their clients.
	maxRunningAddresses = 16 * maxBatchSize
	// watchSlotTimeout gives the server time to notice the end of a stream that a new watch replaces.
	watchSlotTimeout = 3 * time.Second
	// keepAliveInterval separates the comments that reveal a dead event stream.
	keepAliveInterval = 15 * time.Second
)

// parseAddresses returns up to limit addresses in the query of a GET, or else in the JSON body.
func (a *peerAPI) parseAddresses(r *http.Request, limit int) ([]pollen.Address, error) {
	var request struct {
		Addresses []string `json:"addresses"`
	}
	if r.Method != http.MethodPost {
		request.Addresses = r.URL.Query()["address"]
	} else if err := ReadJSON(r, maxBatchBodySize, &request); err != nil {
		return nil, err
	}
	if count := len(request.Addresses); count == 0 || count > limit {
		return nil, newBadRequest("the request has %d addresses, expected 1 to %d", count, limit)
	}
	addresses := make([]pollen.Address, len(request.Addresses))
	for index, text := range request.Addresses {
		var err error
		if addresses[index], err = a.parseAddress(text); err != nil {
			return nil, fmt.Errorf("addresses[%d]: %w", index, err)
		}
	}
	return addresses, nil
}

// newBatchRoute has no default timeout, because that of GetBatch counts from the latest answer.
func (a *peerAPI) newBatchRoute() Route {
	route := newReadRoute(http.MethodPost, "/v1/lookup", a.lookUpBatch)
	route.DefaultTimeout = 0
	return route
}

func (a *peerAPI) lookUpBatch(w http.ResponseWriter, r *http.Request) error {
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

func (a *peerAPI) watchRecords(w http.ResponseWriter, r *http.Request) error {
	addresses, err := a.parseAddresses(r, maxRunningAddresses)
	if err != nil {
		return err
	}
	return serveWatch(a, w, r, len(addresses), func() (<-chan pollen.Result, error) { return a.client.Watch(r.Context(), addresses...) })
}

// serveWatch answers with the events of the watch that start begins, which counts as addressCount addresses.
func serveWatch[T any](a *peerAPI, w http.ResponseWriter, r *http.Request, addressCount int, start func() (<-chan T, error)) error {
	acquireContext, cancel := context.WithTimeout(r.Context(), watchSlotTimeout)
	defer cancel()
	partial, err := parseChoice(r, "partial", "false", "true")
	if err != nil {
		return err
	}
	slotCount := int64(min(addressCount, pollen.MaxWatches))
	isAcquired := acquireSlots(acquireContext, w, a.watchSlots, slotCount) == nil
	if isAcquired {
		defer a.watchSlots.Release(slotCount)
	}
	if partial == "false" && (!isAcquired || addressCount > pollen.MaxWatches) {
		return NewProblem(http.StatusTooManyRequests, "quota", "open watches would exceed the limit of %d addresses", pollen.MaxWatches)
	}
	results, err := start()
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "text/event-stream")
	if r.Method != http.MethodHead {
		streamResults(w, results)
	}
	return nil
}

// streamResults writes server-sent events until results is closed or the client has gone.
func streamResults[T any](w http.ResponseWriter, results <-chan T) {
	controller := http.NewResponseController(w)
	err := controller.SetReadDeadline(time.Time{})
	keepAlive := time.NewTicker(keepAliveInterval)
	defer keepAlive.Stop()
	for err == nil && controller.Flush() == nil {
		select {
		case result, isOpen := <-results:
			if !isOpen {
				return
			}
			var data []byte
			if data, err = json.Marshal(result); err == nil {
				_, err = fmt.Fprintf(w, "data: %s\n\n", data)
			}
		case <-keepAlive.C:
			_, err = fmt.Fprint(w, ": keep-alive\n\n")
		}
	}
}
