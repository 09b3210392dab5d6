// Package rounds is the members' side of a read: it collects the votes of a quorum for the reads of many clients at once.
//
// A client sends its read to a few members, its entries. Each entry chooses a leader, relays the read and returns the result,
// so a lost datagram or a faulty entry costs no timeout. The leader asks the fastest members about all its waiting reads in
// one round. There is no election: entries that disagree only cause a further round.
//
// A read is near or pooled. The candidates for the leader of a near read are its entries, and its round starts at once.
// Those of a pooled read are the monitors in one order, so the reads of all clients meet, and the leader holds them for a time.
// The share of pooled reads and that time follow the utilization that the members report. Each leader accepts the share
// of the reads that its uplink can carry, and the rest goes to the next candidate.
//
// A client reads from a group too rarely to learn who is faulty. An entry sees its leader's result for every read, and accuses
// a leader that is slower than its own rounds. All entries rank the candidates by the same accusations.
//
// All of this affects only speed. Package voteauth lets the client verify each vote, and spec/rounds.pml is the model.
package rounds

import (
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/lru"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/voteauth"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/serving/replica"
)

const (
	// readLifetime is how long a peer keeps a read, and maxReads limits their number.
	readLifetime = 6 * time.Second
	maxReads     = 4096
	// maxPeers limits the members of which a peer remembers its observations.
	maxPeers = 16 * ring.MaxGroupSize
)

// Server is the entry, the leader and the voter of one peer.
type Server struct {
	env       env.Env
	transport rpc.Transport
	networkID [32]byte
	signer    *voteauth.Signer
	voter     *replica.Replica

	// reads is indexed by SharedRead.ComputeID, and history holds the same reads, the oldest first.
	reads   map[ring.Hash]*servedRead
	history []*servedRead
	// relayed holds the reads for which a leader may still send a result.
	relayed map[relayKey]*relay
	queues  map[ring.Ref]*queue
	peers   *lru.Cache[identity.ID, *peerState]
	load    loadState
	// hasSteppedDown says that the processor is the cause of the latest accusation of the local peer by itself.
	hasSteppedDown bool
	// outageProbes follows outageProbeRate.
	outageProbes ratelimit.Bucket
	// announcements holds the latest Accusation of the local peer in each configuration.
	announcements *lru.Cache[ring.Ref, announcement]
}

// Serve registers a Server in mux.
func Serve(e env.Env, t rpc.Transport, mux *rpc.Mux, networkID [32]byte, key *identity.Key, voter *replica.Replica) *Server {
	s := &Server{
		env: e, transport: t, networkID: networkID, signer: voteauth.NewSigner(key, networkID), voter: voter,
		reads: map[ring.Hash]*servedRead{}, relayed: map[relayKey]*relay{}, queues: map[ring.Ref]*queue{},
		peers: lru.New[identity.ID, *peerState](maxPeers), load: loadState{share: 1},
		announcements: lru.New[ring.Ref, announcement](maxPeers / ring.MaxGroupSize),
	}
	rpc.Handle(mux, s.handleSharedRead)
	rpc.Handle(mux, s.handleRelayedRead)
	rpc.Handle(mux, s.handleRelayedResults)
	rpc.Handle(mux, s.handleRound)
	rpc.Handle(mux, s.handleDisclosure)
	rpc.Handle(mux, s.handleAccusation)
	return s
}

// peerState is what the local peer has observed of another member.
type peerState struct {
	asVoter    voterState
	asLeader   leaderState
	accusation accusation
}

func (s *Server) openPeer(id identity.ID) *peerState {
	state, found := s.peers.Get(id)
	if !found {
		state = new(peerState)
		s.peers.Add(id, state)
	}
	return state
}

// servedRead is one read at an entry or a leader.
type servedRead struct {
	message.ReadSubject
	id        ring.Hash
	config    *ring.Config
	createdAt time.Duration
	// cause is the first request for the read. Its source pays for the upload.
	cause *rpc.Request
	// delay, voteCount and skipped are as in message.SharedRead.
	delay     time.Duration
	voteCount int
	skipped   ring.Slots
	// silent is the result of listOutageMembers at createdAt.
	silent ring.Slots

	// clients and relayers wait for the result. The latter are indexed by their slots in config.
	clients  []*rpc.Request
	relayers map[int]message.RelayID
	// entries are the slots of the client's entries, and declined those of the leaders that have declined the read.
	entries  []int
	declined ring.Slots
	// relay is the latest request to another leader, or nil.
	relay *relay
	// isLed says that the read waits for a local round, or has had one.
	isLed bool
	// isPooled says that the local entry has chosen among the monitors.
	isPooled bool
	// result is the final one. It comes from supplier, or from a local round if that is nil.
	result    *message.ReadResult
	supplier  *relay
	isAudited bool
}

// openRead returns the state of the admitted read id. A full table forgets its oldest read, which has probably ended.
func (s *Server) openRead(request *rpc.Request, id ring.Hash, subject *message.ReadSubject, config *ring.Config) *servedRead {
	if read := s.reads[id]; read != nil {
		return read
	}
	if len(s.history) == maxReads {
		s.forgetOldestRead()
	}
	read := &servedRead{ReadSubject: *subject, id: id, config: config, createdAt: s.env.Now(), cause: request, silent: s.listOutageMembers(config)}
	s.reads[id], s.history = read, append(s.history, read)
	if len(s.history) == 1 {
		s.env.After(readLifetime, s.expireReads)
	}
	return read
}

func (s *Server) forgetOldestRead() {
	delete(s.reads, s.history[0].id)
	s.endRelay(s.history[0].relay)
	s.history[0], s.history = nil, s.history[1:]
}

// expireReads forgets old reads, several in each wake-up.
func (s *Server) expireReads() {
	for len(s.history) > 0 && s.env.Now()-s.history[0].createdAt >= readLifetime/2 {
		s.forgetOldestRead()
	}
	if len(s.history) > 0 {
		s.env.After(readLifetime/2, s.expireReads)
	}
}
