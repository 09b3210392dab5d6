package faultinjection

import (
	"pollen.example/pollen/internal/format/message"
	"pollen.example/pollen/internal/format/ring"
)

// step is a set of protocol steps. The lowest bits stand for the kinds of ring.Claim.
type step uint32

const (
	stepPrevote   step = 1 << ring.ClaimPrevote
	stepPrecommit step = 1 << ring.ClaimPrecommit
	stepReady     step = 1 << ring.ClaimReady
	stepRetire    step = 1 << ring.ClaimRetire
	stepPromise   step = 1 << ring.ClaimPromise
)

const (
	// stepConfiguration tells a peer about a configuration.
	stepConfiguration step = 1 << (int(ring.ClaimKindCount) + iota)
	stepTransfer
	stepOrder
	stepWrite
	// stepSaved is not a message: it is a client's learning that its write is saved.
	stepSaved
	// stepReset is the start of any step of a reset.
	stepReset
	// stepResetWait is the start of the step in which a reset waits for missing members.
	stepResetWait
)

// messageSteps are the steps that a filter can select.
var messageSteps = []step{
	1 << ring.ClaimReport, 1 << ring.ClaimRound, stepPrevote, stepPrecommit, stepReady, stepRetire, stepPromise,
	stepConfiguration, stepTransfer, stepWrite,
}

func (s step) matches(m message.Message) bool { return classifyMessage(m)&s != 0 }

// classifyMessage returns the steps that m is part of. m may be nil.
func classifyMessage(m message.Message) (steps step) {
	switch m := m.(type) {
	case *message.Update:
		for _, claim := range listClaims(m) {
			steps |= 1 << claim.Kind
		}
		if len(m.Activation) > 0 {
			steps |= stepRetire
		}
	case *message.Description, *message.RouteReply:
		steps = stepConfiguration
	case *message.SummaryRequest, *message.CheckpointProposal, *message.CheckpointSignature, *message.Checkpoint:
		steps = stepTransfer
	case *message.OrderRequest:
		steps = stepOrder
	case *message.Write:
		steps = stepWrite
	}
	return steps
}

func listClaims(update *message.Update) (claims []ring.Claim) {
	for _, statement := range update.Statements {
		claims = append(claims, statement.Claim)
	}
	for _, certificate := range update.Certificates {
		claims = append(claims, certificate.Claim)
	}
	return claims
}
