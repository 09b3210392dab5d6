package localnet

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"time"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/netfile"
	"pollen.example/pollen/internal/format/record"
)

const (
	pollInterval = 50 * time.Millisecond
	// attemptTimeout restarts a probe before the backoff of its client grows long.
	attemptTimeout = 2 * time.Second
)

// waitUntil calls attempt until it succeeds or ctx ends.
func waitUntil(ctx context.Context, attempt func(context.Context) error) error {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, attemptTimeout)
		err := attempt(attemptContext)
		cancel()
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w; last attempt: %w", context.Cause(ctx), err)
		case <-time.After(pollInterval):
		}
	}
}

// waitUntilReady waits until every group has saved a write and the API of every peer is ready.
func waitUntilReady(ctx context.Context, directory string, processes []Process) error {
	if err := probeGroups(ctx, filepath.Join(directory, NetworkFileName)); err != nil {
		return err
	}
	for _, p := range processes {
		if p.Role != RolePeer {
			continue
		}
		if err := waitUntil(ctx, p.checkReadiness); err != nil {
			return err
		}
	}
	return nil
}

func (p Process) checkReadiness(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.APIURL+"/health/ready", http.NoBody)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+p.APIToken)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	return nil
}

// probeGroups saves one empty record, under a new owner key, in each group of the genesis.
func probeGroups(ctx context.Context, networkPath string) error {
	file, err := netfile.Read(networkPath)
	if err != nil {
		return err
	}
	network, err := pollen.LoadNetwork(networkPath)
	if err != nil {
		return err
	}
	client, err := pollen.Open(network, pollen.Options{})
	if err != nil {
		return err
	}
	defer client.Close()
	key := pollen.GenerateKey()
	for _, name := range findProbeNames(identity.ID(key.Owner()), file.GenesisDepth) {
		err := waitUntil(ctx, func(ctx context.Context) error {
			_, err := client.Put(ctx, key, name, nil)
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// findProbeNames returns one record name of owner in each prefix of length depth.
func findProbeNames(owner identity.ID, depth int) map[keyspace.Prefix]string {
	names := map[keyspace.Prefix]string{}
	for index := 0; len(names) < 1<<depth; index++ {
		name := fmt.Sprintf("readiness-probe/%d", index)
		names[record.DeriveKey(owner, name).Prefix(uint8(depth))] = name
	}
	return names
}
