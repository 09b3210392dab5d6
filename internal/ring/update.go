package ring

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"pollen.example/pollen/internal/identity"
	"pollen.example/pollen/internal/wire"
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
		isTrusted = u.Endorsement != nil && network.verifySupervisor(rootKeyDomain, hashRootKey(network.ID, u.RootKey), *u.Endorsement)
	}
	if !isTrusted || !u.RootKey.Verify(buildSignedMessage(updateDomain, u.computeHash(network.ID)), u.Signature) {
		return fmt.Errorf("%w: network update %d is not signed by the root key", ErrUnproven, u.Revision)
	}
	return nil
}

// ApplyUpdate sets the keys of n if update is newer and valid, and reports whether it did. The
// addresses stay, because only the host can resolve names.
func (n *Network) ApplyUpdate(update *NetworkUpdate) bool {
	if update == nil || update.Revision <= n.Revision || update.Verify(n) != nil {
		return false
	}
	n.RootKey, n.Revision, n.Update = update.RootKey, update.Revision, update
	n.Supervisor.ID, n.PreviousSupervisorKeys = update.SupervisorKey, update.PreviousSupervisorKeys
	return true
}

// HasCurrentSignature reports whether the supervisor's current key has signed the base of p and every order in it.
func (p *Proof) HasCurrentSignature(network *Network) bool {
	isSigned := func(domain string, config *Config, signature identity.Signature) bool {
		return network.Supervisor.ID.Verify(buildSignedMessage(domain, config.Hash()), signature)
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
