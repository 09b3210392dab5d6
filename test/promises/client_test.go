//go:build unix

package promises

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

type response struct {
	status int
	header http.Header
	body   []byte
}

func (p *process) sendRequest(ctx context.Context, method, path string, body []byte) (response, error) {
	request, err := http.NewRequestWithContext(ctx, method, p.APIURL+path, bytes.NewReader(body))
	if err != nil {
		return response{}, err
	}
	request.Header.Set("Authorization", "Bearer "+p.APIToken)
	// On a reused connection, net/http would repeat a get after a restart of the daemon.
	request.Close = true
	received, err := http.DefaultClient.Do(request)
	if err != nil {
		return response{}, err
	}
	defer received.Body.Close()
	content, err := io.ReadAll(received.Body)
	return response{received.StatusCode, received.Header, content}, err
}

var outcomesByStatus = map[int]outcome{
	http.StatusOK: outcomeOK, http.StatusGone: outcomeOK, http.StatusNotFound: outcomeNotFound,
	http.StatusServiceUnavailable: outcomeUnavailable, http.StatusConflict: outcomeSuperseded, http.StatusBadRequest: outcomeInvalid,
}

// callAPI performs o through the daemon p. A write that has a sequence number is signed here, and
// any other by the daemon.
func (n *network) callAPI(p *process, o *operation, timeout time.Duration) {
	method, owner, body := http.MethodGet, n.formatOwner(), []byte(nil)
	switch {
	case o.IsWrite && o.Version.Sequence != 0:
		method = http.MethodPut
		body, _ = json.Marshal(n.signRecord(o)) // It holds only strings and bytes.
	case o.IsWrite && o.IsTombstone:
		method, owner = http.MethodDelete, "self"
	case o.IsWrite:
		method, owner, body = http.MethodPut, "self", []byte(o.Value)
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout+healTimeout)
	defer cancel()
	restartCount := p.restartCount.Load()
	received, err := p.sendRequest(ctx, method, fmt.Sprintf("/v1/records/%s/%s?timeout=%s", owner, o.Name, timeout), body)
	if restartCount == p.restartCount.Load() {
		o.Client = fmt.Sprintf("%s#%d", filepath.Base(p.DataDirectory), restartCount)
	}
	switch result, isDocumented := outcomesByStatus[received.status]; {
	case ctx.Err() != nil:
		o.Outcome, o.Detail = outcomeUnexpected, "no response long after the timeout"
	case err != nil:
		o.Outcome, o.Detail = outcomeAborted, err.Error()
	case !isDocumented:
		o.Outcome, o.Detail = outcomeUnexpected, string(received.body)
	case result != outcomeOK:
		o.Outcome, o.Detail = result, string(received.body)
	default:
		o.Outcome = outcomeOK
		readRecordResponse(o, received)
	}
}

// readRecordResponse copies the record of a successful response to o. A malformed header gives a
// version that fails the check of P3.
func readRecordResponse(o *operation, received response) {
	o.Version.Sequence, _ = strconv.ParseUint(received.header.Get("Pollen-Sequence"), 10, 64)
	o.Version.Hash = strings.Trim(received.header.Get("ETag"), `"`)
	if o.IsWrite {
		return
	}
	if o.IsTombstone = received.status == http.StatusGone; !o.IsTombstone {
		o.Value = string(received.body)
	}
}

// commandResult is the output of pollen with --json. A write prints Sequence, and a get Record.
type commandResult struct {
	Hash, Outcome string
	Sequence      uint64
	Record        struct {
		Sequence uint64 `json:"sequence,string"`
		Value    []byte
	}
}

// callCommand performs o in a new pollen process.
func (n *network) callCommand(o *operation, timeout time.Duration) {
	const exitNotFound, exitUnavailable = 3, 4
	verb, target := "get", n.formatOwner()+"/"+o.Name
	switch {
	case o.IsWrite && o.IsTombstone:
		verb, target = "delete", o.Name
	case o.IsWrite:
		verb, target = "put", o.Name
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout+healTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, n.pollenPath, verb, "--network", n.filePath, "--json", "--timeout", timeout.String(), target)
	var errorOutput strings.Builder
	command.Stdin, command.Stderr = strings.NewReader(o.Value), &errorOutput
	output, _ := command.Output() // The exit code is -1 if the process did not run or was killed.
	var result commandResult
	parseErr := json.Unmarshal(output, &result)
	switch exitCode := command.ProcessState.ExitCode(); {
	case exitCode == exitUnavailable:
		o.Outcome, o.Detail = outcomeUnavailable, errorOutput.String()
	case parseErr == nil && exitCode == 0 && o.IsWrite:
		o.Outcome, o.Version = outcomeOK, version{result.Sequence, result.Hash}
	case parseErr == nil && (exitCode == 0 || exitCode == exitNotFound && result.Outcome == "deleted"):
		o.Outcome, o.Version = outcomeOK, version{result.Record.Sequence, result.Hash}
		o.Value, o.IsTombstone = string(result.Record.Value), exitCode != 0
	case exitCode == exitNotFound && !o.IsWrite:
		o.Outcome = outcomeNotFound
	default:
		o.Outcome, o.Detail = outcomeUnexpected, fmt.Sprintf("exit code %d: %s%s", exitCode, output, &errorOutput)
	}
}
