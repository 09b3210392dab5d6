package aggregation_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/client/aggregation"
	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func signPresence(c *static.Cluster) *record.Record { return c.SignValue("presence", 1) }

func suggestRoots(p *static.Peer, key keyspace.Key) *message.KeyHot {
	return p.Client.Aggregation().BuildHint(key, message.TierRoot, message.MaxSuggestions, 0)
}

// alterAttestations makes aggregators pass each Attestation through alter. A nil result is withheld.
func alterAttestations(aggregators []*static.Peer, alter func(*message.AttestRequest, message.Attestation) *message.Attestation) {
	for _, p := range aggregators {
		p.Intercept = func(request *rpc.Request) bool {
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
func signAbsence(h *static.HotRing, config *ring.Config, slots ring.Slots, request *message.AttestRequest) []message.SignedVoteSet {
	vote := message.Vote{Status: message.VoteVersion, Ref: config.Ref}
	set := message.SignedVoteSet{Vote: vote, Voters: slots}
	for slot := range slots.All() {
		set.Signatures = append(set.Signatures, h.Keys[config.Members[slot].ID].Sign(vote.EncodeForSigning(h.Parameters.ID, request.Key, request.Nonce)))
	}
	return []message.SignedVoteSet{set}
}

func TestConcurrentReadersMoveToAggregatorsAndStayFresh(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	h, saved := static.NewHotRing(t, signPresence)
	h.LossShare = 0.01
	readers := make([]*static.Peer, 250)
	for index := range readers {
		readers[index] = h.AddReader(h.Proofs[0])
	}
	static.PutBehindNAT(readers...)
	const getCount = 4000
	doneCount := 0
	for index := range getCount {
		if index%200 == 0 {
			saved = h.SignValue("presence", saved.Sequence+1)
			h.StoreRecord(saved, h.Members[21:])
		}
		minSequence := saved.Sequence
		readers[h.Random().IntN(len(readers))].Client.Get(saved.Key(), lookup.GetOptions{}, func(result lookup.GetResult) {
			require.NoError(t, result.Err)
			require.GreaterOrEqual(t, result.Record.Sequence, minSequence)
			doneCount++
		})
		h.RunFor(time.Millisecond)
	}
	h.RunFor(lookup.DefaultTimeout)
	require.Equal(t, getCount, doneCount)
	require.NotZero(t, static.CountSent(h.Aggregators, "attestation"))

	h.RunFor(lookup.DefaultTimeout)
	requestCount := static.CountSent(readers, "attest_request")
	h.RequireRecord(readers[0], saved)
	require.Equal(t, requestCount, static.CountSent(readers, "attest_request"), "the key is cold again")
}

func TestReaderRejectsFaultyAttestations(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	type fixture struct {
		*static.HotRing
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
			return &message.Attestation{Record: signBlob(f.Cluster)}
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
			return &message.Attestation{Sets: signAbsence(f.HotRing, f.Proofs[0].Config(), 1<<42-1, request)}
		},
		"repeated voters": func(f *fixture, request *message.AttestRequest, _ message.Attestation) *message.Attestation {
			return &message.Attestation{Sets: slices.Repeat(signAbsence(f.HotRing, f.Proofs[0].Config(), colluders, request), 3)}
		},
		"quorum of another range": func(f *fixture, request *message.AttestRequest, _ message.Attestation) *message.Attestation {
			other := f.Proofs[1].Config()
			return &message.Attestation{Sets: signAbsence(f.HotRing, other, other.AllSlots(), request)}
		},
		"unproven configuration": func(f *fixture, request *message.AttestRequest, _ message.Attestation) *message.Attestation {
			invented := *f.Proofs[0].Config()
			invented.Epoch++
			return &message.Attestation{Sets: signAbsence(f.HotRing, &invented, invented.AllSlots(), request)}
		},
	}
	for name, lie := range tests {
		t.Run(name, func(t *testing.T) {
			f := &fixture{}
			f.HotRing, f.old = static.NewHotRing(t, signPresence)
			static.ShedAllReads(f.Members)
			alterAttestations(f.Aggregators, func(_ *message.AttestRequest, a message.Attestation) *message.Attestation {
				f.captured = a
				return &a
			})
			f.RequireRecord(f.AddReader(f.Proofs...), f.old)
			f.current = f.SignValue("presence", 2)
			f.StoreRecord(f.current, f.Members)

			falseReplyCount := 0
			alterAttestations(f.Aggregators, func(request *message.AttestRequest, a message.Attestation) *message.Attestation {
				if request.Tier == message.TierRoot {
					return &a
				}
				falseReplyCount++
				return lie(f, request, a)
			})
			require.ErrorIs(t, f.Get(f.AddReader(f.Proofs...), f.old.Key()).Err, lookup.ErrUnavailable, "all leaves lie")
			require.NotZero(t, falseReplyCount)

			// A third of the aggregators lie, in both tiers.
			alterAttestations(f.Aggregators, func(request *message.AttestRequest, a message.Attestation) *message.Attestation {
				return lie(f, request, a)
			})
			for _, p := range f.Aggregators[ring.MaxMonitors:] {
				p.Intercept = nil
			}
			for range 5 {
				f.RequireRecord(f.AddReader(f.Proofs...), f.current)
			}
		})
	}
}

func TestHotReadFallsBackToMembers(t *testing.T) {
	h, saved := static.NewHotRing(t, signPresence)
	static.ShedAllReads(h.Members)
	reader := h.AddReader(h.Proofs...)
	h.RequireRecord(reader, saved)
	static.KillPeers(h.Aggregators)
	for _, p := range h.Members {
		p.Intercept = nil
	}
	require.True(t, reader.Client.Aggregation().IsHot(saved.Key()))
	result := static.Await(h.Cluster, func(onDone func(lookup.GetResult)) {
		reader.Client.Get(saved.Key(), lookup.GetOptions{Timeout: 2500 * time.Millisecond}, onDone)
	})
	require.Equal(t, lookup.GetResult{Record: saved}, result)
}

// countAttestRequests makes aggregators count the requests that they receive from readers, by tier,
// and pass them to consume, which returns true to take one over.
func countAttestRequests(aggregators []*static.Peer, consume func(p *static.Peer, request *rpc.Request, tier message.Tier) bool) map[message.Tier]int {
	counts := map[message.Tier]int{}
	for _, p := range aggregators {
		p.Intercept = func(request *rpc.Request) bool {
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
	h, saved := static.NewHotRing(t, signPresence)
	static.SendHints(h.Members, suggestRoots)
	withheldCount := 0
	counts := countAttestRequests(h.Aggregators, func(_ *static.Peer, request *rpc.Request, _ message.Tier) bool {
		withheldCount++
		if withheldCount < message.MaxSuggestions {
			request.Reply(&message.AttestAck{})
			return true
		}
		return false
	})
	readers := []*static.Peer{h.AddReader(h.Proofs[0])}
	h.RequireRecord(readers[0], saved)
	require.Equal(t, map[message.Tier]int{message.TierRoot: 3}, counts, "no request replaces one that is withheld")
	require.Len(t, readers[0].Router.Routes(), 1, "the reader needs no route to the roots")
	require.EqualValues(t, 4, static.CountSent(readers, "read")+static.CountSent(readers, "shared_read"), "the hints end the queries to the members")
	h.RequireRecord(readers[0], saved)
	require.Equal(t, map[message.Tier]int{message.TierRoot: 4}, counts)
}

func TestReaderWithoutRouteTakesItFromAnAggregator(t *testing.T) {
	h, saved := static.NewHotRing(t, signPresence)
	static.SendHints(h.Members, suggestRoots)
	for _, p := range h.Members {
		suggestRoots(p, saved.Key())
	}
	h.RequireRecord(h.AddReader(h.Proofs[1]), saved)
	require.Zero(t, static.CountSent(h.Members, "route_reply"))

	// Another key of the group gets its route from the group.
	for _, p := range h.Members {
		p.Intercept = nil
	}
	other := saved.Key()
	other[len(other)-1]++
	require.Equal(t, lookup.GetResult{}, h.Get(h.AddReader(h.Proofs[1]), other))
	require.NotZero(t, static.CountSent(h.Members, "route_reply"))
}

func TestRefusalsLeadToTheNextTier(t *testing.T) {
	for _, servingTier := range []message.Tier{message.TierInnerLeaf, message.TierLeaf} {
		h, saved := static.NewHotRing(t, signPresence)
		static.SendHints(h.Members, suggestRoots)
		counts := countAttestRequests(h.Aggregators, func(p *static.Peer, request *rpc.Request, tier message.Tier) bool {
			if tier < servingTier {
				request.Reply(p.Client.Aggregation().BuildHint(saved.Key(), tier+1, 1, 0))
			}
			return tier < servingTier
		})
		h.RequireRecord(h.AddReader(h.Proofs[0]), saved)
		require.Len(t, counts, int(servingTier)+1)
	}
}

func TestReaderChoosesItsOwnAggregatorsIfSuggestionsFail(t *testing.T) {
	h, saved := static.NewHotRing(t, signPresence)
	dead := h.AddReader()
	dead.Kill()
	static.SendHints(h.Members, func(*static.Peer, keyspace.Key) *message.KeyHot {
		return &message.KeyHot{Aggregators: []ring.Member{{ID: dead.Endpoint.Self(), Address: dead.Address()}}}
	})
	h.RequireRecord(h.AddReader(h.Proofs...), saved)
}

func TestMembersServeFloodedKeyIfAllAggregatorsAreDead(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	h, saved := static.NewHotRing(t, signPresence)
	static.KillPeers(h.Aggregators)
	flooder, config := h.AddReader(), h.Proofs[0].Config()
	for _, p := range h.Members[:ring.MaxMonitors] {
		// These requests use up the upload for hot keys, and send nothing.
		stop := env.Repeat(p, 5*time.Millisecond, func() {
			read := &message.SharedRead{Ref: config.Ref, NeedsNoQuorum: true, Known: make([]record.Version, 1)}
			read.Keys = []keyspace.Key{saved.Key()}
			binary.BigEndian.PutUint64(read.Challenge[:], h.Random().Uint64())
			p.Mux.Dispatch(&rpc.Request{From: flooder.Endpoint.Self(), Message: read, Reply: func(message.Message) {}})
		})
		defer stop()
	}
	h.RunFor(2 * time.Second)
	h.RequireRecord(h.AddReader(h.Proofs...), saved)
	require.NotZero(t, static.CountSent(h.Members, "key_hot"))
}

func TestHotReadFollowsReconfiguration(t *testing.T) {
	h, saved := static.NewHotRing(t, signPresence)
	static.ShedAllReads(h.Members)
	reader := h.AddReader(h.Proofs...)
	h.RequireRecord(reader, saved)
	static.RemoveMemberships(h.Proofs[0], h.Members)
	h.StartGroup(h.Proofs[0].Config().Prefix.String(), 2, h.Members)
	h.RequireRecord(reader, saved)
	require.EqualValues(t, 2, reader.Router.Find(saved.Key()).Config().Epoch)
}

func TestHotReadReportsAbsenceAndExpiry(t *testing.T) {
	h, expired := static.NewHotRing(t, func(c *static.Cluster) *record.Record {
		return c.Sign(record.Record{Name: "presence", Sequence: 1, Value: []byte("online"), ExpiresAt: 1}).Prune()
	})
	static.ShedAllReads(h.Members)
	require.Equal(t, lookup.GetResult{Record: expired, Expired: true}, h.Get(h.AddReader(h.Proofs...), expired.Key()))
	absent := expired.Key()
	absent[len(absent)-1]++
	require.Equal(t, lookup.GetResult{}, h.Get(h.AddReader(h.Proofs...), absent))
}

func signBlob(c *static.Cluster) *record.Record {
	return c.Sign(record.Record{Kind: record.KindBlob, Sequence: 1, Value: []byte("manifest")})
}

func TestHotBlobIsCachedOutsideItsGroup(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	h, blob := static.NewHotRing(t, signBlob)
	static.ShedAllReads(h.Members)
	for range 100 {
		h.RequireRecord(h.AddReader(h.Proofs...), blob)
	}
	groupReplyCount := static.CountSent(h.Members, "attestation")
	require.LessOrEqual(t, groupReplyCount, uint64(len(h.Aggregators)), "each aggregator fetches the blob once")
}

func TestFalseHintDoesNotInvolveAggregators(t *testing.T) {
	h, saved := static.NewHotRing(t, signPresence)
	faultyPeer := h.Proofs[0].Config().FindSlot(h.AddReader(h.Proofs...).Router.ListEntries(saved.Key())[0].ID)
	static.ShedAllReads(h.Members[faultyPeer : faultyPeer+1])
	h.Members[faultyPeer].Delay = time.Millisecond
	for range 50 {
		h.RequireRecord(h.AddReader(h.Proofs...), saved)
	}
	require.NotZero(t, static.CountSent(h.Members, "key_hot"))
	require.Zero(t, static.CountSent(h.Aggregators, "attest_ack"))
}

func TestLeafRejectsPaddedPath(t *testing.T) {
	h, saved := static.NewHotRing(t, signPresence)
	padding := make([]ring.Hash, 8)
	alterAttestations(h.Aggregators, func(request *message.AttestRequest, a message.Attestation) *message.Attestation {
		require.Equal(t, message.TierRoot, request.Tier, "a leaf passed on a padded path")
		padded, config := *request, h.Proofs[0].Config()
		padded.Nonce = aggregation.ComputeRoot(request.Nonce, padding)
		return &message.Attestation{Path: padding, Sets: signAbsence(h, config, config.AllSlots(), &padded), Record: a.Record}
	})
	static.ShedAllReads(h.Members)
	require.ErrorIs(t, h.Get(h.AddReader(h.Proofs...), saved.Key()).Err, lookup.ErrUnavailable)
	require.NotZero(t, static.CountSent(h.Aggregators, "attestation"))
}

func TestRootOfSlowMembersNamesItsDelayAndRepeatsNoRequest(t *testing.T) {
	const memberDelay = 700 * time.Millisecond
	h, saved := static.NewHotRing(t, signPresence)
	for _, p := range h.Members {
		p.Intercept = func(request *rpc.Request) bool {
			p.After(memberDelay, func() { p.Mux.Dispatch(request) })
			return true
		}
	}
	reader, countRequests := h.AddReader(), func() uint64 { return h.Aggregators[0].Endpoint.Stats().Sent["sign_request"].Messages }
	var ack *message.AttestAck
	var previousCount uint64
	for range 3 {
		previousCount = countRequests()
		request := &message.AttestRequest{Key: saved.Key(), Nonce: ring.Hash{byte(previousCount)}}
		rpc.Call(reader.Endpoint, h.Proofs[1].Config().Contact(0), request, rpc.CallOptions{}, func(reply *message.AttestAck, _ error) { ack = reply })
		h.RunFor(5 * time.Second)
	}
	require.Greater(t, message.FromMillis(ack.DelayMillis), memberDelay)
	require.EqualValues(t, len(h.Members), countRequests()-previousCount)
}

func TestPeerBehindNATDoesNotAggregate(t *testing.T) {
	h, saved := static.NewHotRing(t, signPresence)
	h.AddReader().Endpoint.Call(h.Proofs[0].Config().Contact(63), &message.AttestRequest{Key: saved.Key()}, rpc.CallOptions{}, func(message.Message, error) {})
	h.RunFor(lookup.DefaultTimeout)
	require.NotZero(t, static.CountSent(h.Members, "relay"))
	require.Zero(t, static.CountSent(h.Members, "sign_request"))
}

func TestPutOfHotKeyAsksNoAggregator(t *testing.T) {
	h, saved := static.NewHotRing(t, signPresence)
	static.ShedAllReads(h.Members)
	writers := []*static.Peer{h.AddReader(h.Proofs...)}
	h.RequireRecord(writers[0], saved)
	for _, p := range h.Members {
		p.Intercept = nil
	}
	require.True(t, writers[0].Client.Aggregation().IsHot(saved.Key()))
	requestCount := static.CountSent(writers, "attest_request")
	h.Put(writers[0], record.Record{Name: saved.Name})
	require.Equal(t, requestCount, static.CountSent(writers, "attest_request"))
}

// An aggregator holds a read for so long that a device would lose each conflict with those that ask the members.
func TestConditionalWriteReadsAHotKeyFromTheMembers(t *testing.T) {
	h, saved := static.NewHotRing(t, signPresence)
	writer := h.AddReader(h.Proofs...)
	static.ShedAllReads(h.Members)
	h.RequireRecord(writer, saved)
	for _, member := range h.Members {
		member.Intercept = nil
	}
	writers := []*static.Peer{writer}
	requestCount := static.CountSent(writers, "attest_request")
	require.Positive(t, requestCount)

	options := lookup.WriteOptions{Condition: func(lookup.GetResult) error { return nil }}
	require.NoError(t, static.Await(h.Cluster, func(onDone func(error)) {
		writer.Client.Put(h.Owner, record.Record{Name: saved.Name}, options, func(_ *record.Record, err error) { onDone(err) })
	}))
	require.Equal(t, requestCount, static.CountSent(writers, "attest_request"))
	h.Get(writer, saved.Key())
	require.Greater(t, static.CountSent(writers, "attest_request"), requestCount, "the key is still hot")
}
