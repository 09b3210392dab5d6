package ring

import (
	"crypto/sha256"
	"fmt"
	"net/netip"
	"slices"

	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/keyspace"
	"pollen.example/pollen/internal/format/wire"
)

// Limits of a NetworkUpdate, and so of a network file.
const (
	MaxPreviousKeys     = 16
	MaxBootstrapEntries = 256
	// MaxEndpointLength holds an ID, the longest host name and a port.
	MaxEndpointLength = 320
)

const (
	updateDomain  = "pollen network update v1\x00"
	rootKeyDomain = "pollen root key v1\x00"

	// extraSupervisorsTag is a tag in NetworkUpdate.Extensions.
	extraSupervisorsTag = 100
)

// NetworkUpdate is the part of a network file that can change, signed by the root key. It is
// complete, so a process needs only the newest one. It is immutable once signed.
type NetworkUpdate struct {
	Revision uint64
	RootKey  identity.ID
	// Endorsement is the result of EndorseRootKey, or nil if every copy of the file has RootKey.
	Endorsement            *identity.Signature
	SupervisorKey          identity.ID
	PreviousSupervisorKeys []identity.ID
	// SupervisorAddress and Bootstrap have the syntax of the network file.
	SupervisorAddress string
	Bootstrap         []string
	Extensions        wire.Extensions
	Signature         identity.Signature
}

// ListedSupervisor is a supervisor as a network file names it.
type ListedSupervisor struct {
	Key     identity.ID
	Address string
}

// Code implements wire.Value.
func (s *ListedSupervisor) Code(c *wire.Codec) {
	s.Key.Code(c)
	c.String(&s.Address, MaxEndpointLength)
}

func codeExtraSupervisors(supervisors *[]ListedSupervisor) wire.Func {
	return func(c *wire.Codec) { wire.Slice(c, supervisors, MaxSupervisors-1) }
}

// ListExtraSupervisors returns the supervisors after the first.
func (u *NetworkUpdate) ListExtraSupervisors() (supervisors []ListedSupervisor) {
	if !u.Extensions.Get(extraSupervisorsTag, codeExtraSupervisors(&supervisors)) {
		return nil
	}
	return supervisors
}

// SetExtraSupervisors adds supervisors to an update that has only the first, and is not signed yet.
func (u *NetworkUpdate) SetExtraSupervisors(supervisors []ListedSupervisor) {
	if len(supervisors) > 0 {
		u.Extensions = u.Extensions.With(extraSupervisorsTag, codeExtraSupervisors(&supervisors))
	}
}

// EndorseRootKey lets processes whose network file has no root key accept rootKey.
func EndorseRootKey(networkID [32]byte, supervisorKey *identity.Key, rootKey identity.ID) identity.Signature {
	return signHash(supervisorKey, rootKeyDomain, hashRootKey(networkID, rootKey))
}

func hashRootKey(networkID [32]byte, rootKey identity.ID) Hash {
	return sha256.Sum256(append(networkID[:], rootKey[:]...))
}

// Sign sets the signature.
func (u *NetworkUpdate) Sign(networkID [32]byte, rootKey *identity.Key) {
	u.Signature = signHash(rootKey, updateDomain, u.computeHash(networkID))
}

// Verify checks that the root key of network has signed u.
func (u *NetworkUpdate) Verify(network *Network) error {
	isTrusted := u.RootKey == network.RootKey
	if network.RootKey == (identity.ID{}) {
		isTrusted = u.Endorsement != nil && network.verifySupervisor(rootKeyDomain, keyspace.Prefix{}, hashRootKey(network.ID, u.RootKey), *u.Endorsement)
	}
	if !isTrusted || !u.RootKey.Verify(buildSignedMessage(updateDomain, u.computeHash(network.ID)), u.Signature) {
		return fmt.Errorf("%w: network update %d is not signed by the root key", ErrUnproven, u.Revision)
	}
	return nil
}

// ApplyUpdate sets the keys of n if update is newer and valid, and reports whether it did. Only the host can
// resolve names, so known supervisors keep their addresses, and a new one has none unless that is numeric.
func (n *Network) ApplyUpdate(update *NetworkUpdate) bool {
	if update == nil || update.Revision <= n.Revision || update.Verify(n) != nil {
		return false
	}
	n.RootKey, n.Revision, n.Update = update.RootKey, update.Revision, update
	var extra []Contact
	for _, listed := range update.ListExtraSupervisors() {
		address, _ := netip.ParseAddrPort(listed.Address)
		extra = append(extra, n.findSupervisorContact(listed.Key, address))
	}
	n.Supervisor = n.findSupervisorContact(update.SupervisorKey, n.Supervisor.Address)
	n.ExtraSupervisors, n.PreviousSupervisorKeys = extra, update.PreviousSupervisorKeys
	return true
}

// findSupervisorContact returns the supervisor with key, at defaultAddress if n does not list it.
func (n *Network) findSupervisorContact(key identity.ID, defaultAddress netip.AddrPort) Contact {
	if index := n.FindSupervisor(key); index >= 0 {
		return n.GetSupervisor(index)
	}
	return Contact{ID: key, Address: defaultAddress}
}

// HasCurrentSignature reports whether a current supervisor key has signed the base of p and every order in it.
func (p *Proof) HasCurrentSignature(network *Network) bool {
	isSigned := func(domain string, config *Config, signature identity.Signature) bool {
		return network.hasCurrentSignature(domain, config.Prefix, config.Hash(), signature)
	}
	return isSigned(countersignDomain, p.Base, p.Signature) && !slices.ContainsFunc(p.Steps, func(step Step) bool {
		if step.Recovery == nil {
			return false
		}
		order := &step.Recovery.Order
		if order.Arbiter != nil {
			return !order.Arbiter.HasCurrentSignature(network)
		}
		return !isSigned(order.buildDomain(), step.Config, order.SupervisorSignature)
	})
}

func (u *NetworkUpdate) computeHash(networkID [32]byte) Hash {
	return sha256.Sum256(wire.Append(networkID[:], wire.Func(u.codeContent)))
}

func (u *NetworkUpdate) codeContent(c *wire.Codec) {
	codeEndpoint := func(c *wire.Codec, text *string) { c.String(text, MaxEndpointLength) }
	wire.Uint(c, &u.Revision)
	u.RootKey.Code(c)
	wire.Optional(c, &u.Endorsement)
	u.SupervisorKey.Code(c)
	wire.Slice(c, &u.PreviousSupervisorKeys, MaxPreviousKeys)
	codeEndpoint(c, &u.SupervisorAddress)
	wire.SliceFunc(c, &u.Bootstrap, MaxBootstrapEntries, codeEndpoint)
	u.Extensions.Code(c)
}

// Code implements wire.Value.
func (u *NetworkUpdate) Code(c *wire.Codec) {
	u.codeContent(c)
	u.Signature.Code(c)
}
