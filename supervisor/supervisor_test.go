package supervisor_test

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen"
	"pollen.example/pollen/internal/format/netfile"
	"pollen.example/pollen/internal/testnet/freeport"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/peer"
	"pollen.example/pollen/supervisor"
)

const (
	waitTimeout  = 2 * time.Minute
	pollInterval = 50 * time.Millisecond
)

// deployment is a network that is operated through the public packages, with short intervals.
type deployment struct {
	*supervisor.Supervisor

	t                      *testing.T
	directory, networkFile string
	network                *pollen.Network
	peers                  []*peer.Peer
}

func startDeployment(t *testing.T, genesis supervisor.Genesis) *deployment {
	t.Parallel()
	d := &deployment{t: t, directory: t.TempDir(), networkFile: filepath.Join(t.TempDir(), "network.toml")}
	genesis.Address = freeport.FindAddress(t)
	_, err := supervisor.CreateNetwork(d.directory, d.networkFile, genesis)
	require.NoError(t, err)
	file, err := netfile.Read(d.networkFile)
	require.NoError(t, err)
	file.Timing = netfile.Timing{ListInterval: "3s", Lease: "3s", Probation: "0s", ResizeDelay: "1h", Heartbeat: "1s"}
	require.NoError(t, file.Write(d.networkFile))
	d.startSupervisor()
	return d
}

func (d *deployment) startSupervisor() {
	var err error
	d.network, err = pollen.LoadNetwork(d.networkFile)
	require.NoError(d.t, err)
	started, err := supervisor.Start(d.network, supervisor.Options{DataDirectory: d.directory, APIAddress: "127.0.0.1:0"})
	require.NoError(d.t, err)
	d.t.Cleanup(func() { assert.NoError(d.t, started.Close()) })
	d.Supervisor = started
}

func (d *deployment) startPeer(directory string) {
	started, err := peer.Start(d.network, peer.Options{DataDirectory: directory})
	require.NoError(d.t, err)
	d.t.Cleanup(func() { assert.NoError(d.t, started.Close()) })
	d.peers = append(d.peers, started)
}

// startPeers returns the data directories of the new peers.
func (d *deployment) startPeers(count int) (directories []string) {
	for index := range count {
		directories = append(directories, d.t.TempDir())
		d.startPeer(directories[index])
	}
	return directories
}

// stopPeers stops all peers at once, so that their groups cannot replace them.
func (d *deployment) stopPeers() {
	var closers sync.WaitGroup
	for _, p := range d.peers {
		closers.Go(func() { assert.NoError(d.t, p.Close()) })
	}
	closers.Wait()
	d.peers = nil
}

func (d *deployment) waitForStatus(condition func(supervisor.Status) bool) {
	d.t.Helper()
	require.Eventually(d.t, func() bool {
		status, err := d.Status()
		return err == nil && condition(status)
	}, waitTimeout, pollInterval)
}

func isRingComplete(status supervisor.Status) bool {
	return status.State == "running" && len(status.Gaps) == 0
}

func (d *deployment) newContext() context.Context {
	ctx, cancel := context.WithTimeout(d.t.Context(), waitTimeout)
	d.t.Cleanup(cancel)
	return ctx
}

func (d *deployment) putValue(key *pollen.Key) *pollen.Record {
	saved, err := d.peers[0].Put(d.newContext(), key, "name", []byte("value"))
	require.NoError(d.t, err)
	return saved
}

func (d *deployment) requireResponse(method, path string, expectedStatus int, expectedText string) {
	d.t.Helper()
	d.requireResponseFrom(d.API, method, path, expectedStatus, expectedText)
}

func (d *deployment) requireResponseFrom(getAPI func() (url, token string), method, path string, expectedStatus int, expectedText string) {
	d.t.Helper()
	url, token := getAPI()
	request, err := http.NewRequestWithContext(d.t.Context(), method, url+path, http.NoBody)
	require.NoError(d.t, err)
	if expectedStatus != http.StatusUnauthorized {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(d.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(d.t, err)
	require.Equal(d.t, expectedStatus, response.StatusCode, string(body))
	require.Contains(d.t, string(body), expectedText)
}

func TestCreateNetworkNeverOverwrites(t *testing.T) {
	directory, file := t.TempDir(), filepath.Join(t.TempDir(), "network.toml")
	genesis := supervisor.Genesis{Address: "127.0.0.1:7400"}
	_, err := supervisor.CreateNetwork(directory, file, supervisor.Genesis{Address: "no port"})
	require.ErrorContains(t, err, "supervisor.address")
	_, err = supervisor.CreateNetwork(directory, file, genesis)
	require.NoError(t, err)
	_, err = supervisor.CreateNetwork(t.TempDir(), file, genesis)
	require.ErrorIs(t, err, fs.ErrExist)
	_, err = supervisor.CreateNetwork(directory, file+".second", genesis)
	require.ErrorIs(t, err, fs.ErrExist)
	require.NoFileExists(t, file+".second")
}

func TestAPI(t *testing.T) {
	slowtest.Skip(t)
	d := startDeployment(t, supervisor.Genesis{})
	d.requireResponse("GET", "/health/live", 200, "ok")
	d.requireResponse("GET", "/health/ready", 503, "awaiting_genesis")
	d.startPeers(4)
	d.putValue(pollen.GenerateKey())
	d.requireResponse("GET", "/health/ready", 200, "ok")
	d.requireResponse("GET", "/", 200, "<title>")
	d.requireResponse("GET", "/v1/status", 200, `"prefix":"*"`)
	d.waitForStatus(func(status supervisor.Status) bool { return status.Health == "ok" && status.ClockOffsetSeconds != nil })
	for _, sample := range []string{`pollen_groups{health="ok"} 1`, `pollen_ranges{health="ok"} 1`, "\npollen_late_lists ", "\npollen_clock_offset_seconds "} {
		d.requireResponse("GET", "/metrics", 200, sample)
	}
	d.requireResponse("GET", "/v1/status", 401, "unauthorized")
	d.requireResponse("POST", "/v1/ranges/*/recover", 401, "unauthorized")
	d.requireResponse("POST", "/v1/ranges/01/recover", 404, "unknown_range")
	d.requireResponse("POST", "/v1/ranges/*/recover", 409, supervisor.ErrNotStalled.Error())
}

func TestRestoreFromTheKeyAlone(t *testing.T) {
	slowtest.Skip(t)
	d := startDeployment(t, supervisor.Genesis{})
	d.startPeers(4)
	saved := d.putValue(pollen.GenerateKey())
	require.NoError(t, d.Close())
	require.NoError(t, os.RemoveAll(filepath.Join(d.directory, "store")))
	d.startSupervisor()
	d.waitForStatus(isRingComplete)
	d.startPeers(1)
	_, err := d.peers[4].Get(d.newContext(), saved.Address())
	require.NoError(t, err)
}

func TestKeyReplacementKeepsTheRecords(t *testing.T) {
	slowtest.Skip(t)
	d := startDeployment(t, supervisor.Genesis{})
	directories := d.startPeers(4)
	saved := d.putValue(pollen.GenerateKey())
	restartAll := func() {
		require.NoError(t, d.Close())
		d.startSupervisor()
		for index, directory := range directories {
			require.NoError(t, d.peers[index].Close())
			d.startPeer(directory)
			require.NoError(t, d.peers[len(d.peers)-1].Ping(d.newContext()))
		}
		d.peers = d.peers[len(directories):]
		d.waitForStatus(func(status supervisor.Status) bool { return isRingComplete(status) && status.ListCount >= 2 })
	}
	require.ErrorIs(t, supervisor.ActivateKey(d.directory, d.networkFile), fs.ErrNotExist)
	require.NoError(t, supervisor.PrepareKey(d.directory, d.networkFile))
	restartAll()
	require.NoError(t, supervisor.ActivateKey(d.directory, d.networkFile))
	_, err := supervisor.Start(d.network, supervisor.Options{DataDirectory: d.directory})
	require.ErrorContains(t, err, "supervisor.key in the network file")
	require.NoError(t, d.Close())
	d.startSupervisor()
	d.putValue(pollen.GenerateKey()) // Through peers that have only the prepared file.
	restartAll()
	require.NoError(t, supervisor.RetireKeys(d.networkFile))
	restartAll()

	client, err := pollen.Open(d.network, pollen.Options{})
	require.NoError(t, err)
	defer client.Close()
	_, err = client.Get(d.newContext(), saved.Address())
	require.NoError(t, err)
}

func TestDiscardedRangeServesOnlyNewWrites(t *testing.T) {
	slowtest.Skip(t)
	d, key := startDeployment(t, supervisor.Genesis{}), pollen.GenerateKey()
	d.startPeers(4)
	lost := d.putValue(key)
	d.stopPeers()
	d.startPeers(4)
	d.discardRing()
	_, err := d.peers[0].Get(d.newContext(), lost.Address())
	require.ErrorIs(t, err, pollen.ErrReopened)
	require.NoError(t, d.peers[0].Ping(d.newContext()))
	require.ErrorIs(t, d.peers[0].Publish(d.newContext(), lost), pollen.ErrSuperseded)
	sequence, err := d.peers[0].GetNextSequence(d.newContext(), lost.Address())
	require.NoError(t, err)
	signed, err := key.Sign(d.network, pollen.Record{Name: lost.Name, Sequence: sequence})
	require.NoError(t, err)
	require.NoError(t, d.peers[0].Publish(d.newContext(), signed))
	require.Greater(t, d.putValue(key).Sequence, sequence)

	// Members forget an expired blob, and no write could end its unavailability.
	blob := pollen.BlobAddress{Owner: key.Owner(), ExpiresAt: time.Now().Add(-time.Hour)}
	_, err = d.peers[0].GetBlobAt(d.newContext(), blob)
	require.ErrorIs(t, err, pollen.ErrExpired)
	blob.ExpiresAt = time.Now().Add(time.Hour)
	_, err = d.peers[0].GetBlobAt(d.newContext(), blob)
	require.ErrorIs(t, err, pollen.ErrReopened)
}

func TestUnregisteredPeerIsNotReady(t *testing.T) {
	slowtest.Skip(t)
	d := startDeployment(t, supervisor.Genesis{})
	directory := d.startPeers(4)[0]
	d.putValue(pollen.GenerateKey())
	require.NoError(t, errors.Join(d.Close(), d.peers[0].Close()))
	restarted, err := peer.Start(d.network, peer.Options{DataDirectory: directory, APIAddress: "127.0.0.1:0"})
	require.NoError(t, err)
	defer restarted.Close()
	require.NoError(t, restarted.Ping(d.newContext()))
	d.requireResponseFrom(restarted.API, "GET", "/health/ready", 503, "not registered")
}
