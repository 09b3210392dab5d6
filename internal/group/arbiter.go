package group

import (
	"crypto/sha256"
	"slices"
	"time"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

const (
	// A member of the arbiter probes up to sampledMemberCount members in each of sampledGroupCount groups.
	sampledGroupCount  = 4
	sampledMemberCount = 24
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

// hasPendingRequest reports whether a request is held. It expires, because the stall may end.
func (m *membership) hasPendingRequest() bool {
	return m.pendingRequest != nil && m.env.Now()-m.receivedAt < m.timing.stall
}

func (m *membership) acceptRecoveryRequest(request *ring.RecoveryRequest) {
	if !m.isOpen() || !request.HasMajority() || m.hasPendingRequest() && request.Compare(m.pendingRequest) <= 0 {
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
	m.sampleConnectivity()
	m.scheduleTick(m.timing.debounce)
}

// connectivitySample is one test for a partition.
type connectivitySample struct {
	probed                         []identity.ID
	pendingGroupCount, answerCount int
}

// sampleConnectivity probes members of random groups while a request is pending. If more than a third
// are missing, the rest of the stalled group may be alive behind a partition. Stale routes look the
// same, so a repeated sample takes the same groups and refreshes their routes first.
func (m *membership) sampleConnectivity() {
	isRepeated := m.sampledAt != 0
	if !m.isOpen() || !m.hasPendingRequest() || !m.tryStartInterval(&m.sampledAt, max(m.timing.tick, 2*roundTimeout)) {
		return
	}
	m.isConnected = false
	stalled, sample := m.pendingRequest.Stalled.Config(), &connectivitySample{pendingGroupCount: sampledGroupCount}
	for index := range byte(sampledGroupCount) {
		key := keyspace.Key(sha256.Sum256(append([]byte{index, byte(m.slot)}, m.hash[:]...)))
		m.router.Resolve(key, isRepeated, func(*ring.Proof, error) {
			config := m.config
			if route := m.router.Find(key); route != nil && !route.Config().Prefix.Overlaps(stalled.Prefix) {
				config = route.Config()
			}
			m.probeGroup(sample, config, stalled)
		})
	}
}

// probeGroup adds random reachable members of config to sample, except those that are also in stalled.
func (m *membership) probeGroup(sample *connectivitySample, config, stalled *ring.Config) {
	evaluate := func() {
		if sample.pendingGroupCount == 0 && 3*sample.answerCount >= 2*len(sample.probed) {
			m.isConnected = true
			m.scheduleTick(m.timing.debounce)
		}
	}
	slots := config.Frontends()
	for range min(sampledMemberCount, slots.Count()) {
		slot := m.pickSlot(slots)
		contact := config.Contact(slot)
		if slots = slots.Without(slot); stalled.FindSlot(contact.ID) >= 0 || slices.Contains(sample.probed, contact.ID) {
			continue
		}
		sample.probed = append(sample.probed, contact.ID)
		m.transport.Call(contact, &message.Ping{}, rpc.CallOptions{Timeout: roundTimeout}, func(_ message.Message, err error) {
			if err == nil {
				sample.answerCount++
				evaluate()
			}
		})
	}
	sample.pendingGroupCount--
	evaluate()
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
