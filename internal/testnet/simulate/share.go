package simulate

import (
	"bytes"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// maxSharedValues limits each table of sharedData.
	maxSharedValues = 1 << 14
	maxInternedSize = 4500
	// routeSharingDelay batches the routes that a peer learns.
	routeSharingDelay = time.Second
)

// sharedData lets simulated peers hold one copy of equal immutable values. No peer can observe that.
type sharedData struct {
	members    *lru.Cache[ring.Ref, []ring.Member]
	candidates *lru.Cache[identity.Signature, []ring.Contact]
	// payloads maps the hash of a disk frame's payload to the payload.
	payloads sync.Map
	hashSeed maphash.Seed
}

func newSharedData() *sharedData {
	s := &sharedData{hashSeed: maphash.MakeSeed()}
	s.members, _ = lru.New[ring.Ref, []ring.Member](maxSharedValues) // The size is positive.
	s.candidates, _ = lru.New[identity.Signature, []ring.Contact](maxSharedValues)
	return s
}

// internPayload implements store.MemoryDisk.Intern. It keeps the payloads of the size of a record until the run ends.
func (s *sharedData) internPayload(payload []byte) []byte {
	if len(payload) > maxInternedSize {
		return bytes.Clone(payload)
	}
	hash := maphash.Bytes(s.hashSeed, payload)
	shared, isKnown := s.payloads.Load(hash)
	if !isKnown || !bytes.Equal(shared.([]byte), payload) {
		shared = bytes.Clone(payload)
		s.payloads.Store(hash, shared)
	}
	return shared.([]byte)
}

// shareSlice points *values at the slice that table has for key, if their elements are equal.
func shareSlice[K comparable, V any](table *lru.Cache[K, []V], key K, values *[]V, isEqual func(a, b V) bool) {
	if shared, isKnown := table.Peek(key); !isKnown {
		table.Add(key, *values)
	} else if &shared[0] != &(*values)[0] && slices.EqualFunc(shared, *values, isEqual) {
		*values = shared
	}
}

func (s *sharedData) shareMembers(config *ring.Config) {
	shareSlice(s.members, config.Ref, &config.Members, func(a, b ring.Member) bool { return a == b })
}

func (s *sharedData) shareList(received message.Message) {
	var list *ring.CandidateList
	switch m := received.(type) {
	case *message.Assignment:
		list = m.List
	case *message.ListReply:
		list = m.List
	}
	if list != nil {
		shareSlice(s.candidates, list.Signature, &list.Candidates, areContactsEqual)
	}
}

func areContactsEqual(a, b ring.Contact) bool {
	return a.ToMember() == b.ToMember() && slices.EqualFunc(a.Relays, b.Relays, areContactsEqual)
}

// sharingTransport shares the candidate lists and routes that a peer receives.
type sharingTransport struct {
	rpc.Transport
	shared             *sharedData
	process            *process
	isSharingScheduled bool
}

func (t *sharingTransport) SetHandler(handler func(*rpc.Request)) {
	t.Transport.SetHandler(func(request *rpc.Request) {
		t.shared.shareList(request.Message)
		handler(request)
	})
}

func (t *sharingTransport) Call(to ring.Contact, m message.Message, options rpc.CallOptions, onReply func(message.Message, error)) env.Cancel {
	return t.Transport.Call(to, m, options, func(reply message.Message, err error) {
		t.shared.shareList(reply)
		onReply(reply, err)
		if _, isRoute := reply.(*message.RouteReply); isRoute && !t.isSharingScheduled {
			t.isSharingScheduled = true
			t.process.host.After(routeSharingDelay, t.shareRoutes)
		}
	})
}

func (t *sharingTransport) shareRoutes() {
	t.isSharingScheduled = false
	for _, proof := range t.process.peer.Node.Router.Routes() {
		t.shared.shareMembers(proof.Base)
		for _, step := range proof.Steps {
			t.shared.shareMembers(step.Config)
		}
	}
}
