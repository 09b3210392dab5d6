package lookup

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/tracing"
)

func TestGetReturnsSavedRecordOrNotFound(t *testing.T) {
	runWithAndWithoutNAT(t, func(c *cluster, _ []*testPeer, proof *ring.Proof) {
		c.lossShare = 0.05
		writer, reader := c.addReader(proof), c.addReader(proof)
		putBehindNAT(writer, reader)
		for sequence := range uint64(20) {
			saved := c.signValue("presence", sequence+1)
			require.NoError(c.t, c.write(writer, saved))
			c.requireRecord(reader, saved)
		}
		require.Equal(c.t, GetResult{}, c.get(reader, c.signValue("absent", 1).Key()))
	})
}

func TestGetWorksInSmallGroups(t *testing.T) {
	for _, size := range []int{1, 2, 3, 4, 7} {
		c := newCluster(t)
		members := c.addMembers(size)
		proof := c.startGroup("*", 1, members)
		killPeers(members[proof.Config().Quorum():])
		saved := c.put(members[0], record.Record{Name: "presence", Value: []byte("online")})
		c.requireRecord(c.addReader(proof), saved)
	}
}

// The colluders acknowledged the latest write, so only 22 honest members hold it.
func TestGetIsFreshWithFaultLimitColluders(t *testing.T) {
	signer := newCluster(t)
	old, latest := signer.signValue("presence", 1), signer.signValue("presence", 2)
	forged := *latest
	forged.Sequence = 3
	lies := map[string]func(message.Query) (message.Vote, *record.Record){
		"rollback":       claimRecord(old),
		"deny existence": claimRecord(nil),
		"forge":          claimRecord(&forged),
		"substitute":     claimRecord(signer.signValue("other", 9)),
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
			runWithAndWithoutNAT(t, func(c *cluster, members []*testPeer, proof *ring.Proof) {
				colluders, honest := pickColluders(members)
				corrupt(colluders, lie)
				c.storeRecord(old, honest)
				c.storeRecord(latest, honest[21:])
				for _, p := range honest[21:] {
					p.delay = 80 * time.Millisecond
				}
				c.requireRecord(c.addReader(proof), latest)
			})
		})
	}
}

func TestGetIsUnavailableWithoutQuorum(t *testing.T) {
	runWithAndWithoutNAT(t, func(c *cluster, members []*testPeer, proof *ring.Proof) {
		saved := c.signValue("presence", 1)
		c.storeRecord(saved, members)
		reader := c.addReader(proof)
		killPeers(members[43:])
		c.requireRecord(reader, saved)
		members[42].Kill()
		require.ErrorIs(c.t, c.get(reader, saved.Key()).Err, ErrUnavailable)
		require.ErrorIs(c.t, c.get(reader, c.signValue("absent", 1).Key()).Err, ErrUnavailable)
	})
}

func TestForwarderCannotReplayOrAlterVotes(t *testing.T) {
	attacks := map[string]func(request *rpc.Request, read *message.Read){
		"other nonce":  func(_ *rpc.Request, read *message.Read) { read.Nonce = [8]byte{} },
		"other key":    func(_ *rpc.Request, read *message.Read) { read.Key[31]++ },
		"other client": func(request *rpc.Request, _ *message.Read) { request.From = makeKey(999).ID() },
		"other version": func(request *rpc.Request, _ *message.Read) {
			reply := request.Reply
			request.Reply = func(m message.Message) {
				if batch, isBatch := m.(*message.VoteBatch); isBatch {
					batch.Sets[0].Version = record.Version{}
				}
				reply(m)
			}
		},
	}
	for name, attack := range attacks {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			members := c.addMembers(16)
			putBehindNAT(members[2:]...)
			proof, saved := c.startGroup("*", 1, members), c.signValue("presence", 1)
			c.storeRecord(saved, members[2:])
			for _, monitor := range members[:2] {
				monitor.intercept = func(request *rpc.Request) bool {
					if read, isRead := request.Message.(*message.Read); isRead {
						attack(request, read)
					}
					return false
				}
			}
			require.ErrorIs(t, c.get(c.addReader(proof), saved.Key()).Err, ErrUnavailable)
			members[1].intercept = nil
			c.requireRecord(c.addReader(proof), saved)
		})
	}
}

func TestGetHasNoGapDuringHandoff(t *testing.T) {
	c := newCluster(t)
	peers := c.addMembers(68)
	before, after := peers[:64], slices.Concat(peers[64:], peers[4:64])
	current, next, saved := c.startGroup("*", 1, before), c.certify("*", 2, after), c.signValue("presence", 1)
	c.storeRecord(saved, peers)
	requireReadable := func() {
		c.requireRecord(c.addReader(current), saved)
		c.requireRecord(c.addReader(next), saved)
	}
	for count := 0; count <= 64; count += 16 {
		addMemberships(next, after[:count], false)
		requireReadable()
	}
	for count := 16; count <= 64; count += 16 {
		removeMemberships(current, before[:count])
		requireReadable()
	}
}

func TestVotesOfTwoConfigurationsDoNotAddUp(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(16)
	current, next := c.certify("*", 1, members), c.certify("*", 2, members)
	addMemberships(current, members[:8], true)
	addMemberships(next, members[8:], true)
	saved := c.signValue("presence", 1)
	require.ErrorIs(t, c.get(c.addReader(current), saved.Key()).Err, ErrUnavailable)
	require.ErrorIs(t, c.write(c.addReader(current), saved), ErrUnavailable)
}

func TestVotesInUnusableConfigurationsDoNotCount(t *testing.T) {
	key := newCluster(t).signValue("presence", 1).Key()
	edits := map[string]func(*ring.Config){
		"other range":   func(config *ring.Config) { config.Prefix = key.Prefix(1).Sibling() },
		"yield":         func(config *ring.Config) { config.Origin = ring.OriginMergeRelease },
		"other network": func(config *ring.Config) { config.NetworkID[0]++ },
	}
	for name, edit := range edits {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			members := c.addMembers(16)
			proof, saved := c.startGroup("*", 1, members), c.signValue("presence", 1)
			c.storeRecord(saved, members)
			colluders := members[:5]
			unusable := c.certify("*", 2, colluders, edit)
			corrupt(colluders, func(message.Query) (message.Vote, *record.Record) {
				return message.Vote{Status: message.VoteVersion, Ref: unusable.Config().Ref}, nil
			})
			serveRoute(colluders, unusable)
			c.requireRecord(c.addReader(proof), saved)
		})
	}
}

func TestGetIsMonotonic(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(7)
	proof, old, unsaved := c.startGroup("*", 1, members), c.signValue("presence", 1), c.signValue("presence", 2)
	c.storeRecord(old, members)
	c.storeRecord(unsaved, members[:2])
	reader := c.addReader(proof)
	// Without this member, every quorum includes a holder of the unsaved record.
	members[2].Pause()
	c.requireRecord(reader, unsaved)
	members[2].Resume()
	killPeers(members[:2])
	c.requireRecord(reader, unsaved)
	c.requireRecord(c.addReader(proof), old)

	c.readOtherKeys(reader, members[2:])
	c.requireRecord(reader, unsaved)
	c.fillRecordCache(reader)
	c.requireRecord(reader, unsaved)
}

func TestExpiryFollowsTheMembers(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(16)
	proof := c.startGroup("*", 1, members)
	saved := c.sign(record.Record{Name: "presence", Sequence: 1, Value: []byte("online"), ExpiresAt: uint64(c.WallTime().Unix() + 100)})
	c.storeRecord(saved, members)
	corrupt(members[:5], claimRecord(saved.Prune()))
	early, late := c.addReader(proof), c.addReader(proof)
	early.SetClockOffset(48 * time.Hour)
	late.SetClockOffset(-48 * time.Hour)
	c.requireRecord(early, saved)

	c.RunFor(100 * time.Second)
	require.True(t, c.get(late, saved.Key()).Expired)
	for _, p := range members {
		p.store.PruneExpired(saved.ExpiresAt + 1)
	}
	require.Equal(t, GetResult{Record: saved.Prune(), Expired: true}, c.get(c.addReader(proof), saved.Key()))
}

func TestOneCopyAnswersForBlob(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(7)
	proof := c.startGroup("*", 1, members)
	blob, reader := c.put(c.addReader(proof), record.Record{Kind: record.KindBlob, Value: []byte("manifest")}), c.addReader(proof)
	c.RunFor(time.Second)
	killPeers(members[1:])
	c.requireRecord(reader, blob)
	killPeers(members)
	c.requireRecord(reader, blob)
}

func TestReopenedRangeServesOnlyItsEra(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(7)
	closed := c.certify("*", 1, members)
	proof, old := c.startGroup("*", 2, members, func(config *ring.Config) { config.Era = 1 }), c.signValue("presence", 7)
	c.storeRecord(old, members)
	reader := c.addReader(closed)
	require.ErrorIs(t, c.get(reader, old.Key()).Err, ErrUnavailable)
	require.ErrorIs(t, c.get(reader, c.signValue("absent", 1).Key()).Err, ErrUnavailable)
	require.ErrorIs(t, c.write(reader, c.signValue("presence", 8)), ErrSuperseded)
	require.ErrorIs(t, c.write(reader, c.signValue("presence", 2<<record.EraShift)), record.ErrInvalid)

	saved := c.put(c.addReader(closed), record.Record{Name: "presence"})
	require.EqualValues(t, 1, saved.Era())
	c.requireRecord(c.addReader(proof), saved)
}

func TestBurstOfReadsUsesFewQueries(t *testing.T) {
	runWithAndWithoutNAT(t, func(c *cluster, members []*testPeer, proof *ring.Proof) {
		const readCount = 300
		reader, doneCount := c.addReader(proof), 0
		for index := range readCount {
			saved := c.signValue(fmt.Sprint("contact", index), 1)
			c.storeRecord(saved, members)
			reader.client.Get(saved.Key(), GetOptions{}, func(result GetResult) {
				require.Equal(c.t, GetResult{Record: saved}, result)
				doneCount++
			})
		}
		require.True(c.t, c.RunUntil(testTimeout, func() bool { return doneCount == readCount }))
		require.Less(c.t, int(reader.endpoint.Stats().Sent["read"].Datagrams), 10*readCount)
		require.Zero(c.t, reader.client.collector.CountReads())
	})
}

func TestCancelledOperationsNeverCallBack(t *testing.T) {
	c := newCluster(t)
	proof, saved := c.startGroup("*", 1, c.addMembers(4)), c.signValue("presence", 1)
	c.network.Bootstrap = []ring.Contact{proof.Config().Contact(0)}
	for _, delay := range []time.Duration{0, 5 * time.Millisecond} {
		for _, p := range []*testPeer{c.addReader(proof), c.addReader()} {
			cancels := []func(){
				p.client.Get(saved.Key(), GetOptions{}, func(GetResult) { t.Error("Get called back") }),
				p.client.Write([]*record.Record{saved}, WriteOptions{}, func(error) { t.Error("Write called back") }),
				p.client.Put(c.owner, *saved, WriteOptions{}, func(*record.Record, error) { t.Error("Put called back") }),
				p.client.Watch(saved.Key(), func(GetResult) { t.Error("Watch called back") }),
				p.router.Resolve(saved.Key(), true, func(*ring.Proof, error) { t.Error("Resolve called back") }),
			}
			c.RunFor(delay)
			for _, cancel := range slices.Concat(cancels, cancels) {
				cancel()
			}
			c.RunFor(time.Minute)
			require.Zero(t, p.client.collector.CountReads()+p.client.writes.Count()+len(p.client.puts)+p.client.watches.Count())
			sent := p.endpoint.Stats().TotalSent()
			c.RunFor(time.Minute)
			require.Equal(t, sent, p.endpoint.Stats().TotalSent())
		}
	}
}

func TestTraceShowsRejectedAnswers(t *testing.T) {
	c := newCluster(t)
	members := c.addMembers(4)
	proof, saved := c.startGroup("*", 1, members), c.signValue("presence", 1)
	c.storeRecord(saved, members)
	corrupt(members[:1], claimRecord(c.signValue("other", 2)))
	// The first query goes to the bootstrap peer. A read that starts elsewhere need not hear the liar.
	c.network.Bootstrap = []ring.Contact{proof.Config().Contact(0)}
	var kinds []tracing.Kind
	await(c, func(onDone func(GetResult)) {
		c.addReader().client.Get(saved.Key(), GetOptions{Trace: func(event tracing.Event) { kinds = append(kinds, event.Kind) }}, onDone)
	})
	require.Subset(t, kinds, []tracing.Kind{tracing.Route, tracing.Query, tracing.Rejected, tracing.Record, tracing.Quorum})
}

func countDatagrams(c *cluster) (count uint64) {
	for _, p := range c.peers {
		stats := p.endpoint.Stats()
		count += stats.TotalSent().Datagrams - stats.Sent["heartbeat"].Datagrams
	}
	return count
}

func TestUnavailableReadCostsAtMostTwoReads(t *testing.T) {
	faults := map[string]func(members []*testPeer, proof *ring.Proof){
		"all dead":    func(members []*testPeer, _ *ring.Proof) { killPeers(members) },
		"half dead":   func(members []*testPeer, _ *ring.Proof) { killPeers(slices.Concat(members[:12], members[44:])) },
		"all abstain": func(members []*testPeer, proof *ring.Proof) { removeMemberships(proof, members) },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runWithAndWithoutNAT(t, func(c *cluster, members []*testPeer, proof *ring.Proof) {
				key := c.signValue("presence", 1).Key()
				measure := func(expectedErr error) uint64 {
					before := countDatagrams(c)
					require.ErrorIs(c.t, c.get(c.addReader(proof), key).Err, expectedErr)
					c.RunFor(5 * time.Second)
					return countDatagrams(c) - before
				}
				normal := measure(nil)
				injectFault(members, proof)
				failing := measure(ErrUnavailable)
				c.t.Log("datagrams:", normal, failing)
				require.LessOrEqual(c.t, failing, 2*normal)
			})
		})
	}
}
