package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"time"

	"pollen.example/pollen"
)

func (w workload) checkValue(value []byte) error {
	if !bytes.Equal(value, w.value) {
		return fmt.Errorf("get returned %d bytes, expected the %d preloaded bytes", len(value), len(w.value))
	}
	return nil
}

func (w workload) checkResults(results []pollen.Result) (err error) {
	for _, result := range results {
		if result.Record == nil {
			return errors.Join(fmt.Errorf("no record at %s", result.Address), result.Err)
		}
		err = errors.Join(err, w.checkValue(result.Record.Value))
	}
	return err
}

func (b *bench) callGo(ctx context.Context, w workload) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if w.operation == "put" {
		_, err := b.peer.Put(ctx, b.key, "written", w.value)
		return err
	}
	return w.checkResults(b.peer.GetBatch(ctx, w.addresses))
}

func (b *bench) callHTTP(ctx context.Context, w workload) error {
	switch {
	case w.operation == "put":
		_, err := b.sendRequest(ctx, http.MethodPut, "/v1/records/self/written", w.value)
		return err
	case len(w.addresses) == 1:
		value, err := b.sendRequest(ctx, http.MethodGet, "/v1/records/"+w.addresses[0].String(), nil)
		return errors.Join(err, w.checkValue(value))
	}
	body, err := json.Marshal(map[string]any{"addresses": w.addresses})
	if err == nil {
		body, err = b.sendRequest(ctx, http.MethodPost, "/v1/lookup", body)
	}
	var response struct{ Results []pollen.Result }
	if err == nil {
		err = json.Unmarshal(body, &response)
	}
	return errors.Join(err, w.checkResults(response.Results))
}

func (b *bench) sendRequest(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	url, token := b.peer.API()
	request, err := http.NewRequestWithContext(ctx, method, url+path+"?timeout=1m", bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s %s: %s", method, path, body)
	}
	return body, err
}

func (b *bench) timeJavaScript(ctx context.Context, w workload, repeatCount int) (durations []time.Duration, err error) {
	url, token := b.peer.API()
	input, err := json.Marshal(map[string]any{
		"url": url, "token": token, "operation": w.operation, "addresses": w.addresses, "valueSize": len(w.value), "repeatCount": repeatCount,
	})
	if err != nil {
		return nil, err
	}
	output, err := runProgram(ctx, input, "node", "clients/js/benchmark.js")
	if err == nil {
		err = json.Unmarshal(output, &durations)
	}
	return durations, err
}

func (b *bench) callCommandLine(ctx context.Context, w workload) error {
	flags := []string{"--network", b.networkFile, "--cache-dir", b.directory + "/cache"}
	if w.operation == "put" {
		_, err := runProgram(ctx, w.value, "bin/pollen", append([]string{"put", "--key", b.directory + "/owner.key", "written"}, flags...)...)
		return err
	}
	value, err := runProgram(ctx, nil, "bin/pollen", append([]string{"get", w.addresses[0].String()}, flags...)...)
	return errors.Join(err, w.checkValue(value))
}

func runProgram(ctx context.Context, input []byte, program string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, program, arguments...)
	command.Stdin, command.Stderr = bytes.NewReader(input), os.Stderr
	return command.Output()
}
