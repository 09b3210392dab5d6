// Package replica is the member's side of reads and writes: it votes, stores records, forwards
// writes to other members and notifies subscribers. docs/lookups.md gives the rules.
package replica

import (
	"errors"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/store"
	"pollen.example/pollen/internal/storage/writedebt"
)

// Authority decides where the local peer may vote. group.Manager implements it.
type Authority interface {
	// SelectMembership returns the configuration in which the local peer may vote on key now:
	// preferred if it can, else the oldest in which it can. If found is false, a Writable membership
	// is one in which the peer is not ready yet, and so stores writes without voting.
	SelectMembership(key keyspace.Key, preferred ring.Ref) (membership Membership, found bool)
	// FindConfig returns a configuration of which the local peer is or recently was a member,
	// for forwarding; else nil.
	FindConfig(ref ring.Ref) *ring.Config
}

// Membership is a configuration in which the local peer may vote.
type Membership struct {
	Config *ring.Config
	// Writable reports whether the member may acknowledge writes.
	Writable bool
	// Joint is set instead of Writable if the member is frozen, but may acknowledge writes on behalf of the successor too.
	Joint *Joint
	// IsPartial is as in message.Vote.
	IsPartial bool
	// IsIsolated says that the member does not hear from a quorum, so writes may be saved without its knowledge.
	IsIsolated bool
	// Debts may be nil.
	Debts *writedebt.Ledger
}

// Joint is the state of a member that acknowledges writes during a handoff.
type Joint struct {
	// Continuing is as in message.Vote.
	Continuing ring.Slots
	// Keys holds all keys of each name with a joint acknowledgement so far. The store must keep their entries.
	Keys map[keyspace.Key]bool
}

// Replica answers the queries that one peer receives.
type Replica struct {
	// CountWorkBits rates the proof of work of a write. Only test networks replace it.
	CountWorkBits func(challenge ring.Hash, work uint64) uint8

	env       env.Env
	transport rpc.Transport
	networkID [32]byte
	store     *store.Store
	authority Authority

	quota         quota
	forwarder     *forwarder
	reads         readMeter
	subscriptions subscriptionTable
	listings      listingCache
	// forgedAt holds the time of the latest invalid signature of each sender.
	forgedAt *lru.Cache[identity.ID, time.Duration]
	// spreadWrites holds the digests of the latest writes that were forwarded to all members.
	spreadWrites *lru.Cache[ring.Hash, struct{}]
}

// New registers a Replica with DefaultLimits in mux.
func New(e env.Env, t rpc.Transport, mux *rpc.Mux, networkID [32]byte, s *store.Store, authority Authority) *Replica {
	v := &Replica{
		env: e, transport: t, networkID: networkID, store: s, authority: authority, forwarder: newForwarder(e, t, networkID),
		quota: quota{limits: DefaultLimits()}, subscriptions: subscriptionTable{env: e}, forgedAt: lru.New[identity.ID, time.Duration](maxForgers),
		spreadWrites: lru.New[ring.Hash, struct{}](maxSpreadWrites),
		listings:     newListingCache(), CountWorkBits: message.CountWorkBits,
	}
	rpc.Handle(mux, v.handleRead)
	rpc.Handle(mux, v.handleWrite)
	rpc.Handle(mux, v.handleListingRequest)
	rpc.Handle(mux, v.handleSubscribe)
	rpc.Handle(mux, v.handleWriteStored)
	return v
}

// SetLimits replaces the write quotas.
func (v *Replica) SetLimits(limits Limits) { v.quota.limits = limits }

func (v *Replica) handleRead(request *rpc.Request, read *message.Read) {
	if v.shedHotRead(request, read) || !v.admitRead(request, read) {
		return
	}
	vote, stored := v.VoteOnRead(read)
	v.sendVote(request, read, vote, stored)
}

// admitRead sends no refusal, which would cost as much as the vote.
func (v *Replica) admitRead(request *rpc.Request, read *message.Read) bool {
	work := overload.Work{Class: overload.ClassRead, Bytes: voteSize, Level: read.ShedLevel}
	if entry, _ := v.store.Lookup(read.Key); read.NeedsValue && entry.Version.Compare(read.Known) > 0 {
		work.Bytes += int(entry.Size)
	}
	return request.Admit(work)
}

// VoteOnRead returns the vote on read, and the stored record if read asks for it.
func (v *Replica) VoteOnRead(read *message.Read) (message.Vote, *record.Record) {
	membership, found := v.authority.SelectMembership(read.Key, read.Ref)
	// A corrupt store may lack records or be unable to produce them.
	if !found || errors.Is(v.store.Err(), store.ErrCorrupt) {
		return message.Vote{}, nil
	}
	entry := v.findEntry(read.Key)
	if read.IncludesPromises {
		entry = v.findRegisters(read.Key).findHighest()
	}
	vote := message.Vote{Status: message.VoteVersion, Ref: membership.Config.Ref, Version: entry.Version, IsPartial: membership.IsPartial}
	vote.Expired = v.hasPassed(entry.ExpiresAt)
	vote.Deadline = read.Deadline
	if read.Deadline == message.DeadlineNow {
		vote.Deadline = v.readClock()
	}
	vote.IsPastDeadline = v.hasPassed(vote.Deadline)
	if !read.NeedsValue || !record.IsChange(read.Key, entry.Version, read.Known) {
		return vote, nil
	}
	if read.IncludesPromises {
		return vote, v.loadWithoutValue(entry.Key)
	}
	return vote, v.loadRecord(entry.Key)
}

// SelectConfig returns the configuration in which the local peer votes on key, preferably that of preferred, or nil.
func (v *Replica) SelectConfig(key keyspace.Key, preferred ring.Ref) *ring.Config {
	if membership, found := v.authority.SelectMembership(key, preferred); found {
		return membership.Config
	}
	return nil
}

// ResolveKey returns the stored key in prefix, if there is exactly one.
func (v *Replica) ResolveKey(prefix keyspace.Prefix) (key keyspace.Key, isUnique bool) {
	for entry := range v.store.Entries(prefix) {
		if isUnique {
			return key, false
		}
		key, isUnique = entry.Key, true
	}
	return key, isUnique
}

// hasPassed reports whether the local clock has reached unixSeconds. Zero means never.
func (v *Replica) hasPassed(unixSeconds uint64) bool {
	return unixSeconds != 0 && unixSeconds <= v.readClock()
}

func (v *Replica) readClock() uint64 { return uint64(max(v.env.WallTime().Unix(), 0)) }

// loadRecord returns the stored record of key, or nil if it is absent or unreadable.
func (v *Replica) loadRecord(key keyspace.Key) *record.Record {
	stored, err := v.store.Get(key)
	if err != nil {
		v.env.Logger().Warn("read record failed", "key", key, "error", err)
		return nil
	}
	return stored
}

// sendVote replies to query with vote, and with attachment unless that is nil.
func (v *Replica) sendVote(request *rpc.Request, query message.Query, vote message.Vote, attachment *record.Record) {
	voteReply := message.VoteReply{Vote: vote}
	if header := query.Header(); header.IsForwarded() {
		mac, isValid := vote.ComputeMAC(v.transport.DeriveVoteKey, v.transport.Self(), query)
		if !isValid {
			return
		}
		voteReply.MAC = &mac
	}
	request.Reply(message.PackVoteReply(voteReply, attachment))
}
