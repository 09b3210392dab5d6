package agent

import (
	"math"
	"time"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/network/rpc"
)

// registerAgain solves a puzzle and registers at once, whatever is left of the node's lease.
func (a *Agent) registerAgain(timeout time.Duration) {
	supervisor, options := a.setup.Network.Supervisor, rpc.CallOptions{Timeout: timeout}
	rpc.Call(a.node.Transport, supervisor, &message.PuzzleRequest{NeedsSeedPeers: true}, options, func(reply *message.PuzzleReply, err error) {
		if status := a.node.Status(); err == nil && status.Registered {
			registration := &message.Registration{Contact: status.Contact, Puzzle: reply.Puzzle}
			registration.Nonce, _ = reply.Puzzle.Search(0, math.MaxUint32)
			a.node.Transport.Call(supervisor, registration, options, func(message.Message, error) {})
		}
	})
}
