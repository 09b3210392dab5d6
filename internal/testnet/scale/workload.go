package scale

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/network/routing"
	"pollen.example/pollen/internal/testnet/link"
)

const (
	// namesPerGroup is the number of keys from which the lookups of a sampled group choose uniformly, so none is hot.
	namesPerGroup = 256
	// startInterval separates the starts of two processes without routes.
	startInterval = 100 * time.Millisecond
	// trailingLoad keeps the groups under load while the last measured lookups run.
	trailingLoad = 2 * time.Second
	// clientLinger is the time for which a client runs after its last result, so that its late datagrams count.
	clientLinger = 3 * time.Second
)

// congestedUplink is the saturation of scenarios/congested_uplinks.toml.
var congestedUplink = link.Saturation{Utilization: 0.93, Queue: 700 * time.Millisecond}

func (o RateOptions) computeLoadDuration() time.Duration {
	return o.Warmup + o.Duration + time.Duration(o.FirstLookups+o.Logins)*startInterval + trailingLoad
}

// workload holds the sampled groups and the lookups of one batch. All of it is drawn before any peer
// runs, so one seed gives the same members, clients, keys and arrival times to every read protocol.
type workload struct {
	RateOptions
	study           *study
	samples         []*sample
	crashingMembers []*peer

	result       *batchResult
	unmeasured   *tally
	loginClients []*peer
}

// sample is one group under load.
type sample struct {
	*history
	// names holds record names whose keys are in this group.
	names []string
}

func newWorkload(s *study, options RateOptions) *workload {
	w := &workload{RateOptions: options, study: s, result: newBatchResult(), unmeasured: newTally()}
	for _, index := range s.random.Perm(w.Groups)[:w.Samples] {
		prefix := keyspace.Prefix{}.Extend(uint64(index), s.network.GenesisDepth)
		g := &sample{history: s.getGroup(prefix.FirstKey())}
		w.samples = append(w.samples, g)
	}
	w.findNames()
	w.selectFaultyMembers()
	w.scheduleLoad()
	if w.HotRate > 0 {
		w.scheduleHotLoad()
	}
	at := heartbeatLead + w.Warmup + w.Duration
	for range w.FirstLookups {
		w.scheduleClient(at, w.result.first, []keyspace.Key{w.drawKey(w.drawSample())}, w.startWithoutRoutes(false))
		at += startInterval
	}
	for range w.Logins {
		w.scheduleLogin(at)
		at += startInterval
	}
	return w
}

// findNames hashes names until each sample has namesPerGroup.
func (w *workload) findNames() {
	s, byPrefix := w.study, map[keyspace.Prefix]*sample{}
	for _, g := range w.samples {
		byPrefix[g.prefix] = g
	}
	for index := 0; len(byPrefix) > 0; index++ {
		name := fmt.Sprintf("record/%d", index)
		if g := byPrefix[record.DeriveKey(s.ownerKey.ID(), name).Prefix(s.network.GenesisDepth)]; g != nil {
			g.names = append(g.names, name)
			if len(g.names) == namesPerGroup {
				delete(byPrefix, g.prefix)
			}
		}
	}
}

func (w *workload) selectFaultyMembers() {
	for _, g := range w.samples {
		for _, p := range g.members {
			isCongested := w.study.random.Float64() < w.CongestedShare
			isCrashing := w.study.random.Float64() < w.CrashShare
			if isCongested && p.profile.Role == link.Honest {
				p.link.SetConditions(link.Conditions{Saturation: congestedUplink})
			}
			if isCrashing && p.profile.Role == link.Honest {
				w.crashingMembers = append(w.crashingMembers, p)
			}
		}
	}
}

func (w *workload) drawSample() *sample { return w.samples[w.study.random.IntN(len(w.samples))] }

// drawKey chooses a key of g. The first names, in the scenario's share of absent keys, have no record.
func (w *workload) drawKey(g *sample) keyspace.Key {
	s, index := w.study, w.study.random.IntN(namesPerGroup)
	if float64(index) < math.Round(s.scenario.Load.AbsentKeyShare*namesPerGroup) {
		return record.DeriveKey(s.ownerKey.ID(), g.names[index])
	}
	return s.ensureRecord(g.names[index], s.drawKind())
}

// scheduleLoad schedules the heartbeats and the Poisson arrivals of all samples.
func (w *workload) scheduleLoad() {
	s, end := w.study, heartbeatLead+w.computeLoadDuration()
	phases := rand.New(rand.NewPCG(s.scenario.Seed, 1))
	for _, g := range w.samples {
		for _, p := range g.members {
			for at := time.Duration(phases.Int64N(int64(heartbeatValidity))); at < end; at += heartbeatValidity {
				s.clock.After(at, func() { g.sendMemberHeartbeats(p) })
			}
		}
	}
	w.scheduleArrivals(w.Rate*float64(w.Samples), w.result.measured, func(at time.Duration, t *tally) {
		g := w.drawSample()
		w.scheduleLookup(at, t, g, func() keyspace.Key { return w.drawKey(g) })
	})
}

// scheduleArrivals calls schedule for Poisson arrivals at rate, with measured for those during Duration.
func (w *workload) scheduleArrivals(rate float64, measured *tally, schedule func(at time.Duration, t *tally)) {
	end := heartbeatLead + w.computeLoadDuration()
	for seconds := heartbeatLead.Seconds(); ; {
		seconds += w.study.random.ExpFloat64() / rate
		if seconds >= end.Seconds() {
			return
		}
		at, t := time.Duration(seconds*float64(time.Second)), w.unmeasured
		if offset := at - heartbeatLead - w.Warmup; offset >= 0 && offset < w.Duration {
			t = measured
		}
		schedule(at, t)
	}
}

func (w *workload) scheduleLookup(at time.Duration, t *tally, g *sample, chooseKey func() keyspace.Key) {
	s := w.study
	routeAge := s.drawDuration(routing.RouteRefreshInterval)
	hasRoute := s.random.Float64() < w.CachedShare
	w.scheduleClient(at, t, []keyspace.Key{chooseKey()}, func(client *peer) {
		client.startAsClient(false, nil)
		client.loadRow(g.prefix)
		if s.hot != nil {
			client.loadAggregatorRows()
		}
		if hasRoute {
			client.node.Router.Add(g.getProof(routeAge))
		}
	})
}

// scheduleLogin schedules a new peer that reads its keys from as many different samples as there are.
func (w *workload) scheduleLogin(at time.Duration) {
	s := w.study
	keys, order := make([]keyspace.Key, cmp.Or(w.LoginKeys, s.drawLoginSize())), s.random.Perm(w.Samples)
	for index := range keys {
		keys[index] = w.drawKey(w.samples[order[index%len(order)]])
	}
	w.loginClients = append(w.loginClients, w.scheduleClient(at, w.result.login, keys, w.startWithoutRoutes(true)))
}

func (*workload) startWithoutRoutes(isPeer bool) func(*peer) {
	return func(client *peer) { client.startAsClient(isPeer, nil) }
}

// scheduleClient returns a new client. At the time at, it starts and reads all keys.
func (w *workload) scheduleClient(at time.Duration, t *tally, keys []keyspace.Key, start func(*peer)) *peer {
	s := w.study
	client := s.addHomePeer()
	s.clock.After(at, func() {
		start(client)
		pendingCount := len(keys)
		s.startLookups(t, client, keys, func() {
			pendingCount--
			if pendingCount == 0 {
				s.clock.After(clientLinger, client.stopAsClient)
			}
		})
	})
	return client
}
