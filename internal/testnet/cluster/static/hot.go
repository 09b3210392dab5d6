package static

import (
	"slices"
	"testing"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
)

// HotRing is a ring of four groups. The members of one, 40 of them behind NAT, hold the test's key.
type HotRing struct {
	*Cluster
	Members, Aggregators []*Peer
	// Proofs starts with the group of members.
	Proofs []*ring.Proof
	Keys   map[identity.ID]*identity.Key
}

// NewHotRing starts the ring, whose members store the result of createRecord.
func NewHotRing(t *testing.T, createRecord func(*Cluster) *record.Record) (*HotRing, *record.Record) {
	h := &HotRing{Cluster: New(t), Keys: map[identity.ID]*identity.Key{}}
	h.Members, h.Aggregators = h.AddMembers(64), h.AddMembers(3*ring.MaxMonitors)
	PutBehindNAT(h.Members[24:]...)
	saved := createRecord(h.Cluster)
	prefix := saved.Key().Prefix(2)
	h.Proofs = append(h.Proofs, h.StartGroup(prefix.String(), 1, h.Members))
	for members := range slices.Chunk(h.Aggregators, ring.MaxMonitors) {
		prefix.Bits += 1 << (keyspace.MaxPrefixLength - 2)
		h.Proofs = append(h.Proofs, h.StartGroup(prefix.String(), 1, members))
	}
	for index, p := range slices.Concat(h.Members, h.Aggregators) {
		key := MakeKey(uint64(index + 1))
		h.Keys[key.ID()] = key
		p.Voter.ServeHotKeys(p.Mux, key, p.Client.Aggregation().BuildHint)
		p.Client.Aggregation().Serve(p.Mux, transport.DefaultUploadLimit, p.Address)
		for _, proof := range h.Proofs {
			p.Router.Add(proof)
		}
	}
	h.StoreRecord(saved, h.Members)
	return h, saved
}

// ShedAllReads makes members answer every Read as they do for a crowd, before they know any leaf.
func ShedAllReads(members []*Peer) {
	SendHints(members, func(*Peer, keyspace.Key) *message.KeyHot { return &message.KeyHot{Tier: message.TierLeaf} })
}

// SendHints makes members answer every Read with the hint that suggest returns.
func SendHints(members []*Peer, suggest func(*Peer, keyspace.Key) *message.KeyHot) {
	for _, p := range members {
		p.Intercept = func(request *rpc.Request) bool {
			switch read := request.Message.(type) {
			case *message.Read:
				request.Reply(suggest(p, read.Key))
			case *message.SharedRead:
				request.Reply(suggest(p, read.Keys[0]))
			default:
				return false
			}
			return true
		}
	}
}
