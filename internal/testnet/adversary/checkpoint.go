package adversary

import (
	"pollen.example/pollen/internal/format/identity"
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/record"
	"pollen.example/pollen/internal/format/ring"
	"pollen.example/pollen/internal/network/rpc"
	"pollen.example/pollen/internal/storage/checkpoint"
	"pollen.example/pollen/internal/storage/statesync"
	"pollen.example/pollen/internal/storage/store"
)

// The tactics in this file abuse the roles of a handoff: signer, collector and proposer.

func init() {
	for _, t := range []tactic{
		{name: "withheld_checkpoint", onRequest: dropCheckpointMessage, onSend: suppressCheckpointMessage},
		{name: "mirrored_root", onRequest: mirrorRoot},
		{name: "invalid_checkpoint", onSend: corruptCheckpointSignature},
		{name: "stale_root", onRequest: serveFalseRoot, onSend: proposeFalseRoot(buildStaleIndex)},
		{name: "unavailable_root", onRequest: serveFalseRoot, onSend: proposeFalseRoot(buildUnavailableIndex)},
		{name: "inflated_root", onRequest: serveFalseRoot, onSend: proposeFalseRoot(buildInflatedIndex)},
	} {
		t.strategy, t.precondition, t.isOneWay = "corrupt_transfer", t.name+" in a handoff", true
		registerTactic(t)
	}
}

func isCheckpointMessage(m message.Message) bool {
	switch m.(type) {
	case *message.CheckpointProposal, *message.CheckpointSignature, *message.CheckpointRequest, *message.Checkpoint:
		return true
	}
	return false
}

func dropCheckpointMessage(_ *Colluder, request *rpc.Request) bool {
	return isCheckpointMessage(request.Message)
}

func suppressCheckpointMessage(_ *Colluder, _ ring.Contact, m message.Message) bool {
	return isCheckpointMessage(m)
}

// signRoot returns the colluder's signature on any root, or nil if it is not in both configurations of the handoff.
func (c *Colluder) signRoot(name message.CheckpointRoot) *message.CheckpointSignature {
	s, successor := c.findMembership(name.Scope.Source), c.findMembership(name.Scope.Successor)
	if s == nil || successor == nil {
		return nil
	}
	return &message.CheckpointSignature{CheckpointRoot: name, Signature: c.sign(s, checkpoint.BuildClaim(successor.hash, name.Root)).Signature}
}

// mirrorRoot signs every root that it sees, so that members which lack a record can form a quorum.
func mirrorRoot(c *Colluder, request *rpc.Request) bool {
	seen, isSignature := request.Message.(*message.CheckpointSignature)
	if !isSignature {
		return false
	}
	s := c.findMembership(seen.Scope.Source)
	if s == nil || s.mirroredRoots[seen.Root] || len(s.mirroredRoots) >= maxMirroredRoots {
		return false
	}
	signature := c.signRoot(seen.CheckpointRoot)
	if signature != nil {
		s.mirroredRoots[seen.Root] = true
		c.sendToMembers(s, signature)
		c.queryOwnNode(signature)
		c.dispatch(request)
	}
	return signature != nil
}

// maxMirroredRoots keeps the signatures of a colluder from displacing each other at the collectors.
const maxMirroredRoots = 4

func corruptCheckpointSignature(c *Colluder, to ring.Contact, m message.Message) bool {
	switch m := m.(type) {
	case *message.CheckpointSignature:
		c.transport.Send(to, &message.CheckpointSignature{CheckpointRoot: m.CheckpointRoot, Signature: identity.Signature{1}})
	case *message.Checkpoint:
		// The zero root is that of an empty range.
		c.transport.Send(to, &message.Checkpoint{CheckpointRoot: message.CheckpointRoot{Scope: m.Scope}, Certificate: m.Certificate})
	default:
		return false
	}
	return true
}

// falseRoot is an index that the colluder has proposed.
type falseRoot struct {
	digest ring.Hash
	index  store.Index
	hints  []statesync.Entry
}

// proposeFalseRoot returns a hook that proposes the result of buildIndex as soon as the colluder is frozen.
func proposeFalseRoot(buildIndex func(*Colluder, *membership) store.Index) func(*Colluder, ring.Contact, message.Message) bool {
	return func(c *Colluder, _ ring.Contact, m message.Message) bool {
		own, isSignature := m.(*message.CheckpointSignature)
		if !isSignature {
			return false
		}
		if s := c.findMembership(own.Scope.Source); s != nil && s.falseRoot == nil {
			index, current := buildIndex(c, s), c.node.Groups.Store().Snapshot()
			hints := statesync.ListNewer(statesync.ListChanges(current, index, s.config.Prefix), current)
			s.falseRoot = &falseRoot{ring.Hash(index.Digest(s.config.Prefix)), index, hints[:min(len(hints), message.MaxHintCount)]}
			name := message.CheckpointRoot{Scope: own.Scope, Root: s.falseRoot.digest}
			c.sendToMembers(s, &message.CheckpointProposal{CheckpointRoot: name, HintCount: message.MaxHintCount})
			if signature := c.signRoot(name); signature != nil {
				c.sendToMembers(s, signature)
			}
		}
		return true
	}
}

func serveFalseRoot(c *Colluder, request *rpc.Request) bool {
	switch m := request.Message.(type) {
	case *message.SummaryRequest:
		s := c.findMembership(m.Scope.Source)
		if m.Root == nil || s == nil || s.falseRoot == nil || s.falseRoot.digest != *m.Root {
			return false
		}
		summary := statesync.NewSummarizer().Summarize(s.falseRoot.index, m)
		summary.Hints = s.falseRoot.hints
		request.Reply(summary)
		return true
	case *message.RecordBatchRequest:
		return supplyInjectedRecords(c, request, m)
	}
	return false
}

// buildStaleIndex omits a few records, so that no honest member may sign it.
func buildStaleIndex(c *Colluder, s *membership) store.Index {
	index := c.node.Groups.Store().Snapshot()
	recordCount, _ := index.Usage(s.config.Prefix)
	for entry := range c.node.Groups.Store().Snapshot().Entries(s.config.Prefix) {
		if c.env.Random().Uint64N(recordCount) < omittedRecordCount {
			index = index.Without(entry.Key)
		}
	}
	return index
}

const (
	omittedRecordCount = 16
	// inflatedRecordCount is within what members sign at once.
	inflatedRecordCount = 128
)

// buildUnavailableIndex adds a record that does not exist, so that no successor can complete the checkpoint.
func buildUnavailableIndex(c *Colluder, s *membership) store.Index {
	return c.node.Groups.Store().Snapshot().With(store.Entry{Key: s.config.Prefix.FirstKey(), Version: record.Version{Sequence: 1}})
}

func buildInflatedIndex(c *Colluder, s *membership) store.Index {
	entries := c.loadRecordPool(s).entries
	return statesync.ApplyChanges(c.node.Groups.Store().Snapshot(), entries[:min(len(entries), inflatedRecordCount)])
}
