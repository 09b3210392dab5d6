package aggregation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/quorum"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// attestTimeout is how long an aggregator works on a batch, and how long its reply is accepted.
	attestTimeout = 3 * time.Second
	// collectionDelay is the time that a root aggregator needs for the votes of most batches.
	collectionDelay = 350 * time.Millisecond
	// batchMargin is the time by which the request of a leaf should precede the batch of its root.
	batchMargin = 40 * time.Millisecond
)

var errUnknownConfiguration = errors.New("attestation names an unknown configuration")

// attested is a verified Attestation.
type attested struct {
	*message.Attestation
	// record is the record that the votes allow a read to return, or nil for an absent key.
	record *record.Record
	// tally holds the votes. It is nil for a blob.
	tally *quorum.Tally
}

// attestCall is one request to one aggregator.
type attestCall struct {
	upstream *upstream
	to       aggregatorContact
	request  *message.AttestRequest
	// known is the record of request.Known, or nil.
	known  *record.Record
	onDone func(attested)
	// nonceCount is the nonceQueue.batchedCount of the request.
	nonceCount int
	sentAt     time.Duration

	cancelTimer, cancelCall env.Cancel
	isAccepted, isStopped   bool
}

// fetchAttestation implements nonceQueue.fetch. If the aggregator refuses, lies or is late, it
// has the queue start another batch.
func (u *upstream) fetchAttestation(root ring.Hash, onDone func(attested)) env.Cancel {
	to, found := u.chooseAggregator()
	if !found {
		return func() {}
	}
	x := &attestCall{upstream: u, to: to, known: u.queue.held, onDone: onDone, nonceCount: u.queue.batchedCount, sentAt: u.queue.client.env.Now()}
	x.request = &message.AttestRequest{Key: u.queue.key, Tier: to.tier, IsFromLeaf: u.isLeaf, Nonce: root, Known: getVersion(u.queue.held)}
	x.request.IsForced = u.busyReplies.IsSet(x.sentAt)
	options := rpc.CallOptions{Timeout: attestTimeout, Once: true, Stream: true}
	x.cancelCall = u.queue.client.transport.Call(to.Contact, x.request, options, x.handleReply)
	x.setTimeout(u.queue.client.estimateTimeout(to.ID))
	u.open = append(u.open, x)
	u.fillWidth()
	return x.stop
}

// estimateTimeout has a wider margin than that of a vote, because a hedge costs an attestation.
func (c *Client) estimateTimeout(aggregator identity.ID) time.Duration {
	return rpc.AddTimeoutMargin(c.router.Ranker().EstimateTimeout(aggregator))
}

// estimateBatchDelay returns the time within which an aggregator of tier answers most requests.
func estimateBatchDelay(tier message.Tier) time.Duration {
	if tier == message.TierRoot {
		return rootInterval + collectionDelay
	}
	return batchMargin + rpc.AssumedRTT + estimateBatchDelay(message.TierRoot)
}

// setTimeout makes the request overdue after timeout.
func (x *attestCall) setTimeout(timeout time.Duration) {
	x.cancelTimer.Stop()
	x.cancelTimer = x.upstream.queue.client.env.After(timeout, func() { x.upstream.replaceAggregator(x) })
}

func (x *attestCall) stop() {
	x.isStopped = true
	x.cancelTimer()
	x.cancelCall()
	x.upstream.open = slices.DeleteFunc(x.upstream.open, func(other *attestCall) bool { return other == x })
}

func (x *attestCall) handleReply(reply message.Message, _ error) {
	if ack, isAck := reply.(*message.AttestAck); isAck {
		x.handleAcceptance(ack)
		return
	}
	x.cancelCall()
	x.cancelTimer()
	switch reply := reply.(type) {
	case *message.Attestation:
		x.handleAttestation(reply, true)
		return
	case *message.KeyHot:
		x.upstream.handleRefusal(x.to, reply)
	case *message.Busy:
		x.upstream.busyReplies.CountEvent(x.upstream.queue.client.env.Now(), busyReplyRate)
	}
	x.upstream.replaceAggregator(x)
}

// handleAcceptance uses the time of the batch to fetch a newer configuration, or else to prove the
// local address, for 1.5 kB less than padding.
func (x *attestCall) handleAcceptance(ack *message.AttestAck) {
	if x.isAccepted {
		return
	}
	x.isAccepted = true
	if x.upstream.isLeaf && x.nonceCount == x.upstream.queue.batchedCount {
		// The next request then reaches the root just before its next batch, so that a nonce waits for one interval and not two.
		x.upstream.queue.setNextBatchTime(x.sentAt + min(message.FromMillis(ack.BatchMillis), rootInterval) + rootInterval - batchMargin)
	}
	usual := estimateBatchDelay(x.to.tier)
	x.setTimeout(min(max(message.FromMillis(ack.DelayMillis), usual), 2*usual) + x.upstream.queue.client.transport.GetLink(x.to.ID).RTT/2)
	switch keyGroup := x.upstream.queue.client.router.FindRoute(x.upstream.queue.key); {
	case !x.upstream.isFetching && (keyGroup == nil || keyGroup.Config.Compare(ack.Ref) < 0) && ack.Ref != ring.Ref{}:
		x.upstream.isFetching = true
		x.upstream.queue.client.router.Fetch(x.to.Contact, x.upstream.queue.key, &ack.Ref, func(*routing.Route, error) { x.upstream.isFetching = false })
	case x.upstream.preferred.ID != x.to.ID:
		x.upstream.queue.client.transport.Send(x.to.Contact, &message.Heartbeat{})
	}
}

// handleAttestation delivers attestation if it is valid. With mayFetch it asks the aggregator for
// the proof of an unknown configuration.
func (x *attestCall) handleAttestation(attestation *message.Attestation, mayFetch bool) {
	result, err := x.verifyAttestation(attestation)
	switch {
	case err == nil:
		x.upstream.preferred, x.upstream.failureCount = x.to, 0
		x.onDone(result)
	case mayFetch && errors.Is(err, errUnknownConfiguration):
		x.setTimeout(x.upstream.queue.client.estimateTimeout(x.to.ID))
		x.upstream.queue.client.router.Fetch(x.to.Contact, x.upstream.queue.key, &attestation.Sets[0].Ref, func(*routing.Route, error) {
			if !x.isStopped {
				x.handleAttestation(attestation, false)
			}
		})
	default:
		x.upstream.queue.client.env.Logger().Debug("attestation rejected", "key", x.upstream.queue.key, "aggregator", x.to.ID, "error", err)
		x.upstream.replaceAggregator(x)
	}
}

// verifyAttestation checks that a quorum signed, after the nonce was chosen, for the attached or
// the held record or an older version.
func (x *attestCall) verifyAttestation(attestation *message.Attestation) (attested, error) {
	limit := maxTreeDepth
	if x.to.tier != message.TierRoot {
		limit += maxTreeDepth
	}
	if len(attestation.Path) > limit {
		return attested{}, fmt.Errorf("attestation path has %d hashes, limit is %d", len(attestation.Path), limit)
	}
	result := attested{Attestation: attestation, record: x.known}
	if getVersion(attestation.Record).Compare(x.request.Known) > 0 {
		if err := attestation.Record.VerifyForKey(x.upstream.queue.client.network.ID, x.upstream.queue.key); err != nil {
			return attested{}, err
		}
		result.record = attestation.Record
	}
	if isBlob(result.record) {
		return result, nil
	}
	if len(attestation.Sets) == 0 || !attestation.Sets[0].Ref.Prefix.Contains(x.upstream.queue.key) {
		return attested{}, errors.New("attestation has no votes from the range of the key")
	}
	proven := x.upstream.queue.client.router.FindRef(attestation.Sets[0].Ref)
	if proven == nil {
		return attested{}, errUnknownConfiguration
	}
	result.tally = quorum.NewTally(proven.Config)
	root := ComputeRoot(x.request.Nonce, attestation.Path)
	signatures := identity.Batch{HasRecurringSigners: true}
	for _, set := range attestation.Sets {
		signed := set.EncodeForSigning(x.upstream.queue.client.network.ID, x.upstream.queue.key, root)
		for index, slot := range slices.Collect(set.Voters.All()) {
			if slot >= proven.Config.Size() {
				return attested{}, fmt.Errorf("attestation has a vote of slot %d, and %s has %d", slot, set.Ref, proven.Config.Size())
			}
			signatures.Add(proven.Config.Members[slot].ID, signed, set.Signatures[index])
			result.tally.Add(proven.Config.Members[slot].ID, set.Vote)
		}
	}
	if !signatures.Verify() {
		return attested{}, fmt.Errorf("a vote in %s has an invalid signature", proven.Config.Ref)
	}
	if !result.tally.DecideRead(quorum.Read{Key: x.upstream.queue.key, Held: quorum.NewCandidate(result.record)}).IsFinal() {
		return attested{}, fmt.Errorf("votes in %s are no quorum for sequence %d", proven.Config.Ref, getVersion(result.record).Sequence)
	}
	return result, nil
}
