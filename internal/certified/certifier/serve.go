package certifier

import (
	"time"

	"pollen.example/pollen/internal/certified/certificate"
	"pollen.example/pollen/internal/certified/referral"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/store"
)

const (
	// minRemainingLifetime is about the width of a reader's bounds. It would reject an older certificate.
	minRemainingLifetime = 200 * time.Millisecond
	// usualDrift is that of an origin while the supervisor runs. More drift shortens the period.
	usualDrift = 250 * time.Millisecond
	// proofSize is the typical size of a CertifiedReply without its record, in bytes.
	proofSize = 1800
)

// heldCertificate is a verified certificate with what a monitor needs to serve it.
type heldCertificate struct {
	*certificate.Certificate
	chain     *certificate.Chain
	headerTag certificate.HeaderTag
	state     store.Index
	collector identity.ID
	// expiresAt is on the local monotonic clock. Safety does not depend on it.
	expiresAt time.Duration
	// drift is the part of the lifetime that readers have lost to the age of the origin. expiresAt excludes it.
	drift time.Duration
}

func (h *heldCertificate) isServable(now time.Duration) bool {
	return h != nil && h.expiresAt-now > minRemainingLifetime
}

func (h *heldCertificate) getProposalTime() time.Duration {
	return h.expiresAt + h.drift - h.Lifetime + expiryMargin
}

func (c *Certifier) handleCertificate(request *rpc.Request, m *message.StateCertificate) {
	request.Reply(&message.Ack{})
	config := c.findConfig(m.Statement.Ref)
	g := c.findGroup(m.Statement.Ref.Prefix)
	if g == nil {
		return
	}
	if config == nil {
		config = g.config
	}
	if !c.admitRequest(g, config, config.Monitors(), request.From, smallRequestCost) || c.hasFailedAudits(request.From) {
		return
	}
	if g.current != nil && m.Statement.Origin == g.current.Origin && m.Statement.ExpiresAt <= g.current.ExpiresAt {
		return
	}
	c.resolveKeyTable(g, config.Contact(config.FindSlot(request.From)), m.Header, func(table *certificate.KeyTable) {
		received := &certificate.Certificate{Statement: m.Statement, Signature: table.BuildMultisignature(m.Signers, m.Signature)}
		if received.Verify(c.Network, table.GetHeader()) == nil {
			c.acceptCertificate(g, request.From, received, table)
		}
	})
}

// acceptCertificate makes verified the current certificate of g, if it expires last.
func (c *Certifier) acceptCertificate(g *group, collector identity.ID, verified *certificate.Certificate, table *certificate.KeyTable) {
	bounds, found := c.Time.FindBounds(verified.Origin)
	held := &heldCertificate{
		Certificate: verified, collector: collector, chain: table.Chain, headerTag: table.GetHeader().ComputeTag(),
		expiresAt: c.Env.Now() + min(verified.ExpiresAt-bounds.Earliest, verified.Lifetime) - bounds.ComputeDrift(), drift: bounds.ComputeDrift(),
	}
	if !found || g.current != nil && (held.expiresAt <= g.current.expiresAt || held.Claim == g.current.Claim) {
		return
	}
	if g.keys.findTable(held.headerTag) == nil {
		g.keys.addTable(table, g.config)
	}
	c.serveCertificate(g, held)
}

// serveCertificate makes held the current certificate of g, now or when its state arrives.
func (c *Certifier) serveCertificate(g *group, held *heldCertificate) {
	var found bool
	if held.state, found = g.states.find(held.Root); !found {
		// It cannot be served, so it must not postpone the local peer's turn.
		g.early = held
		return
	}
	g.current, g.baseState, g.early = held, held.state, nil
	if held.Ref == g.handoffRef {
		g.handoffState = nil
	}
	proposedAt, period := held.getProposalTime(), c.getPeriod(g.config)
	if r := g.schedule.round; r != nil {
		r.rivalDuration = c.Env.Now() - proposedAt
	}
	c.followCollector(g, held.collector, proposedAt+min(period, max(period+usualDrift-held.drift, period/2)))
}

// findServingGroup returns the group whose certificate for key expires last, or nil.
func (c *Certifier) findServingGroup(key keyspace.Key) (best *group) {
	for _, g := range c.groups {
		if g.config.Prefix.Contains(key) && g.current.isServable(c.Env.Now()) && (best == nil || g.current.expiresAt > best.current.expiresAt) {
			best = g
		}
	}
	return best
}

func (c *Certifier) handleRead(request *rpc.Request, m *message.CertifiedRead) {
	g := c.findServingGroup(m.Key)
	if g != nil && c.Referrer.ReferReader(request, m, message.TierRoot) {
		return
	}
	stored, _ := c.Store.Lookup(m.Key)
	if !referral.AdmitReply(request, m, proofSize+int(stored.Size)) {
		request.Reply(&message.Busy{})
		return
	}
	if g == nil {
		request.Reply(&message.Ack{})
		return
	}
	held := g.current
	reply := &message.CertifiedReply{Path: held.state.Prove(g.config.Prefix, m.Key), Certificate: *held.Certificate, Chain: held.chain}
	reply.OmitKnownSigners(m, held.headerTag)
	if certified, _ := held.state.Lookup(m.Key); certified.Version.Compare(m.Known) > 0 || stored.Version.Compare(m.Known) > 0 {
		entry := message.EntrySummary{Key: m.Key, Version: certified.Version}
		if reply.Record = c.loadRecord(g, entry); reply.Record == nil {
			c.auditEntry(g, held.collector, entry)
			request.Reply(&message.Ack{})
			return
		}
	}
	c.Tokens.RedeemToken(request, m.Token)
	request.Reply(reply)
}
