package replica

import (
	"cmp"
	"net/netip"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/wire"
	"pollen.example/pollen/internal/network/fanout"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// maxForwardingBytes limits the forwarded queries that await an answer, and maxSourceBytes the
	// share of one source.
	maxForwardingBytes = 1 << 20
	maxSourceBytes     = maxForwardingBytes / 4
	// A message takes one datagram for about fragmentSize bytes, and each datagram has datagramOverhead bytes of headers.
	fragmentSize, datagramOverhead = 1100, 70

	// Members send heartbeats to monitors, so one that is silent for maxSilence has probably left.
	maxSilence = 30 * time.Second

	writeForwardTimeout = 5 * time.Second
)

// forwardingLoad counts the bytes of forwarded queries that await an answer.
type forwardingLoad struct {
	total    int
	bySource map[netip.Prefix]int
}

func (l *forwardingLoad) hasCapacity(source netip.Prefix, byteCount int) bool {
	return l.total+byteCount <= maxForwardingBytes && l.bySource[source]+byteCount <= maxSourceBytes
}

func (l *forwardingLoad) add(source netip.Prefix, byteCount int) {
	l.total += byteCount
	l.bySource[source] += byteCount
	if l.bySource[source] == 0 {
		delete(l.bySource, source)
	}
}

// forwarder passes the writes of clients on to other members.
type forwarder struct {
	env       env.Env
	transport rpc.Transport
	networkID [32]byte
	ranker    *fanout.Ranker
	load      forwardingLoad
	// commitTime is the latest estimate of a writeCollector that has heard most of its members, or zero.
	commitTime time.Duration
}

func newForwarder(e env.Env, t rpc.Transport, networkID [32]byte) *forwarder {
	return &forwarder{env: e, transport: t, networkID: networkID, ranker: fanout.NewRanker(e, t), load: forwardingLoad{bySource: map[netip.Prefix]int{}}}
}

// forwardWrite passes write to the slots that its header names. It uses the holders of those slots in the configuration
// in which it votes itself.
func (v *Replica) forwardWrite(request *rpc.Request, write *message.Write) {
	if write.Forward == 0 {
		return
	}
	config := v.findForwardingConfig(write.Records[0].Key(), write.Ref)
	if config == nil {
		request.Reply(&message.VoteBatch{IsFinal: true})
		return
	}
	header := message.QueryHeader{Ref: write.Ref, Client: cmp.Or(write.Client, request.From), Nonce: write.Nonce}
	if write.IsForwarded() {
		header.Leader = request.From
	}
	c := &writeCollector{
		forwarder: v.forwarder, request: request, source: ratelimit.GetSource(request.Address), config: config,
		write: write.CopyWithHeader(header).(*message.Write), size: estimateCopySize(write), slots: write.Forward & config.AllSlots(),
	}
	if slot := config.FindSlot(v.transport.Self()); slot >= 0 {
		c.slots = c.slots.Without(slot)
	}
	c.voteCount = min(int(write.VoteCount), config.Quorum(), c.slots.Count())
	copyCount := c.slots.Count()
	if c.voteCount > 0 {
		copyCount = min(copyCount, max(maxHelpers, v.forwarder.countCopies(c.size, maxDirectTime)))
	}
	if !v.forwarder.load.hasCapacity(c.source, copyCount*c.size) {
		request.Reply(&message.Busy{})
		return
	}
	c.start()
}

// estimateCopySize returns the bytes of the datagrams of one forwarded copy of write.
func estimateCopySize(write *message.Write) int {
	size := len(wire.Encode(write)) + len(write.Client)
	return size + (1+size/fragmentSize)*datagramOverhead
}

// findForwardingConfig returns the configuration in which the local peer votes on key, or else that of ref, or nil.
func (v *Replica) findForwardingConfig(key keyspace.Key, ref ring.Ref) *ring.Config {
	if membership, found := v.authority.SelectMembership(key, ref); found {
		return membership.Config
	}
	return v.authority.FindConfig(ref)
}

func (f *forwarder) computeSilencePenalty(id identity.ID) time.Duration {
	if env.IsRecent(f.transport.GetLink(id).LastReceived, f.env.Now(), maxSilence) {
		return 0
	}
	return 2 * fanout.Penalty
}

// shouldDecline reports whether the local peer leaves write to a leader with a less busy processor. config may be nil.
func (f *forwarder) shouldDecline(write *message.Write, config *ring.Config) bool {
	if !write.MayDecline || config == nil || fanout.ComputeOwnExcessLevel(f.env, f.transport, config) < 0.5 {
		return false
	}
	monitors := config.Monitors()
	return 2*(fanout.ListOverloadedMembers(f.env, f.transport, config)&monitors).Count() <= monitors.Count()
}
