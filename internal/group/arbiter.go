package group

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	// partitionSampleSize is the number of random peers that an arbiter's member probes.
	partitionSampleSize = 96
	// requestFanout is the number of members to which a new order request is passed on.
	requestFanout = 4
)

// arbitration is a member's state in ordering the recovery of the range before its own.
type arbitration struct {
	// pendingRequest is the best valid request that the group has not ordered.
	pendingRequest *ring.RecoveryRequest
	receivedAt     time.Duration
	// isConnected is set if the latest sample found at most a third of the peers missing.
	isConnected bool
	sampledAt   time.Duration
}

func (g *Manager) handleOrderRequest(request *rpc.Request, orderRequest *message.OrderRequest) {
	reply, prefix := &message.OrderReply{}, orderRequest.Config.Prefix
	for _, m := range g.memberships {
		if m.proof == nil || m.isReplaced() || !m.config.Prefix.Contains(prefix.NextKey()) || m.config.Prefix.Overlaps(prefix) {
			continue
		}
		if orderRequest.CanFollow(m.config.Order) {
			m.acceptRecoveryRequest(&orderRequest.RecoveryRequest)
		} else if ready := m.certifyReady(); ready != nil {
			reply.Order = &ring.OrderProof{Arbiter: m.proof, Ready: ready}
		}
	}
	request.Reply(reply)
}

// compareRequests orders competing requests, so that all members settle on the same one.
func compareRequests(a, b *ring.RecoveryRequest) int {
	return cmp.Or(
		a.Config.Compare(b.Config.Ref),
		cmp.Compare(a.Reports.Signers.Count(), b.Reports.Signers.Count()),
		bytes.Compare(a.Reports.Subject[:], b.Reports.Subject[:]),
	)
}

// hasPendingRequest reports whether a request is held. It expires, because the stall may end.
func (m *membership) hasPendingRequest() bool {
	return m.pendingRequest != nil && m.env.Now()-m.receivedAt < m.timing.stall
}

func (m *membership) acceptRecoveryRequest(request *ring.RecoveryRequest) {
	if !m.isOpen() || m.hasPendingRequest() && compareRequests(request, m.pendingRequest) <= 0 {
		return
	}
	// A replayed request for a configuration that has since been replaced needs no order.
	known := m.router.Find(request.Stalled.Config().Prefix.FirstKey())
	if known != nil && known.Config().Compare(request.Newest()) > 0 || request.Verify(m.network) != nil {
		return
	}
	m.pendingRequest, m.receivedAt = request, m.env.Now()
	for range requestFanout {
		m.transport.Send(m.config.Contact(m.pickSlot(m.config.AllSlots())), &message.OrderRequest{RecoveryRequest: *request})
	}
	if m.tryStartInterval(&m.sampledAt, m.timing.repair) {
		m.sampleConnectivity(request)
	}
	m.scheduleTick(m.timing.debounce)
}

// sampleConnectivity probes random peers outside the stalled group. If more than a third are
// missing, the rest of that group may be alive behind a partition.
func (m *membership) sampleConnectivity(request *ring.RecoveryRequest) {
	sample := slices.DeleteFunc(m.router.SampleContacts(partitionSampleSize), func(contact ring.Contact) bool {
		return request.Stalled.Config().FindSlot(contact.ID) >= 0
	})
	answerCount := 0
	m.isConnected = len(sample) == 0
	for _, contact := range sample {
		m.transport.Call(contact, &message.Ping{}, rpc.CallOptions{Timeout: roundTimeout}, func(_ message.Message, err error) {
			if err != nil {
				return
			}
			if answerCount++; 3*answerCount >= 2*len(sample) {
				m.isConnected = true
				m.scheduleTick(m.timing.debounce)
			}
		})
	}
}

func (m *membership) allowsOrder(strict bool) bool {
	if !m.hasPendingRequest() || m.config.IsListExhausted() {
		return false
	}
	if strict {
		return m.pendingRequest.Reports.Signers.Count() >= m.pendingRequest.Stalled.Config().StrictMajority() && !m.isConnected
	}
	return m.isConnected
}

func (m *membership) deriveOrder(strict bool) *ring.Config {
	if m.pendingRequest == nil {
		return nil
	}
	next := draftSuccessor(m.config, ring.OriginChange)
	next.Order = m.pendingRequest.BuildOrder()
	next.Order.Strict = strict
	return next
}
