package coordinator

import (
	"net/netip"
	"slices"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/admission"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/network/transport"
)

// Members contact the supervisor, so a firewall that keeps clients out passes its probes. The entry check pings
// monitors as a new client does: with another key, and from a port to which they have sent nothing.

// maxEntryFailures is the number of consecutive failed checks of a serving group at which it counts as unavailable.
const maxEntryFailures = 2

// ProbeSocket is a datagram socket at a new port.
type ProbeSocket interface {
	Send(to netip.AddrPort, datagram []byte)
	Close()
}

// OpenProbeSocket opens a ProbeSocket that runs receive on the thread of the Supervisor.
type OpenProbeSocket func(receive func(from netip.AddrPort, datagram []byte)) (ProbeSocket, error)

// entryChecker is the env.Env of endpoint. It replaces its socket in each heartbeat, because replies open a firewall too.
type entryChecker struct {
	env.Env

	endpoint *transport.Endpoint
	// previous receives the replies that are on their way. Both are nil until they have been opened.
	current, previous ProbeSocket
}

// Send implements env.Env.
func (c *entryChecker) Send(to netip.AddrPort, datagram []byte) { c.current.Send(to, datagram) }

// entryState holds the results of the entry checks of one group.
type entryState struct {
	isChecking bool
	// answeredID is the monitor that answered last, which the next check asks alone at first.
	answeredID   identity.ID
	failureCount int
}

func (s *Supervisor) startEntryChecker(open OpenProbeSocket) {
	c := &entryChecker{Env: s.env}
	c.endpoint = transport.New(c, identity.GenerateKey(s.env.Random()), s.network.ID, transport.Options{UploadLimit: DefaultUploadLimit, MaxLinks: admission.MaxEntries})
	c.endpoint.SetHandler(new(rpc.Mux).Dispatch)
	replaceSocket := func() {
		c.endpoint.ForgetIdleLinks(s.network.Timing.Lease)
		socket, err := open(c.endpoint.Receive)
		if err != nil {
			s.env.Logger().Warn("no new socket for the check of firewalls", "error", err)
			return
		}
		if c.previous != nil {
			c.previous.Close()
		}
		c.current, c.previous, s.entryChecker = socket, c.current, c
	}
	s.env.After(0, replaceSocket)
	env.Repeat(s.env, max(s.network.Timing.Heartbeat, 2*probeTimeout), replaceSocket)
}

// checkEntry asks one monitor of g, and then the others. A failure counts only if the group served throughout.
func (s *Supervisor) checkEntry(g *group) {
	state, config := &g.health.entry, g.config()
	monitors := slices.Collect(config.Monitors().All())
	if s.entryChecker == nil || state.isChecking {
		return
	}
	first, wasServing := config.FindSlot(state.answeredID), g.health.diagnosis.isServing()
	if !slices.Contains(monitors, first) {
		first = monitors[s.env.Random().IntN(len(monitors))]
	}
	state.isChecking = true
	s.pingMonitors(state, config, []int{first}, func() {
		s.pingMonitors(state, config, monitors, func() {
			state.isChecking = false
			if wasServing && g.health.diagnosis.isServing() {
				state.failureCount++
			}
		})
	})
}

// pingMonitors ends the check of state if a member in slots answers, and otherwise runs onFailure.
func (s *Supervisor) pingMonitors(state *entryState, config *ring.Config, slots []int, onFailure func()) {
	failureCount, options := 0, rpc.CallOptions{Timeout: probeTimeout}
	for _, slot := range slots {
		member := config.Members[slot]
		s.entryChecker.endpoint.Call(config.Contact(slot), &message.Ping{}, options, func(_ message.Message, err error) {
			if err == nil {
				*state = entryState{answeredID: member.ID}
				return
			}
			failureCount++
			if failureCount == len(slots) {
				onFailure()
			}
		})
	}
}

// diagnoseEntry returns diagnosis, unless that says that the range serves while the entry checks fail.
func diagnoseEntry(state entryState, diagnosis Diagnosis) Diagnosis {
	if !diagnosis.isServing() || state.failureCount < maxEntryFailures {
		return diagnosis
	}
	return Diagnosis{HealthUnavailable, "New clients cannot reach the group: its members answer the supervisor, but not a request from another port, directly or through their relays.",
		"Open their UDP ports in their firewalls, or start peers with --public-address. If clients do reach them, let the supervisor's firewall pass the replies to its other ports."}
}
