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
	"os/exec"
	"strconv"
	"strings"
	"time"

	"pollen.example/pollen"
)

const (
	ownKeyName      = "JavaScript, own key"
	commandLineName = "Command line"
	// readTimeout allows for the largest batch. Writes have the default timeout.
	readTimeout = time.Minute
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

// externalAPI is an interface that has conditional writes, but no update of its own.
type externalAPI struct {
	// read returns the value, the sequence and the hash, or ErrNotFound.
	read func() ([]byte, sample, error)
	// write has no precondition if base is nil, and requires absence if base is zero.
	write func(value []byte, base *pollen.Hash) (receipt []byte, err error)
}

func (e externalAPI) runWrite(w workload, previous pollen.Hash) (result sample, err error) {
	var body []byte
	switch {
	case w.Operation == "update":
		body, result.BaseSequence, err = e.update(w)
	case w.Operation == "put" || previous == pollen.Hash{}:
		body, err = e.write(w.encodeCounter(0), nil)
	default:
		body, err = e.write(w.encodeCounter(0), &previous)
	}
	var receipt pollen.Receipt
	if err == nil {
		err = json.Unmarshal(body, &receipt)
	}
	result.Sequence, result.Hash = receipt.Sequence, receipt.Hash
	return result, err
}

func (e externalAPI) update(w workload) (receipt []byte, baseSequence uint64, err error) {
	for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); {
		value, base, err := e.read()
		if err == nil || errors.Is(err, pollen.ErrNotFound) {
			value, err = w.increment(value)
		}
		if err == nil {
			receipt, err = e.write(value, &base.Hash)
		}
		if !errors.Is(err, pollen.ErrPreconditionFailed) {
			return receipt, base.Sequence, err
		}
	}
	return nil, 0, pollen.ErrUnavailable
}

func callHTTP(ctx context.Context, d *device, w workload, previous pollen.Hash) (sample, error) {
	if w.Operation == "get" {
		return sample{}, d.getByHTTP(ctx, w)
	}
	path := "/v1/records/self/" + url.PathEscape(w.Name)
	read := func() ([]byte, sample, error) {
		value, header, err := d.sendRequest(ctx, http.MethodGet, path, nil, http.Header{})
		if err != nil {
			return nil, sample{}, err
		}
		sequence, sequenceErr := strconv.ParseUint(header.Get("Pollen-Sequence"), 10, 64)
		hash, err := pollen.ParseHash(strings.Trim(header.Get("ETag"), `"`))
		return value, sample{Sequence: sequence, Hash: hash}, errors.Join(sequenceErr, err)
	}
	write := func(value []byte, base *pollen.Hash) ([]byte, error) {
		header := http.Header{}
		if base != nil && *base == (pollen.Hash{}) {
			header.Set("If-None-Match", "*")
		} else if base != nil {
			header.Set("If-Match", strconv.Quote(base.String()))
		}
		receipt, _, err := d.sendRequest(ctx, http.MethodPut, path, value, header)
		return receipt, err
	}
	return externalAPI{read, write}.runWrite(w, previous)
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

var (
	errorsByStatus   = map[int]error{404: pollen.ErrNotFound, 412: pollen.ErrPreconditionFailed, 503: pollen.ErrUnavailable}
	errorsByExitCode = map[int]error{3: pollen.ErrNotFound, 5: pollen.ErrPreconditionFailed, 4: pollen.ErrUnavailable}
)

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
	runCommand := func(input []byte, arguments ...string) ([]byte, error) {
		return runProgram(ctx, input, "bin/pollen", append(arguments, "--network", d.networkFile, "--cache-dir", d.directory+"/cache")...)
	}
	if w.Operation == "get" {
		value, err := runCommand(nil, "get", w.Addresses[0].String())
		return sample{}, errors.Join(err, w.checkValue(value))
	}
	read := func() ([]byte, sample, error) {
		output, err := runCommand(nil, "get", "--json", pollen.Address{Owner: d.key.Owner(), Name: w.Name}.String())
		var result struct{ Record pollen.Record }
		if err != nil {
			return nil, sample{}, err
		}
		err = json.Unmarshal(output, &result)
		return result.Record.Value, sample{Sequence: result.Record.Sequence, Hash: result.Record.Hash()}, err
	}
	write := func(value []byte, base *pollen.Hash) ([]byte, error) {
		arguments := []string{"put", "--json", "--key", d.directory + "/owner.key", w.Name}
		if base != nil && *base == (pollen.Hash{}) {
			arguments = append(arguments, "--if-absent")
		} else if base != nil {
			arguments = append(arguments, "--if-version", base.String())
		}
		return runCommand(value, arguments...)
	}
	return externalAPI{read, write}.runWrite(w, previous)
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
	}
	return nil, errors.Join(fmt.Errorf("%s: %w: %s", program, err, failure.Stderr), errorsByExitCode[failure.ExitCode()])
}
