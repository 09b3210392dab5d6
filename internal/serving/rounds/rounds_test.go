package rounds_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/client/lookup"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/format/voteauth"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/serving/rounds"
	"pollen.example/pollen/internal/testnet/cluster/static"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// oneWayDelay is each peer's share, so a round trip takes 60 ms, and a read that starts its round at once 120 ms.
const (
	oneWayDelay     = 15 * time.Millisecond
	maxIdleLatency  = 200 * time.Millisecond
	recordCount     = 64
	warmUpReadCount = 8
)

type testGroup struct {
	*static.Cluster
	members []*static.Peer
	proof   *ring.Proof
	records []*record.Record
}

func startGroup(t *testing.T) *testGroup {
	c, members, proof, _ := static.StartHomeGroup(t)
	g := &testGroup{Cluster: c, members: members, proof: proof}
	for _, member := range members {
		member.Delay = oneWayDelay
	}
	for index := range recordCount {
		g.records = append(g.records, c.SignValue(fmt.Sprint("key", index), 1))
		c.StoreRecord(g.records[index], members)
	}
	return g
}

func (g *testGroup) addReader() *static.Peer {
	reader := g.AddIdleReader(g.proof, 0)
	reader.Delay, reader.Utilization = oneWayDelay, g.members[0].Utilization
	return reader
}

// runReads starts count reads, each from a new client, and returns their sorted latencies and the datagrams for each.
func (g *testGroup) runReads(count int, interval time.Duration) (latencies []time.Duration, datagramCount int) {
	before := static.CountDatagrams(g.Cluster)
	for index := range count {
		expected, startedAt := g.records[index%recordCount], g.Now()
		g.addReader().Client.Get(expected.Key(), lookup.GetOptions{}, func(result lookup.GetResult) {
			require.Equal(g.T, lookup.GetResult{Record: expected}, result)
			latencies = append(latencies, g.Now()-startedAt)
		})
		g.RunFor(interval)
	}
	g.RunFor(4 * time.Second)
	require.Len(g.T, latencies, count)
	slices.Sort(latencies)
	return latencies, int(static.CountDatagrams(g.Cluster)-before) / count
}

// findNearLeader returns the index of the first entry of all clients.
func (g *testGroup) findNearLeader() int {
	return g.proof.Config().FindSlot(g.addReader().Router.ListEntries(g.records[0].Key())[0].ID)
}

// countLeaders returns the number of members that have led a round.
func (g *testGroup) countLeaders() (leaderCount int) {
	for index := range g.members {
		leaderCount += int(min(static.CountSent(g.members[index:index+1], "round"), 1))
	}
	return leaderCount
}

func setUtilization(members []*static.Peer, utilization float64) {
	for _, member := range members {
		member.Utilization = utilization
	}
}

func TestIdleGroupHoldsNoRead(t *testing.T) {
	g := startGroup(t)
	// The faulty members cannot move the median.
	setUtilization(g.members[43:], 1)
	latencies, _ := g.runReads(warmUpReadCount, 100*time.Millisecond)
	require.Less(t, slices.Max(latencies), maxIdleLatency)
	require.Equal(t, 1, g.countLeaders())
}

func TestCostOfAReadFallsAsTheUtilizationRises(t *testing.T) {
	slowtest.Skip(t)
	previousCount := 1000
	for _, utilization := range []float64{0.1, 0.45, 0.9} {
		g := startGroup(t)
		setUtilization(g.members, utilization)
		g.runReads(warmUpReadCount, time.Second)
		latencies, datagramCount := g.runReads(40, 120*time.Millisecond)
		t.Log("utilization, datagrams and highest latency:", utilization, datagramCount, slices.Max(latencies))
		require.Less(t, datagramCount, previousCount*4/5)
		require.Less(t, slices.Max(latencies), maxIdleLatency+message.MaxHold)
		previousCount = datagramCount
	}
	require.Less(t, previousCount, 50)
}

func TestOverstatedDelayDoesNotEndTheHoldOfABusyGroup(t *testing.T) {
	g := startGroup(t)
	setUtilization(g.members, 0.8)
	for _, member := range g.members {
		member.Intercept = func(request *rpc.Request) bool {
			if relayed, isRelayed := request.Message.(*message.RelayedRead); isRelayed {
				relayed.DelayMillis = math.MaxUint16
			}
			return false
		}
	}
	g.runReads(warmUpReadCount, 100*time.Millisecond)
	_, datagramCount := g.runReads(24, 100*time.Millisecond)
	require.Less(t, datagramCount, 55)
}

func TestBusyGroupSpreadsItsRoundsOverSeveralLeaders(t *testing.T) {
	slowtest.Skip(t)
	g := startGroup(t)
	setUtilization(g.members, 0.5)
	g.runReads(300, 10*time.Millisecond)
	latencies, datagramCount := g.runReads(500, 10*time.Millisecond)
	t.Log("leaders, datagrams and p99:", g.countLeaders(), datagramCount, latencies[494])
	require.Greater(t, g.countLeaders(), 2)
	require.Less(t, latencies[494], time.Second)
	require.Less(t, datagramCount, 50)
}

func TestKeysOfOneClientShareARound(t *testing.T) {
	g := startGroup(t)
	reader, doneCount := g.addReader(), 0
	for _, expected := range g.records[:message.MaxReadKeys] {
		reader.Client.Get(expected.Key(), lookup.GetOptions{}, func(result lookup.GetResult) {
			require.Equal(t, lookup.GetResult{Record: expected}, result)
			doneCount++
		})
	}
	g.RunFor(time.Second)
	require.Equal(t, message.MaxReadKeys, doneCount)
	require.Less(t, static.CountSent(g.members, "round"), uint64(len(g.members)))
}

// alterResults makes leader, as an entry and as a leader, send the results that alter has changed, or none if it returns false.
func alterResults(leader *static.Peer, networkID [32]byte, alter func(*message.ReadResult) bool) {
	leader.Intercept = func(request *rpc.Request) bool {
		reply := request.Reply
		request.Reply = func(m message.Message) {
			if _, isResult := m.(*message.ReadResult); !isResult {
				reply(m)
			}
		}
		return false
	}
	leader.Transport = alteringTransport{leader.Endpoint, alter}
	leader.StartVoter(networkID)
}

type alteringTransport struct {
	*transport.Endpoint
	alter func(*message.ReadResult) bool
}

func (t alteringTransport) Send(to ring.Contact, m message.Message) {
	decoded, _ := message.Decode(message.Encode(m))
	results, isResults := decoded.(*message.RelayedResults)
	if !isResults || t.alter(results.Results[0].Result) {
		t.Endpoint.Send(to, decoded)
	}
}

func TestEntriesPassOverAFaultyLeader(t *testing.T) {
	for name, alter := range map[string]func(*message.ReadResult) bool{
		"withheld": func(*message.ReadResult) bool { return false },
		"forged": func(result *message.ReadResult) bool {
			result.Base[0].Version = record.Version{}
			return true
		},
		"one vote short": func(result *message.ReadResult) bool {
			result.Sets[0].Voters &= result.Sets[0].Voters - 1
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t)
			alterResults(g.members[g.findNearLeader()], g.Parameters.ID, alter)
			first, _ := g.runReads(2, time.Second)
			require.Greater(t, slices.Max(first), maxIdleLatency, "the attack has no effect")
			later, _ := g.runReads(warmUpReadCount, 100*time.Millisecond)
			require.Less(t, slices.Max(later), maxIdleLatency)
		})
	}
}

func TestAllEntriesLeaveAPooledLeaderThatTwoHaveAccused(t *testing.T) {
	g := startGroup(t)
	setUtilization(g.members, 0.5)
	g.runReads(warmUpReadCount, 100*time.Millisecond)
	first := slices.IndexFunc(g.members, func(p *static.Peer) bool { return static.CountSent([]*static.Peer{p}, "round") > 0 })
	accuser := g.members[(first+1)%ring.MaxMonitors]
	accusation := &message.Accusation{Ref: g.proof.Config().Ref, Leaders: ring.Slots(0).With(first)}
	sendAccusation := func(accuser *static.Peer) {
		for slot := range g.proof.Config().Monitors().All() {
			accuser.Endpoint.Send(g.proof.Config().Contact(slot), accusation)
		}
		g.RunFor(time.Second)
	}
	countRounds := func(slot int) uint64 {
		before := static.CountSent(g.members[slot:slot+1], "round")
		g.runReads(warmUpReadCount, 100*time.Millisecond)
		return static.CountSent(g.members[slot:slot+1], "round") - before
	}
	sendAccusation(g.addReader())
	require.NotZero(t, countRounds(first), "a client has no say")
	single := accusation.Leaders
	accusation.Leaders = g.proof.Config().Monitors().Without((first + 1) % ring.MaxMonitors)
	sendAccusation(accuser)
	require.NotZero(t, countRounds(first), "one monitor cannot take the lead by accusing all others")
	accusation.Leaders = single
	sendAccusation(accuser)
	require.NotZero(t, countRounds(first), "one monitor may be mistaken")
	sendAccusation(g.members[(first+3)%ring.MaxMonitors])
	require.Zero(t, countRounds(first))
	// Each accusation replaces the previous one.
	accusation.Leaders = ring.Slots(0).With((first + 2) % ring.MaxMonitors)
	sendAccusation(accuser)
	require.NotZero(t, countRounds(first))
	require.Equal(t, 2, g.countLeaders())
}

func TestLeaderThatServesOnlyItsEntriesDelaysNoRead(t *testing.T) {
	g := startGroup(t)
	alterResults(g.members[g.findNearLeader()], g.Parameters.ID, func(*message.ReadResult) bool { return true })
	latencies, _ := g.runReads(warmUpReadCount, 100*time.Millisecond)
	require.Less(t, slices.Max(latencies), maxIdleLatency)
	require.Equal(t, 1, g.countLeaders())
}

func TestSlowMembersMakeNoLeaderSuspect(t *testing.T) {
	g := startGroup(t)
	for _, member := range g.members[ring.MaxMonitors:] {
		member.Delay = 200 * time.Millisecond
	}
	g.runReads(warmUpReadCount, time.Second)
	leader := g.findNearLeader()
	others := slices.Delete(slices.Clone(g.members), leader, leader+1)
	before := static.CountSent(others, "round")
	g.runReads(warmUpReadCount, time.Second)
	require.Equal(t, before, static.CountSent(others, "round"))
}

func TestLeaderAvoidsMembersWhoseVotesAreOfNoUse(t *testing.T) {
	for name, corrupt := range map[string]func(*testGroup, []*static.Peer){
		"invalid tags": func(_ *testGroup, faulty []*static.Peer) { static.ForgeTags(faulty) },
		"invented version": func(g *testGroup, faulty []*static.Peer) {
			static.Corrupt(faulty, static.ClaimRecord(g.SignValue("other", 2)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := startGroup(t)
			faulty := g.members[54:]
			corrupt(g, faulty)
			g.runReads(warmUpReadCount, 500*time.Millisecond)
			before := static.CountSent(faulty, "round_reply")
			latencies, _ := g.runReads(warmUpReadCount, 100*time.Millisecond)
			require.Less(t, slices.Max(latencies), maxIdleLatency)
			require.LessOrEqual(t, static.CountSent(faulty, "round_reply")-before, uint64(len(faulty)))
		})
	}
}

func TestMembersWithoutTheRecordGetItsWholeKey(t *testing.T) {
	g := startGroup(t)
	created := g.SignValue("created", 1)
	g.StoreRecord(created, g.members[:ring.MaxMonitors])
	require.Less(t, g.MeasureLatency(g.addReader(), created), maxIdleLatency+4*oneWayDelay)
}

func TestFalseDisclosureExcludesNobody(t *testing.T) {
	g := startGroup(t)
	leader := g.findNearLeader()
	client, reader := g.addReader(), voteauth.NewReader(g.Parameters.ID, g.Random())
	read := &message.SharedRead{ReadSubject: message.ReadSubject{Challenge: reader.Challenge, Keys: []keyspace.Key{g.records[0].Key()}}, Known: make([]record.Version, 1)}
	client.Endpoint.Call(g.proof.Config().Contact(leader), read, rpc.CallOptions{ReplySize: 1000}, func(message.Message, error) {})
	g.RunFor(time.Second)
	other := voteauth.NewReader(g.Parameters.ID, g.Random())
	client.Endpoint.Send(g.proof.Config().Contact(leader), &message.Disclosure{ID: read.ComputeID(), Secret: other.Disclose()})
	g.RunFor(time.Second)
	before := static.CountSent(g.members[leader:leader+1], "round")
	g.runReads(1, 0)
	require.Less(t, static.CountSent(g.members[leader:leader+1], "round")-before, uint64(g.proof.Config().Quorum()+6))
}

func (g *testGroup) buildSubject(index int) message.ReadSubject {
	return message.ReadSubject{Challenge: voteauth.NewReader(g.Parameters.ID, g.Random()).Challenge, Keys: []keyspace.Key{g.records[index].Key()}}
}

func TestFloodOfRelayedReadsRefusesNoClient(t *testing.T) {
	slowtest.Skip(t)
	g := startGroup(t)
	flooder, entries := g.members[ring.MaxMonitors], g.addReader().Router.ListEntries(g.records[0].Key())
	flooder.Endpoint.SetUploadLimit(100_000_000)
	subject := g.buildSubject(0)
	for index := range 6000 {
		subject.Challenge[0], subject.Challenge[1] = byte(index), byte(index>>8)
		for _, entry := range entries {
			flooder.Endpoint.Send(entry.Contact, &message.RelayedRead{ReadSubject: subject, Ref: g.proof.Config().Ref})
		}
		g.RunFor(time.Second / 2000)
	}
	g.RequireRecord(g.addReader(), g.records[1])
	require.Zero(t, static.CountSent(g.members, "busy"))
}

func TestResultOfAFewVotesCannotFrameALeader(t *testing.T) {
	g := startGroup(t)
	client, leader := g.addReader(), g.proof.Config().Contact(0)
	for range 4 {
		few := &message.SharedRead{ReadSubject: g.buildSubject(0), Ref: g.proof.Config().Ref, VoteCount: 1, Known: make([]record.Version, 1)}
		client.Endpoint.Call(leader, few, rpc.CallOptions{}, func(message.Message, error) {})
		g.RunFor(200 * time.Millisecond)
		whole := &message.SharedRead{ReadSubject: few.ReadSubject, Entries: []message.ShortID{message.ShortenID(leader.ID)}, Known: few.Known}
		client.Endpoint.Call(g.proof.Config().Contact(1), whole, rpc.CallOptions{}, func(message.Message, error) {})
		g.RunFor(time.Second)
	}
	require.NotZero(t, static.CountSent(g.members[1:2], "relayed_read"))
	require.Zero(t, static.CountSent(g.members, "accusation"))
}

func TestKeyWithoutAQuorumDelaysNoOtherReadOfItsRound(t *testing.T) {
	g := startGroup(t)
	setUtilization(g.members, 0.5)
	g.runReads(warmUpReadCount, 100*time.Millisecond)
	// Too few members hold the newer version for it to be credible, and too few of the running ones hold the older.
	g.StoreRecord(g.SignValue("key63", 2), g.members[20:38])
	static.KillPeers(g.members[59:])
	g.runReads(warmUpReadCount, 300*time.Millisecond)
	g.addReader().Client.Get(g.records[63].Key(), lookup.GetOptions{}, func(lookup.GetResult) {})
	latencies, _ := g.runReads(1, 0)
	require.Less(t, latencies[0], maxIdleLatency+rounds.BusyBudget)
}

func TestEntryTakesOverAllReadsOfASilentLeader(t *testing.T) {
	g := startGroup(t)
	setUtilization(g.members, 0.5)
	g.runReads(warmUpReadCount, 100*time.Millisecond)
	leader := slices.IndexFunc(g.members, func(p *static.Peer) bool { return static.CountSent([]*static.Peer{p}, "round") > 0 })
	static.KillPeers(g.members[leader : leader+1])
	latencies, _ := g.runReads(12, 50*time.Millisecond)
	require.Less(t, slices.Max(latencies), 1200*time.Millisecond)
}

func TestReplacementsOfSilentEntriesRelayAPooledRead(t *testing.T) {
	g := startGroup(t)
	setUtilization(g.members, 0.5)
	g.runReads(warmUpReadCount, 100*time.Millisecond)
	for _, entry := range g.addReader().Router.ListEntries(g.records[0].Key())[:3] {
		g.members[g.proof.Config().FindSlot(entry.ID)].Intercept = func(request *rpc.Request) bool {
			_, isRead := request.Message.(*message.SharedRead)
			return isRead
		}
	}
	latencies, _ := g.runReads(1, 0)
	require.Less(t, latencies[0], 900*time.Millisecond)
}
