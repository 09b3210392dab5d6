package httpapi

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"pollen.example/pollen"
)

const (
	// watchSlotTimeout gives the server time to notice the end of a stream that a new watch replaces.
	watchSlotTimeout = 3 * time.Second
	// keepAliveInterval separates the comments that reveal a dead event stream.
	keepAliveInterval = 15 * time.Second
)

var watchIDPattern = regexp.MustCompile(`^[\w-]{1,64}$`)

// watchQuota is the share of one stream in peerAPI.watchSlots.
type watchQuota struct {
	slots     *semaphore.Weighted
	slotCount int64
	// isPartial lets the stream run beyond the quota, where addresses get the outcome "quota".
	isPartial bool
}

// openQuota returns the quota of the stream r with addressCount addresses, which the caller releases.
func (a *peerAPI) openQuota(w http.ResponseWriter, r *http.Request, addressCount int) (*watchQuota, error) {
	partial, err := parseChoice(r, "partial", "false", "true")
	if err != nil {
		return nil, err
	}
	quota := &watchQuota{slots: a.watchSlots, isPartial: partial == "true"}
	return quota, quota.resize(w, r, addressCount)
}

// resize changes nothing if it fails.
func (q *watchQuota) resize(w http.ResponseWriter, r *http.Request, addressCount int) error {
	ctx, cancel := context.WithTimeout(r.Context(), watchSlotTimeout)
	defer cancel()
	quotaErr := NewProblem(http.StatusTooManyRequests, "quota", "open watches would exceed the limit of %d addresses", pollen.MaxWatches)
	slotCount := int64(min(addressCount, pollen.MaxWatches))
	switch {
	case addressCount > maxRunningAddresses || addressCount > pollen.MaxWatches && !q.isPartial:
		return quotaErr
	case slotCount <= q.slotCount:
		q.slots.Release(q.slotCount - slotCount)
		q.slotCount = slotCount
	case acquireSlots(ctx, w, q.slots, slotCount-q.slotCount) == nil:
		q.slotCount = slotCount
	case !q.isPartial:
		return quotaErr
	}
	return nil
}

func (q *watchQuota) release() { q.slots.Release(q.slotCount) }

// runningWatch is a stream of records, which changeWatch finds by its id.
type runningWatch struct {
	watcher *pollen.Watcher

	mutex sync.Mutex
	// quota is nil once the stream has ended.
	quota *watchQuota
	// counts holds how often the stream watches each address.
	counts map[pollen.Address]int
}

// countAddresses replaces the counts of added, as Watcher.Add replaces their watches, and returns the new sum of all.
func countAddresses(counts map[pollen.Address]int, added []pollen.Address) (total int) {
	for _, address := range added {
		delete(counts, address)
	}
	for _, address := range added {
		counts[address]++
	}
	for _, count := range counts {
		total += count
	}
	return total
}

func (a *peerAPI) watchRecords(w http.ResponseWriter, r *http.Request) error {
	id, hasID := r.URL.Query().Get("id"), r.URL.Query().Has("id")
	if hasID && !watchIDPattern.MatchString(id) {
		return newBadRequest("id is %q, expected 1 to 64 letters, digits, hyphens and underscores", id)
	}
	addresses, err := a.parseAddresses(r, maxRunningAddresses)
	if err != nil {
		return err
	}
	quota, err := a.openQuota(w, r, len(addresses))
	if err != nil {
		return err
	}
	watch := &runningWatch{watcher: a.client.NewWatcher(r.Context()), quota: quota, counts: map[pollen.Address]int{}}
	defer watch.releaseQuota()
	countAddresses(watch.counts, addresses)
	err = watch.watcher.Add(addresses...)
	if err != nil {
		return err
	}
	if hasID {
		_, isTaken := a.runningWatches.LoadOrStore(id, watch)
		if isTaken {
			return newBadRequest("id %q belongs to a running watch", id)
		}
		defer a.runningWatches.Delete(id)
	}
	streamResults(w, r, watch.watcher.Results())
	return nil
}

func (w *runningWatch) releaseQuota() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.quota.release()
	w.quota = nil
}

// changeWatch removes addresses from a running watch, and then adds others. It changes nothing if it fails.
func (a *peerAPI) changeWatch(w http.ResponseWriter, r *http.Request) error {
	var request struct {
		Add    []string `json:"add"`
		Remove []string `json:"remove"`
	}
	err := ReadJSON(r, maxRunningAddresses*maxAddressJSONSize, &request)
	if err != nil {
		return err
	}
	added, err := a.parseAddressList("add", request.Add)
	if err != nil {
		return err
	}
	removed, err := a.parseAddressList("remove", request.Remove)
	if err != nil {
		return err
	}
	notFound := NewProblem(http.StatusNotFound, "not_found", "no running watch has the id %q", r.PathValue("id"))
	found, isRunning := a.runningWatches.Load(r.PathValue("id"))
	if !isRunning {
		return notFound
	}
	watch := found.(*runningWatch)
	watch.mutex.Lock()
	defer watch.mutex.Unlock()
	if watch.quota == nil {
		return notFound
	}
	counts := maps.Clone(watch.counts)
	for _, address := range removed {
		delete(counts, address)
	}
	addressCount := countAddresses(counts, added)
	err = watch.quota.resize(w, r, addressCount)
	if err != nil {
		return err
	}
	watch.counts = counts
	watch.watcher.Remove(removed...)
	err = watch.watcher.Add(added...)
	if err != nil {
		return notFound
	}
	return WriteJSON(w, map[string]int{"address_count": addressCount})
}

// streamResults writes server-sent events until results is closed or the client has gone.
func streamResults[T any](w http.ResponseWriter, r *http.Request, results <-chan T) {
	w.Header().Set("Content-Type", "text/event-stream")
	if r.Method == http.MethodHead {
		return
	}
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
			data, err = json.Marshal(result)
			if err == nil {
				_, err = fmt.Fprintf(w, "data: %s\n\n", data)
			}
		case <-keepAlive.C:
			_, err = fmt.Fprint(w, ": keep-alive\n\n")
		}
	}
}
