package aggregation

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/quorum"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// signRequestSize is the approximate size of one SignRequest on the wire, in bytes.
	signRequestSize = 140
	// signRetryDelay is the shortest time after which the members without a useful vote are asked once more.
	signRetryDelay = 400 * time.Millisecond
	// Of the members whose vote needs a newer record or configuration, one in sourceStep is asked for it.
	sourceStep = 6
)

// signedTally is a tally with the signature of each vote.
type signedTally struct {
	*quorum.Tally
	signatures [ring.MaxGroupSize]identity.Signature
}

// collection is the work of a root aggregator on one batch: it has the members sign the root.
type collection struct {
	client *Client
	target *routing.Route
	key    keyspace.Key
	root   ring.Hash
	held   quorum.Candidates
	onDone func(attested)
	// deadline is the expiry time that the members are asked about, or zero. It changes at most once.
	deadline           uint64
	hasChangedDeadline bool

	tallies []*signedTally
	// voteReplies holds the latest reply of each slot of target, or nil.
	voteReplies [ring.MaxGroupSize]*message.SignedVoteReply
	// newerVoteCount counts votes above complete, and unprovenVoteCount those in unknown configurations.
	newerVoteCount, unprovenVoteCount int
	isDone                            bool
	cleanups                          []env.Cancel
}

// collectAttestation passes an attestation of the key of q that covers root to onDone, unless the members
// of target fail to give one in two attempts. The first asks only the slots queried.
func (c *Client) collectAttestation(target *routing.Route, queried ring.Slots, root ring.Hash, q *nonceQueue, onDone func(attested)) env.Cancel {
	held := q.held
	x := &collection{client: c, target: target, key: q.key, root: root, onDone: onDone}
	x.held.Add(held)
	if held != nil {
		// These votes also show that a newer version with a later expiry is live.
		x.deadline = held.ExpiresAt
	}
	for slot := range queried.All() {
		x.queryMember(slot, false)
	}
	x.cleanups = append(x.cleanups, c.env.After(max(signRetryDelay, rpc.AddTimeoutMargin(q.fetchTime)), x.repeatQuery))
	return x.stop
}

// repeatQuery asks the members that have no useful vote, and suspects the route if almost none answered.
func (x *collection) repeatQuery() {
	for slot := range x.target.Config.Members {
		if x.voteReplies[slot] == nil || x.voteReplies[slot].Deadline != x.deadline || x.isNewer(slot) {
			x.queryMember(slot, x.isNewer(slot))
		}
	}
	if !slices.ContainsFunc(x.tallies, func(t *signedTally) bool { return t.IncludesHonestMember(t.Voted()) }) {
		x.cleanups = append(x.cleanups, x.client.router.Search(x.key, routing.SearchOptions{IsSuspect: true}, func(*routing.Route, error) {}))
	}
}

func (x *collection) stop() {
	x.isDone = true
	for _, cancel := range x.cleanups {
		cancel()
	}
}

func (x *collection) isNewer(slot int) bool {
	return x.voteReplies[slot] != nil && x.voteReplies[slot].Version.Compare(x.held.Complete.Version) > 0
}

func (x *collection) queryMember(slot int, withRecord bool) {
	read := message.Read{QueryHeader: message.QueryHeader{Ref: x.target.Config.Ref}, Key: x.key, NeedsValue: withRecord, Known: x.held.Complete.Version, Deadline: x.deadline}
	request, options := &message.SignRequest{Read: read, Root: x.root, Address: x.client.getAddress()}, rpc.CallOptions{Timeout: attestTimeout, Once: true}
	x.cleanups = append(x.cleanups, rpc.Call(x.client.transport, x.target.Config.Contact(slot), request, options, func(voteReply *message.SignedVoteReply, err error) {
		if err == nil {
			x.handleVoteReply(slot, voteReply)
		}
	}))
}

func (x *collection) handleVoteReply(slot int, voteReply *message.SignedVoteReply) {
	isFirst := x.voteReplies[slot] == nil
	x.voteReplies[slot] = voteReply
	x.addRecord(voteReply.Record)
	if isFirst && x.isNewer(slot) {
		x.newerVoteCount++
		if x.newerVoteCount%sourceStep == 1 {
			x.queryMember(slot, true)
		}
	}
	if isFirst && x.client.router.FindRef(voteReply.Ref) == nil {
		x.unprovenVoteCount++
		if x.unprovenVoteCount%sourceStep == 0 {
			x.fetchConfiguration(slot)
		}
	}
	x.addVote(slot)
	x.finishIfAttested()
}

// fetchConfiguration asks a member for the configuration of its vote, and then counts all votes again.
func (x *collection) fetchConfiguration(slot int) {
	x.client.router.Fetch(x.target.Config.Contact(slot), x.key, &x.voteReplies[slot].Ref, func(_ *routing.Route, err error) {
		if err != nil || x.isDone {
			return
		}
		for other, voteReply := range x.voteReplies {
			if voteReply != nil {
				x.addVote(other)
			}
		}
		x.finishIfAttested()
	})
}

func (x *collection) finishIfAttested() {
	if result, found := x.findResult(); found {
		x.stop()
		x.onDone(result)
	}
}

func (x *collection) addRecord(attachment *record.Record) {
	if getVersion(attachment).Compare(x.held.Complete.Version) > 0 && attachment.Era() <= x.target.Config.Era && attachment.VerifyForKey(x.client.network.ID, x.key) == nil {
		x.held.Add(attachment)
	}
}

// addVote counts the first authentic vote of a member in each proven configuration, and replaces
// it by the first one on a changed deadline.
func (x *collection) addVote(slot int) {
	voteReply := x.voteReplies[slot]
	voter, proven := x.target.Config.Members[slot].ID, x.client.router.FindRef(voteReply.Ref)
	if proven == nil || !voteReply.Ref.Prefix.Contains(x.key) || !voter.Verify(voteReply.EncodeForSigning(x.client.network.ID, x.key, x.root), voteReply.Signature) {
		return
	}
	index := slices.IndexFunc(x.tallies, func(t *signedTally) bool { return t.Config().Ref == voteReply.Ref })
	if index < 0 {
		index, x.tallies = len(x.tallies), append(x.tallies, &signedTally{Tally: quorum.NewTally(proven.Config)})
	}
	if t, ownSlot := x.tallies[index], proven.Config.FindSlot(voter); ownSlot >= 0 &&
		(!t.Voted().Has(ownSlot) || voteReply.Deadline == x.deadline && t.GetVote(ownSlot).Deadline != x.deadline) {
		t.Retain(t.Voted().Without(ownSlot))
		t.Add(voter, voteReply.Vote)
		t.signatures[ownSlot] = voteReply.Signature
	}
}

func (x *collection) findResult() (attested, bool) {
	if isBlob(x.held.Complete.Record) {
		return attested{Attestation: &message.Attestation{}, record: x.held.Complete.Record}, true
	}
	for _, t := range x.tallies {
		for _, held := range x.held.List() {
			// The expiry must follow from the votes that the attestation carries.
			carried := *t.Tally
			carried.Retain(t.ListAtMost(held.Version))
			switch outcome := carried.DecideRead(quorum.Read{Key: x.key, Held: held}); {
			case outcome.IsFinal():
				return attested{t.buildAttestation(held.Version), held.Record, &carried}, true
			case outcome == quorum.ReadNeedsExpiry:
				x.changeDeadline(held.Record.ExpiresAt)
			}
		}
	}
	return attested{}, false
}

// changeDeadline asks all members about the expiry time of a record that too few of them hold.
func (x *collection) changeDeadline(expiresAt uint64) {
	if x.hasChangedDeadline || x.deadline == expiresAt {
		return
	}
	x.deadline, x.hasChangedDeadline = expiresAt, true
	for slot := range x.target.Config.Members {
		x.queryMember(slot, false)
	}
}

// buildAttestation returns the signed votes for version or an older one.
func (t *signedTally) buildAttestation(version record.Version) *message.Attestation {
	var sets []message.SignedVoteSet
	for slot := range t.ListAtMost(version).All() {
		index := slices.IndexFunc(sets, func(set message.SignedVoteSet) bool { return set.Vote == t.GetVote(slot) })
		if index < 0 {
			index, sets = len(sets), append(sets, message.SignedVoteSet{Vote: t.GetVote(slot)})
		}
		set := &sets[index]
		set.Voters, set.Signatures = set.Voters.With(slot), append(set.Signatures, t.signatures[slot])
	}
	return &message.Attestation{Sets: sets}
}
