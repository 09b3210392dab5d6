package loader_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/archive"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/operator/export"
	"pollen.example/pollen/internal/operator/loader"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/testnet/cluster"
	"pollen.example/pollen/internal/testnet/virtual"
)

// A group has a quorum of 7, and needs 4 members for a reset without a rollback.
const (
	groupSize     = 10
	minPromises   = 4
	operatorIndex = 5000
	runTimeout    = time.Hour
)

var (
	wholeRing            = []keyspace.Prefix{{}}
	lowerHalf, upperHalf = []keyspace.Prefix{{Length: 1}}, []keyspace.Prefix{{Bits: 1 << 63, Length: 1}}

	errKilled = errors.New("killed")
)

// operator runs the loader in a cluster, with a network file and a workspace that outlast its processes.
type operator struct {
	*cluster.Cluster

	file ring.Network
	// signedResets is the list in the copy beside the root key.
	signedResets *ring.ResetList
	workspace    loader.MemoryWorkspace
	// onEvent, if set, runs at each step, and after each write of the workspace or of the network file.
	onEvent   func(event string)
	hostIndex int
	host      *virtual.Host
	isDone    bool
	results   []loader.Result
	err       error
}

func shortenHeartbeat(timing *ring.Timing) { timing.Heartbeat = 2 * time.Second }

func startOperator(t *testing.T, peerCount int, depth uint8, adjustTiming ...func(*ring.Timing)) *operator {
	adjustTiming = append([]func(*ring.Timing){cluster.DisableResizes, cluster.DisableRotation}, adjustTiming...)
	return newOperator(cluster.Start(t, cluster.Options{
		PeerCount: peerCount, GroupSize: groupSize, Depth: depth, RootKey: cluster.RootKey.ID(), AdjustTiming: adjustTiming,
	}))
}

func newOperator(c *cluster.Cluster) *operator {
	return &operator{Cluster: c, hostIndex: operatorIndex, file: *c.Parameters, workspace: loader.MemoryWorkspace{}}
}

func (o *operator) Read(name string) ([]byte, error) { return o.workspace.Read(name) }

func (o *operator) Write(name string, data []byte) error {
	return o.save(fmt.Sprintf("write %.4s", name), func() { o.workspace[name] = data })
}

// save changes nothing in a process that an earlier event of the same callback has killed.
func (o *operator) save(event string, change func()) error {
	if !o.host.IsRunning() {
		return errKilled
	}
	change()
	o.emitEvent(event)
	return nil
}

func (o *operator) emitEvent(event string) {
	if o.onEvent != nil && o.host.IsRunning() {
		o.onEvent(event)
	}
}

func (o *operator) startHost(key *identity.Key) (*ring.Network, *node.Node) {
	network := new(o.file)
	return network, o.StartNode(o.host, node.Options{Network: network, Key: key, UploadLimit: 100_000_000})
}

func (o *operator) startReset(request loader.Request) {
	o.host, o.isDone = o.AddHost("operator", o.MakeAddress(o.hostIndex)), false
	key, err := loader.LoadKey(o, identity.GenerateKey(o.host.Random()))
	require.NoError(o.T, err)
	network, client := o.startHost(key)
	loader.Start(loader.Options{
		Request: request, Env: o.host, Network: network, Node: client, LoaderKey: key, RootKey: cluster.RootKey, Workspace: o,
		SignedResets: o.signedResets,
		SaveResets:   func(list *ring.ResetList) error { return o.save("write file", func() { o.file.Resets = list }) },
		OnProgress:   func(p loader.Progress) { o.emitEvent(string(p.Step)) },
	}, func(results []loader.Result, err error) {
		require.False(o.T, o.isDone, "onDone runs twice")
		o.isDone, o.results, o.err = o.host.IsRunning(), results, err
		if o.isDone && err == nil {
			clear(o.workspace)
		}
		o.host.Kill()
	})
}

// waitForExit reports whether the run has ended by itself.
func (o *operator) waitForExit() bool {
	o.T.Helper()
	require.True(o.T, o.RunUntil(runTimeout, func() bool { return !o.host.IsRunning() }), "the run does not end")
	return o.isDone
}

func (o *operator) runReset(request loader.Request) error {
	o.T.Helper()
	o.startReset(request)
	require.True(o.T, o.waitForExit())
	return o.err
}

func (o *operator) requireReset(request loader.Request, expected ...loader.Outcome) {
	o.T.Helper()
	require.NoError(o.T, o.runReset(request))
	o.requireOutcomes(expected...)
}

func (o *operator) requireOutcomes(expected ...loader.Outcome) {
	o.T.Helper()
	var outcomes []loader.Outcome
	for _, result := range o.results {
		outcomes = append(outcomes, result.Outcome)
	}
	require.Equal(o.T, expected, outcomes, "%+v", o.results)
}

// requireRefusal requires that request fails with advice before it signs anything.
func (o *operator) requireRefusal(request loader.Request, hint string) {
	o.T.Helper()
	before := o.file.Resets
	err := o.runReset(request)
	require.ErrorIs(o.T, err, loader.ErrNotPermitted)
	require.ErrorContains(o.T, err, hint)
	require.Same(o.T, before, o.file.Resets)
}

// runAtStep runs action once, when a run reaches step.
func (o *operator) runAtStep(step loader.Step, action func()) {
	o.onEvent = func(event string) {
		if event == string(step) {
			o.onEvent = nil
			action()
		}
	}
}

func (o *operator) buildArchive(fill func(export.Output)) *archive.Reader {
	var file bytes.Buffer
	writer := archive.NewWriter(&file, o.Parameters.ID, o.WallTime())
	fill(writer.AddRange)
	require.NoError(o.T, writer.Finish())
	reader, err := archive.Open(bytes.NewReader(file.Bytes()), int64(file.Len()), o.Parameters.ID)
	require.NoError(o.T, err)
	return reader
}

func (o *operator) exportNetwork() *archive.Reader {
	return o.buildArchive(func(output export.Output) {
		o.host = o.AddHost("operator", o.MakeAddress(o.hostIndex))
		network, client := o.startHost(identity.GenerateKey(o.host.Random()))
		export.NewClient(o.host, network, client).Export(wholeRing, output, func(err error) {
			require.NoError(o.T, err)
			o.host.Kill()
		})
		o.waitForExit()
	})
}

func (o *operator) exportDisks(peers []*cluster.Peer) *archive.Reader {
	var stores []export.StoppedStore
	for _, peer := range peers {
		stores = append(stores, func(read func(*store.Store) error) error { return read(o.OpenStore(peer.Disk)) })
	}
	return o.buildArchive(func(output export.Output) {
		require.NoError(o.T, export.MergeStores(o.T.Context(), o.Parameters, stores, wholeRing, output))
	})
}

// copyDisks stops peers, and replaces their disks by copies.
func copyDisks(peers []*cluster.Peer) {
	cluster.CrashPeers(peers)
	for _, peer := range peers {
		peer.Disk.RestoreFiles(peer.Disk.Snapshot())
	}
}

// listMembers returns the members of the group with index, of which those in no other group come first.
func (o *operator) listMembers(index int) []*cluster.Peer {
	return o.ListMembers(o.WaitUntilHealthy(time.Minute)[index])
}

// workload writes a new name after each interval, so that no later write hides a lost one.
type workload struct {
	*operator

	savedNames []string
	stop       env.Cancel
}

func (o *operator) startWorkload(interval time.Duration) *workload {
	w := &workload{operator: o}
	host := o.AddHost("writer", o.MakeAddress(operatorIndex-1))
	writer := o.StartNode(host, node.Options{Key: identity.GenerateKey(host.Random())})
	w.stop = env.Repeat(host, interval, func() {
		draft := record.Record{Name: fmt.Sprint("at ", o.Now()), Value: []byte("value")}
		writer.Client.Put(
			cluster.OwnerKey,
			draft,
			lookup.WriteOptions{Timeout: 2 * time.Second},
			func(_ *record.Record, err error) {
				if err == nil {
					w.savedNames = append(w.savedNames, draft.Name)
				}
			},
		)
	})
	return w
}

// requireNoLoss stops the writes, and reads all that were saved.
func (w *workload) requireNoLoss() {
	w.T.Helper()
	w.stop()
	w.RunFor(3 * time.Second)
	require.NotEmpty(w.T, w.savedNames)
	w.requireValues(w.savedNames, "value")
	w.RequireAllSaved()
}

func (o *operator) requireValues(names []string, expected string) {
	o.T.Helper()
	for _, name := range names {
		result := o.Get(name)
		require.NoError(o.T, result.Err, name)
		require.NotNil(o.T, result.Record, "%q is lost", name)
		require.Equal(o.T, expected, string(result.Record.Value), name)
	}
}
