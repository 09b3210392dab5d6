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
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/cluster/static"
)

// measurePut saves draft, and returns the record and the datagrams of all peers, also those after its result.
func measurePut(c *static.Cluster, writer *static.Peer, draft record.Record) (*record.Record, int) {
	before := static.CountDatagrams(c)
	saved := c.Put(writer, draft)
	c.RunFor(6 * time.Second)
	return saved, int(static.CountDatagrams(c) - before)
}

func requireStored(t *testing.T, members []*static.Peer, saved *record.Record) {
	t.Helper()
	for index, p := range members {
		entry, _ := p.Store.Lookup(saved.Key())
		require.Equal(t, saved.Version(), entry.Version, "member %d", index)
	}
}

func TestPutReachesAllMembersWithoutRetransmissions(t *testing.T) {
	for _, commitTime := range []time.Duration{2 * time.Millisecond, 600 * time.Millisecond} {
		c, members, proof, _ := static.StartHomeGroup(t)
		for _, p := range members {
			p.Disk.SyncDelay = commitTime*3/4 + time.Duration(c.Random().Int64N(int64(commitTime/2)))
		}
		saved, datagramCount := measurePut(c, c.AddIdleReader(proof, 0), record.Record{Name: "small", Value: make([]byte, 300)})
		requireStored(t, members, saved)
		require.Less(t, datagramCount, 240, "with commits of %s", commitTime)
	}
}

func TestPutOfAPresenceRecordNeedsNoHelper(t *testing.T) {
	c, members, proof, _ := static.StartHomeGroup(t)
	saved, datagramCount := measurePut(c, c.AddIdleReader(proof, 0), record.Record{Name: "presence", Value: make([]byte, 750)})
	requireStored(t, members, saved)
	require.Less(t, datagramCount, 240)
}

// countLeaders counts the writes that members are asked to lead from now on.
func countLeaders(members []*static.Peer) *int {
	leaderCount := new(int)
	for _, p := range members {
		p.Intercept = func(request *rpc.Request) bool {
			if write, isWrite := request.Message.(*message.Write); isWrite && write.VoteCount > 0 {
				*leaderCount++
			}
			return false
		}
	}
	return leaderCount
}

func TestWriterOnABusyProcessorWaitsForItsLeader(t *testing.T) {
	c, members, proof, _ := static.StartHomeGroup(t)
	writer, leaderCount := c.AddIdleReader(proof, 0), countLeaders(members)
	measurePut(c, writer, record.Record{Name: "first"})
	*leaderCount, writer.Utilization = 0, 0.95
	writer.Delay += 250 * time.Millisecond
	measurePut(c, writer, record.Record{Name: "second"})
	require.Equal(t, 2, *leaderCount)
}

// reportUtilization sets the utilization of reporters, and lets every monitor know it.
func reportUtilization(c *static.Cluster, proof *ring.Proof, reporters []*static.Peer, utilization float64) {
	for _, p := range reporters {
		p.Utilization = utilization
		for slot := range proof.Config().Monitors().All() {
			p.Endpoint.Send(proof.Config().Contact(slot), &message.Heartbeat{})
		}
	}
	c.RunFor(time.Second)
}

func TestOverloadedMembersStoreWritesAndVoteOnlyIfTheQuorumNeedsThem(t *testing.T) {
	c, members, proof, _ := static.StartHomeGroup(t)
	overloadedMonitors, overloadedOthers := members[:6], members[30:36]
	reportUtilization(c, proof, members, 0.5)
	reportUtilization(c, proof, slices.Concat(overloadedMonitors, overloadedOthers), 1)
	for index := range 12 {
		saved := c.Put(c.AddIdleReader(proof, 0), record.Record{Name: fmt.Sprint("key", index)})
		c.RunFor(500 * time.Millisecond)
		requireStored(t, members, saved)
	}
	require.Zero(t, static.CountSent(overloadedMonitors, "write"))
	require.Zero(t, static.CountSent(overloadedOthers, "vote_reply"))

	static.KillPeers(members[43:])
	c.Put(c.AddIdleReader(proof, 0), record.Record{Name: "bare quorum"})
}

// The monitors have not yet learned that all members are saturated.
func TestSuddenGeneralOverloadCostsAWriteOneRefusal(t *testing.T) {
	c, members, proof, _ := static.StartHomeGroup(t)
	reportUtilization(c, proof, members, 0.5)
	for _, p := range members {
		p.Utilization = 1
	}
	leaderCount := countLeaders(members)
	c.Put(c.AddIdleReader(proof, 0), record.Record{Name: "key"})
	require.Equal(t, 3, *leaderCount)
}

func TestWriterUploadsOneCopyOfABlob(t *testing.T) {
	c, members, proof, _ := static.StartHomeGroup(t)
	writer := c.AddIdleReader(proof, 0)
	measurePut(c, writer, record.Record{Name: "first"})
	before := writer.Endpoint.Stats().TotalSent().Bytes
	saved, _ := measurePut(c, writer, record.Record{Kind: record.KindBlob, Value: make([]byte, record.MaxValueSize)})
	requireStored(t, members, saved)
	require.Less(t, writer.Endpoint.Stats().TotalSent().Bytes-before, uint64(record.MaxValueSize*5/4))
}

func TestLeaderReplacesFaultyHelpers(t *testing.T) {
	faults := map[string]func(request *rpc.Request, write *message.Write) (isConsumed bool){
		"silent": func(*rpc.Request, *message.Write) bool { return true },
		"busy": func(request *rpc.Request, _ *message.Write) bool {
			request.Reply(&message.Busy{})
			return true
		},
		"votes only": func(_ *rpc.Request, write *message.Write) bool {
			write.Forward = 0
			return false
		},
	}
	for name, fault := range faults {
		// One faulty helper leaves a quorum, and four do not.
		for _, faultyCount := range []int{1, 4} {
			t.Run(fmt.Sprint(name, faultyCount), func(t *testing.T) {
				c, members, proof, _ := static.StartHomeGroup(t)
				leaderCount, remainingCount := 0, faultyCount
				for _, p := range members[:ring.MaxMonitors] {
					p.Intercept = func(request *rpc.Request) bool {
						write, isWrite := request.Message.(*message.Write)
						if isWrite && write.VoteCount > 0 {
							leaderCount++
						}
						if !isWrite || !write.IsForwarded() || write.Forward == 0 || remainingCount == 0 {
							return false
						}
						remainingCount--
						return fault(request, write)
					}
				}
				saved, _ := measurePut(c, c.AddIdleReader(proof, 0), record.Record{Kind: record.KindBlob, Value: make([]byte, record.MaxValueSize)})
				require.Zero(t, remainingCount)
				require.Equal(t, 1, leaderCount)
				requireStored(t, members, saved)
			})
		}
	}
}

func TestVotesThatHelpersInventSaveNoWrite(t *testing.T) {
	c, members, proof, _ := static.StartHomeGroup(t)
	// The monitors and 20 others are fewer than a quorum.
	static.KillPeers(members[2*ring.MaxMonitors:])
	inventedCount := 0
	for _, p := range members[:ring.MaxMonitors] {
		p.Intercept = func(request *rpc.Request) bool {
			if write, isWrite := request.Message.(*message.Write); isWrite && write.IsForwarded() && write.Forward != 0 {
				vote := message.Vote{Status: message.VoteSaved, Ref: write.Ref, Standing: message.StandingAccepted}
				set := message.VoteSet{Vote: vote, Voters: write.Forward, MACs: make([]message.VoteMAC, write.Forward.Count())}
				request.Reply(&message.VoteBatch{Sets: []message.VoteSet{set}})
				inventedCount++
			}
			return false
		}
	}
	put := runPut(c, c.AddIdleReader(proof, 0), record.Record{Kind: record.KindBlob, Value: make([]byte, record.MaxValueSize)}, lookup.WriteOptions{})
	require.Positive(t, inventedCount)
	require.ErrorIs(t, put.err, lookup.ErrUnavailable)
}

func TestWriterReplacesLeadersThatForwardNothing(t *testing.T) {
	c, members, proof, _ := static.StartHomeGroup(t)
	var faulty []*static.Peer
	for _, p := range members[:ring.MaxMonitors] {
		p.Intercept = func(request *rpc.Request) bool {
			write, isWrite := request.Message.(*message.Write)
			if isWrite && write.VoteCount > 0 && len(faulty) < 2 {
				faulty = append(faulty, p)
			}
			if isWrite && slices.Contains(faulty, p) {
				write.Forward = 0
			}
			return false
		}
	}
	startedAt := c.Now()
	c.Put(c.AddIdleReader(proof, 0), record.Record{Name: "small"})
	require.Len(t, faulty, 2)
	require.Less(t, c.Now()-startedAt, 1500*time.Millisecond)
}

func TestBlobThatMayExistIsSavedOnlyByAQuorumThatHoldsIt(t *testing.T) {
	for holderCount, needsValue := range map[int]bool{0: true, 42: true, 64: false} {
		c, members, proof, _ := static.StartHomeGroup(t)
		draft := record.Record{Kind: record.KindBlob, Sequence: 1, Value: make([]byte, record.MaxValueSize)}
		c.StoreRecord(c.Sign(draft), members[:holderCount])
		writer := c.AddIdleReader(proof, 0)
		require.NoError(t, runPut(c, writer, draft, lookup.WriteOptions{MayExist: true}).err)
		c.RunFor(6 * time.Second)
		requireStored(t, members, c.Sign(draft))
		require.Equal(t, needsValue, writer.Endpoint.Stats().TotalSent().Bytes > record.MaxValueSize, "%d members hold the blob", holderCount)
	}
}
