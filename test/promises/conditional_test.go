//go:build unix

package promises

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"
)

const (
	// In each updateInterval, a random client writes one of sharedKeyCount keys, mostly with a condition.
	sharedKeyCount, updateInterval = 3, 90 * time.Millisecond
	// maxUpdatesInFlight keeps the commands among them from piling up in an outage.
	maxUpdatesInFlight = 32
)

// chooseUpdate returns a get, and a write that replaces exactly its result. Some writes have no condition instead.
func (w *workload) chooseUpdate(random *rand.Rand) func() {
	write := operation{Name: fmt.Sprint("shared-", random.IntN(sharedKeyCount)), IsWrite: true}
	write.Value, write.IsConditional = fmt.Sprintf("%x", random.Uint64()), random.IntN(4) != 0
	reader, call := w.peers[random.IntN(len(w.peers))], w.chooseWriter(random)
	return func() {
		get := w.recordOperation(operation{Name: write.Name}, func(o *operation) { w.callAPI(reader, o, getTimeout) })
		write.Base = get.Version
		if get.isAnswer() {
			w.recordOperation(write, call)
		}
	}
}

// chooseWriter returns a call through a random interface.
func (w *workload) chooseWriter(random *rand.Rand) func(*operation) {
	peer, timeout := w.peers[random.IntN(len(w.peers))], w.chooseWriteTimeout(random)
	switch percentile := random.IntN(100); {
	case percentile < 10:
		return func(o *operation) { w.callCommand(o, timeout) }
	case percentile < 35:
		return func(o *operation) { w.callAsSigner(peer, o, timeout) }
	case percentile < 70 && len(w.libraries) > 0:
		l := w.libraries[random.IntN(len(w.libraries))]
		return func(o *operation) { l.callLibrary(o, timeout) }
	default:
		return func(o *operation) { w.callAPI(peer, o, timeout) }
	}
}

// callAsSigner asks the daemon p for a sequence, and has it publish the record that the test signs with it.
func (n *network) callAsSigner(p *process, o *operation, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), healTimeout)
	defer cancel()
	var next struct {
		Sequence uint64 `json:"sequence,string"`
	}
	received, err := p.sendRequest(ctx, http.MethodGet, "/v1/next-sequence/"+n.formatOwner()+"/"+o.Name, nil)
	switch {
	case err != nil || received.status == http.StatusServiceUnavailable:
		o.Outcome, o.HasNoEffect = outcomeAborted, true
	case json.Unmarshal(received.body, &next) != nil || next.Sequence == 0:
		o.Outcome, o.Detail = outcomeUnexpected, string(received.body)
	default:
		o.Version.Sequence, o.HasNextSequence = next.Sequence, true
		n.callAPI(p, o, timeout)
	}
}

func (o *operation) buildPreconditionHeader() http.Header {
	switch {
	case !o.IsConditional:
		return nil
	case o.Base == version{}:
		return http.Header{"If-None-Match": {"*"}}
	default:
		return http.Header{"If-Match": {`"` + o.Base.Hash + `"`}}
	}
}

func (o *operation) listPreconditionFlags() []string {
	switch {
	case !o.IsConditional:
		return nil
	case o.Base == version{}:
		return []string{"--if-absent"}
	default:
		return []string{"--if-version", o.Base.Hash}
	}
}
