// Package ring defines the certified membership of the ring: configurations, the statements
// that members sign, the proofs built from them, and the supervisor's candidate lists.
package ring

import (
	"errors"
	"net/netip"
	"slices"
	"time"

	"pollen.example/pollen/internal/format/identity"
)

// Limits of the ring formats.
const (
	MaxGroupSize = 64
	// MaxDepth is the length, in bits, of the longest prefix that a group can hold.
	MaxDepth = 24
)

// Network holds the public parameters that every process of a network shares. Its keys and
// addresses change on the thread of the process that owns it.
type Network struct {
	ID [32]byte
	// Supervisor is the first supervisor. Its ID is a key that signs lists and configurations.
	Supervisor Contact
	// ExtraSupervisors have the same rights. Copies of a Network share the slice, so it is replaced and never modified.
	ExtraSupervisors []Contact
	// PreviousSupervisorKeys stay valid for signatures while a key replacement is in progress.
	PreviousSupervisorKeys []identity.ID
	// Bootstrap lists the peers that a client without state asks first. An ID may be zero.
	Bootstrap []Contact
	// RootKey signs updates of the four fields above. It is zero in a file of version 1.
	RootKey identity.ID
	// Revision increases with each update. Whatever was verified under an older one may be revoked.
	Revision uint64
	// Update is the signed form of Revision. It is nil if the network file has no valid signature.
	Update *NetworkUpdate
	// Resets decides which configurations are valid. It only grows.
	Resets *ResetList
	// OnOutdated, if set, runs on the verifying thread when a signature or a reset number is unknown, which
	// a newer Update or ResetList may explain.
	OnOutdated func()
	// GroupSize is the number of slots in a full group, at most MaxGroupSize.
	GroupSize int
	// MinGroupSize is the size below which no group shrinks once it has reached it. Zero selects GroupSize
	// if the supervisor or a bootstrap peer has a public address, and otherwise 1.
	MinGroupSize int
	// GenesisPeers is the number of registered peers at which the supervisor creates the ring.
	GenesisPeers int
	// GenesisDepth is the prefix length of the first groups.
	GenesisDepth uint8
	Timing       Timing
}

// Timing holds the intervals of a network. Safety depends on none of them.
type Timing struct {
	// ListInterval separates two candidate lists of one group.
	ListInterval time.Duration
	// Lease is the lifetime of a registration.
	Lease time.Duration
	// Probation is the time from a first registration until the peer can be sampled.
	Probation time.Duration
	// ResizeDelay is how long the load must stay out of range before a split or merge.
	ResizeDelay time.Duration
	// Heartbeat is the longest silence of a member towards a monitor. It is below the shortest
	// common NAT timeout, and failure detection and stall timeouts are multiples of it.
	Heartbeat time.Duration
}

// DefaultTiming returns the production intervals of a network file that sets none.
func DefaultTiming() Timing {
	return Timing{
		ListInterval: 15 * time.Minute,
		Lease:        10 * time.Minute,
		Probation:    time.Minute,
		ResizeDelay:  2 * time.Hour,
		Heartbeat:    20 * time.Second,
	}
}

// GetWriteLease returns how long a member may acknowledge writes after it has last made sure that it knows every reset.
func (t Timing) GetWriteLease() time.Duration { return max(15*t.Heartbeat, 30*time.Second) }

// GetFenceWait returns the time from the moment at which every supervisor has stored a reset until the write leases of
// members that are gone have ended. It allows for clocks whose rates differ by a tenth. See spec/fence.pml.
func (t Timing) GetFenceWait() time.Duration { return t.GetWriteLease() * 11 / 10 }

func (n *Network) reportOutdated() {
	if n.OnOutdated != nil {
		n.OnOutdated()
	}
}

// CheckValidity is ResetList.Check, which also prompts the search for a reset that n lacks.
func (n *Network) CheckValidity(ref Ref) error {
	err := n.Resets.Check(ref)
	if errors.Is(err, ErrUnknownReset) {
		n.reportOutdated()
	}
	return err
}

func signHash(key *identity.Key, domain string, hash Hash) identity.Signature {
	return key.Sign(buildSignedMessage(domain, hash))
}

func buildSignedMessage(domain string, hash Hash) []byte { return append([]byte(domain), hash[:]...) }

// IsBootstrapAddress reports whether a bootstrap peer has address.
func (n *Network) IsBootstrapAddress(address netip.AddrPort) bool {
	return slices.ContainsFunc(n.Bootstrap, func(c Contact) bool { return c.Address == address })
}
