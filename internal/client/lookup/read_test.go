package lookup_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/voteauth"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/tracing"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
)

func TestGetReturnsSavedRecordOrNotFound(t *testing.T) {
	slowtest.Skip(t)
	static.RunWithAndWithoutNAT(t, func(c *static.Cluster, _ []*static.Peer, proof *ring.Proof) {
		c.LossShare = 0.05
		writer, reader := c.AddReader(proof), c.AddReader(proof)
		static.PutBehindNAT(writer, reader)
		for sequence := range uint64(20) {
			saved := c.SignValue("presence", sequence+1)
			require.NoError(c.T, c.Write(writer, saved))
			c.RequireRecord(reader, saved)
		}
		require.Equal(c.T, lookup.GetResult{}, c.Get(reader, c.SignValue("absent", 1).Key()))
	})
}

func TestGetWorksInSmallGroups(t *testing.T) {
	for _, size := range []int{1, 2, 3, 4, 7} {
		c := static.New(t)
		members := c.AddMembers(size)
		proof := c.StartGroup("*", 1, members)
		static.KillPeers(members[proof.Config().Quorum():])
		saved := c.Put(members[0], record.Record{Name: "presence", Value: []byte("online")})
		c.RequireRecord(c.AddReader(proof), saved)
	}
}

// The colluders acknowledged the latest write, so only 22 honest members hold it.
func TestGetIsFreshWithFaultLimitColluders(t *testing.T) {
	slowtest.Skip(t)
	signer := static.New(t)
	old, latest := signer.SignValue("presence", 1), signer.SignValue("presence", 2)
	forged := *latest
	forged.Sequence = 3
	lies := map[string]func(message.Query) (message.Vote, *record.Record){
		"rollback":       static.ClaimRecord(old),
		"deny existence": static.ClaimRecord(nil),
		"forge":          static.ClaimRecord(&forged),
		"substitute":     static.ClaimRecord(signer.SignValue("other", 9)),
		"abstain":        func(message.Query) (message.Vote, *record.Record) { return message.Vote{}, nil },
		"higher vote without record": func(query message.Query) (message.Vote, *record.Record) {
			return message.Vote{Status: message.VoteVersion, Ref: query.Header().Ref, Version: record.Version{Sequence: 99}}, nil
		},
		"unknown configuration": func(message.Query) (message.Vote, *record.Record) {
			return message.Vote{Status: message.VoteVersion, Ref: ring.Ref{Epoch: 99}}, nil
		},
		"wrong status": func(query message.Query) (message.Vote, *record.Record) {
			return message.Vote{Status: message.VoteSaved, Ref: query.Header().Ref}, nil
		},
	}
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			static.RunWithAndWithoutNAT(t, func(c *static.Cluster, members []*static.Peer, proof *ring.Proof) {
				colluders, honest := static.PickColluders(members)
				static.Corrupt(colluders, lie)
				c.StoreRecord(old, honest)
				c.StoreRecord(latest, honest[21:])
				for _, p := range honest[21:] {
					p.Delay = 80 * time.Millisecond
				}
				c.RequireRecord(c.AddReader(proof), latest)
			})
		})
	}
}

func TestGetIsUnavailableWithoutQuorum(t *testing.T) {
	static.RunWithAndWithoutNAT(t, func(c *static.Cluster, members []*static.Peer, proof *ring.Proof) {
		saved := c.SignValue("presence", 1)
		c.StoreRecord(saved, members)
		reader := c.AddReader(proof)
		static.KillPeers(members[43:])
		c.RequireRecord(reader, saved)
		members[42].Kill()
		require.ErrorIs(c.T, c.Get(reader, saved.Key()).Err, lookup.ErrUnavailable)
		require.ErrorIs(c.T, c.Get(reader, c.SignValue("absent", 1).Key()).Err, lookup.ErrUnavailable)
	})
}

func TestForwarderCannotReplayOrAlterVotes(t *testing.T) {
	attacks := map[string]func(request *rpc.Request, read *message.SharedRead){
		"other challenge": func(_ *rpc.Request, read *message.SharedRead) {
			read.Challenge = voteauth.Challenge(static.MakeKey(999).ID())
		},
		"other key":     func(_ *rpc.Request, read *message.SharedRead) { read.Keys[0][31]++ },
		"with promises": func(_ *rpc.Request, read *message.SharedRead) { read.IncludesPromises = true },
		"other version": func(request *rpc.Request, _ *message.SharedRead) {
			reply := request.Reply
			request.Reply = func(m message.Message) {
				if result, isResult := m.(*message.ReadResult); isResult {
					m = &message.ReadResult{Ref: result.Ref, Base: result.Base, Sets: []message.VoterSet{{Voters: result.Proof.Voters}}, Proof: result.Proof}
				}
				reply(m)
			}
		},
	}
	for name, attack := range attacks {
		t.Run(name, func(t *testing.T) {
			c := static.New(t)
			members := c.AddMembers(32)
			static.PutBehindNAT(members[8:]...)
			proof, saved := c.StartGroup("*", 1, members), c.SignValue("presence", 1)
			c.StoreRecord(saved, members[8:])
			for _, monitor := range members[:8] {
				monitor.Intercept = func(request *rpc.Request) bool {
					if read, isRead := request.Message.(*message.SharedRead); isRead {
						attack(request, read)
					}
					return false
				}
			}
			require.ErrorIs(t, c.Get(c.AddReader(proof), saved.Key()).Err, lookup.ErrUnavailable)
			for _, monitor := range members[1:8] {
				monitor.Intercept = nil
			}
			c.RequireRecord(c.AddReader(proof), saved)
		})
	}
}

func TestGetHasNoGapDuringHandoff(t *testing.T) {
	c := static.New(t)
	peers := c.AddMembers(68)
	before, after := peers[:64], slices.Concat(peers[64:], peers[4:64])
	current, next, saved := c.StartGroup("*", 1, before), c.Certify("*", 2, after), c.SignValue("presence", 1)
	c.StoreRecord(saved, peers)
	requireReadable := func() {
		c.RequireRecord(c.AddReader(current), saved)
		c.RequireRecord(c.AddReader(next), saved)
	}
	for count := 0; count <= 64; count += 16 {
		static.AddMemberships(next, after[:count], false)
		requireReadable()
	}
	for count := 16; count <= 64; count += 16 {
		static.RemoveMemberships(current, before[:count])
		requireReadable()
	}
}

func TestVotesOfTwoConfigurationsDoNotAddUp(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(16)
	current, next := c.Certify("*", 1, members), c.Certify("*", 2, members)
	static.AddMemberships(current, members[:8], true)
	static.AddMemberships(next, members[8:], true)
	saved := c.SignValue("presence", 1)
	require.ErrorIs(t, c.Get(c.AddReader(current), saved.Key()).Err, lookup.ErrUnavailable)
	require.ErrorIs(t, c.Write(c.AddReader(current), saved), lookup.ErrUnavailable)
}

func TestVotesInUnusableConfigurationsDoNotCount(t *testing.T) {
	key := static.New(t).SignValue("presence", 1).Key()
	edits := map[string]func(*ring.Config){
		"other range":   func(config *ring.Config) { config.Prefix = key.Prefix(1).Sibling() },
		"yield":         func(config *ring.Config) { config.Origin = ring.OriginMergeRelease },
		"other network": func(config *ring.Config) { config.NetworkID[0]++ },
	}
	for name, edit := range edits {
		t.Run(name, func(t *testing.T) {
			c := static.New(t)
			members := c.AddMembers(16)
			proof, saved := c.StartGroup("*", 1, members), c.SignValue("presence", 1)
			c.StoreRecord(saved, members)
			colluders := members[:5]
			unusable := c.Certify("*", 2, colluders, edit)
			static.Corrupt(colluders, func(message.Query) (message.Vote, *record.Record) {
				return message.Vote{Status: message.VoteVersion, Ref: unusable.Config().Ref}, nil
			})
			static.ServeRoute(colluders, unusable)
			c.RequireRecord(c.AddReader(proof), saved)
		})
	}
}

func TestGetIsMonotonic(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(7)
	proof, old, unsaved := c.StartGroup("*", 1, members), c.SignValue("presence", 1), c.SignValue("presence", 2)
	c.StoreRecord(old, members)
	c.StoreRecord(unsaved, members[:2])
	reader := c.AddReader(proof)
	// Without this member, every quorum includes a holder of the unsaved record.
	members[2].Pause()
	c.RequireRecord(reader, unsaved)
	members[2].Resume()
	static.KillPeers(members[:2])
	c.RequireRecord(reader, unsaved)
	c.RequireRecord(c.AddReader(proof), old)

	readOtherKeys(c, reader, members[2:])
	c.RequireRecord(reader, unsaved)
	fillRecordCache(c, reader)
	c.RequireRecord(reader, unsaved)
}

func TestExpiryFollowsTheMembers(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(16)
	proof := c.StartGroup("*", 1, members)
	saved := c.Sign(record.Record{Name: "presence", Sequence: 1, Value: []byte("online"), ExpiresAt: uint64(c.WallTime().Unix() + 100)})
	c.StoreRecord(saved, members)
	static.Corrupt(members[:5], static.ClaimRecord(saved.Prune()))
	early, late := c.AddReader(proof), c.AddReader(proof)
	early.SetClockOffset(48 * time.Hour)
	late.SetClockOffset(-48 * time.Hour)
	c.RequireRecord(early, saved)

	c.RunFor(100 * time.Second)
	require.True(t, c.Get(late, saved.Key()).Expired)
	for _, p := range members {
		p.Store.PruneExpired(saved.ExpiresAt + 1)
	}
	require.Equal(t, lookup.GetResult{Record: saved.Prune(), Expired: true}, c.Get(c.AddReader(proof), saved.Key()))
}

func TestOneCopyAnswersForBlob(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(7)
	proof := c.StartGroup("*", 1, members)
	blob, reader := c.Put(c.AddReader(proof), record.Record{Kind: record.KindBlob, Value: []byte("manifest")}), c.AddReader(proof)
	c.RunFor(time.Second)
	static.KillPeers(members[1:])
	c.RequireRecord(reader, blob)
	static.KillPeers(members)
	c.RequireRecord(reader, blob)
}

func TestRangeServesOnlyItsEra(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(7)
	closed := c.Certify("*", 1, members)
	proof, old := c.StartGroup("*", 2, members, func(config *ring.Config) { config.Era = 1 }), c.SignValue("presence", 7)
	c.StoreRecord(old, members)
	reader := c.AddReader(closed)
	require.ErrorIs(t, c.Get(reader, old.Key()).Err, lookup.ErrUnavailable)
	require.ErrorIs(t, c.Get(reader, c.SignValue("absent", 1).Key()).Err, lookup.ErrUnavailable)
	require.ErrorIs(t, c.Write(reader, c.SignValue("presence", 8)), lookup.ErrSuperseded)
	require.ErrorIs(t, c.Write(reader, c.SignValue("presence", 2<<record.EraShift)), record.ErrInvalid)

	saved := c.Put(c.AddReader(closed), record.Record{Name: "presence"})
	require.EqualValues(t, 1, saved.Era())
	c.RequireRecord(c.AddReader(proof), saved)
}

func TestBurstOfReadsUsesFewQueries(t *testing.T) {
	slowtest.Skip(t)
	static.RunWithAndWithoutNAT(t, func(c *static.Cluster, members []*static.Peer, proof *ring.Proof) {
		const readCount = 300
		reader, doneCount := c.AddReader(proof), 0
		for index := range readCount {
			saved := c.SignValue(fmt.Sprint("contact", index), 1)
			c.StoreRecord(saved, members)
			reader.Client.Get(saved.Key(), lookup.GetOptions{}, func(result lookup.GetResult) {
				require.Equal(c.T, lookup.GetResult{Record: saved}, result)
				doneCount++
			})
		}
		require.True(c.T, c.RunUntil(static.TestTimeout, func() bool { return doneCount == readCount }))
		require.Less(c.T, int(reader.Endpoint.Stats().Sent["read"].Datagrams), 10*readCount)
		require.Zero(c.T, reader.Client.CountReads())
	})
}

func TestCancelledOperationsNeverCallBack(t *testing.T) {
	c := static.New(t)
	proof, saved := c.StartGroup("*", 1, c.AddMembers(4)), c.SignValue("presence", 1)
	c.Parameters.Bootstrap = []ring.Contact{proof.Config().Contact(0)}
	for _, delay := range []time.Duration{0, 5 * time.Millisecond} {
		for _, p := range []*static.Peer{c.AddReader(proof), c.AddReader()} {
			cancels := []func(){
				p.Client.Get(saved.Key(), lookup.GetOptions{}, func(lookup.GetResult) { t.Error("Get called back") }),
				p.Client.Write([]*record.Record{saved}, lookup.WriteOptions{}, func(error) { t.Error("Write called back") }),
				p.Client.Put(c.Owner, *saved, lookup.WriteOptions{}, func(*record.Record, error) { t.Error("Put called back") }),
				p.Client.Watch(saved.Key(), func(lookup.GetResult) { t.Error("Watch called back") }),
				p.Router.Resolve(saved.Key(), true, func(*ring.Proof, error) { t.Error("Resolve called back") }),
			}
			c.RunFor(delay)
			for _, cancel := range slices.Concat(cancels, cancels) {
				cancel()
			}
			c.RunFor(time.Minute)
			require.Zero(t, p.Client.CountOperations())
			sent := p.Endpoint.Stats().TotalSent()
			c.RunFor(time.Minute)
			require.Equal(t, sent, p.Endpoint.Stats().TotalSent())
		}
	}
}

func TestTraceShowsRejectedAnswers(t *testing.T) {
	c := static.New(t)
	members := c.AddMembers(4)
	proof, saved := c.StartGroup("*", 1, members), c.SignValue("presence", 1)
	c.StoreRecord(saved, members)
	static.Corrupt(members[:1], static.ClaimRecord(c.SignValue("other", 2)))
	// The first query goes to the bootstrap peer. A read that starts elsewhere need not hear the liar.
	c.Parameters.Bootstrap = []ring.Contact{proof.Config().Contact(0)}
	var kinds []tracing.Kind
	static.Await(c, func(onDone func(lookup.GetResult)) {
		c.AddReader().Client.Get(saved.Key(), lookup.GetOptions{Trace: func(event tracing.Event) { kinds = append(kinds, event.Kind) }}, onDone)
	})
	require.Subset(t, kinds, []tracing.Kind{tracing.Route, tracing.Query, tracing.Rejected, tracing.Record, tracing.Quorum})
}

func TestUnavailableReadCostsAtMostTwoReads(t *testing.T) {
	slowtest.Skip(t)
	faults := map[string]func(members []*static.Peer, proof *ring.Proof){
		"all dead": func(members []*static.Peer, _ *ring.Proof) { static.KillPeers(members) },
		"half dead": func(members []*static.Peer, _ *ring.Proof) {
			static.KillPeers(slices.Concat(members[:12], members[44:]))
		},
		"all abstain": func(members []*static.Peer, proof *ring.Proof) { static.RemoveMemberships(proof, members) },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			static.RunWithAndWithoutNAT(t, func(c *static.Cluster, members []*static.Peer, proof *ring.Proof) {
				key := c.SignValue("presence", 1).Key()
				measure := func(expectedErr error) uint64 {
					before := static.CountDatagrams(c)
					require.ErrorIs(c.T, c.Get(c.AddReader(proof), key).Err, expectedErr)
					c.RunFor(5 * time.Second)
					return static.CountDatagrams(c) - before
				}
				normal := measure(nil)
				injectFault(members, proof)
				failing := measure(lookup.ErrUnavailable)
				c.T.Log("datagrams:", normal, failing)
				require.LessOrEqual(c.T, failing, 2*normal)
			})
		})
	}
}
