package group

import (
	"slices"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/membership/lifecycle"
	"pollen.example/pollen/internal/network/rpc"
)

// The groups of a reset are loading until their loader opens them. They change their members as usual, which hands the
// loaded records on like saved writes, but they neither serve nor resize. Opening is an epoch with the same members.

// handleLoad merges the loader's records like a repair, without quotas or conditions.
func (g *Manager) handleLoad(request *rpc.Request, load *message.Load) {
	isAddressed := func(m *membership) bool { return m.config.Ref == load.Ref && m.proof != nil }
	index := slices.IndexFunc(g.memberships, isAddressed)
	isPermitted := index >= 0 && g.network.Resets.IsLoader(request.From, load.Ref.Prefix)
	isStored := isPermitted && g.memberships[index].storeLoaded(load.Records)
	if !isStored {
		request.Reply(&message.LoadReply{})
		return
	}
	g.store.Sync(func() { request.Reply(&message.LoadReply{IsStored: true}) })
}

// storeLoaded reports whether the member has stored all of records, and may acknowledge them.
func (m *membership) storeLoaded(records []*record.Record) bool {
	isForeign := func(r *record.Record) bool { return !m.config.Prefix.Contains(r.Key()) || r.Era() > m.config.Era }
	mayLoad := m.getVotePermission().Write == lifecycle.WriteLoad
	if !mayLoad || slices.ContainsFunc(records, isForeign) || record.VerifyAll(records, m.network.ID) != nil {
		return false
	}
	for _, r := range records {
		if _, err := m.store.Put(r); err != nil {
			return false
		}
	}
	return true
}

func (g *Manager) handleOpen(request *rpc.Request, open *message.Open) {
	for _, m := range g.memberships {
		if g.network.Resets.IsLoader(request.From, m.config.Prefix) && m.isOpenSignature(&open.Signature) {
			m.openSignature = &open.Signature
			m.scheduleTick(0)
		}
	}
	request.Reply(&message.Ack{})
}

// isOpenSignature reports whether signature, which may be nil, permits the group to end its loading.
func (m *membership) isOpenSignature(signature *identity.Signature) bool {
	return signature != nil && m.config.IsLoading() && m.network.Resets.VerifyOpen(m.config, *signature)
}
