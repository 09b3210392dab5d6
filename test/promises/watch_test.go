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

// watcherCount is the number of daemons through which the keys of listWatchedNames are watched.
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

func (w *workload) getWatcher(index int) *process { return w.peers[index*len(w.peers)/watcherCount] }

// formatStreamPrefix returns the start of Client in the events of the current process of p.
func (p *process) formatStreamPrefix() string {
	return fmt.Sprintf("watch-%s#%d-", filepath.Base(p.DataDirectory), p.restartCount.Load())
}

func listWatchedNames() []string {
	names := []string{leaseName, presenceName, revocablePrefix + "5", revocablePrefix + "15"}
	for index := range hotKeyCount {
		names = append(names, fmt.Sprintf("hot-%d", index))
	}
	return names
}

// recordEvents records one stream of p until it ends.
func (w *workload) recordEvents(ctx context.Context, p *process) {
	path, start := "/v1/watch?address=self/"+strings.Join(listWatchedNames(), "&address=self/"), w.getTime()
	received, err := p.startRequest(ctx, http.MethodGet, path, nil, nil)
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
			w.appendEvent(parseEvent(data), client, start)
		}
	}
}

func parseEvent(data string) operation {
	var result jsonResult
	if json.Unmarshal([]byte(data), &result) != nil {
		result = jsonResult{Detail: data}
	}
	return result.buildEvent()
}

func (r jsonResult) buildEvent() operation {
	_, name, _ := strings.Cut(r.Address, "/")
	event := operation{IsEvent: true, Name: name}
	r.copyOutcome(&event)
	return event
}

// appendEvent records an event of a stream that was requested at start. Only a recent outage excuses "unavailable".
func (w *workload) appendEvent(event operation, stream string, start time.Duration) {
	event.Client, event.Start = stream, start
	if !event.isAnswer() {
		event.Start = max(start, w.getTime()-getTimeout)
	}
	w.appendOperation(event)
}

// waitUntilWatchesAreCurrent waits until each watching daemon and library has delivered the last saved version
// of each watched key that never expires, or a newer one.
func (w *workload) waitUntilWatchesAreCurrent() {
	var prefixes []string
	for index := range watcherCount {
		prefixes = append(prefixes, w.getWatcher(index).formatStreamPrefix())
	}
	for _, l := range w.libraries {
		prefixes = append(prefixes, l.formatStreamName())
	}
	w.waitUntil(func() error {
		operations, names, lastSaved := w.listOperations(), listWatchedNames(), map[string]version{}
		for _, o := range operations {
			if o.isSaved() && o.ExpiresAt == 0 && slices.Contains(names, o.Name) && o.Version.compare(lastSaved[o.Name]) > 0 {
				lastSaved[o.Name] = o.Version
			}
		}
		for _, prefix := range prefixes {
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
