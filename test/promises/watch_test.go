//go:build unix

package promises

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// watcherCount is the number of daemons through which all hot keys and the lease are watched.
const watcherCount = 3

// startWatches keeps one stream open to each watching daemon, for at most maxDuration.
func (w *workload) startWatches(maxDuration time.Duration) (stopWatches func()) {
	ctx, cancel := context.WithTimeout(context.Background(), maxDuration)
	var watchers sync.WaitGroup
	for index := range watcherCount {
		watchers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(pollInterval) {
				w.recordEvents(ctx, w.getWatcher(index))
			}
		})
	}
	return func() {
		cancel()
		watchers.Wait()
	}
}

func (w *workload) getWatcher(index int) *process { return w.peers[index*peerCount/watcherCount] }

// formatStreamPrefix returns the start of Client in the events of the current process of p.
func (p *process) formatStreamPrefix() string {
	return fmt.Sprintf("watch-%s#%d-", filepath.Base(p.DataDirectory), p.restartCount.Load())
}

// recordEvents records one stream of p until it ends.
func (w *workload) recordEvents(ctx context.Context, p *process) {
	path, start := "/v1/watch?address=self/"+leaseName+"&", w.getTime()
	for index := range hotKeyCount {
		path += fmt.Sprintf("address=self/hot-%d&", index)
	}
	received, err := p.startRequest(ctx, http.MethodGet, path, nil)
	if err != nil {
		return
	}
	defer received.Body.Close()
	client := fmt.Sprint(p.formatStreamPrefix(), start)
	for reader := bufio.NewReader(received.Body); ; {
		line, err := reader.ReadString('\n')
		if err != nil {
			return
		}
		if data, isEvent := strings.CutPrefix(line, "data: "); isEvent {
			o := parseEvent(data)
			o.Client, o.Start = client, start
			w.appendOperation(o)
		}
	}
}

func parseEvent(data string) operation {
	var result jsonResult
	err := json.Unmarshal([]byte(data), &result)
	_, name, _ := strings.Cut(result.Address, "/")
	o := operation{IsEvent: true, Name: name}
	switch {
	case err == nil && (result.Outcome == "ok" || result.Outcome == "deleted" || result.Outcome == "expired"):
		result.copyRecord(&o)
	case err == nil && result.Outcome == "not_found":
		o.Outcome = outcomeNotFound
	default:
		o.Outcome, o.Detail = outcomeUnexpected, data
	}
	return o
}

// waitUntilWatchesAreCurrent waits until each watching daemon has delivered the last saved version
// of each hot key, or a newer one.
func (w *workload) waitUntilWatchesAreCurrent() {
	w.waitUntil(func() error {
		operations, lastSaved := w.listOperations(), map[string]version{}
		for _, o := range operations {
			if o.isSaved() && strings.HasPrefix(o.Name, "hot-") && o.Version.compare(lastSaved[o.Name]) > 0 {
				lastSaved[o.Name] = o.Version
			}
		}
		for index := range watcherCount {
			prefix := w.getWatcher(index).formatStreamPrefix()
			for name, saved := range lastSaved {
				if !slices.ContainsFunc(operations, func(o operation) bool {
					return o.Name == name && strings.HasPrefix(o.Client, prefix) && o.Version.compare(saved) >= 0
				}) {
					return fmt.Errorf("no stream %s* has delivered version %v of %s", prefix, saved, name)
				}
			}
		}
		return nil
	})
}
