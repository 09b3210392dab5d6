package group

import (
	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/serving/replica"
	"pollen.example/pollen/internal/storage/checkpoint"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/storage/store"
)

// startTransferServices creates the services that move records between members.
func (g *Manager) startTransferServices(options Options) {
	g.transfers = statesync.New(statesync.Options{
		Env: g.env, Transport: g.transport, Mux: options.Mux, Store: g.store, NetworkID: g.network.ID, Host: g,
		OnTransfer: g.recordTransfer, IsKnownSender: g.isKnownSender,
	})
	g.checkpoints = checkpoint.New(checkpoint.Options{Sync: g.transfers, Key: g.key, RestartDelay: g.timing.Grace, Retention: g.timing.Retention})
}

// Store returns the store that holds the records of the memberships.
func (g *Manager) Store() *store.Store { return g.store }

// runRepair starts an anti-entropy session with a member of v.
func (s *services) runRepair(repairer *statesync.Repairer, v *view, onDifference func(newerCount int)) {
	repairer.Start(s.transfers, statesync.Repair{
		Config: v.config, Scope: buildCopyScope(v), MayPush: v.member != nil && v.member.isOpen(), OnDifference: onDifference,
		MayFetch: replica.DefaultLimits().ComputeFill(s.store.GetLiveUsage(v.config.Prefix)) < 1,
	})
}

// startAfterCopy runs start once the store is nearly current for prefix. It copies from sources if necessary.
func (m *membership) startAfterCopy(prefix keyspace.Prefix, sources *ring.Config, buildScope func() statesync.Scope, start func() env.Cancel) env.Cancel {
	if m.manager.holdsCopy(prefix) {
		return start()
	}
	var cancel env.Cancel
	cancel = m.transfers.CopyInBackground(prefix, func() (*ring.Config, statesync.Scope) { return sources, buildScope() }, m.getCopyUrgency, func() { cancel = start() })
	return func() { cancel() }
}

// mergeSources calls onDone once the store holds every record that merge.Threshold sources held.
func (m *membership) mergeSources(merge statesync.Merge, onDone func()) env.Cancel {
	merge.Grace = m.timing.Grace
	return m.startAfterCopy(merge.Prefix, merge.Sources, merge.BuildScope, func() env.Cancel { return m.transfers.Merge(merge, onDone) })
}
