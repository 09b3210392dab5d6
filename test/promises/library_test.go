//go:build unix

package promises

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// library is a long-lived program in testdata that uses the Go or the JavaScript client. It reads one
// libraryRequest from each line, and prints one libraryReply for each call and each event of its watch.
type library struct {
	name string
	// peer is the daemon of a JavaScript client, or nil.
	peer *process

	mutex    sync.Mutex
	requests *json.Encoder
	// replies holds the channel of request ID at index ID - 1.
	replies []chan libraryReply
}

type libraryRequest struct {
	operation
	ID        int
	TimeoutMs int64
}

type libraryReply struct {
	// ID is 0 for an event.
	ID               int
	Result           jsonResult
	IsOutcomeUnknown bool
}

// buildLibraries must precede prepareNetwork, which hides the caches of go and npm.
func buildLibraries(t *testing.T) (goClientPath, packagePath string) {
	directory := t.TempDir()
	goClientPath, packagePath = filepath.Join(directory, "goclient"), filepath.Join(directory, "js")
	runProgram(t, "go", "build", "-o", goClientPath, "./testdata/goclient")
	runProgram(t, "cp", "-R", "../../clients/js", packagePath)
	runProgram(t, "npm", "--prefix", packagePath, "ci", "--prefer-offline", "--no-audit")
	runProgram(t, "npm", "--prefix", packagePath, "run", "build")
	return goClientPath, packagePath
}

// startLibraries starts two Go clients, a JavaScript client that signs, and one whose peer signs.
func (w *workload) startLibraries(goClientPath, packagePath string) {
	for index, keyPath := range []string{w.keyPath, ""} {
		peer := w.peers[len(w.peers)-1-index]
		w.startLibrary(fmt.Sprint("go-", index), nil, goClientPath, w.filePath, w.keyPath)
		w.startLibrary(fmt.Sprint("js-", index), peer, "node", "testdata/jsclient.mjs", filepath.Join(packagePath, "dist/index.js"), peer.DataDirectory, keyPath)
	}
}

func (w *workload) startLibrary(name string, peer *process, path string, arguments ...string) {
	command := exec.Command(path, append(arguments, listWatchedNames()...)...)
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	require.NoError(w.t, err)
	output, err := command.StdoutPipe()
	require.NoError(w.t, err)
	l := &library{name: name, peer: peer, requests: json.NewEncoder(input)}
	go w.readReplies(l, output, w.getTime())
	require.NoError(w.t, command.Start())
	w.libraries = append(w.libraries, l)
	w.t.Cleanup(func() {
		assert.NoError(w.t, input.Close())
		assert.NoError(w.t, command.Wait(), "client %s", name)
	})
}

func (l *library) formatStreamName() string { return "watch-" + l.name }

func (w *workload) readReplies(l *library, output io.Reader, start time.Duration) {
	for decoder := json.NewDecoder(output); ; {
		var reply libraryReply
		if decoder.Decode(&reply) != nil {
			return // callLibrary reports each missing reply.
		}
		if reply.ID != 0 {
			l.mutex.Lock()
			l.replies[reply.ID-1] <- reply
			l.mutex.Unlock()
			continue
		}
		event := reply.Result.buildEvent()
		if event.Outcome == outcomeUnavailable && l.peer != nil {
			event.Outcome = outcomeAborted // The same event reports that the client's own daemon is down.
		}
		w.appendEvent(event, l.formatStreamName(), start)
	}
}

// formatClientName includes the process of the daemon, on which a JavaScript client relies for freshness.
func (l *library) formatClientName() string {
	if l.peer == nil {
		return l.name
	}
	return fmt.Sprintf("%s#%d", l.name, l.peer.restartCount.Load())
}

// callLibrary performs o through l.
func (l *library) callLibrary(o *operation, timeout time.Duration) {
	replies, client := make(chan libraryReply, 1), l.formatClientName()
	l.mutex.Lock()
	l.replies = append(l.replies, replies)
	err := l.requests.Encode(libraryRequest{*o, len(l.replies), timeout.Milliseconds()})
	l.mutex.Unlock()
	select {
	case reply := <-replies:
		if client == l.formatClientName() {
			o.Client = client
		}
		if result := reply.Result; o.IsWrite && result.Outcome == "ok" {
			o.Outcome, o.Version = outcomeOK, version{result.Record.Sequence, result.Hash}
		} else {
			result.copyOutcome(o)
			o.HasNoEffect = o.IsWrite && !reply.IsOutcomeUnknown
		}
	case <-time.After(timeout + healTimeout):
		o.Outcome, o.Detail = outcomeUnexpected, fmt.Sprintf("no reply from %s long after the timeout; send error: %v", l.name, err)
	}
}

// chooseLibraryCall returns a call of a random library. presenceName is written so rarely that it often expires.
func (w *workload) chooseLibraryCall(random *rand.Rand) func() {
	o, timeout := w.chooseOperation(random)
	switch percentile := random.IntN(100); {
	case percentile == 0:
		o = operation{Name: presenceName, IsWrite: true, Value: presenceName, ExpiresAt: time.Now().Add(recordLifetime).Unix()}
		timeout = getTimeout
	case percentile < 10:
		o, timeout = operation{Name: presenceName}, getTimeout
	}
	l := w.libraries[random.IntN(len(w.libraries))]
	return func() { w.recordOperation(o, func(o *operation) { l.callLibrary(o, timeout) }) }
}
