package coordinator

import (
	"time"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	probeTimeout = 2 * time.Second
	// promptProbeDelay is the time in which nearly all running members answer.
	promptProbeDelay = 500 * time.Millisecond
	// sampledGroupCount is the number of groups that stand for the ring in a test for a partition.
	sampledGroupCount = 16
)

// probe counts requests and their answers. It is complete probeTimeout after startedAt.
type probe struct {
	sentCount, answerCount int
	// promisers holds the members that answer and could promise to an order, if the probe is of one configuration.
	promisers ring.Slots
	startedAt time.Duration
}

// probeMembers asks the members of each of configs that is not nil.
func (s *Supervisor) probeMembers(configs ...*ring.Config) *probe {
	p := &probe{startedAt: s.env.Now()}
	for _, config := range configs {
		if config == nil {
			continue
		}
		request := &message.HealthRequest{Tag: message.NewTag(config.Hash())}
		for slot := range config.Members {
			p.sentCount++
			rpc.Call(s.Transport, s.findContact(config, slot), request, rpc.CallOptions{Timeout: probeTimeout}, func(reply *message.HealthReply, err error) {
				if err != nil {
					return
				}
				p.answerCount++
				if !reply.CannotPromise {
					p.promisers = p.promisers.With(slot)
				}
			})
		}
	}
	return p
}

// sampleRing returns up to sampledGroupCount evenly spaced configurations. The choice is fixed, so that
// repeating a test does not make it pass by chance.
func (s *Supervisor) sampleRing() (configs []*ring.Config) {
	count := min(sampledGroupCount, len(s.groups))
	for index := range count {
		configs = append(configs, s.groups[index*len(s.groups)/count].config())
	}
	return configs
}

// probeRing returns a recent or running probe of sampleRing, which all stalled groups share.
func (s *Supervisor) probeRing() *probe {
	if s.ringProbe == nil || s.env.Now()-s.ringProbe.startedAt > 2*probeTimeout {
		s.ringProbe = s.probeMembers(s.sampleRing()...)
	}
	return s.ringProbe
}

// countRegistered returns the number of members of config that hold a lease.
func (s *Supervisor) countRegistered(config *ring.Config) (memberCount int) {
	for _, member := range config.Members {
		if entry := s.registry.Find(member.ID); entry != nil && entry.IsLive(s.env.Now()) {
			memberCount++
		}
	}
	return memberCount
}
