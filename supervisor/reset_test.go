package supervisor_test

import (
	"path/filepath"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyfile"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/netfile"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/host/daemon"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/operator/loader"
	"pollen.example/pollen/supervisor"
)

// discardRing does what "pollen ring reset * --members-gone --discard-records" does.
func (d *deployment) discardRing() {
	rootKey, err := keyfile.Load(filepath.Join(d.directory, supervisor.RootKeyFileName))
	require.NoError(d.t, err)
	options := loader.Options{
		Request: loader.Request{Prefixes: []keyspace.Prefix{{}}, MembersGone: true, DiscardRecords: true},
		RootKey: rootKey, LoaderKey: keyfile.Generate(), Workspace: loader.MemoryWorkspace{},
		SaveResets: func(*ring.ResetList) error { return nil }, OnProgress: func(loader.Progress) {},
	}
	client, err := daemon.Start(
		daemon.Options{
			Network:    (*netfile.Resolved)(d.network).Network(),
			ClientOnly: true,
			ClientKey:  options.LoaderKey,
		},
	)
	require.NoError(d.t, err)
	defer client.Close()
	_, err = daemon.Await(d.newContext(), client, func(n *node.Node, finish func([]loader.Result, error)) env.Cancel {
		options.Env, options.Network, options.Node = client.GetEnv(), client.Network(), n
		loader.Start(options, finish)
		return nil
	})
	require.NoError(d.t, err)
}
