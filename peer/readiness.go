package peer

import (
	"context"
	"errors"
	"slices"

	"pollen.example/pollen/internal/host/daemon"
	"pollen.example/pollen/internal/host/node"
	"pollen.example/pollen/internal/membership/group"
)

// CheckReady returns nil once the peer is registered, votes in all its slots and reaches a quorum. In a rolling
// restart, the next peer may then stop.
func (p *Peer) CheckReady(ctx context.Context) error {
	status, err := p.Status()
	if status.RegistrationError != "" {
		return errors.New("not registered: " + status.RegistrationError)
	}
	(*daemon.Daemon)(p.Client).Do(func(n *node.Node) { err = checkMemberships(n.Status()) })
	if err != nil {
		return err
	}
	return p.Ping(ctx)
}

func checkMemberships(status node.Status) error {
	if status.HasUnreplacedIdentity {
		return errors.New("the data directory is a copy, and its groups have not yet replaced the former identity")
	}
	for _, slot := range status.Memberships {
		// In a handoff, a continuing member votes in the previous configuration meanwhile, unless it has restarted since.
		isPredecessor := func(other group.Status) bool {
			return other.Ready && other.Config.Prefix.Covers(slot.Config.Prefix) && other.Config.Epoch+1 == slot.Config.Epoch
		}
		if slot.State == "catching_up" && !slices.ContainsFunc(status.Memberships, isPredecessor) {
			return errors.New("still catching up in range " + slot.Config.Prefix.String())
		}
	}
	return nil
}
