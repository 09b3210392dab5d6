package coordinator

import (
	"crypto/sha256"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// Supervisors agree on nothing. Each polls the others, and takes on the ranges for which it is the first in
// ring.Network.RankSigners that can sign. If two do so at once, the members use the list with the higher number, and the
// other signer then postpones its own.

const (
	// maxStatusFailures is the number of consecutive unanswered polls at which a supervisor is down. A count, unlike a
	// time, is not fooled by a pause of the local process.
	maxStatusFailures = 2
	statusTimeout     = 2 * time.Second
	pollsPerHeartbeat = 20
	// maxSharedGroups is the size of the largest ring in which every supervisor probes every group.
	maxSharedGroups = 1024
)

// remoteSupervisor is what the polls have shown of another supervisor.
type remoteSupervisor struct {
	// status is the latest answer, which arrived at answeredAt. It is nil before the first.
	status       *message.SupervisorStatus
	answeredAt   time.Duration
	failureCount int
	isPolling    bool
}

func (r *remoteSupervisor) isDown() bool { return r.failureCount >= maxStatusFailures }

func (r *remoteSupervisor) isUp() bool { return r.status != nil && !r.isDown() }

// cooperation is the state of a Supervisor beside the others.
type cooperation struct {
	// remotes has an entry for each other supervisor of the network.
	remotes map[identity.ID]*remoteSupervisor
	// layout is the hash of the keys of all supervisors, and wasSharded is ring.Network.IsSharded for them.
	layout          ring.Hash
	wasSharded      bool
	layoutChangedAt time.Duration
	polledAt        time.Duration
	// contactedAt is when a peer has last registered or answered a probe.
	contactedAt time.Duration
	// syncStartedAt is zero unless a check of the disk is pending.
	syncStartedAt time.Duration
	// probationEndedAt is when the supervisor last ended the probation of peers for a group that would shrink.
	probationEndedAt time.Duration
}

// getIndex returns the local index in the network, or -1 if an update has removed the supervisor or replaced its key.
func (s *Supervisor) getIndex() int { return s.network.FindSupervisor(s.key.ID()) }

func (s *Supervisor) isAlone() bool { return len(s.remotes) == 0 }

// applyLayout follows a change of the list of supervisors.
func (s *Supervisor) applyLayout() {
	var keys []byte
	remotes := map[identity.ID]*remoteSupervisor{}
	for _, contact := range s.network.ListSupervisors() {
		keys = append(keys, contact.ID[:]...)
		if contact.ID == s.key.ID() {
			continue
		}
		remotes[contact.ID] = s.remotes[contact.ID]
		if remotes[contact.ID] == nil {
			remotes[contact.ID] = new(remoteSupervisor)
		}
	}
	layout := sha256.Sum256(keys)
	if layout == s.layout {
		return
	}
	for id := range s.remotes {
		if s.wasSharded && remotes[id] == nil {
			s.startRefill("the peers of a removed supervisor have not registered yet")
		}
	}
	s.remotes, s.layout, s.wasSharded = remotes, layout, s.network.IsSharded()
	s.layoutChangedAt = s.env.Now()
	s.registry.SetShards(s.network.SelectShard)
	s.localCounts = s.registry.CountEntries(s.env.Now())
}

// listRemotes returns the other supervisors that satisfy condition.
func (s *Supervisor) listRemotes(condition func(*remoteSupervisor) bool) []ring.Contact {
	return slices.DeleteFunc(s.network.ListSupervisors(), func(contact ring.Contact) bool {
		return s.remotes[contact.ID] == nil || !condition(s.remotes[contact.ID])
	})
}

func (s *Supervisor) pollRemotes() {
	s.applyLayout()
	if s.isAlone() {
		return
	}
	s.refreshLocalCounts()
	if s.syncStartedAt == 0 {
		s.syncStartedAt = max(s.env.Now(), 1)
		s.store.Sync(func() { s.syncStartedAt = 0 })
	}
	for _, contact := range s.listRemotes(func(r *remoteSupervisor) bool { return !r.isPolling }) {
		remote := s.remotes[contact.ID]
		remote.isPolling = true
		options := rpc.CallOptions{Timeout: statusTimeout}
		rpc.Call(s.Transport, contact, &message.SupervisorStatusRequest{}, options, func(status *message.SupervisorStatus, err error) {
			remote.isPolling = false
			if err == nil {
				s.acceptStatus(contact, remote, status)
			} else {
				s.recordPollFailure(contact, remote)
			}
		})
	}
}

func (s *Supervisor) recordPollFailure(contact ring.Contact, remote *remoteSupervisor) {
	remote.failureCount++
	if remote.failureCount == maxStatusFailures {
		s.env.Logger().Warn("another supervisor does not answer", "key", contact.ID, "address", contact.Address)
	}
}

func (s *Supervisor) acceptStatus(contact ring.Contact, remote *remoteSupervisor, status *message.SupervisorStatus) {
	if remote.isDown() {
		s.env.Logger().Info("another supervisor answers again", "key", contact.ID, "address", contact.Address)
	}
	// One that finds an existing ring refills first.
	hasCreatedRing := remote.isUp() && remote.status.IsAwaitingGenesis && !status.IsAwaitingGenesis && !status.IsRefilling
	if hasCreatedRing {
		s.endRelearning()
		s.endRefill()
	}
	if status.HasEndedProbation {
		s.registry.EndProbationOfRunningPeers(s.env.Now())
	}
	remote.status, remote.answeredAt, remote.failureCount = status, s.env.Now(), 0
	s.lastListNumber = max(s.lastListNumber, status.LastListNumber)
	if status.Layout != s.layout && s.updates != nil {
		s.updates.CheckPeer(contact)
	}
}

func (s *Supervisor) handleStatusRequest(request *rpc.Request, _ *message.SupervisorStatusRequest) {
	if !s.network.IsSupervisor(request.From) {
		return
	}
	request.Reply(&message.SupervisorStatus{
		Layout: s.layout, IsAwaitingGenesis: s.genesis.isAllowed, IsRefilling: s.refill.isActive, CanSign: s.canSign(), CanOrder: s.canOrder(),
		GrantsLeases: s.grantWriteLease().IsGranted, Store: s.storeID, LastListNumber: s.lastListNumber, Shards: s.localCounts.Shards,
		HasEndedProbation: s.hasEndedProbation(),
	})
}

// canSign reports whether the supervisor could draw fair lists, and would be able to deliver them.
func (s *Supervisor) canSign() bool {
	if s.getIndex() < 0 || s.refill.isActive {
		return false
	}
	if s.isAlone() {
		return true
	}
	supply := s.planSupply(message.SampleForList)
	return !s.genesis.isAllowed && s.canOrder() && supply.isSufficient && !supply.lacksOwnPeers
}

// canOrder reports whether the disk works and peers answer. A supervisor that has just started has asked none yet.
func (s *Supervisor) canOrder() bool {
	now, heartbeat := s.env.Now(), s.network.Timing.Heartbeat
	hasWorkingDisk := s.store.Err() == nil && (s.syncStartedAt == 0 || now-s.syncStartedAt < max(heartbeat/2, callTimeout))
	reachesPeers := env.IsRecent(s.contactedAt, now, heartbeat+callTimeout)
	return hasWorkingDisk && (reachesPeers || s.refill.isActive || s.genesis.isAllowed)
}

// assignment says which supervisors look after one range.
type assignment struct {
	// signer signs its lists and orders its resizes. It is zero if none can.
	signer identity.ID
	// prober is the first that runs.
	prober identity.ID
}

// assignRange counts a supervisor that has not been polled yet as able to sign.
func (s *Supervisor) assignRange(prefix keyspace.Prefix, canSign bool) (a assignment) {
	for _, contact := range slices.Backward(s.network.RankSigners(prefix)) {
		remote := s.remotes[contact.ID]
		if remote != nil && remote.isDown() {
			continue
		}
		a.prober = contact.ID
		if remote == nil && canSign || remote != nil && (remote.status == nil || remote.status.CanSign) {
			a.signer = contact.ID
		}
	}
	return a
}

// checkAssignments updates the assignment of each group.
func (s *Supervisor) checkAssignments() {
	canSign := s.canSign()
	var current assignment
	for index, g := range s.groups {
		if index == 0 || !ring.HaveSameSigners(s.groups[index-1].prefix(), g.prefix()) {
			current = s.assignRange(g.prefix(), canSign)
		}
		g.assignment = current
	}
}

func (s *Supervisor) isSigner(g *group) bool {
	return g.signer == s.key.ID() || s.isAlone() && s.getIndex() >= 0
}

// isProbed reports whether the supervisor probes the health of g.
func (s *Supervisor) isProbed(g *group) bool {
	return s.isAlone() || len(s.groups) <= maxSharedGroups || s.isSigner(g) || g.prober == s.key.ID()
}

// shareProof sends the newest configuration of g to the other supervisors, once it is durable. One that misses it learns
// it from a registration.
func (s *Supervisor) shareProof(g *group) {
	if s.isAlone() || g.sharedProof == g.proof {
		return
	}
	g.sharedProof = g.proof
	shared := &message.Assignment{Proof: g.proof}
	s.syncGroup(g, func() {
		for _, contact := range s.listRemotes((*remoteSupervisor).isUp) {
			s.Transport.Call(contact, shared, rpc.CallOptions{Timeout: callTimeout}, func(message.Message, error) {})
		}
	})
}

func (s *Supervisor) handleSharedProof(request *rpc.Request, shared *message.Assignment) {
	if !s.network.IsSupervisor(request.From) {
		return
	}
	request.Reply(&message.Ack{})
	config := shared.Proof.Config()
	if s.isLearnable(config) && shared.Proof.Verify(s.network) == nil {
		s.learnConfig(config)
	}
	if g := s.groups.find(config.Prefix); g != nil && g.ref == config.Ref {
		g.sharedProof = g.proof
	}
}
