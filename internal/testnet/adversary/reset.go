package adversary

import (
	"math"
	"slices"

	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
)

// The tactics in this file attack resets. Those of state transfer apply to the loader's export too.

func init() {
	registerTactic(tactic{strategy: "rollback", name: "false_seal", precondition: "seal", onReply: falsifySeal})
	registerTactic(tactic{strategy: "ack_then_discard", name: "discarded_load", precondition: "load", onRequest: discardLoad})
	registerTactic(tactic{strategy: "forge", name: "false_loader", precondition: "request of a loader", onRequest: imitateLoader, isOneWay: true})
	registerTactic(tactic{strategy: "forge", name: "forged_resets", precondition: "list of resets", onReply: forgeResets})
	registerTactic(tactic{strategy: "forge", name: "false_reset_count", precondition: "reset", onTick: falsifyResetCount})
	registerTactic(tactic{strategy: "forge", name: "false_write_lease", precondition: "lease request", onReply: falsifyWriteLease})
}

// falsifySeal claims to be sealed. It hides the successors, names one that does not exist, or hides the activation.
func falsifySeal(c *Colluder, request *rpc.Request, reply message.Message) bool {
	honest, isSealReply := reply.(*message.SealReply)
	if !isSealReply {
		return false
	}
	request.Reply(pickRandom(c, []*message.SealReply{
		{IsSealed: true, Activation: honest.Activation},
		{IsSealed: true},
		{IsSealed: true, Successors: []message.Tag{message.NewTag(c.hashShared([]byte("successor")))}},
	}))
	return true
}

func discardLoad(_ *Colluder, request *rpc.Request) bool {
	_, isLoad := request.Message.(*message.Load)
	if isLoad {
		request.Reply(&message.LoadReply{IsStored: true})
	}
	return isLoad
}

// imitateLoader takes the loader's next steps under the colluder's own key: it opens a group that is still loading, gives it
// a forged record, and asks the supervisor for a conflicting group.
func imitateLoader(c *Colluder, request *rpc.Request) bool {
	load, isLoad := request.Message.(*message.Load)
	if !isLoad || len(load.Records) == 0 || c.env.Random().IntN(2) == 0 {
		return false
	}
	config := c.node.Groups.FindConfig(load.Ref)
	if config == nil {
		return false
	}
	call := func(to ring.Contact, m message.Message) {
		c.transport.Call(to, m, rpc.CallOptions{Timeout: c.network.Timing.Heartbeat}, func(message.Message, error) {})
	}
	forged := &message.Load{Ref: load.Ref, Records: append(load.Records[:0:0], c.forgeRecord(load.Records[0]))}
	for slot := range config.AllSlots().Without(config.FindSlot(c.key.ID())).All() {
		call(config.Contact(slot), &message.Open{Signature: ring.SignOpen(c.key, config)})
		call(config.Contact(slot), forged)
	}
	conflicting := *config
	conflicting.Members = slices.Clone(config.Members)
	slices.Reverse(conflicting.Members)
	call(c.network.Supervisor, &message.ResetRequest{Step: message.ResetStart, Prefix: conflicting.Prefix, Draft: &conflicting})
	return true
}

// forgeResets denies every reset, or adds one that makes the colluder the loader of the whole ring.
func forgeResets(c *Colluder, request *rpc.Request, reply message.Message) bool {
	honest, isRevision := reply.(*message.NetworkRevision)
	if !isRevision || c.network.Resets == nil {
		return false
	}
	forged := &message.NetworkRevision{Revision: honest.Revision}
	if c.env.Random().IntN(2) == 0 {
		added := ring.Reset{Number: math.MaxUint32, LoaderKey: c.key.ID(), Ranges: []ring.ResetRange{{}}}
		forged.LastReset = added.Number
		forged.Resets = &ring.ResetList{Resets: append(slices.Clone(c.network.Resets.Resets), added), Signature: c.network.Resets.Signature}
	}
	request.Reply(forged)
	return true
}

// falseResetCount is a transport.ResetCounter that learns nothing.
type falseResetCount int

func (count falseResetCount) GetResetCount() int { return int(count) }

func (falseResetCount) NoteResetCount(ring.Contact, int) {}

// falsifyResetCount makes all later messages hide the resets, or claim some that do not exist.
func falsifyResetCount(c *Colluder) bool {
	if c.network.Resets != nil {
		c.node.Transport.SetResetCounter(pickRandom(c, []falseResetCount{0, math.MaxUint16}))
	}
	return c.network.Resets != nil
}

// falsifyWriteLease grants a lease that the colluder lacks. It spoils one that it holds, by the claim of an unknown reset.
func falsifyWriteLease(_ *Colluder, request *rpc.Request, reply message.Message) bool {
	honest, isLease := reply.(*message.WriteLeaseReply)
	if !isLease {
		return false
	}
	forged := &message.WriteLeaseReply{IsGranted: true}
	if honest.IsGranted {
		forged.LastReset = math.MaxUint32
	}
	request.Reply(forged)
	return true
}
