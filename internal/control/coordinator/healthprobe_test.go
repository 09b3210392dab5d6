package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
	"pollen.example/pollen/internal/testnet/slowtest"
	"pollen.example/pollen/internal/testnet/virtual"
)

var healthyReply = &message.VoteProbeReply{CanRead: true, CanWrite: true}

// probedRing is a ring whose groups all have the same members. They answer probes with selectReply, unless it returns nil.
type probedRing struct {
	clock        *virtual.Network
	supervisor   *Supervisor
	requestCount int
	// ringLearnedAt is the value of a restarted supervisor. That of supervisor is zero.
	ringLearnedAt time.Duration
	selectReply   func(prefix keyspace.Prefix, slot int) *message.VoteProbeReply
}

func startProbedRing(t *testing.T, depth uint8) *probedRing {
	r := &probedRing{selectReply: func(keyspace.Prefix, int) *message.VoteProbeReply { return healthyReply }}
	r.clock, r.supervisor = startLargeRing(t, 0)
	r.ringLearnedAt, r.supervisor.ringLearnedAt = r.supervisor.ringLearnedAt, 0
	var members []ring.Member
	for slot := range ring.MaxGroupSize {
		host, key, mux := r.clock.AddHost("member", virtual.MakeAddress(1000+slot)), identity.NewKey(identity.Seed{2, byte(slot)}), new(rpc.Mux)
		endpoint := transport.New(host, key, r.supervisor.network.ID, transport.Options{})
		endpoint.SetHandler(mux.Dispatch)
		host.SetReceiver(endpoint.Receive)
		rpc.Handle(mux, func(request *rpc.Request, probe *message.VoteProbe) {
			r.requestCount++
			if reply := r.selectReply(probe.Ref.Prefix, slot); reply != nil {
				request.Reply(reply)
			}
		})
		members = append(members, ring.Contact{ID: key.ID(), Address: host.Address()}.ToMember())
	}
	for index := range uint64(1) << depth {
		r.supervisor.storeProof(&ring.Proof{Base: &ring.Config{Ref: ring.Ref{Prefix: keyspace.Prefix{}.Extend(index, depth)}, Members: members}})
	}
	return r
}

// failSlots makes the first slotCount members of the first groupCount groups send reply.
func (r *probedRing) failSlots(groupCount, slotCount int, reply *message.VoteProbeReply) {
	previous, lastBits := r.selectReply, r.supervisor.groups[groupCount-1].prefix().Bits
	r.selectReply = func(prefix keyspace.Prefix, slot int) *message.VoteProbeReply {
		if prefix.Bits <= lastBits && slot < slotCount {
			return reply
		}
		return previous(prefix, slot)
	}
}

func (r *probedRing) countHealthsAfter(duration time.Duration) map[string]int {
	r.clock.RunFor(duration)
	counts := map[string]int{}
	for _, g := range r.supervisor.groups {
		counts[r.supervisor.getDiagnosis(g).Health]++
	}
	return counts
}

func TestProbesFindOneOutageAmong8192Groups(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	r := startProbedRing(t, 13)
	r.failSlots(8192, 6, &message.VoteProbeReply{IsStalled: true, HasNewerConfig: true, SuspectCount: 64})
	r.failSlots(8192, 2, nil)
	require.Equal(t, map[string]int{HealthOK: 8192}, r.countHealthsAfter(time.Minute))
	t.Log(r.requestCount/60, "requests per second")
	require.Less(t, r.requestCount/60, 2000)
	r.failSlots(1, 64, &message.VoteProbeReply{CanRead: true, CanWrite: true, SuspectCount: 22})
	r.failSlots(1, 22, nil)
	require.Equal(t, map[string]int{HealthOK: 8191, HealthUnavailable: 1}, r.countHealthsAfter(30*time.Second))
}

func TestProbesOfAFailedRingAreLimited(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	r := startProbedRing(t, 9)
	require.Equal(t, 512, r.countHealthsAfter(20 * time.Second)[HealthOK])
	r.failSlots(512, 64, nil)
	require.False(t, r.clock.RunUntil(time.Minute, func() bool { return r.supervisor.prober.callCount > maxHealthCalls }))
	counts := r.countHealthsAfter(0)
	require.Zero(t, counts[HealthOK])
	require.Positive(t, counts[HealthUnavailable])
	r.failSlots(512, 64, healthyReply)
	require.Equal(t, 512, r.countHealthsAfter(time.Minute)[HealthOK])
}

func TestDiagnosesOfMembersThatAnswer(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	for expectedHealth, reply := range map[string]*message.VoteProbeReply{
		HealthUnavailable: {},
		HealthReadOnly:    {CanRead: true},
		HealthUnknown:     {CanRead: true, HasNewerConfig: true},
		HealthDegraded:    {CanRead: true, CanWrite: true, IsStalled: true},
	} {
		r := startProbedRing(t, 0)
		r.failSlots(1, 64, reply)
		require.Equal(t, map[string]int{expectedHealth: 1}, r.countHealthsAfter(time.Minute))
	}
}

func TestSampleDoesNotEndAnOutage(t *testing.T) {
	r := startProbedRing(t, 0)
	r.failSlots(1, 64, nil)
	r.clock.RunFor(time.Minute)
	r.failSlots(1, 42, healthyReply)
	for range 30 {
		require.Equal(t, map[string]int{HealthUnavailable: 1}, r.countHealthsAfter(10*time.Second))
	}
}

func TestFormerMembersShowNoOutageUntilARestartedSupervisorHasLearnedTheRing(t *testing.T) {
	r := startProbedRing(t, 0)
	r.supervisor.ringLearnedAt = r.ringLearnedAt
	r.failSlots(1, 64, &message.VoteProbeReply{})
	r.failSlots(1, 30, nil)
	require.Equal(t, map[string]int{HealthUnknown: 1}, r.countHealthsAfter(4*time.Minute))
	require.Zero(t, r.supervisor.groups[0].health.outageStartedAt)
	require.Equal(t, map[string]int{HealthUnavailable: 1}, r.countHealthsAfter(90*time.Second))
}

func TestRestartedSupervisorShowsTheOutageOfAConfirmedConfiguration(t *testing.T) {
	r := startProbedRing(t, 1)
	r.supervisor.ringLearnedAt = r.ringLearnedAt
	r.failSlots(1, 42, nil)
	require.Equal(t, map[string]int{HealthUnavailable: 1, HealthOK: 1}, r.countHealthsAfter(time.Minute))
	r.failSlots(2, 64, nil)
	require.Equal(t, map[string]int{HealthUnavailable: 2}, r.countHealthsAfter(time.Minute))
}

func TestRangeWhoseMembersVoteInAnUnknownConfigurationIsNotOK(t *testing.T) {
	r := startProbedRing(t, 0)
	r.failSlots(1, 64, &message.VoteProbeReply{CanRead: true, CanWrite: true, HasNewerConfig: true})
	require.Equal(t, map[string]int{HealthUnknown: 1}, r.countHealthsAfter(time.Minute))
}

func TestRecoveredRangeThatServesWithPartialVotesIsDegraded(t *testing.T) {
	r := startProbedRing(t, 0)
	r.failSlots(1, 42, &message.VoteProbeReply{VotesPartially: true})
	require.Equal(t, map[string]int{HealthDegraded: 1}, r.countHealthsAfter(time.Minute))
	r.failSlots(1, 43, &message.VoteProbeReply{VotesPartially: true})
	require.Equal(t, map[string]int{HealthUnavailable: 1}, r.countHealthsAfter(time.Minute))
}
