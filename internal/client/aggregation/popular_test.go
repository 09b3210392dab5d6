package aggregation_test

import (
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
	"pollen.example/pollen/internal/testnet/knownbug"
	"pollen.example/pollen/internal/testnet/slowtest"
)

// readFromNewClients has 40 new clients a second read the key of saved for duration, while a new version is stored each
// second. Every result must be as new as the version at the start of its read. It returns the latest version.
func readFromNewClients(t *testing.T, h *static.HotRing, saved *record.Record, duration time.Duration) *record.Record {
	t.Helper()
	const readRate = 40
	for index := range int(duration.Seconds() * readRate) {
		if index%readRate == 0 {
			saved = h.SignValue("presence", saved.Sequence+1)
			h.StoreRecord(saved, h.Members)
		}
		minSequence := saved.Sequence
		h.AddReader(h.Proofs[0]).Client.Get(saved.Key(), lookup.GetOptions{}, func(result lookup.GetResult) {
			require.NoError(t, result.Err)
			require.GreaterOrEqual(t, result.Record.Sequence, minSequence)
		})
		h.RunFor(time.Second / readRate)
	}
	return saved
}

func TestPopularKeyLeavesItsGroupBeforeThatIsCongested(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	h, saved := static.NewHotRing(t, signPresence)
	saved = readFromNewClients(t, h, saved, 4*time.Second)
	ackCount := static.CountSent(h.Members, "read_ack")
	readFromNewClients(t, h, saved, 2*time.Second)
	h.RunFor(lookup.DefaultTimeout)
	require.Equal(t, ackCount, static.CountSent(h.Members, "read_ack"), "reads that entries have accepted")
}

func TestHintsOmitLeavesThatWithholdAttestations(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	const hintCount = 1200
	h, saved := static.NewHotRing(t, signPresence)
	faulty := slices.Concat(h.Aggregators[:5], h.Aggregators[20:25], h.Aggregators[40:45])
	alterAttestations(faulty, func(m *message.AttestRequest, honest message.Attestation) *message.Attestation {
		if m.IsFromLeaf {
			return &honest
		}
		return nil
	})
	var faultyCounts [4]int
	for index := range hintCount {
		for _, named := range h.Members[0].Client.Aggregation().BuildHint(saved.Key(), message.TierInnerLeaf, 1, 30).Aggregators {
			if slices.ContainsFunc(faulty, func(p *static.Peer) bool { return p.Endpoint.Self() == named.ID }) {
				faultyCounts[index*len(faultyCounts)/hintCount]++
			}
		}
		h.RunFor(time.Second / 30)
	}
	require.Less(t, 3*faultyCounts[3], faultyCounts[0], "hints that name a faulty leaf, by quarter: %v", faultyCounts)
}

// requestAttestation returns the first reply of the first monitor of h.Proofs[1] to request.
func requestAttestation(h *static.HotRing, client *static.Peer, request *message.AttestRequest) message.Message {
	return static.Await(h.Cluster, func(onDone func(message.Message)) {
		client.Endpoint.Call(h.Proofs[1].Config().Contact(0), request, rpc.CallOptions{}, func(reply message.Message, _ error) { onDone(reply) })
	})
}

func TestRootStopsAskingDeadMembers(t *testing.T) {
	const deadCount = 16
	h, saved := static.NewHotRing(t, signPresence)
	static.KillPeers(h.Members[len(h.Members)-deadCount:])
	client, sentCount := h.AddReader(), uint64(0)
	for index := range 10 {
		sentCount = h.Aggregators[0].Endpoint.Stats().Sent["sign_request"].Messages
		requestAttestation(h, client, &message.AttestRequest{Key: saved.Key(), Nonce: ring.Hash{byte(index)}})
		h.RunFor(time.Second)
	}
	require.EqualValues(t, len(h.Members)-deadCount+1, h.Aggregators[0].Endpoint.Stats().Sent["sign_request"].Messages-sentCount)
}

func TestBusyProcessorAggregatesOnlyIfForced(t *testing.T) {
	h, saved := static.NewHotRing(t, signPresence)
	client := h.AddReader()
	h.Aggregators[0].Utilization = 0.95
	require.IsType(t, &message.Busy{}, requestAttestation(h, client, &message.AttestRequest{Key: saved.Key()}))
	require.IsType(t, &message.AttestAck{}, requestAttestation(h, client, &message.AttestRequest{Key: saved.Key(), IsForced: true}))
}

func TestKnownBugPopularKeyWaitsForDeadAggregators(t *testing.T) {
	slowtest.Skip(t)
	t.Parallel()
	const readRate = 40
	h, saved := static.NewHotRing(t, signPresence)
	static.KillPeers(h.Aggregators)
	var slowest time.Duration
	for range 4 * readRate {
		startedAt := h.Now()
		h.AddReader(h.Proofs[0]).Client.Get(saved.Key(), lookup.GetOptions{}, func(result lookup.GetResult) {
			require.NoError(t, result.Err)
			require.Equal(t, saved.Version(), result.Record.Version())
			slowest = max(slowest, h.Now()-startedAt)
		})
		h.RunFor(time.Second / readRate)
	}
	h.RunFor(lookup.DefaultTimeout)
	knownbug.ExpectMiss(t, "slowest read", slowest, 2*time.Second, 4*time.Second)
}
