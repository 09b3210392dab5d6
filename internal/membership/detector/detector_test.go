package detector_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/membership/detector"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/testnet/testseed"
	"pollen.example/pollen/internal/testnet/virtual"
)

const (
	heartbeat    = 20 * time.Second
	probeTimeout = 5 * time.Second
	// ownSlot is not a monitor.
	ownSlot = ring.MaxGroupSize - 1
	noReply = time.Hour
)

// member runs the detector of ownSlot, and is its transport.
type member struct {
	rpc.Transport
	*virtual.Network
	host     env.Env
	config   *ring.Config
	detector *detector.Detector
	watcher  *detector.Watcher

	accused ring.Slots
	// sending holds the members from which other datagrams arrive all the time.
	sending     ring.Slots
	replyDelays [ring.MaxGroupSize]time.Duration
	loadDelay   time.Duration

	pingCount, noticeCount int
}

func startMember(t *testing.T) *member {
	m := &member{Network: virtual.New(testseed.Get(t, 1)), config: &ring.Config{}}
	for slot := range ring.MaxGroupSize {
		m.config.Members = append(m.config.Members, ring.Member{ID: identity.ID{byte(slot)}, Address: virtual.MakeAddress(slot)})
	}
	m.host = m.AddHost("member", virtual.MakeAddress(ownSlot))
	m.detector = detector.New(detector.Options{
		Env: m.host, Transport: m, Heartbeat: heartbeat, OverdueDelay: probeTimeout / 4, ProbeTimeout: probeTimeout,
		OnChange: func() {}, OnOverdue: func() { m.watcher.HandleOverdue() },
	}, new(rpc.Mux))
	m.watcher = m.detector.NewWatcher(m.config, ownSlot)
	env.Repeat(m.host, 500*time.Millisecond, func() { m.watcher.ProbeMembers(m.accused, 0) })
	m.RunFor(time.Second)
	return m
}

func (m *member) GetLink(id identity.ID) (link rpc.Link) {
	if m.sending.Has(int(id[0])) {
		link.LastReceived = m.host.Now()
	}
	return link
}

func (m *member) GetLoadDelay() time.Duration        { return m.loadDelay }
func (m *member) Send(ring.Contact, message.Message) { m.noticeCount++ }

func (m *member) Call(to ring.Contact, _ message.Message, options rpc.CallOptions, onReply func(message.Message, error)) env.Cancel {
	m.pingCount++
	if delay := m.replyDelays[to.ID[0]]; delay < options.Timeout {
		return m.After(delay, func() { onReply(nil, nil) })
	}
	return m.After(options.Timeout, func() { onReply(nil, rpc.ErrTimeout) })
}

func (m *member) setReplyDelay(slots ring.Slots, delay time.Duration) {
	for slot := range slots.All() {
		m.replyDelays[slot] = delay
	}
}

// collectSuspects returns every member that is a suspect at some time within duration.
func (m *member) collectSuspects(duration time.Duration) (suspects ring.Slots) {
	m.RunUntil(duration, func() bool {
		suspects |= m.detector.ListSuspects(m.config)
		return false
	})
	return suspects
}

func TestNoticeOfAMassFailureCostsOneProbeForEachVictim(t *testing.T) {
	const failed ring.Slots = 0x1111_1111_1111_1111
	m := startMember(t)
	m.setReplyDelay(failed, noReply)
	m.watcher.HandleNotice(1, failed)
	require.Equal(t, failed, m.collectSuspects(probeTimeout*3/2))
	require.LessOrEqual(t, m.pingCount, failed.Count()+4)
	require.Zero(t, m.noticeCount)
}

func TestNoticeOfAQuorumLossStartsAllProbesAtOnce(t *testing.T) {
	const failed ring.Slots = 1<<22 - 1
	m := startMember(t)
	m.setReplyDelay(failed, noReply)
	m.watcher.HandleNotice(30, failed)
	require.Equal(t, failed, m.collectSuspects(probeTimeout+time.Second))
}

func TestNoticeOfAClientIsPassedOnOnlyIfASampleConfirmsIt(t *testing.T) {
	const missing ring.Slots = 1<<22 - 1
	m := startMember(t)
	for range 600 {
		m.watcher.HandleClientNotice(missing)
		m.RunFor(100 * time.Millisecond)
	}
	require.Zero(t, m.noticeCount)
	require.LessOrEqual(t, m.pingCount, 60, "one probe a second")

	m.RunFor(probeTimeout)
	m.setReplyDelay(missing, noReply)
	m.watcher.HandleClientNotice(missing)
	m.RunFor(1500 * time.Millisecond)
	require.Equal(t, ring.MaxGroupSize-missing.Count()-1, m.noticeCount)
}

func TestFailureOfAllMonitorsIsFoundFromOneFailedCall(t *testing.T) {
	m := startMember(t)
	m.setReplyDelay(m.config.Monitors(), noReply)
	m.detector.Probe(m.config.Contact(0))
	require.Equal(t, m.config.Monitors(), m.collectSuspects(2*probeTimeout))
	require.Equal(t, ring.MaxGroupSize-ring.MaxMonitors-1, m.noticeCount)
}

func TestFalseClaimsAndLateAnswersCauseFewProbes(t *testing.T) {
	const heartbeatCount = 30
	m := startMember(t)
	m.accused = m.config.AllSlots()
	m.setReplyDelay(1<<m.config.FaultLimit()-1, probeTimeout/2)
	for range heartbeatCount * heartbeat / time.Second {
		m.watcher.HandleNotice(1, m.config.AllSlots())
		require.Zero(t, m.collectSuspects(time.Second))
	}
	require.Less(t, m.pingCount, heartbeatCount*ring.MaxGroupSize/4)
}

func TestSlowMemberIsNoSuspect(t *testing.T) {
	for name, prepare := range map[string]func(*member){
		"it sends other datagrams": func(m *member) { m.sending = 1 },
		"all others are slow too":  func(m *member) { m.setReplyDelay(m.config.AllSlots(), 8*time.Second) },
		"the load signal is high":  func(m *member) { m.loadDelay, m.sending, m.replyDelays[0] = 400*time.Millisecond, 1, 34*time.Second },
	} {
		m := startMember(t)
		m.accused, m.replyDelays[0] = 1, 8*time.Second
		prepare(m)
		require.Zero(t, m.collectSuspects(5*time.Minute), name)
		require.Positive(t, m.pingCount, name)
	}
}

func TestMemberThatSendsAndNeverAnswersStaysASuspect(t *testing.T) {
	m := startMember(t)
	m.accused, m.sending, m.replyDelays[0] = 1, 1, noReply
	m.RunFor(4 * probeTimeout)
	require.False(t, m.RunUntil(time.Minute, func() bool { return m.detector.ListSuspects(m.config) != 1 }))
	m.replyDelays[0] = 0
	m.RunFor(2 * probeTimeout)
	require.Zero(t, m.detector.ListSuspects(m.config))
}

func TestSuspectThatCompletesABatchStartsAProbeOfAllMembers(t *testing.T) {
	const earlier, simultaneous ring.Slots = 0b0111 << 32, 0b11 << 40
	m := startMember(t)
	for slot := range earlier.All() {
		m.replyDelays[slot] = noReply
		m.detector.Probe(m.config.Contact(slot))
		m.RunFor(2 * heartbeat)
	}
	require.Equal(t, detector.GetBatchSize(m.config)-1, m.detector.ListSuspects(m.config).Count())
	require.Less(t, m.pingCount, ring.MaxGroupSize-1, "an incomplete batch causes no probe of all members")

	m.setReplyDelay(simultaneous, noReply)
	m.detector.Probe(m.config.Contact(40))
	require.True(t, m.RunUntil(heartbeat, func() bool { return m.detector.ListSuspects(m.config).Has(40) && !m.watcher.IsSearching() }))
	require.Equal(t, earlier|simultaneous, m.detector.ListSuspects(m.config))
}

// The other members answer at once, so the peak only delays the suspicion while it lasts.
func TestProbeThatStartsAtAPeakOfTheLoadEndsAfterIt(t *testing.T) {
	m := startMember(t)
	m.loadDelay, m.replyDelays[0] = time.Second, noReply
	m.detector.Probe(m.config.Contact(0))
	require.Zero(t, m.collectSuspects(2*probeTimeout))
	require.Equal(t, ring.Slots(1), m.detector.ListUnresponsive(m.config))
	m.loadDelay = 200 * time.Millisecond
	require.Equal(t, ring.Slots(1), m.collectSuspects(probeTimeout))
}

func TestReturnOfOneSuspectEndsTheSuspicionsOfAPartition(t *testing.T) {
	const otherSide = ring.Slots(1<<30 - 1)
	m := startMember(t)
	m.setReplyDelay(otherSide, noReply)
	m.watcher.HandleNotice(40, otherSide)
	require.Equal(t, otherSide, m.collectSuspects(3*probeTimeout))

	m.setReplyDelay(otherSide, 0)
	m.sending = 1
	m.RunFor(time.Second)
	require.Zero(t, m.detector.ListSuspects(m.config))
}

func TestNoticesCauseNoProbesWhileMostMembersAnswerLate(t *testing.T) {
	m := startMember(t)
	m.setReplyDelay(m.config.AllSlots(), probeTimeout/2)
	m.watcher.HandleNotice(1, m.config.AllSlots())
	m.RunFor(2 * probeTimeout)
	pingCount := m.pingCount
	for sender := range 4 {
		m.watcher.HandleNotice(2+sender, m.config.AllSlots())
		m.RunFor(2 * probeTimeout)
	}
	require.Equal(t, pingCount, m.pingCount)
}

func TestLoadDoesNotPostponeTheProbesOfSuspects(t *testing.T) {
	const otherSide = ring.Slots(1<<30 - 1)
	m := startMember(t)
	m.setReplyDelay(otherSide, noReply)
	m.watcher.HandleNotice(40, otherSide)
	require.Equal(t, otherSide, m.collectSuspects(3*probeTimeout))

	m.loadDelay = time.Second
	m.RunFor(heartbeat)
	m.setReplyDelay(otherSide, 0)
	m.sending = 1
	m.RunFor(time.Second)
	require.Zero(t, m.detector.ListSuspects(m.config))
}
