// Package watch follows keys for a client. Three members push notifications under leases. Each renewal of a lease
// also checks the state, and infrequent quorum reads bound the delay if all notifiers lie.
//
// A watch delivers a pushed version once two notifiers agree that its writer has confirmed it. The
// confirmation is not signed, but whoever can forge one for a record can also write that record. Any
// other sign of a newer version starts a quorum read, whose result is delivered only if the members
// without it are no quorum. A failed write that a later writer could overlook is thus never delivered.
//
// Checks and reads get rarer as the number of keys grows, the checks only as far as the bound on the age of
// every state allows. Leases outlast NAT mappings, so all members notify a client through its few relays.
package watch

import (
	"fmt"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/base/ratelimit"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/quorum"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// A failed measurement of the network time is repeated after minTimeRetryDelay, which doubles up to maxTimeRetryDelay.
	minTimeRetryDelay, maxTimeRetryDelay = time.Second, 5 * time.Minute
	// The intervals of each key grow with the number of keys, which limits a client's idle traffic. The tenure is the time
	// after which a subscription moves to another member.
	minPollInterval, pollIntervalPerKey = time.Minute, 15 * time.Second
	minSlotDuration, slotDurationPerKey = 20 * time.Second, 3 * time.Second
	// maxScaledKeyCount is the number of keys at which the intervals stop growing.
	maxScaledKeyCount = 300
	// silentFailureCount consecutive timeouts show that the client is offline, or that the network is overloaded.
	silentFailureCount = 6
)

// Result is a state of a key, or the reason why the watch cannot vouch for the previous one.
type Result struct {
	// Record is nil if the key was never written.
	Record  *record.Record
	Expired bool
	// Listing is set instead of Record for a listing key.
	Listing *quorum.Listing
	// Era is that of the range when its members voted.
	Era uint16
	Err error
}

func (r Result) getVersion() record.Version {
	if r.Listing != nil {
		return r.Listing.ComputeVersion()
	}
	return quorum.NewCandidate(r.Record).Version
}

// Reader is the client whose keys a Set watches.
type Reader interface {
	// ReadQuorum reads key, without the versions from ignored on unless that is zero. isConfirmed
	// says that every later writer finds the result. With isBackground, the read yields to the client's other reads.
	ReadQuorum(key keyspace.Key, ignored record.Version, isBackground bool, onDone func(result Result, isConfirmed bool)) env.Cancel
	// GetReadWindow returns how many concurrent reads the range of key can take at present.
	GetReadWindow(key keyspace.Key) int
	// GetMinVersion returns the newest version of key that the client has returned, and Remember raises it.
	GetMinVersion(key keyspace.Key) record.Version
	Remember(result Result, isConfirmed bool)
	// EstimateNetworkTime applies the latest measurement of GetNetworkTime, and reports whether that is recent.
	EstimateNetworkTime() (now time.Time, isRecent bool)
	GetNetworkTime(key keyspace.Key, timeout time.Duration, onDone func(time.Time, error)) env.Cancel
}

// Set holds the watches of one client.
type Set struct {
	env       env.Env
	transport rpc.Transport
	networkID [32]byte
	router    *routing.Router
	reader    Reader

	watches       []*watch
	byKey         map[keyspace.Key]*watch
	listenerCount int
	reads         readQueue
	outbox        outbox
	// cancelChecks stops checkAges, which runs while there are watches.
	cancelChecks env.Cancel
	// rangeCount is the number of ranges with a watch at countedAt.
	rangeCount int
	countedAt  time.Duration
	// salt ranks the members for new subscriptions since saltedAt.
	salt     uint64
	saltedAt time.Duration
	// failureCount counts the requests that have timed out since the latest answer to any.
	failureCount int
	// relays is nil while no key has subscriptions.
	relays           *relaySet
	serial           uint64
	isMeasuringTime  bool
	timeFailureCount int
}

// NewSet returns an empty Set. Its HandleNotification must receive the client's notifications.
func NewSet(e env.Env, t rpc.Transport, networkID [32]byte, router *routing.Router, reader Reader) *Set {
	return &Set{
		env: e, transport: t, networkID: networkID, router: router, reader: reader,
		byKey: map[keyspace.Key]*watch{}, reads: readQueue{byPrefix: map[keyspace.Prefix]*rangeReads{}}, outbox: outbox{open: map[batchKey]*batch{}},
	}
}

// Count returns the number of calls to Add that are not cancelled.
func (s *Set) Count() int { return s.listenerCount }

// Add passes the state of key and its changes to onChange. hasEnded, which may be nil, is for RemoveEnded.
func (s *Set) Add(key keyspace.Key, hasEnded func() bool, onChange func(Result)) env.Cancel {
	w, added := s.byKey[key], &listener{onChange: onChange, hasEnded: hasEnded}
	if len(s.watches) == 0 {
		s.cancelChecks = s.env.After(checkInterval, s.checkAges)
	}
	if w == nil {
		w = &watch{set: s, key: key, index: len(s.watches), verifiedAt: s.env.Now()}
		s.watches, s.byKey[key] = append(s.watches, w), w
	}
	s.listenerCount++
	w.listeners = append(w.listeners, added)
	w.schedulePoll(0)
	return func() { s.removeListener(w, added) }
}

// AddAuxiliary is Add for a key that another watch depends on. Count leaves it out.
func (s *Set) AddAuxiliary(key keyspace.Key, hasEnded func() bool, onChange func(Result)) env.Cancel {
	cancel := s.Add(key, hasEnded, onChange)
	listeners := s.byKey[key].listeners
	listeners[len(listeners)-1].isAuxiliary = true
	s.listenerCount--
	return cancel
}

// RemoveEnded cancels each call of Add whose hasEnded returns true.
func (s *Set) RemoveEnded() {
	for _, w := range slices.Clone(s.watches) {
		for _, l := range slices.Clone(w.listeners) {
			if l.hasEnded != nil && l.hasEnded() {
				s.removeListener(w, l)
			}
		}
	}
}

func (s *Set) removeListener(w *watch, removed *listener) {
	index := slices.Index(w.listeners, removed)
	if index < 0 {
		return
	}
	if !removed.isAuxiliary {
		s.listenerCount--
	}
	w.listeners = slices.Delete(w.listeners, index, index+1)
	if len(w.listeners) > 0 {
		return
	}
	w.stop()
	delete(s.byKey, w.key)
	last := s.watches[len(s.watches)-1]
	s.watches[w.index], last.index = last, w.index
	s.watches = slices.Delete(s.watches, len(s.watches)-1, len(s.watches))
	if len(s.watches) > 0 {
		return
	}
	s.cancelChecks()
	s.failureCount = 0
	if s.relays != nil {
		s.relays.stop()
		s.relays = nil
	}
}

// HandleNotification is the handler of message.Notification.
func (s *Set) HandleNotification(request *rpc.Request, notification *message.Notification) {
	if w := s.byKey[notification.Key]; w != nil {
		request.Reply(&message.NotificationAck{})
		w.handleNotification(request.From, *notification)
	}
}

func (s *Set) scaleInterval(minInterval, intervalPerKey time.Duration) time.Duration {
	return env.AddJitter(s.env, max(minInterval, intervalPerKey*time.Duration(min(len(s.watches), maxScaledKeyCount))))
}

// isSilent reports whether nothing answers. The pings of the relays are then nearly the only requests, because more would prolong an overload.
func (s *Set) isSilent() bool { return s.relays != nil && s.failureCount >= silentFailureCount }

// noteAnswer resumes the requests that a silence has held back.
func (s *Set) noteAnswer() {
	wasSilent := s.isSilent()
	s.failureCount = 0
	if wasSilent {
		s.scheduleSend()
		s.startDueReads()
	}
}

// noteTimeout makes the relays test the connection as soon as it seems lost.
func (s *Set) noteTimeout() {
	s.failureCount++
	if s.failureCount == silentFailureCount && s.relays != nil {
		s.relays.testConnection()
	}
}

// allocateSerial follows the clock, because a peer keeps its ID across restarts.
func (s *Set) allocateSerial() uint64 {
	s.serial = max(s.serial+1, uint64(max(s.env.WallTime().UnixMilli(), 0)))
	return s.serial
}

// getNetworkTime returns the estimate of the reader, and renews it in the group of key if necessary.
func (s *Set) getNetworkTime(key keyspace.Key) (now time.Time, isRecent bool) {
	now, isRecent = s.reader.EstimateNetworkTime()
	if !isRecent && !s.isMeasuringTime {
		s.isMeasuringTime = true
		s.reader.GetNetworkTime(key, 0, func(_ time.Time, err error) {
			if err == nil {
				s.timeFailureCount = 0
				s.endMeasurement()
				return
			}
			// The clocks of a group can disagree for days.
			s.env.After(ratelimit.ComputeBackoff(minTimeRetryDelay, maxTimeRetryDelay, s.timeFailureCount), s.endMeasurement)
			s.timeFailureCount++
		})
	}
	return now, isRecent
}

// endMeasurement renews the expiry timers. After a failure, a random watch that needs the time measures again, so probably in another range.
func (s *Set) endMeasurement() {
	s.isMeasuringTime = false
	for _, index := range s.env.Random().Perm(len(s.watches)) {
		s.watches[index].scheduleExpiry()
	}
}

// reportDisconnection tells all listeners that they may miss updates.
func (s *Set) reportDisconnection(silence time.Duration) {
	err := fmt.Errorf("%w: no peer has answered for %s", routing.ErrUnavailable, silence.Round(time.Second))
	for _, w := range slices.Clone(s.watches) {
		w.reportError(err)
	}
}

// refreshWatches runs when notifications may have been lost.
func (s *Set) refreshWatches() {
	for _, w := range s.watches {
		if w.isFresh {
			w.renewSubscriptions()
			// The timer may have stopped in a suspend.
			w.scheduleExpiry()
		} else {
			w.schedulePoll(0)
		}
	}
}
