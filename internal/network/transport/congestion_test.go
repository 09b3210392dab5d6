package transport

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/packet"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/overload"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

// limitUplink gives p a physical uplink of rate bytes per second with a queue of maxDelay.
func (n *testNetwork) limitUplink(p *testPeer, rate float64, maxDelay time.Duration) {
	var idleAt time.Duration
	n.shouldDrop = func(sent virtual.Packet) bool { return sent.From == p.host.Address() && idleAt-n.Now() > maxDelay }
	n.getExtraDelay = func(sent virtual.Packet) time.Duration {
		if sent.From != p.host.Address() {
			return 0
		}
		idleAt = max(idleAt, n.Now()) + time.Duration(float64(len(sent.Payload)+ipv4Overhead)/rate*float64(time.Second))
		return idleAt - n.Now()
	}
}

// uplinkCase describes the uplink of a peer that serves four learners while it makes lookups.
type uplinkCase struct {
	name string
	// rate is in bytes per second. householdDelay is a constant queue that others cause.
	rate, lossShare                     float64
	queueLength, householdDelay, jitter time.Duration
	// slowMemberCount members delay their replies ever longer.
	slowMemberCount int
	// The limits are the p99 of the delay that the copy adds, the answered share of the lookups, and
	// the share of the available rate that the copy gets.
	maxAddedDelay                  time.Duration
	minAnsweredShare, minBulkShare float64
}

// runCopyWithLookups returns the sorted delays of the answered lookups, and the bytes copied per second.
func runCopyWithLookups(t *testing.T, seed uint64, c uplinkCase, callCount int) (delays []time.Duration, bulkRate float64) {
	const callInterval, peerCount = 100 * time.Millisecond, 4
	n := newTestNetwork(t, seed)
	source, copiedBytes := n.addPeer(0), 0
	source.SetHandler(func(request *rpc.Request) {
		request.Admission.(*servedRequest).class, request.Admission.(*servedRequest).isAdmitted = overload.ClassBulk, true
		request.Reply(newPayload(bulkReplySize))
	})
	var members []ring.Contact
	for index := range peerCount {
		members = append(members, n.addPeer(1).getContact())
		n.runCall(source, members[index], &message.Ping{}, rpc.CallOptions{})
	}
	n.limitUplink(source, c.rate, c.queueLength)
	getQueueDelay := n.getExtraDelay
	n.lossShare, n.jitter, n.getExtraDelay = c.lossShare, 5*time.Millisecond+c.jitter, func(sent virtual.Packet) time.Duration {
		switch {
		case sent.From == source.host.Address():
			return getQueueDelay(sent) + c.householdDelay
		case slices.ContainsFunc(members[:c.slowMemberCount], func(member ring.Contact) bool { return member.Address == sent.From }):
			return n.Now() / 20 % time.Second
		}
		return 0
	}
	var fetchBatch func(learner *testPeer)
	fetchBatch = func(learner *testPeer) {
		learner.Call(source.getContact(), &message.Ack{}, rpc.CallOptions{Bulk: true, Timeout: 15 * time.Second}, func(_ message.Message, err error) {
			if err == nil {
				copiedBytes += bulkReplySize
			}
			fetchBatch(learner)
		})
	}
	for range peerCount {
		learner := n.addPeer(0)
		fetchBatch(learner)
		fetchBatch(learner)
	}
	n.RunFor(10 * time.Second)
	for index := range callCount {
		start := n.Now()
		source.Call(members[c.slowMemberCount+index%(peerCount-c.slowMemberCount)], newPayload(50), rpc.CallOptions{Once: true}, func(_ message.Message, err error) {
			if err == nil {
				delays = append(delays, n.Now()-start-testRTT-c.householdDelay)
			}
		})
		n.RunFor(callInterval)
	}
	n.RunFor(2 * time.Second)
	slices.Sort(delays)
	return delays, float64(copiedBytes) / n.Now().Seconds()
}

func TestDelayAndRandomLossStarveNoCopy(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	c := uplinkCase{rate: 2e6, lossShare: 0.1, queueLength: 200 * time.Millisecond, householdDelay: 650 * time.Millisecond}
	var shares []float64
	for seed := range uint64(32) {
		_, bulkRate := runCopyWithLookups(t, seed, c, 1000)
		shares = append(shares, bulkRate/DefaultUploadLimit)
	}
	require.Greater(t, slices.Min(shares), 0.15, "lowest share of the upload limit")
}

func TestTrafficAdaptsToTheAvailableUplink(t *testing.T) {
	slowtest.Skip(t)
	const callCount, millisecond = 1000, time.Millisecond
	for _, c := range []uplinkCase{
		{name: "fast uplink", rate: 2e6, queueLength: 200 * millisecond, maxAddedDelay: 20 * millisecond, minAnsweredShare: 1, minBulkShare: 0.85},
		{name: "384 kbit", rate: 48_000, queueLength: 200 * millisecond, maxAddedDelay: 100 * millisecond, minAnsweredShare: 0.99, minBulkShare: 0.6},
		{name: "bufferbloat", rate: 48_000, queueLength: 5000 * millisecond, maxAddedDelay: 100 * millisecond, minAnsweredShare: 1, minBulkShare: 0.6},
		{name: "loss without a queue", rate: 48_000, queueLength: 30 * millisecond, maxAddedDelay: 100 * millisecond, minAnsweredShare: 0.9, minBulkShare: 0.4},
		{name: "household leaves 100 kbit", rate: 13_000, queueLength: 200 * millisecond, householdDelay: 650 * millisecond, maxAddedDelay: 250 * millisecond, minAnsweredShare: 0.95, minBulkShare: 0.4},
		{name: "constant delay", rate: 2e6, queueLength: 200 * millisecond, householdDelay: 650 * millisecond, maxAddedDelay: 20 * millisecond, minAnsweredShare: 1, minBulkShare: 0.8},
		{name: "constant delay and random loss", rate: 2e6, lossShare: 0.1, queueLength: 200 * millisecond, householdDelay: 650 * millisecond, maxAddedDelay: 20 * millisecond, minAnsweredShare: 0.75, minBulkShare: 0.15},
		{name: "jitter of 60 ms", rate: 2e6, queueLength: 200 * millisecond, jitter: 60 * millisecond, maxAddedDelay: 140 * millisecond, minAnsweredShare: 1, minBulkShare: 0.7},
		{name: "jitter of 250 ms", rate: 2e6, queueLength: 200 * millisecond, jitter: 250 * millisecond, maxAddedDelay: 520 * millisecond, minAnsweredShare: 1, minBulkShare: 0.5},
		{name: "random loss", rate: 2e6, lossShare: 0.03, queueLength: 200 * millisecond, maxAddedDelay: 20 * millisecond, minAnsweredShare: 0.9, minBulkShare: 0.75},
		{name: "heavy random loss", rate: 2e6, lossShare: 0.1, queueLength: 200 * millisecond, maxAddedDelay: 20 * millisecond, minAnsweredShare: 0.75, minBulkShare: 0.5},
		{name: "two faulty references", rate: 2e6, queueLength: 200 * millisecond, slowMemberCount: 2, maxAddedDelay: 20 * millisecond, minAnsweredShare: 1, minBulkShare: 0.85},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				delays, bulkRate := runCopyWithLookups(t, seed, c, callCount)
				t.Logf("%d of %d answered, delay p50 %v, p99 %v, copy %.0f bytes/s", len(delays), callCount, delays[len(delays)/2], delays[len(delays)*99/100], bulkRate)
				assert.GreaterOrEqual(t, float64(len(delays))/callCount, c.minAnsweredShare)
				assert.Less(t, delays[len(delays)*99/100], c.maxAddedDelay)
				assert.Greater(t, bulkRate/min(c.rate, DefaultUploadLimit), c.minBulkShare)
			}
		})
	}
}

func TestOnlyAFastUplinkSendsTrainsOfWideFragments(t *testing.T) {
	for rate, isFast := range map[float64]bool{48_000: false, 2e6: true} {
		n := newTestNetwork(t, 1)
		source, learner := n.addPeer(0), n.addPeer(0)
		source.SetHandler(func(request *rpc.Request) {
			request.Admit(overload.Work{Class: overload.ClassBulk})
			request.Reply(newPayload(bulkReplySize))
		})
		for range minReferenceCount {
			n.runCall(source, n.addPeer(1).getContact(), &message.Ping{}, rpc.CallOptions{})
		}
		n.limitUplink(source, rate, time.Second)
		var sendTimes []time.Duration
		n.shouldDrop = func(sent virtual.Packet) bool {
			if sent.To == learner.host.Address() {
				sendTimes = append(sendTimes, n.Now())
			}
			return false
		}
		for range 100 {
			sendTimes, n.packets = nil, nil
			require.NoError(t, n.runCall(learner, source.getContact(), &message.Ack{}, rpc.CallOptions{Bulk: true}).err)
			n.RunFor(testRTT)
		}
		assert.Equal(t, isFast, len(slices.Compact(sendTimes)) == 1, "rate %v: the last reply left at %v", rate, sendTimes)
		assert.Equal(t, isFast, slices.ContainsFunc(n.packets, func(sent virtual.Packet) bool { return len(sent.Payload) > packet.MaxSize }), "rate %v", rate)
	}
}

func TestCopyOfALearnerFillsNoThinUplinkAtItsStart(t *testing.T) {
	for rate, minCopiedBytes := range map[float64]int{48_000: 200_000, 2e6: 800_000} {
		n := newTestNetwork(t, 1)
		source, learner, copiedBytes := n.addPeer(0), n.addPeer(0), 0
		source.SetHandler(func(request *rpc.Request) {
			request.Admit(overload.Work{Class: overload.ClassLearner, IgnoresUplink: true})
			request.Reply(newPayload(bulkReplySize))
		})
		var member ring.Contact
		for range minReferenceCount {
			member = n.addPeer(1).getContact()
			n.runCall(source, member, &message.Ping{}, rpc.CallOptions{})
		}
		n.limitUplink(source, rate, time.Second)
		var fetchBatch func(message.Message, error)
		fetchBatch = func(reply message.Message, _ error) {
			if reply != nil {
				copiedBytes += bulkReplySize
			}
			learner.Call(source.getContact(), &message.Ack{}, rpc.CallOptions{Bulk: true}, fetchBatch)
		}
		fetchBatch(nil, nil)
		fetchBatch(nil, nil)
		for end := n.Now() + 10*time.Second; n.Now() < end; {
			require.Less(t, n.runCall(source, member, newPayload(50), rpc.CallOptions{}).elapsed, testRTT+100*time.Millisecond, "rate %v", rate)
		}
		assert.Greater(t, copiedBytes, minCopiedBytes, "rate %v", rate)
	}
}

func TestCongestedRelayIsTheLastChoice(t *testing.T) {
	n, client, congested, server, contact := newRelayedSetup(t, 1)
	other := n.addPeer(0)
	contact.Relays = append(contact.Relays, other.getContact())
	n.runCall(client, contact, &message.Ack{}, rpc.CallOptions{})
	server.Send(other.getContact(), &message.Heartbeat{})
	n.runCall(client, congested.getContact(), &message.Ping{}, rpc.CallOptions{})
	n.limitUplink(congested, 200, 200*time.Millisecond)
	for range 10 {
		n.runCall(client, congested.getContact(), &message.Ping{}, rpc.CallOptions{Once: true})
	}
	assert.Equal(t, 2*testRTT, n.runCall(client, contact, &message.Ack{}, rpc.CallOptions{}).elapsed)
}

func TestCallsToOtherPeersAvoidAnOvertakenRelay(t *testing.T) {
	n := newTestNetwork(t, 1)
	client, slow, fast := n.addPeer(0), n.addPeer(0), n.addPeer(0)
	var contacts []ring.Contact
	for range 4 {
		server := n.addPeer(1)
		server.Send(slow.getContact(), &message.Heartbeat{})
		server.Send(fast.getContact(), &message.Heartbeat{})
		contacts = append(contacts, ring.Contact{ID: server.Self(), Relays: []ring.Contact{fast.getContact(), slow.getContact()}})
	}
	n.RunFor(time.Second)
	n.limitUplink(slow, 200, time.Minute)
	assert.Greater(t, n.runCall(client, contacts[0], &message.Ack{}, rpc.CallOptions{}).elapsed, 2*testRTT)
	for _, contact := range contacts[1:] {
		assert.Equal(t, 2*testRTT, n.runCall(client, contact, &message.Ack{}, rpc.CallOptions{}).elapsed)
	}
}
