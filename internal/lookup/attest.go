package lookup

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	// attestTimeout is how long an aggregator works on a batch, and how long its reply is accepted.
	attestTimeout = 3 * time.Second
	// collectionDelay is the time that a root aggregator needs for the votes of most batches.
	collectionDelay = 350 * time.Millisecond
)

var errUnknownConfiguration = errors.New("attestation names an unknown configuration")

// attested is a verified Attestation.
type attested struct {
	*message.Attestation
	// record is the record that the votes allow a read to return, or nil for an absent key.
	record *record.Record
	// tally holds the votes. It is nil for a blob.
	tally *tally
}

// attestCall is one request to one aggregator.
type attestCall struct {
	*upstream
	to      ring.Contact
	request *message.AttestRequest
	// known is the record of request.Known, or nil.
	known  *record.Record
	onDone func(attested)

	// dueAt is when an accepted request is overdue.
	dueAt                   time.Duration
	cancelTimer, cancelCall env.Cancel
	isAccepted, isStopped   bool
}

// fetchAttestation implements nonceQueue.fetch. If the aggregator refuses, lies or is late, it
// has the queue start another batch.
func (u *upstream) fetchAttestation(home *route, root ring.Hash, onDone func(attested)) env.Cancel {
	to, found := u.chooseAggregator(home.config.Prefix)
	if !found {
		return func() {}
	}
	u.latest = to.ID
	ackTimeout := unknownTimeout
	if rtt := u.transport.GetLink(to.ID).RTT; rtt != 0 {
		ackTimeout = rtt + rtt/2 + 2*rpc.TimeoutMargin
	}
	x := &attestCall{upstream: u, to: to, known: u.held, onDone: onDone, dueAt: u.env.Now() + ackTimeout + estimateBatchDelay(u.tier)}
	x.request = &message.AttestRequest{Key: u.key, Tier: u.tier, Nonce: root, Known: getVersion(u.held)}
	options := rpc.CallOptions{Timeout: attestTimeout, Once: true, Stream: true}
	x.cancelTimer = u.env.After(ackTimeout+u.transport.GetQueueDelay(), func() { u.replaceAggregator(to.ID) })
	x.cancelCall = u.transport.Call(to, x.request, options, x.handleReply)
	u.scheduleSecondRequest()
	return x.stop
}

// estimateBatchDelay returns the time within which an aggregator of tier answers most requests.
func estimateBatchDelay(tier message.Tier) time.Duration {
	if tier == message.TierRoot {
		return batchIntervals[tier] + collectionDelay
	}
	return batchIntervals[tier] + rpc.AssumedRTT + estimateBatchDelay(message.TierRoot)
}

func (x *attestCall) stop() {
	x.isStopped = true
	x.cancelTimer()
	x.cancelCall()
}

func (x *attestCall) handleReply(reply message.Message, _ error) {
	if ack, isAck := reply.(*message.AttestAck); isAck && ack.Accepted {
		x.handleAcceptance()
		return
	}
	x.cancelCall()
	x.cancelTimer()
	if attestation, isAttestation := reply.(*message.Attestation); isAttestation {
		x.handleAttestation(attestation, true)
	} else {
		x.replaceAggregator(x.to.ID)
	}
}

func (x *attestCall) handleAcceptance() {
	if x.isAccepted {
		return
	}
	x.cancelTimer()
	x.isAccepted, x.cancelTimer = true, x.env.After(max(x.dueAt-x.env.Now(), 0), func() { x.replaceAggregator(x.to.ID) })
	if x.preferred.ID != x.to.ID {
		// This proves the local address while the batch runs, for 1.5 kB less than padding.
		x.transport.Send(x.to, &message.Heartbeat{})
	}
}

// handleAttestation delivers attestation if it is valid. With mayFetch it asks the aggregator for
// the proof of an unknown configuration.
func (x *attestCall) handleAttestation(attestation *message.Attestation, mayFetch bool) {
	result, err := x.verifyAttestation(attestation)
	switch {
	case err == nil:
		x.preferred, x.failureCount = x.to, 0
		x.onDone(result)
	case mayFetch && errors.Is(err, errUnknownConfiguration):
		x.cancelTimer = x.env.After(unknownTimeout, func() { x.replaceAggregator(x.to.ID) })
		x.router.fetch(x.to, x.key, &attestation.Sets[0].Ref, func(*route, error) {
			if !x.isStopped {
				x.handleAttestation(attestation, false)
			}
		})
	default:
		x.env.Logger().Debug("attestation rejected", "key", x.key, "aggregator", x.to.ID, "error", err)
		x.replaceAggregator(x.to.ID)
	}
}

// verifyAttestation checks that a quorum signed, after the nonce was chosen, for the attached or
// the held record or an older version.
func (x *attestCall) verifyAttestation(attestation *message.Attestation) (attested, error) {
	if limit := int(x.tier+1) * maxTreeDepth; len(attestation.Path) > limit {
		return attested{}, fmt.Errorf("attestation path has %d hashes, limit is %d", len(attestation.Path), limit)
	}
	result := attested{Attestation: attestation, record: x.known}
	if getVersion(attestation.Record).Compare(x.request.Known) > 0 {
		if err := x.verifyRecord(x.key, attestation.Record); err != nil {
			return attested{}, err
		}
		result.record = attestation.Record
	}
	if isBlob(result.record) {
		return result, nil
	}
	if len(attestation.Sets) == 0 || !attestation.Sets[0].Ref.Prefix.Contains(x.key) {
		return attested{}, errors.New("attestation has no votes from the range of the key")
	}
	proven := x.router.table.findRef(attestation.Sets[0].Ref)
	if proven == nil {
		return attested{}, errUnknownConfiguration
	}
	result.tally = newTally(proven)
	root := computeRoot(x.request.Nonce, attestation.Path)
	for _, set := range attestation.Sets {
		signed := set.EncodeForSigning(x.network.ID, x.key, root)
		for index, slot := range slices.Collect(set.Voters.All()) {
			if slot >= proven.config.Size() || !proven.config.Members[slot].ID.Verify(signed, set.Signatures[index]) {
				return attested{}, fmt.Errorf("vote of slot %d in %s has an invalid signature", slot, set.Ref)
			}
			result.tally.add(proven.config.Members[slot].ID, set.Vote)
		}
	}
	if !isAttested(result.tally, result.record) {
		return attested{}, fmt.Errorf("votes in %s are no quorum for sequence %d", proven.config.Ref, getVersion(result.record).Sequence)
	}
	return result, nil
}

// isAttested reports whether the votes of t allow a read to return r, which is nil for an absent key.
func isAttested(t *tally, r *record.Record) bool {
	return t.isQuorum(listAtMost(t, getVersion(r))) && (r == nil || r.Era() <= t.config.Era) && isReturnable(r, decideExpiry(t, r))
}
