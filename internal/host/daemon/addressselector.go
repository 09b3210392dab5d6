package daemon

import (
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/base/env"
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

const (
	// addressCheckInterval separates the checks for unanswered datagrams to a supervisor with several addresses.
	addressCheckInterval = time.Second
	// addressTrialTimeout is the time that one of those addresses has to answer a discovery.
	addressTrialTimeout = 1500 * time.Millisecond
)

// addressSelector gives each supervisor of a network one of the addresses of its host name that answers. Only a discovery
// decides that: other calls can take another address, and the supervisor ignores some of them.
type addressSelector struct {
	env       env.Env
	transport rpc.Transport
	network   *ring.Network
	// onMoved, if set, runs when a supervisor has a new address.
	onMoved     func()
	supervisors [ring.MaxSupervisors]supervisorAddresses
	cancelCheck env.Cancel
}

type supervisorAddresses struct {
	addresses []netip.AddrPort
	isTrying  bool
	// triedAt is the end of the latest trial.
	triedAt time.Duration
}

// setAddresses takes the answer for the supervisor with index, which is empty if its name did not resolve.
func (s *addressSelector) setAddresses(index int, addresses []netip.AddrPort) {
	state, current := &s.supervisors[index], s.network.GetSupervisor(index).Address
	if len(addresses) > 0 || !slices.Contains(state.addresses, current) {
		state.addresses = addresses
	}
	if len(addresses) > 0 && !slices.Contains(addresses, current) {
		s.network.SetSupervisorAddress(index, addresses[0])
		s.reportMove()
	}
	if len(addresses) > 1 && s.cancelCheck == nil {
		s.cancelCheck = env.Repeat(s.env, addressCheckInterval, s.checkAddresses)
	}
}

func (s *addressSelector) reportMove() {
	if s.onMoved != nil {
		s.onMoved()
	}
}

// checkAddresses starts a trial for each supervisor whose address has not answered the latest datagram.
func (s *addressSelector) checkAddresses() {
	for index, supervisor := range s.network.ListSupervisors() {
		state := &s.supervisors[index]
		sentAt, receivedAt := s.transport.GetAddressUse(supervisor.Address)
		if len(state.addresses) > 1 && !state.isTrying && sentAt > max(receivedAt, state.triedAt) {
			s.tryAddress(index, 0)
		}
	}
}

// tryAddress moves on from the current address until one answers, or all have failed and the first is current again.
func (s *addressSelector) tryAddress(index, failureCount int) {
	state, address := &s.supervisors[index], s.network.GetSupervisor(index).Address
	state.isTrying = true
	s.transport.Discover(address, addressTrialTimeout, func(_ identity.ID, err error) {
		state.isTrying, state.triedAt = false, s.env.Now()
		isCurrent := index < s.network.CountSupervisors() && s.network.GetSupervisor(index).Address == address
		position := slices.Index(state.addresses, address)
		switch {
		case !isCurrent || position < 0:
		case err != nil:
			s.network.SetSupervisorAddress(index, state.addresses[(position+1)%len(state.addresses)])
			if failureCount+1 < len(state.addresses) {
				s.tryAddress(index, failureCount+1)
			}
		case failureCount > 0:
			s.reportMove()
		}
	})
}
