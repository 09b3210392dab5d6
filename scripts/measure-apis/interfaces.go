package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"time"

	"pollen.example/pollen"
)

const (
	ownKeyName      = "JavaScript, own key"
	commandLineName = "Command line"
	// readTimeout allows for the largest batch. Writes have the default timeout.
	readTimeout, updateTimeout = time.Minute, 10 * time.Second
)

// api is one column of the table.
type api struct {
	name string
	run  func(ctx context.Context, d *device, w workload) ([]sample, error)
}

var apis = []api{
	{"Go", caller(callGo).repeatCalls},
	{"HTTP", caller(callHTTP).repeatCalls},
	{"JavaScript", func(ctx context.Context, d *device, w workload) ([]sample, error) { return d.runNode(ctx, w, "") }},
	{ownKeyName, func(ctx context.Context, d *device, w workload) ([]sample, error) {
		return d.runNode(ctx, w, d.directory+"/owner.key")
	}},
	{commandLineName, caller(callCommandLine).repeatCalls},
}

func callGo(ctx context.Context, d *device, w workload, previous pollen.Hash) (result sample, err error) {
	if o, found := operations[w.Operation]; found {
		count, err := o.callGo(ctx, d, w)
		return sample{}, o.checkCount(w, count, err)
	}
	var saved *pollen.Record
	switch {
	case w.Operation == "get":
		ctx, cancel := context.WithTimeout(ctx, readTimeout)
		defer cancel()
		return result, w.checkResults(d.peer.GetBatch(ctx, w.Addresses))
	case w.Operation == "update":
		saved, err = d.peer.Update(ctx, d.key, w.Name, func(current *pollen.Record) ([]byte, error) {
			if current == nil {
				return w.increment(nil)
			}
			result.BaseSequence = current.Sequence
			return w.increment(current.Value)
		})
	case w.Operation == "put" || previous == pollen.Hash{}:
		saved, err = d.peer.Put(ctx, d.key, w.Name, w.encodeCounter(0))
	default:
		saved, err = d.peer.Put(ctx, d.key, w.Name, w.encodeCounter(0), pollen.IfVersion(previous))
	}
	if err == nil {
		result.Sequence, result.Hash = saved.Sequence, saved.Hash()
	}
	return result, err
}

// decodeReceipt returns the sample of a write that has returned receipt or err.
func decodeReceipt(receipt []byte, baseSequence uint64, err error) (sample, error) {
	var decoded pollen.Receipt
	if err == nil {
		err = json.Unmarshal(receipt, &decoded)
	}
	return sample{Sequence: decoded.Sequence, BaseSequence: baseSequence, Hash: decoded.Hash}, err
}

func callHTTP(ctx context.Context, d *device, w workload, previous pollen.Hash) (sample, error) {
	if o, found := operations[w.Operation]; found {
		count, err := o.callHTTP(ctx, d, w)
		return sample{}, o.checkCount(w, count, err)
	}
	path, header := "/v1/records/self/"+url.PathEscape(w.Name), http.Header{}
	switch {
	case w.Operation == "get":
		return sample{}, d.getByHTTP(ctx, w)
	case w.Operation == "update":
		return d.updateByHTTP(ctx, w, path)
	case w.Operation == "conditional put" && previous != pollen.Hash{}:
		header.Set("If-Match", strconv.Quote(previous.String()))
	}
	receipt, _, err := d.sendRequest(ctx, http.MethodPut, path, w.encodeCounter(0), header)
	return decodeReceipt(receipt, 0, err)
}

// updateByHTTP is the loop that an application has to write for HTTP.
func (d *device) updateByHTTP(ctx context.Context, w workload, path string) (sample, error) {
	for deadline := time.Now().Add(updateTimeout); time.Now().Before(deadline); {
		value, found, err := d.sendRequest(ctx, http.MethodGet, path, nil, http.Header{})
		precondition := http.Header{"If-Match": {found.Get("ETag")}}
		if errors.Is(err, pollen.ErrNotFound) {
			precondition, err = http.Header{"If-None-Match": {"*"}}, nil
		}
		baseSequence, sequenceErr := strconv.ParseUint("0"+found.Get("Pollen-Sequence"), 10, 64)
		value, valueErr := w.increment(value)
		if err := errors.Join(err, sequenceErr, valueErr); err != nil {
			return sample{}, err
		}
		receipt, _, err := d.sendRequest(ctx, http.MethodPut, path, value, precondition)
		if !errors.Is(err, pollen.ErrPreconditionFailed) {
			return decodeReceipt(receipt, baseSequence, err)
		}
	}
	return sample{}, pollen.ErrUnavailable
}

func (d *device) getByHTTP(ctx context.Context, w workload) error {
	if len(w.Addresses) == 1 {
		path := "/v1/records/self/" + url.PathEscape(w.Addresses[0].Name)
		value, _, err := d.sendRequest(ctx, http.MethodGet, path, nil, http.Header{})
		return errors.Join(err, w.checkValue(value))
	}
	body, err := json.Marshal(map[string]any{"addresses": w.Addresses})
	if err == nil {
		body, _, err = d.sendRequest(ctx, http.MethodPost, "/v1/lookup?timeout="+readTimeout.String(), body, http.Header{})
	}
	var response struct{ Results []pollen.Result }
	if err == nil {
		err = json.Unmarshal(body, &response)
	}
	return errors.Join(err, w.checkResults(response.Results))
}

var errorsByStatus = map[int]error{404: pollen.ErrNotFound, 412: pollen.ErrPreconditionFailed, 503: pollen.ErrUnavailable}

func (d *device) sendRequest(ctx context.Context, method, path string, body []byte, header http.Header) ([]byte, http.Header, error) {
	baseURL, token := d.peer.API()
	request, err := http.NewRequestWithContext(ctx, method, baseURL+path, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	request.Header = header
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	switch {
	case response.StatusCode == http.StatusOK:
		return body, response.Header, err
	case bytes.Contains(body, []byte(`"outcome_unknown":true`)):
		return nil, nil, pollen.ErrOutcomeUnknown
	}
	return nil, nil, errors.Join(fmt.Errorf("%s %s: %s", method, path, body), errorsByStatus[response.StatusCode])
}

// runNode runs w in the JavaScript client, which signs with keyFile unless that is empty.
func (d *device) runNode(ctx context.Context, w workload, keyFile string) (samples []sample, err error) {
	input, err := json.Marshal(w)
	if err != nil {
		return nil, err
	}
	output, err := runProgram(ctx, input, "node", "clients/js/benchmark.js", d.directory, keyFile)
	if err == nil {
		err = json.Unmarshal(output, &samples)
	}
	return samples, err
}

func callCommandLine(ctx context.Context, d *device, w workload, previous pollen.Hash) (sample, error) {
	if o, found := operations[w.Operation]; found {
		count, err := o.callCommandLine(ctx, d, w)
		return sample{}, o.checkCount(w, count, err)
	}
	runCommand := func(input []byte, name string, arguments ...string) ([]byte, error) {
		return d.runCommand(ctx, input, append([]string{name}, arguments...)...)
	}
	arguments := []string{"--json", "--key", d.directory + "/owner.key", w.Name}
	switch {
	case w.Operation == "get" && len(w.Addresses) > 1:
		return sample{}, d.getBatchByCommand(ctx, w)
	case w.Operation == "get":
		value, err := runCommand(nil, "get", w.Addresses[0].String())
		return sample{}, errors.Join(err, w.checkValue(value))
	case w.Operation == "update":
		const script = `read count; printf "%-$1s" $((count + 1)); echo $POLLEN_CURRENT_SEQUENCE >"$0"`
		basePath := d.directory + "/base-" + w.Name
		receipt, err := runCommand(nil, "update", append(arguments, "--", "sh", "-c", script, basePath, strconv.Itoa(w.ValueSize))...)
		base, readErr := os.ReadFile(basePath)
		baseSequence, parseErr := decodeCounter(base)
		return decodeReceipt(receipt, uint64(baseSequence), errors.Join(err, readErr, parseErr))
	case w.Operation == "conditional put" && previous != pollen.Hash{}:
		arguments = append(arguments, "--if-version", previous.String())
	}
	receipt, err := runCommand(w.encodeCounter(0), "put", arguments...)
	return decodeReceipt(receipt, 0, err)
}

func (d *device) getBatchByCommand(ctx context.Context, w workload) error {
	arguments := []string{"get", "--json"}
	for _, address := range w.Addresses {
		arguments = append(arguments, address.String())
	}
	output, err := d.runCommand(ctx, nil, arguments...)
	results := make([]pollen.Result, len(w.Addresses))
	decoder := json.NewDecoder(bytes.NewReader(output))
	for index := 0; index < len(results) && err == nil; index++ {
		err = decoder.Decode(&results[index])
	}
	return errors.Join(err, w.checkResults(results))
}

// runCommand runs pollen with the network and the cache of d. Its flags precede the program of an update.
func (d *device) runCommand(ctx context.Context, input []byte, arguments ...string) ([]byte, error) {
	end := slices.Index(append(slices.Clip(arguments), "--"), "--")
	flags := []string{"--network", d.networkFile, "--cache-dir", d.directory + "/cache"}
	return runProgram(ctx, input, "bin/pollen", slices.Concat(arguments[:end], flags, arguments[end:])...)
}

func runProgram(ctx context.Context, input []byte, program string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, program, arguments...)
	command.Stdin = bytes.NewReader(input)
	output, err := command.Output()
	failure, hasFailed := errors.AsType[*exec.ExitError](err)
	switch {
	case !hasFailed:
		return output, err
	case bytes.Contains(failure.Stderr, []byte(pollen.ErrOutcomeUnknown.Error())):
		return nil, pollen.ErrOutcomeUnknown
	case failure.ExitCode() == 4:
		return nil, pollen.ErrUnavailable
	}
	return nil, fmt.Errorf("%s: %w: %s", program, err, failure.Stderr)
}
