package coordinator

import (
	"time"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// genesisDelay is the wait after enough peers have registered. It lets peers that start together
// all take part, and lets an existing ring show itself through its bootstrap peers.
const genesisDelay = time.Second

// maxConfirmationDelay is the longest further wait for peers that test their addresses. Only peers without
// recent contact can do that for each other, and the members of a group soon all have contact.
const maxConfirmationDelay = 6 * time.Second

// genesis is the state of a network that has no ring yet.
type genesis struct {
	// isAllowed mirrors the mark that AllowGenesis sets.
	isAllowed, isDrawing bool
	// dueAt is zero until enough peers are registered.
	dueAt time.Duration
}

// IsGenesisBlocked reports whether the store is a copy from before genesis. The original may have created a
// ring whose peers are all off, and which a second ring would displace.
func (s *Supervisor) IsGenesisBlocked() bool {
	return s.genesis.isAllowed && s.store.IsRestored()
}

func (s *Supervisor) checkGenesis() {
	now := s.env.Now()
	if !s.genesis.isAllowed || s.IsGenesisBlocked() || s.genesis.isDrawing {
		return
	}
	peerCount := s.registry.EntryCount()
	if s.network.IsSharded() {
		peerCount = s.countPeers().LeaseCount
	}
	if peerCount < s.network.GenesisPeers {
		return
	}
	if s.genesis.dueAt == 0 {
		s.genesis.dueAt = now + genesisDelay
	}
	if now < s.genesis.dueAt {
		return
	}
	s.takeCensus()
	if s.registryCounts.LeaseCount < s.network.GenesisPeers {
		return
	}
	if now < s.genesis.dueAt+maxConfirmationDelay && s.registry.HasUnconfirmedAddress() {
		return
	}
	s.registry.EndProbation()
	s.genesis.isDrawing = true
	samples := make([]sample, 1<<s.network.GenesisDepth)
	pendingCount := len(samples)
	for index := range samples {
		s.drawSample(s.network.GroupSize, message.SampleForGenesis, func(drawn sample) {
			samples[index] = drawn
			pendingCount--
			if pendingCount == 0 {
				s.genesis.isDrawing, s.genesis.dueAt = false, 0
				s.createRing(samples)
			}
		})
	}
}

// createRing creates one group from each sample, unless too few peers have answered or a ring has appeared. Peers on few
// public addresses form a smaller group.
func (s *Supervisor) createRing(samples []sample) {
	for _, drawn := range samples {
		if !s.genesis.isAllowed || drawn.peerCount < max(1, min(s.network.GroupSize, s.network.GenesisPeers)) {
			return
		}
	}
	var configs []*ring.Config
	for index, drawn := range samples {
		config := s.draftConfig(keyspace.Prefix{}.Extend(uint64(index), s.network.GenesisDepth), drawn.contacts)
		config.Origin, config.Epoch = ring.OriginGenesis, 1
		configs = append(configs, config)
		s.writeState(groupStatePrefix+config.Prefix.String(), config)
	}
	// Changes are durable in order, so the ring exists on disk exactly when the mark is gone.
	s.removeGenesisMark()
	s.store.MarkOriginal()
	s.store.Sync(func() {
		s.takeCensus()
		s.env.Logger().Info("ring created", "group_count", len(configs), "peer_count", s.registryCounts.PeerCount)
		for _, config := range configs {
			s.publishConfig(config)
		}
	})
}

// draftConfig returns a configuration of contacts without predecessors.
func (s *Supervisor) draftConfig(prefix keyspace.Prefix, contacts []*ring.Contact) *ring.Config {
	config := &ring.Config{Ref: ring.Ref{Prefix: prefix}, NetworkID: s.network.ID, ListNumber: s.allocateListNumber()}
	config.SetOrderer(s.chooseOrderer(prefix))
	var candidates []ring.Contact
	for _, contact := range contacts {
		config.Members, candidates = append(config.Members, contact.ToMember()), append(candidates, *contact)
	}
	config.SetOutsideRelays(candidates)
	if len(config.AppendRelays(nil)) == 0 {
		// The members have registered before they had relays. No client could reach them until the next epoch.
		config.SetOutsideRelays(s.registry.SampleSeedPeers(message.MaxSeedPeers, s.env.Random(), s.env.Now()))
	}
	return config
}

// publishConfig countersigns a durable configuration from draftConfig and tells its members.
func (s *Supervisor) publishConfig(config *ring.Config) {
	if s.groups.isNew(config.Ref) {
		g, _ := s.adopt(config)
		g.list, g.nextListAt, g.firstListNumber = nil, 0, config.ListNumber
		g.health.isConfirmed = true
		s.deliverToAll(g)
		s.shareProof(g)
	}
}

func (s *Supervisor) removeGenesisMark() {
	s.genesis.isAllowed = false
	s.store.SetState(genesisStateName, nil)
}

// forbidGenesis handles the discovery of a ring by a supervisor that was restored from a backup
// older than genesis.
func (s *Supervisor) forbidGenesis() {
	if s.genesis.isAllowed {
		s.removeGenesisMark()
		s.loadConfirmation(true)
		s.startLearning(false)
		s.store.Sync(func() {})
		s.startRefill("the ring already exists")
	}
}
