package certified_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/certified/certificate"
	"pollen.example/pollen/internal/certified/timebound"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/statesync"
)

// signerFixture lets the test act as the only collector, towards one member.
type signerFixture struct {
	*fixture
	collector, signer *process
}

func newSignerFixture(t *testing.T) *signerFixture {
	f := &signerFixture{fixture: newIdleFixture(t, groupSize)}
	f.collector, f.signer = f.members[0], f.members[1]
	f.startSignerEpoch()
	return f
}

func (f *signerFixture) startSignerEpoch() {
	f.startEpoch()
	f.collector.configs = nil
	for slot := 1; slot < groupSize; slot++ {
		f.config.Members[slot] = ring.Member{ID: f.config.Members[slot].ID}
	}
}

// buildClaim returns a claim of the signer's current state that expires after remaining, by its lower bound.
func (f *signerFixture) buildClaim(remaining time.Duration) certificate.Claim {
	bounds := f.signer.time.Clock.Read()[0]
	return certificate.Claim{
		Ref: f.config.Ref, Root: f.signer.store.Digest(f.config.Prefix), WallTime: uint64(f.WallTime().Unix()),
		Origin: bounds.Origin, ExpiresAt: bounds.Earliest + remaining,
	}
}

func (f *signerFixture) proposeClaim(claim certificate.Claim) *message.StateVote {
	return callProcess[*message.StateVote](f.fixture, f.collector, f.signer, &message.StateProposal{Claim: claim})
}

func (f *signerFixture) requireSigned(claim certificate.Claim) {
	f.t.Helper()
	require.NotNil(f.t, f.proposeClaim(claim).Share)
}

func (f *signerFixture) requireRefused(claim certificate.Claim) {
	f.t.Helper()
	require.Nil(f.t, f.proposeClaim(claim).Share, "accepted: the claim was signed")
}

func TestSignerLimitsTheLifetime(t *testing.T) {
	f := newSignerFixture(t)
	f.requireSigned(f.buildClaim(lifetime))
	f.requireRefused(f.buildClaim(lifetime + 100*time.Millisecond))
}

func TestCollectorRefusesItsOwnProposalOfAStateThatNobodyHolds(t *testing.T) {
	f := newSignerFixture(t)
	claim := f.buildClaim(lifetime)
	claim.Root[0]++
	f.config.Members[1].Address = f.signer.Address()
	// A member without other holders compares only in some periods.
	for range 20 {
		require.Nil(t, callProcess[*message.StateVote](f.fixture, f.signer, f.signer, &message.StateProposal{Claim: claim}).Share)
		f.RunFor(lifetime)
	}
}

func TestSignerOmitsAVersionOnlyUntilItsDeadline(t *testing.T) {
	f := newSignerFixture(t)
	claim := f.buildClaim(lifetime)
	f.storeRecord("a", 1, f.signer)
	f.RunFor(time.Second)
	// Neither a repeated write nor a newer version moves the deadline.
	older := f.storeRecord("a", 1, f.signer)
	newer := f.storeRecord("a", 2, f.signer)
	f.requireSigned(claim)
	claim.ExpiresAt += 2 * time.Millisecond
	f.requireRefused(claim)
	require.Equal(t, []message.EntrySummary{{Key: newer.Key(), Version: older.Version()}}, f.proposeClaim(claim).Missing)
}

func TestDeadlineBelongsToOneConfiguration(t *testing.T) {
	f := newSignerFixture(t)
	claim := f.buildClaim(lifetime / 2)
	f.storeRecord("a", 1, f.signer)
	f.requireSigned(claim)
	f.startSignerEpoch()
	claim.Ref = f.config.Ref
	f.requireRefused(claim)
	f.requireSigned(f.buildClaim(lifetime))
}

func TestDeadlineBelongsToTheOriginsKnownAtTheWrite(t *testing.T) {
	f := newSignerFixture(t)
	claim := f.buildClaim(0)
	f.storeRecord("a", 1, f.signer)
	claim.Origin, claim.ExpiresAt = timebound.OriginID{7}, time.Second
	// A younger origin would be refused as premature.
	f.signer.time.Clock.Narrow(timebound.Bounds{Origin: claim.Origin, Earliest: time.Hour, Latest: time.Hour}, f.signer.Now())
	f.requireRefused(claim)
}

func TestRetiredMemberDoesNotSign(t *testing.T) {
	f := newSignerFixture(t)
	f.storeRecord("a", 1, f.collector)
	claim, state := f.buildClaim(lifetime), f.collector.store.Snapshot()
	claim.Root = state.Digest(f.config.Prefix)
	// The member retires while it compares its state with the collector's.
	rpc.Handle(&f.collector.mux, func(request *rpc.Request, m *message.SummaryRequest) {
		// This write has a deadline that would allow the signature.
		f.storeRecord("b", 1, f.signer)
		f.signer.configs = nil
		request.Reply(statesync.NewSummarizer().Summarize(state, m))
	})
	for attempt := 0; f.signer.configs != nil; attempt++ {
		require.Less(t, attempt, 20, "the member never compares")
		f.RunFor(time.Second)
		f.requireRefused(claim)
	}
	f.signer.configs = []*ring.Config{f.config}
	f.requireSigned(claim)
}

func TestSignerChecksTheWallTime(t *testing.T) {
	f := newSignerFixture(t)
	claim := f.buildClaim(lifetime)
	claim.WallTime += 10
	f.requireRefused(claim)
	claim.WallTime -= 20
	f.requireRefused(claim)
}
