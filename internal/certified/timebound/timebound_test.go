package timebound

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/wire"
)

// testSource is a machine whose clocks run at a rate that is wrong by errorPPM.
type testSource struct {
	now, wallTime time.Duration
	errorPPM      int
}

func (s *testSource) Now() time.Duration  { return s.now + 1 }
func (s *testSource) WallTime() time.Time { return time.Unix(0, int64(s.wallTime)) }

func (s *testSource) advanceClocks(elapsed time.Duration) {
	elapsed += elapsed / 1e6 * time.Duration(s.errorPPM)
	s.now, s.wallTime = s.now+elapsed, s.wallTime+elapsed
}

func TestBoundsEncloseTheAgeDespiteDriftAndSupervisorPauses(t *testing.T) {
	for seed := range uint64(200) {
		random, canPause := rand.New(rand.NewPCG(seed, 0)), seed%2 == 1
		drawError := func() int { return 200 - 400*random.IntN(2) }
		supervisor, peer := &testSource{errorPPM: drawError()}, &testSource{errorPPM: drawError()}
		ledger, clock := NewLedger(1, time.Minute, seed), NewClock(peer)
		var trueTime time.Duration
		advanceTime := func(limit int) {
			elapsed := time.Duration(1+random.IntN(limit)) * time.Millisecond
			trueTime += elapsed
			if peer.advanceClocks(elapsed); !canPause || random.IntN(4) > 0 {
				supervisor.advanceClocks(elapsed)
			}
		}
		createdAt, drawnAt := map[OriginID]time.Duration{}, map[Nonce]time.Duration{}
		for poll := range byte(8) {
			nonce := Nonce{1 + poll}
			drawnAt[nonce] = peer.Now()
			advanceTime(10)
			ledger.AddNonce(identity.ID{}, nonce, nil, supervisor.Now())
			reports := ledger.BuildReports(identity.ID{}, supervisor.Now())
			advanceTime(10)
			for _, report := range reports {
				nonceAges := map[Nonce]time.Duration{}
				if report.Nonce != nil {
					nonceAges[*report.Nonce] = peer.Now() - drawnAt[*report.Nonce]
				}
				clock.Narrow(report.ComputeBounds(nonceAges), peer.Now())
			}
			advanceTime(300_000)
			require.Len(t, clock.Read(), min(int(poll), MaxOrigins), "seed %d", seed)
			for _, bounds := range clock.Read() {
				age := trueTime - createdAt[bounds.Origin]
				require.True(t, bounds.Earliest <= age && age <= bounds.Latest, "seed %d: age %s, bounds %v", seed, age, bounds)
				require.True(t, canPause || bounds.Latest-bounds.Earliest < 2*time.Second, "seed %d: bounds %v", seed, bounds)
			}
			ledger.CreateOrigin(supervisor.Now())
			createdAt[ledger.origins[len(ledger.origins)-1].id] = trueTime
			advanceTime(300_000)
		}
	}
}

func TestRestoredSupervisorDoesNotRepeatAnOriginID(t *testing.T) {
	createOrigin := func(nonce Nonce) OriginID {
		ledger := NewLedger(1, time.Minute, 1)
		ledger.AddNonce(identity.ID{}, nonce, nil, time.Second)
		ledger.CreateOrigin(time.Minute)
		return ledger.origins[0].id
	}
	require.NotEqual(t, createOrigin(Nonce{1}), createOrigin(Nonce{2}))
}

func TestNonceAfterAnOriginGivesNoUpperBound(t *testing.T) {
	ledger := NewLedger(1, time.Minute, 1)
	ledger.CreateOrigin(time.Minute)
	// The supervisor's clock has stopped in between.
	ledger.AddNonce(identity.ID{}, Nonce{1}, nil, time.Minute)
	report := ledger.BuildReports(identity.ID{}, time.Minute)[0]
	require.Equal(t, Unbounded, report.ComputeBounds(map[Nonce]time.Duration{{1}: time.Second}).Latest)
}

func TestEvidenceOfAPauseDiscardsAllBounds(t *testing.T) {
	known := Bounds{OriginID{1}, time.Second, 2 * time.Second}
	for name, revealPause := range map[string]func(*Clock, *testSource){
		"wall clock": func(_ *Clock, source *testSource) { source.wallTime += time.Second },
		"lower bound": func(c *Clock, source *testSource) {
			c.Narrow(Bounds{known.Origin, time.Minute, Unbounded}, source.Now())
		},
		"certificate": func(c *Clock, _ *testSource) { c.CheckAge(known.Origin, time.Minute) },
	} {
		source := new(testSource)
		clock, start := NewClock(source), source.Now()
		clock.Narrow(known, start)
		clock.Narrow(Bounds{OriginID{2}, 0, time.Hour}, start)
		source.advanceClocks(time.Second)
		require.Len(t, clock.Read(), 2, name)
		require.False(t, clock.HasPausedSince(start), name)
		revealPause(clock, source)
		require.Empty(t, clock.Read(), name)
		require.True(t, clock.HasPausedSince(start), name)
	}
}

func TestCombineIgnoresAMinority(t *testing.T) {
	honest := Reading{{OriginID{1}, 10 * time.Second, 11 * time.Second}}
	faulty := Reading{{OriginID{1}, time.Hour, 0}, {OriginID{1}, time.Hour, 0}, {OriginID{2}, 0, 0}, {OriginID{2}, 0, 0}}
	readings := slices.Repeat([]Reading{honest, faulty}, 32)
	require.Equal(t, honest, Combine(readings, 33))
}

func TestEncodingRoundsOutwards(t *testing.T) {
	var decoded Reading
	require.NoError(t, wire.Decode(wire.Encode(&Reading{{Earliest: 1900 * time.Microsecond, Latest: 2100 * time.Microsecond}, {Latest: Unbounded}}), &decoded))
	require.Equal(t, Reading{{Earliest: time.Millisecond, Latest: 3 * time.Millisecond}, {Latest: Unbounded}}, decoded)
}
