package rpc

import (
	"slices"

	"pollen.example/pollen/internal/format/message"
)

// limit names what bounds the work and the state that one source can cause with a message. Anybody can send any message
// under a new identity. For all of them, the transport limits the frames of an identity, the new identities of a source,
// and the replies to an unverified address.
type limit uint8

const (
	// limitConstant is for a handler that stores nothing for its sender, calls nobody, and checks no signature.
	limitConstant limit = iota
	// limitAdmission is for one that calls Request.Admit before expensive work.
	limitAdmission
	// limitSourceBudget is for one with its own rate or share for each source address.
	limitSourceBudget
	// limitKnownSender is for one that does only constant work, unless the local state names the sender: as a member,
	// a supervisor, the loader of a reset, or a party to a pending exchange.
	limitKnownSender
	// limitFixedCapacity is for one whose strangers share a fixed table or rate. One of them can use that up, so nothing
	// but an optimization may depend on it.
	limitFixedCapacity
)

// handlerLimits holds the messages that may have a handler, by their names. The handlers of both a peer and a supervisor
// must keep the limit. An address that a message names needs IsInScope and Request.Credit, and a call to it or to
// the sender needs CallOptions.IsNamedByRequester.
var handlerLimits = map[limit][]string{
	limitConstant: {
		"challenge_token_request", "checkpoint_request", "erasure_hold_request", "health_request", "puzzle_request", "vote_probe",
		"write_lease_request",
	},
	limitAdmission: {
		"announcement", "assignment", "describe", "description", "disclosure", "listing_request", "network_revision", "order_reply",
		"order_request", "orderer_offer", "page_request", "proof_offer", "pull", "read", "recovery_status_request", "referral_request", "round",
		"route_list_request", "route_offer", "route_request", "shared_read", "sign_request", "subscribe", "update", "write",
	},
	limitSourceBudget: {
		"attest_request", "dial_order", "dial_request", "invitation", "record_batch_request", "registration", "relay_request", "summary_request",
	},
	limitKnownSender: {
		"accusation", "address_request", "caught_up", "challenge", "checkpoint", "checkpoint_proposal", "departure", "deregistration",
		"dial_back", "key_filter_request", "learner_status", "list_request", "load", "notification", "open", "relayed_read",
		"relayed_results", "reset_request", "sample_request", "seal", "slow_disk", "supervisor_status_request", "takeover_progress",
	},
	limitFixedCapacity: {"alarm", "checkpoint_signature", "write_stored"},
}

func hasLimit(m message.Message) bool {
	for _, names := range handlerLimits {
		if slices.Contains(names, message.GetType(m).Name) {
			return true
		}
	}
	return false
}
