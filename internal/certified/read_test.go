package certified_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/certified/reader"
	"pollen.example/pollen/internal/certified/timebound"
	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/overload"
	"pollen.example/pollen/internal/record"
	"pollen.example/pollen/internal/rpc"
	"pollen.example/pollen/internal/testnet/virtual"
)

func TestReaderRejectsEveryAlteredPart(t *testing.T) {
	f := newFixture(t)
	older, other, forged := f.storeRecord("a", 1), f.storeRecord("b", 9, f.members...), f.storeRecord("a", 3)
	forged.Signature[0]++
	f.storeRecord("a", 2, f.members...)
	f.RunFor(lifetime)
	for name, alterReply := range map[string]func(*message.CertifiedReply){
		"older record":          func(r *message.CertifiedReply) { r.Record = older },
		"older record and leaf": func(r *message.CertifiedReply) { r.Record, r.Path.Version = older, older.Version() },
		"no record":             func(r *message.CertifiedReply) { r.Record = nil },
		"record of another key": func(r *message.CertifiedReply) { r.Record = other },
		"unsigned record":       func(r *message.CertifiedReply) { r.Record = forged },
		"later expiry":          func(r *message.CertifiedReply) { r.Certificate.ExpiresAt += time.Millisecond },
		"no header":             func(r *message.CertifiedReply) { r.Chain = nil },
		"unendorsed header":     func(r *message.CertifiedReply) { r.Chain = new(*r.Chain); r.Chain.Base.Ref.Epoch++ },
	} {
		rewriteReplies(f.members, func(r *message.CertifiedReply) *message.CertifiedReply { alterReply(r); return r })
		f.client = f.startProcess()
		f.requireNoAnswer(name)
	}
	for _, member := range f.members[2:] {
		member.filterRequest = nil
	}
	f.RunFor(time.Second)
	f.requireSequence("a", 2, time.Second)
	f.requireSequence("absent", 0, 0)
}

// replayCurrentReply makes every member answer all further reads with today's proof that "a" is absent.
func (f *fixture) replayCurrentReply() {
	f.requireSequence("a", 0, 0)
	reply := callProcess[*message.CertifiedReply](f, f.client, f.members[0], &message.CertifiedRead{Key: record.DeriveKey(ownerKey.ID(), "a")})
	for _, member := range f.members {
		rpc.Handle(&member.mux, func(request *rpc.Request, _ *message.CertifiedRead) { request.Reply(reply) })
	}
	f.requireSequence("a", 0, 0)
}

// reportAge makes witnesses claim that every origin has age.
func reportAge(witnesses []*process, age time.Duration) {
	rewriteReplies(witnesses, func(r *message.ClockReply) *message.ClockReply {
		r.Reading = slices.Clone(r.Reading)
		for index := range r.Reading {
			r.Reading[index].Earliest, r.Reading[index].Latest = age, age
		}
		return r
	})
}

// stopClientClocks pauses the client for one lifetime, so that none of its clocks advances.
func (f *fixture) stopClientClocks() {
	f.client.SuspendAllClocks()
	f.RunFor(lifetime)
	f.client.Resume()
}

func TestOwnBoundsRejectAnExpiredCertificate(t *testing.T) {
	f := newFixture(t)
	f.replayCurrentReply()
	reportAge(f.members, 0)
	f.RunFor(lifetime)
	f.requireNoAnswer("expired certificate")
}

func TestSuspendedReaderDiscardsItsBounds(t *testing.T) {
	f := newFixture(t)
	f.replayCurrentReply()
	// Three witnesses reach the margin, but are too few for a survey.
	reportAge(f.members[:3], 0)
	dropRequests[*message.ClockRequest](f.members[3:]...)
	f.client.Suspend()
	f.RunFor(lifetime)
	f.client.Resume()
	f.requireNoAnswer("expired certificate")
}

func TestWitnessesProtectAReaderWhoseClocksStopped(t *testing.T) {
	f := newFixture(t)
	f.replayCurrentReply()
	reportAge(f.members[:2], 0)
	f.stopClientClocks()
	f.requireNoAnswer("expired certificate")
}

func TestColludingWitnessesAloneCannotConfirm(t *testing.T) {
	f := newFixture(t)
	f.replayCurrentReply()
	reportAge(f.members[:2], 0)
	dropRequests[*message.ClockRequest](f.members[2:]...)
	f.stopClientClocks()
	f.requireNoAnswer("expired certificate")
}

func TestObjectionsOutweighConfirmations(t *testing.T) {
	f := newFixture(t)
	f.replayCurrentReply()
	// Three witnesses have paused with the reader. The objections arrive before their replies.
	for _, member := range f.members[:3] {
		reading := member.time.Clock.Read()
		rpc.Handle(&member.mux, func(request *rpc.Request, m *message.ClockRequest) {
			f.After(time.Second, func() { request.Reply(&message.ClockReply{Nonce: m.Nonce, Reading: reading}) })
		})
	}
	f.stopClientClocks()
	f.requireNoAnswer("expired certificate")
}

func TestReplayedWitnessRepliesDoNotCount(t *testing.T) {
	f := newFixture(t)
	var recorded *message.ClockReply
	rewriteReplies(f.members, func(r *message.ClockReply) *message.ClockReply { recorded = r; return r })
	f.replayCurrentReply()
	rewriteReplies(f.members, func(*message.ClockReply) *message.ClockReply { return recorded })
	f.stopClientClocks()
	f.requireNoAnswer("expired certificate")
}

func TestPeerLearnsAnUnknownOriginWithoutTheSupervisor(t *testing.T) {
	f := newFixture(t)
	f.supervisor.Kill()
	f.client = f.startMember()
	f.client.time.Clock.Narrow(timebound.Bounds{Origin: timebound.OriginID{7}, Latest: time.Second}, f.client.Now())
	f.RunFor(lifetime)
	f.requireSequence("a", 0, 0)
}

func TestSurveyEnclosesTheAgeDespiteColludersAndDelay(t *testing.T) {
	for name, falseAge := range map[string]time.Duration{"low": 0, "high": timebound.Unbounded} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			reportAge(f.members[:3], falseAge)
			f.SetLink(func(_ *virtual.Host, packet virtual.Packet) { f.Deliver(200*time.Millisecond, packet) })
			f.client.time.SuggestSurvey()
			f.RunFor(time.Second)
			surveyed, honest := f.client.time.Clock.Read(), f.members[6].time.Clock.Read()[0]
			isCorrect := len(surveyed) == 1 && surveyed[0].Earliest <= honest.Earliest && surveyed[0].Latest >= honest.Latest
			require.True(t, isCorrect, "accepted: %v, but an honest peer has %v", surveyed, honest)
			require.Less(t, surveyed[0].Latest-surveyed[0].Earliest, time.Second)
		})
	}
}

func TestReadsContinueDespiteFaultyServersAndWitnesses(t *testing.T) {
	f := newFixture(t)
	reportAge(f.members[:2], timebound.Unbounded)
	dropRequests[*message.CertifiedRead](f.members[2:6]...)
	f.requireSequence("a", 0, 2*lifetime)
	startedAt := f.Now()
	_, err := f.readSequence("a")
	require.NoError(t, err)
	require.Less(t, f.Now()-startedAt, 4*virtual.DefaultDelay, "the reader still asks a faulty peer first")
}

func TestReadAsksEveryMonitorIfTheOthersAreSilent(t *testing.T) {
	f := newFixture(t)
	for slot, server := range f.members {
		dropRequests[*message.CertifiedRead](f.members...)
		server.filterRequest = nil
		f.client = f.startProcess()
		_, err := f.readSequence("a")
		require.NoError(t, err, "slot %d", slot)
	}
}

func TestBusyServersAreNoLapse(t *testing.T) {
	f := newFixture(t)
	for _, member := range f.members {
		member.filterRequest = func(request *rpc.Request) bool {
			request.Admission = refusingAdmission{request.Admission}
			return true
		}
	}
	_, err := f.readSequence("a")
	require.ErrorIs(t, err, reader.ErrBusy)
	f.members[0].filterRequest = nil
	f.requireSequence("a", 0, 0)
}

type refusingAdmission struct{ rpc.Admission }

func (refusingAdmission) Admit(overload.Work) bool { return false }

func TestLapseEndsAReadWithoutWaitingForSilentServers(t *testing.T) {
	f := newFixture(t)
	f.requireSequence("a", 0, 0)
	for _, member := range f.members {
		member.configs = nil
	}
	dropRequests[*message.CertifiedRead](f.members[:2]...)
	f.RunFor(lifetime)
	for range groupSize {
		f.client = f.startProcess()
		startedAt := f.Now()
		_, err := f.readSequence("a")
		require.ErrorIs(t, err, reader.ErrNoAnswer)
		require.Less(t, f.Now()-startedAt, time.Second)
	}
}

func TestReadsSpareAGroupThatKeepsFailing(t *testing.T) {
	f := newFixture(t)
	f.requireSequence("a", 0, 0)
	readCount, checkCount := 0, 0
	for _, member := range f.members {
		member.configs = nil
	}
	f.RunFor(lifetime)
	f.requireNoAnswer("expired certificate")
	for _, member := range f.members {
		member.filterRequest = func(request *rpc.Request) bool {
			switch request.Message.(type) {
			case *message.CertifiedRead:
				readCount++
			case *message.ClockRequest:
				checkCount++
			}
			return true
		}
	}
	for range 60 {
		f.RunFor(time.Second)
		f.requireNoAnswer("expired certificate")
	}
	require.Less(t, readCount, 15*groupSize)
	require.Zero(t, checkCount)
	f.startEpoch()
	f.RunFor(20 * time.Second)
	f.requireSequence("a", 0, lifetime)
}
