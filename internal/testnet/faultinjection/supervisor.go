package faultinjection

import (
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/nat"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/testnet/virtual"
)

// supervisor replaces the product's supervisor, whose fair samples would put an uncontrolled
// number of colluders into a small group. It lists colluders for the first colluderSlots slots and
// honest peers for all others, resizes the ring on command, and is also the operator.
type supervisor struct {
	run       *run
	host      *virtual.Host
	key       *identity.Key
	transport *transport.Endpoint
	router    *routing.Router
	network   *ring.Network
	// sealed holds the routes that resets have replaced.
	sealed []*ring.Proof

	// targetDepth is the prefix length towards which lists order splits and merges.
	targetDepth    uint8
	lists          map[keyspace.Prefix]*ring.CandidateList
	lastListNumber uint64
	operator
}

func startSupervisor(r *run, host *virtual.Host, key *identity.Key) *supervisor {
	s := &supervisor{
		run: r, host: host, key: key, transport: transport.New(host, key, r.ring.ID, transport.Options{UploadLimit: uploadLimit}),
		network: r.loadNetworkFile(), targetDepth: r.genesisDepth, lists: map[keyspace.Prefix]*ring.CandidateList{},
		operator: operator{requests: map[keyspace.Prefix]*ring.RecoveryRequest{}},
	}
	mux := new(rpc.Mux)
	s.transport.SetHandler(mux.Dispatch)
	host.SetReceiver(s.transport.Receive)
	s.router = routing.New(host, s.transport, mux, s.network, routing.Options{})
	s.serveResets(mux)
	rpc.Handle(mux, s.handleAnnouncement)
	rpc.Handle(mux, func(request *rpc.Request, _ *message.WriteLeaseRequest) { request.Reply(s.grantLease()) })
	rpc.Handle(mux, func(request *rpc.Request, _ *message.PuzzleRequest) {
		request.Reply(&message.PuzzleReply{Puzzle: admission.Puzzle{Work: admission.MinWork}, WriteLease: *s.grantLease(), SeedPeers: s.sampleSeedPeers()})
	})
	rpc.Handle(mux, func(request *rpc.Request, _ *message.Registration) {
		request.Reply(&message.RegistrationReply{Accepted: true, Source: request.Address})
	})
	nat.ServeDialBacks(host, s.transport, mux)
	if r.hasNAT {
		r.haveFaultsEnded = true
		r.network.RunFor(detectionDelay)
		r.haveFaultsEnded = false
	}
	for index := range uint64(1) << r.genesisDepth {
		s.startGroup(s.draftConfig(keyspace.Prefix{}.Extend(index, r.genesisDepth)))
	}
	env.Repeat(host, heartbeat/4, s.checkLists)
	env.Repeat(host, 2*heartbeat, s.checkStalls)
	return s
}

// draftConfig returns the first configuration of prefix, or nil if too few peers run.
func (s *supervisor) draftConfig(prefix keyspace.Prefix) *ring.Config {
	config := &ring.Config{Ref: ring.Ref{Prefix: prefix, Epoch: 1}, NetworkID: s.run.ring.ID}
	config.SetOrderer(ring.Orderer{Store: ring.StoreID{1}, ResetNumber: s.network.Resets.GetLastNumber()})
	colluders, honest := s.shuffleRunning(config)
	contacts := slices.Concat(colluders[:min(len(colluders), s.run.colluderSlots)], honest)
	if len(contacts) < s.run.groupSize {
		return nil
	}
	for _, contact := range contacts[:s.run.groupSize] {
		config.Members = append(config.Members, contact.ToMember())
	}
	config.SetOutsideRelays(contacts)
	config.ListNumber = s.signList(config).Number
	return config
}

func (s *supervisor) startGroup(config *ring.Config) *ring.Proof {
	proof := ring.Countersign(s.key, config)
	s.router.Add(proof)
	s.callMembers(config, config.AllSlots(), &message.Assignment{Proof: proof, List: s.lists[config.Prefix]}, nil)
	return proof
}

// shuffleRunning returns the running peers in random order, the colluders outside config first.
func (s *supervisor) shuffleRunning(config *ring.Config) (colluders, honest []ring.Contact) {
	running := s.run.listRunning()
	for _, index := range s.host.Random().Perm(len(running)) {
		switch contact := running[index].getContact(); {
		case s.run.isolated.Has(running[index].index):
		case !running[index].isColluder:
			honest = append(honest, contact)
		case config.FindSlot(contact.ID) < 0:
			colluders = slices.Insert(colluders, 0, contact)
		default:
			colluders = append(colluders, contact)
		}
	}
	return colluders, honest
}

func (s *supervisor) sampleSeedPeers() (seedPeers []ring.Contact) {
	colluders, honest := s.shuffleRunning(new(ring.Config))
	for _, contact := range slices.Concat(colluders, honest) {
		if contact.Address.IsValid() && len(seedPeers) < message.MaxSeedPeers {
			seedPeers = append(seedPeers, contact.ToMember().ToContact())
		}
	}
	return seedPeers
}

// signList replaces the list of config and returns it, or returns nil if no honest peer runs.
func (s *supervisor) signList(config *ring.Config) *ring.CandidateList {
	colluders, honest := s.shuffleRunning(config)
	if len(honest) == 0 {
		return nil
	}
	s.lastListNumber = max(s.lastListNumber+1, uint64(s.host.WallTime().UnixMilli()))
	list := &ring.CandidateList{Prefix: config.Prefix, Number: s.lastListNumber, Size: uint8(s.run.groupSize)}
	if config.Prefix.Length < s.targetDepth {
		list.Resize = ring.ResizeSplit
	} else if config.Prefix.Length > s.targetDepth {
		list.Resize = ring.ResizeMerge
	}
	for index := range list.ReserveStart() {
		candidate := pickRandom(s.host.Random(), honest...)
		if index/ring.CandidatesPerSlot < s.run.colluderSlots && len(colluders) > 0 {
			candidate = colluders[index%ring.CandidatesPerSlot%len(colluders)]
		}
		list.Candidates = append(list.Candidates, candidate)
	}
	list.Candidates = append(list.Candidates, honest...)
	list.Sign(s.run.ring.ID, s.key)
	s.lists[config.Prefix] = list
	return list
}

// checkLists sends a new list to a random half of each group whose list is due.
func (s *supervisor) checkLists() {
	for _, proof := range s.router.Routes() {
		config := proof.Config()
		if list := s.lists[config.Prefix]; list != nil && s.host.WallTime().Sub(time.UnixMilli(int64(list.Number))) < s.run.listInterval {
			continue
		}
		if list := s.signList(config); list != nil {
			recipients := config.AllSlots() & ring.Slots(s.host.Random().Uint64())
			s.callMembers(config, recipients, &message.Assignment{Proof: proof, List: list}, nil)
		}
	}
}

// callMembers sends request to slots of config, and passes each reply to onReply unless that is nil.
func (s *supervisor) callMembers(config *ring.Config, slots ring.Slots, request message.Message, onReply func(message.Message)) {
	for slot := range slots.All() {
		s.transport.Call(config.Contact(slot), request, rpc.CallOptions{Timeout: heartbeat}, func(reply message.Message, err error) {
			if err == nil && onReply != nil {
				onReply(reply)
			}
		})
	}
}

func (s *supervisor) handleAnnouncement(request *rpc.Request, announcement *message.Announcement) {
	config := announcement.Proof.Config()
	if announcement.Proof.Verify(s.network) != nil {
		return
	}
	s.router.Add(ring.Countersign(s.key, config))
	if config.Origin == ring.OriginSplit {
		s.router.Add(ring.Countersign(s.key, config.OtherHalf()))
	}
	proof := s.router.Find(config.Prefix.FirstKey())
	request.Reply(&message.Assignment{Proof: proof, List: s.lists[proof.Config().Prefix]})
}
