package lookup

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/aggregation"
	"pollen.example/pollen/internal/env"
	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/keyspace"
	"pollen.example/pollen/internal/lookup/collection"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/transport"
)

// hotRing is a ring of four groups. The members of one, 40 of them behind NAT, hold the test's key.
type hotRing struct {
	*cluster
	members, aggregators []*testPeer
	// proofs starts with the group of members.
	proofs []*ring.Proof
	keys   map[identity.ID]*identity.Key
}

func newHotRing(t *testing.T, createRecord func(*cluster) *record.Record) (*hotRing, *record.Record) {
	h := &hotRing{cluster: newCluster(t), keys: map[identity.ID]*identity.Key{}}
	h.members, h.aggregators = h.addMembers(64), h.addMembers(3*ring.MaxMonitors)
	putBehindNAT(h.members[24:]...)
	saved := createRecord(h.cluster)
	prefix := saved.Key().Prefix(2)
	h.proofs = append(h.proofs, h.startGroup(prefix.String(), 1, h.members))
	for members := range slices.Chunk(h.aggregators, ring.MaxMonitors) {
		prefix.Bits += 1 << (keyspace.MaxPrefixLength - 2)
		h.proofs = append(h.proofs, h.startGroup(prefix.String(), 1, members))
	}
	for index, p := range slices.Concat(h.members, h.aggregators) {
		key := makeKey(uint64(index + 1))
		h.keys[key.ID()] = key
		p.voter.ServeHotKeys(p.mux, key, p.client.aggregation.BuildHint)
		p.client.aggregation.Serve(p.mux, transport.DefaultUploadLimit)
		for _, proof := range h.proofs {
			p.router.Add(proof)
		}
	}
	h.storeRecord(saved, h.members)
	return h, saved
}

func signPresence(c *cluster) *record.Record { return c.signValue("presence", 1) }

// shedAllReads makes members answer every Read as they do for a crowd, before they know any leaf.
func shedAllReads(members []*testPeer) {
	sendHints(members, func(*testPeer, keyspace.Key) *message.KeyHot { return &message.KeyHot{Tier: message.TierLeaf} })
}

func suggestRoots(p *testPeer, key keyspace.Key) *message.KeyHot {
	return p.client.aggregation.BuildHint(key, message.TierRoot, message.MaxSuggestions)
}

// sendHints makes members answer every Read with the hint that suggest returns.
func sendHints(members []*testPeer, suggest func(*testPeer, keyspace.Key) *message.KeyHot) {
	for _, p := range members {
		p.intercept = func(request *rpc.Request) bool {
			read, isRead := request.Message.(*message.Read)
			if isRead {
				request.Reply(suggest(p, read.Key))
			}
			return isRead
		}
	}
}

// alterAttestations makes aggregators pass each Attestation through alter. A nil result is withheld.
func alterAttestations(aggregators []*testPeer, alter func(*message.AttestRequest, message.Attestation) *message.Attestation) {
	for _, p := range aggregators {
		p.intercept = func(request *rpc.Request) bool {
			sendReply := request.Reply
			request.Reply = func(reply message.Message) {
				if honest, isAttestation := reply.(*message.Attestation); !isAttestation {
					sendReply(reply)
				} else if altered := alter(request.Message.(*message.AttestRequest), *honest); altered != nil {
					sendReply(altered)
				}
			}
			return false
		}
	}
}

// signAbsence returns the votes of the given slots of config for an absent key, on the nonce of request.
func (h *hotRing) signAbsence(config *ring.Config, slots ring.Slots, request *message.AttestRequest) []message.SignedVoteSet {
	vote := message.Vote{Status: message.VoteVersion, Ref: config.Ref}
	set := message.SignedVoteSet{Vote: vote, Voters: slots}
	for slot := range slots.All() {
		set.Signatures = append(set.Signatures, h.keys[config.Members[slot].ID].Sign(vote.EncodeForSigning(h.network.ID, request.Key, request.Nonce)))
	}
	return []message.SignedVoteSet{set}
}

func countSent(peers []*testPeer, name string) (datagramCount uint64) {
	for _, p := range peers {
		datagramCount += p.endpoint.Stats().Sent[name].Datagrams
	}
	return datagramCount
}

func TestConcurrentReadersMoveToAggregatorsAndStayFresh(t *testing.T) {
	h, saved := newHotRing(t, signPresence)
	h.lossShare = 0.01
	readers := make([]*testPeer, 250)
	for index := range readers {
		readers[index] = h.addReader(h.proofs[0])
	}
	putBehindNAT(readers...)
	const getCount = 4000
	doneCount := 0
	for index := range getCount {
		if index%200 == 0 {
			saved = h.signValue("presence", saved.Sequence+1)
			h.storeRecord(saved, h.members[21:])
		}
		minSequence := saved.Sequence
		readers[h.Random().IntN(len(readers))].client.Get(saved.Key(), GetOptions{}, func(result GetResult) {
			require.NoError(t, result.Err)
			require.GreaterOrEqual(t, result.Record.Sequence, minSequence)
			doneCount++
		})
		h.RunFor(time.Millisecond)
	}
	h.RunFor(DefaultTimeout)
	require.Equal(t, getCount, doneCount)
	require.NotZero(t, countSent(h.aggregators, "attestation"))

	h.RunFor(DefaultTimeout)
	requestCount := countSent(readers, "attest_request")
	h.requireRecord(readers[0], saved)
	require.Equal(t, requestCount, countSent(readers, "attest_request"), "the key is cold again")
}

func TestReaderRejectsFaultyAttestations(t *testing.T) {
	type fixture struct {
		*hotRing
		old, current *record.Record
		// captured is an honest attestation of old.
		captured message.Attestation
	}
	const colluders = ring.Slots(1<<21 - 1)
	tests := map[string]func(*fixture, *message.AttestRequest, message.Attestation) *message.Attestation{
		"withheld": func(*fixture, *message.AttestRequest, message.Attestation) *message.Attestation { return nil },
		"replayed": func(f *fixture, _ *message.AttestRequest, _ message.Attestation) *message.Attestation {
			return &f.captured
		},
		"old votes with a new path": func(f *fixture, _ *message.AttestRequest, a message.Attestation) *message.Attestation {
			return &message.Attestation{Path: a.Path, Sets: f.captured.Sets, Record: f.old}
		},
		"old record": func(f *fixture, _ *message.AttestRequest, a message.Attestation) *message.Attestation {
			a.Record = f.old
			return &a
		},
		"no record": func(_ *fixture, _ *message.AttestRequest, a message.Attestation) *message.Attestation {
			a.Record = nil
			return &a
		},
		"forged record": func(f *fixture, _ *message.AttestRequest, a message.Attestation) *message.Attestation {
			a.Record = new(*f.current)
			a.Record.Sequence++
			return &a
		},
		"blob of another key": func(f *fixture, _ *message.AttestRequest, _ message.Attestation) *message.Attestation {
			return &message.Attestation{Record: signBlob(f.cluster)}
		},
		"no votes": func(f *fixture, _ *message.AttestRequest, _ message.Attestation) *message.Attestation {
			return &message.Attestation{Record: f.old}
		},
		"altered votes": func(f *fixture, _ *message.AttestRequest, a message.Attestation) *message.Attestation {
			a.Sets, a.Record = slices.Clone(a.Sets), f.old
			for index := range a.Sets {
				a.Sets[index].Version = f.old.Version()
			}
			return &a
		},
		"one vote short": func(f *fixture, request *message.AttestRequest, _ message.Attestation) *message.Attestation {
			return &message.Attestation{Sets: f.signAbsence(f.proofs[0].Config(), 1<<42-1, request)}
		},
		"repeated voters": func(f *fixture, request *message.AttestRequest, _ message.Attestation) *message.Attestation {
			return &message.Attestation{Sets: slices.Repeat(f.signAbsence(f.proofs[0].Config(), colluders, request), 3)}
		},
		"quorum of another range": func(f *fixture, request *message.AttestRequest, _ message.Attestation) *message.Attestation {
			other := f.proofs[1].Config()
			return &message.Attestation{Sets: f.signAbsence(other, other.AllSlots(), request)}
		},
		"unproven configuration": func(f *fixture, request *message.AttestRequest, _ message.Attestation) *message.Attestation {
			invented := *f.proofs[0].Config()
			invented.Epoch++
			return &message.Attestation{Sets: f.signAbsence(&invented, invented.AllSlots(), request)}
		},
	}
	for name, lie := range tests {
		t.Run(name, func(t *testing.T) {
			f := &fixture{}
			f.hotRing, f.old = newHotRing(t, signPresence)
			shedAllReads(f.members)
			alterAttestations(f.aggregators, func(_ *message.AttestRequest, a message.Attestation) *message.Attestation {
				f.captured = a
				return &a
			})
			f.requireRecord(f.addReader(f.proofs...), f.old)
			f.current = f.signValue("presence", 2)
			f.storeRecord(f.current, f.members)

			lieCount := 0
			alterAttestations(f.aggregators, func(request *message.AttestRequest, a message.Attestation) *message.Attestation {
				if request.Tier == message.TierRoot {
					return &a
				}
				lieCount++
				return lie(f, request, a)
			})
			require.ErrorIs(t, f.get(f.addReader(f.proofs...), f.old.Key()).Err, ErrUnavailable, "all leaves lie")
			require.NotZero(t, lieCount)

			// A third of the aggregators lie, in both tiers.
			alterAttestations(f.aggregators, func(request *message.AttestRequest, a message.Attestation) *message.Attestation {
				return lie(f, request, a)
			})
			for _, p := range f.aggregators[ring.MaxMonitors:] {
				p.intercept = nil
			}
			for range 5 {
				f.requireRecord(f.addReader(f.proofs...), f.current)
			}
		})
	}
}

func TestHotReadFallsBackToMembers(t *testing.T) {
	h, saved := newHotRing(t, signPresence)
	shedAllReads(h.members)
	reader := h.addReader(h.proofs...)
	h.requireRecord(reader, saved)
	killPeers(h.aggregators)
	for _, p := range h.members {
		p.intercept = nil
	}
	require.True(t, reader.client.aggregation.IsHot(saved.Key()))
	result := await(h.cluster, func(onDone func(GetResult)) {
		reader.client.Get(saved.Key(), GetOptions{Timeout: 2500 * time.Millisecond}, onDone)
	})
	require.Equal(t, GetResult{Record: saved}, result)
}

// countAttestRequests makes aggregators count the requests that they receive from readers, by tier,
// and pass them to consume, which returns true to take one over.
func countAttestRequests(aggregators []*testPeer, consume func(p *testPeer, request *rpc.Request, tier message.Tier) bool) map[message.Tier]int {
	counts := map[message.Tier]int{}
	for _, p := range aggregators {
		p.intercept = func(request *rpc.Request) bool {
			m, isAttest := request.Message.(*message.AttestRequest)
			if !isAttest || m.IsFromLeaf {
				return false
			}
			counts[m.Tier]++
			return consume(p, request, m.Tier)
		}
	}
	return counts
}

func TestReaderAsksSuggestedRootsAtOnceUntilOneHasDelivered(t *testing.T) {
	h, saved := newHotRing(t, signPresence)
	sendHints(h.members, suggestRoots)
	withheldCount := 0
	counts := countAttestRequests(h.aggregators, func(_ *testPeer, request *rpc.Request, _ message.Tier) bool {
		if withheldCount++; withheldCount < message.MaxSuggestions {
			request.Reply(&message.AttestAck{})
			return true
		}
		return false
	})
	readers := []*testPeer{h.addReader(h.proofs[0])}
	h.requireRecord(readers[0], saved)
	require.Equal(t, map[message.Tier]int{message.TierRoot: 3}, counts, "no request replaces one that is withheld")
	require.Len(t, readers[0].router.Routes(), 1, "the reader needs no route to the roots")
	require.EqualValues(t, collection.MaxProbeCount, countSent(readers, "read"), "the hints end the queries to the members")
	h.requireRecord(readers[0], saved)
	require.Equal(t, map[message.Tier]int{message.TierRoot: 4}, counts)
}

func TestReaderWithoutRouteTakesItFromAnAggregator(t *testing.T) {
	h, saved := newHotRing(t, signPresence)
	sendHints(h.members, suggestRoots)
	for _, p := range h.members {
		suggestRoots(p, saved.Key())
	}
	h.requireRecord(h.addReader(h.proofs[1]), saved)
	require.Zero(t, countSent(h.members, "route_reply"))

	// Another key of the group gets its route from the group.
	for _, p := range h.members {
		p.intercept = nil
	}
	other := saved.Key()
	other[len(other)-1]++
	require.Equal(t, GetResult{}, h.get(h.addReader(h.proofs[1]), other))
	require.NotZero(t, countSent(h.members, "route_reply"))
}

func TestCongestedMemberSendsNoWholeRouteWhileItSheds(t *testing.T) {
	h, saved := newHotRing(t, signPresence)
	member, reader := h.members[0], h.addReader()
	fetchRoute := func() error {
		for member.endpoint.GetQueueDelay() < 300*time.Millisecond {
			member.endpoint.Send(h.proofs[1].Config().Contact(0), &message.RouteReply{Delta: make([]byte, 1000)})
		}
		return await(h.cluster, func(onDone func(error)) {
			request, options := &message.RouteRequest{Target: saved.Key().Prefix(ring.MaxDepth)}, rpc.CallOptions{Timeout: 2 * time.Second, Once: true}
			reader.endpoint.Call(h.proofs[0].Config().Contact(0), request, options, func(_ message.Message, err error) { onDone(err) })
		})
	}
	require.NoError(t, fetchRoute())
	suggestRoots(member, saved.Key())
	require.ErrorIs(t, fetchRoute(), rpc.ErrTimeout)
}

func TestRefusalsLeadToTheNextTier(t *testing.T) {
	for _, servingTier := range []message.Tier{message.TierInnerLeaf, message.TierLeaf} {
		h, saved := newHotRing(t, signPresence)
		sendHints(h.members, suggestRoots)
		counts := countAttestRequests(h.aggregators, func(p *testPeer, request *rpc.Request, tier message.Tier) bool {
			if tier < servingTier {
				request.Reply(p.client.aggregation.BuildHint(saved.Key(), tier+1, 1))
			}
			return tier < servingTier
		})
		h.requireRecord(h.addReader(h.proofs[0]), saved)
		require.Len(t, counts, int(servingTier)+1)
	}
}

func TestReaderChoosesItsOwnAggregatorsIfSuggestionsFail(t *testing.T) {
	h, saved := newHotRing(t, signPresence)
	dead := h.addReader()
	dead.Kill()
	sendHints(h.members, func(*testPeer, keyspace.Key) *message.KeyHot {
		return &message.KeyHot{Aggregators: []ring.Member{{ID: dead.endpoint.Self(), Address: dead.Address()}}}
	})
	h.requireRecord(h.addReader(h.proofs...), saved)
}

func TestMembersServeFloodedKeyIfAllAggregatorsAreDead(t *testing.T) {
	h, saved := newHotRing(t, signPresence)
	killPeers(h.aggregators)
	flooder, config := h.addReader(), h.proofs[0].Config()
	for _, p := range h.members[:ring.MaxMonitors] {
		// These requests use up the upload for hot keys, and send nothing.
		stop := env.Repeat(p, 10*time.Millisecond, func() {
			read := &message.Read{QueryHeader: message.QueryHeader{Forward: config.AllSlots()}, Key: saved.Key()}
			p.mux.Dispatch(&rpc.Request{From: flooder.endpoint.Self(), Message: read, Reply: func(message.Message) {}})
		})
		defer stop()
	}
	h.RunFor(2 * time.Second)
	h.requireRecord(h.addReader(h.proofs...), saved)
	require.NotZero(t, countSent(h.members, "key_hot"))
}

func TestHintDelayIncludesTimeBeforeFirstHint(t *testing.T) {
	h, saved := newHotRing(t, signPresence)
	killPeers(h.members)
	client := h.addReader(h.proofs...).client
	client.Get(saved.Key(), GetOptions{}, func(GetResult) {})
	h.RunFor(time.Second)
	hot := client.latestReads[saved.Key()].hot
	hot.AddHint(h.proofs[0].Config().Contact(0), &message.KeyHot{}, false)
	require.True(t, hot.HasAsked())
}

func TestHotReadFollowsReconfiguration(t *testing.T) {
	h, saved := newHotRing(t, signPresence)
	shedAllReads(h.members)
	reader := h.addReader(h.proofs...)
	h.requireRecord(reader, saved)
	removeMemberships(h.proofs[0], h.members)
	h.startGroup(h.proofs[0].Config().Prefix.String(), 2, h.members)
	h.requireRecord(reader, saved)
	require.EqualValues(t, 2, reader.router.Find(saved.Key()).Config().Epoch)
}

func TestHotReadReportsAbsenceAndExpiry(t *testing.T) {
	h, expired := newHotRing(t, func(c *cluster) *record.Record {
		return c.sign(record.Record{Name: "presence", Sequence: 1, Value: []byte("online"), ExpiresAt: 1}).Prune()
	})
	shedAllReads(h.members)
	require.Equal(t, GetResult{Record: expired, Expired: true}, h.get(h.addReader(h.proofs...), expired.Key()))
	absent := expired.Key()
	absent[len(absent)-1]++
	require.Equal(t, GetResult{}, h.get(h.addReader(h.proofs...), absent))
}

func signBlob(c *cluster) *record.Record {
	return c.sign(record.Record{Kind: record.KindBlob, Sequence: 1, Value: []byte("manifest")})
}

func TestHotBlobIsCachedOutsideItsGroup(t *testing.T) {
	h, blob := newHotRing(t, signBlob)
	shedAllReads(h.members)
	for range 100 {
		h.requireRecord(h.addReader(h.proofs...), blob)
	}
	groupReplyCount := countSent(h.members, "attestation")
	require.LessOrEqual(t, groupReplyCount, uint64(len(h.aggregators)), "each aggregator fetches the blob once")
}

func TestFalseHintDoesNotInvolveAggregators(t *testing.T) {
	h, saved := newHotRing(t, signPresence)
	shedAllReads(h.members[:1])
	h.members[0].delay = time.Millisecond
	for range 50 {
		h.requireRecord(h.addReader(h.proofs...), saved)
	}
	require.NotZero(t, countSent(h.members, "key_hot"))
	require.Zero(t, countSent(h.aggregators, "attest_ack"))
}

func TestLeafRejectsPaddedPath(t *testing.T) {
	h, saved := newHotRing(t, signPresence)
	padding := make([]ring.Hash, 8)
	alterAttestations(h.aggregators, func(request *message.AttestRequest, a message.Attestation) *message.Attestation {
		require.Equal(t, message.TierRoot, request.Tier, "a leaf passed on a padded path")
		padded, config := *request, h.proofs[0].Config()
		padded.Nonce = aggregation.ComputeRoot(request.Nonce, padding)
		return &message.Attestation{Path: padding, Sets: h.signAbsence(config, config.AllSlots(), &padded), Record: a.Record}
	})
	shedAllReads(h.members)
	require.ErrorIs(t, h.get(h.addReader(h.proofs...), saved.Key()).Err, ErrUnavailable)
	require.NotZero(t, countSent(h.aggregators, "attestation"))
}

func TestPeerBehindNATDoesNotAggregate(t *testing.T) {
	h, saved := newHotRing(t, signPresence)
	h.addReader().endpoint.Call(h.proofs[0].Config().Contact(63), &message.AttestRequest{Key: saved.Key()}, rpc.CallOptions{}, func(message.Message, error) {})
	h.RunFor(DefaultTimeout)
	require.NotZero(t, countSent(h.members, "relay"))
	require.Zero(t, countSent(h.members, "sign_request"))
}

func TestPutOfHotKeyAsksNoAggregator(t *testing.T) {
	h, saved := newHotRing(t, signPresence)
	shedAllReads(h.members)
	writers := []*testPeer{h.addReader(h.proofs...)}
	h.requireRecord(writers[0], saved)
	for _, p := range h.members {
		p.intercept = nil
	}
	require.True(t, writers[0].client.aggregation.IsHot(saved.Key()))
	requestCount := countSent(writers, "attest_request")
	h.put(writers[0], record.Record{Name: saved.Name})
	require.Equal(t, requestCount, countSent(writers, "attest_request"))
}
