//go:build unix

package promises

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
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

// startRequest returns once the headers of the response have arrived.
func (p *process) startRequest(ctx context.Context, method, path string, header http.Header, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, p.APIURL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	maps.Copy(request.Header, header)
	request.Header.Set("Authorization", "Bearer "+p.APIToken)
	// On a reused connection, net/http would repeat a get after a restart of the daemon.
	request.Close = true
	return http.DefaultClient.Do(request)
}

func (p *process) sendRequest(ctx context.Context, method, path string, body []byte) (response, error) {
	return readResponse(p.startRequest(ctx, method, path, nil, body))
}

func readResponse(received *http.Response, err error) (response, error) {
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
	http.StatusPreconditionFailed: outcomeConditionFailed,
}

// formatQuery returns the parameters of the request for o.
func formatQuery(o *operation, timeout time.Duration) string {
	query := url.Values{"timeout": {timeout.String()}}
	switch {
	case o.IsQuorumRead:
		query.Set("quorum", "true")
	case o.HasNextSequence:
		query.Set("if_newer", "succeed")
	case o.IsStaged:
		query.Set("wait", "stored")
	case o.isBlob() && o.ExpiresAt != 0:
		query.Set("expires_at", strconv.FormatInt(o.ExpiresAt, 10))
	}
	return query.Encode()
}

// buildRequest returns the request for o. A write that has a sequence number is signed here, and
// any other by the daemon.
func (n *network) buildRequest(o *operation) (method, path string, body []byte) {
	ownerPath, selfPath := "/v1/records/"+n.formatOwner()+"/"+o.Name, "/v1/records/self/"+o.Name
	switch {
	case o.isBlob() && o.IsWrite:
		o.Version.Sequence = 1
		o.Version.Hash = hashHeader(encodeHeader(n.getOwner(), *o))
		return http.MethodPost, "/v1/blobs/self", []byte(o.Value)
	case o.isBlob():
		path = fmt.Sprintf("/v1/blobs/%s/%x", n.formatOwner(), sha256.Sum256([]byte(o.Name)))
		if _, expiresAt, hasExpiry := strings.Cut(o.Name, "@"); hasExpiry {
			path += "@" + expiresAt
		}
		return http.MethodGet, path, nil
	case !o.IsWrite:
		return http.MethodGet, ownerPath, nil
	case o.Version.Sequence != 0:
		o.IsPresigned = true
		body, _ = json.Marshal(n.signRecord(o)) // It holds only strings, numbers and bytes.
		return http.MethodPut, ownerPath, body
	case o.IsRevocation:
		return http.MethodPut, "/v1/revocations/self/" + o.Name, nil
	case o.IsTombstone:
		return http.MethodDelete, selfPath, nil
	default:
		return http.MethodPut, selfPath, []byte(o.Value)
	}
}

// callAPI performs o through the daemon p.
func (n *network) callAPI(p *process, o *operation, timeout time.Duration) {
	method, path, body := n.buildRequest(o)
	ctx, cancel := context.WithTimeout(context.Background(), timeout+healTimeout)
	defer cancel()
	restartCount := p.restartCount.Load()
	received, err := readResponse(p.startRequest(ctx, method, path+"?"+formatQuery(o, timeout), o.buildPreconditionHeader(), body))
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
		var problem struct {
			Code             string
			IsOutcomeUnknown bool `json:"outcome_unknown"`
		}
		if result == outcomeUnavailable && p.isTerminating.Load() {
			result = outcomeAborted // A daemon that exits cancels its requests.
		}
		o.Outcome, o.Detail = result, string(received.body)
		o.HasNoEffect = o.IsWrite && json.Unmarshal(received.body, &problem) == nil && !problem.IsOutcomeUnknown
		if problem.Code == "revoked" {
			o.Outcome = outcomeRevoked
		}
	default:
		o.Outcome = outcomeOK
		readRecordResponse(o, received)
		if o.isBlob() && o.IsExpired && received.header.Get("ETag") == "" {
			_, expiresAt, _ := strings.Cut(o.Name, "@")
			o.ExpiresAt, _ = strconv.ParseInt(expiresAt, 10, 64) // Without an expiry, checkExpiry reports the answer.
			o.HasNoRecord, o.Version.Sequence = true, 1
			o.Version.Hash = hashHeader(encodeHeader(n.getOwner(), *o))
		}
	}
}

// readRecordResponse copies the record of a successful response to o. A malformed header gives a
// version that fails the check of P3.
func readRecordResponse(o *operation, received response) {
	if o.IsWrite && o.isBlob() {
		return // The response has no version.
	}
	o.Version.Sequence, _ = strconv.ParseUint(received.header.Get("Pollen-Sequence"), 10, 64)
	o.Version.Hash = strings.Trim(received.header.Get("ETag"), `"`)
	if o.IsWrite {
		return
	}
	o.ExpiresAt, _ = strconv.ParseInt(received.header.Get("Pollen-Expires-At"), 10, 64)
	var problem struct{ Code string }
	switch {
	case received.status == http.StatusOK:
		o.Value = string(received.body)
	case json.Unmarshal(received.body, &problem) == nil && problem.Code == "expired":
		// The response omits the value, which is the name for every record that expires.
		o.IsExpired, o.Value = true, o.Name
	case problem.Code == "revoked":
		o.IsRevocation = true
	default:
		o.IsTombstone = true
	}
}

// jsonResult is the output of pollen with --json, or an event. A write has Sequence, and a get Record.
type jsonResult struct {
	Address, Hash, Outcome, Detail string
	Sequence                       uint64
	Record                         struct {
		Sequence  uint64 `json:"sequence,string"`
		ExpiresAt int64  `json:"expires_at,string"`
		Value     []byte
	}
}

// copyRecord makes the record of r the answer of o.
func (r jsonResult) copyRecord(o *operation) {
	o.Outcome, o.Version = outcomeOK, version{r.Record.Sequence, r.Hash}
	o.Value, o.IsTombstone, o.IsRevocation = string(r.Record.Value), r.Outcome == "deleted", r.Outcome == "revoked"
	o.ExpiresAt, o.IsExpired = r.Record.ExpiresAt, r.Outcome == "expired"
	if o.IsExpired {
		o.Value = o.Name // A pruned record has no value.
	}
}

// copyOutcome makes r, which may be a failure, the answer of o.
func (r jsonResult) copyOutcome(o *operation) {
	switch r.Outcome {
	case "ok", "deleted", "revoked", "expired":
		r.copyRecord(o)
	case "not_found", "unavailable", "invalid", "precondition_failed":
		o.Outcome, o.Detail = outcome(r.Outcome), r.Detail
	case "connection":
		o.Outcome, o.Detail = outcomeAborted, r.Detail
	default:
		o.Outcome, o.Detail = outcomeUnexpected, r.Outcome+": "+r.Detail
	}
}

// callCommand performs o in a new pollen process.
func (n *network) callCommand(o *operation, timeout time.Duration) {
	const exitNotFound, exitUnavailable, exitConditionFailed = 3, 4, 5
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
	command.Args = append(command.Args, o.listPreconditionFlags()...)
	var errorOutput strings.Builder
	command.Stdin, command.Stderr = strings.NewReader(o.Value), &errorOutput
	output, _ := command.Output() // The exit code is -1 if the process did not run or was killed.
	var result jsonResult
	parseErr := json.Unmarshal(output, &result)
	switch exitCode := command.ProcessState.ExitCode(); {
	case exitCode == exitUnavailable:
		o.Outcome, o.Detail = outcomeUnavailable, errorOutput.String()
	case exitCode == exitConditionFailed:
		o.Outcome, o.HasNoEffect = outcomeConditionFailed, true
	case parseErr == nil && exitCode == 0 && o.IsWrite:
		o.Outcome, o.Version = outcomeOK, version{result.Sequence, result.Hash}
	case parseErr == nil && (exitCode == 0 && result.Outcome == "ok" || exitCode == exitNotFound && result.Outcome == "deleted"):
		result.copyRecord(o)
	case exitCode == exitNotFound && !o.IsWrite:
		o.Outcome = outcomeNotFound
	default:
		o.Outcome, o.Detail = outcomeUnexpected, fmt.Sprintf("exit code %d: %s%s", exitCode, output, &errorOutput)
	}
}
