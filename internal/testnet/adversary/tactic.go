package adversary

import (
	"slices"

	"pollen.example/pollen/internal/message"
	"pollen.example/pollen/internal/ring"
	"pollen.example/pollen/internal/rpc"
)

// tactic is one faulty behaviour. Each hook may be nil, and reports whether it acted. A hook that
// acts takes the message over: the colluder does not pass it on.
type tactic struct {
	strategy, name string
	// onRequest gets a request or one-way message before the honest node does.
	onRequest func(c *Colluder, request *rpc.Request) bool
	// onReply gets the honest node's reply to request.
	onReply func(c *Colluder, request *rpc.Request, reply message.Message) bool
	// onSend gets a one-way message of the honest node.
	onSend func(c *Colluder, to ring.Contact, m message.Message) bool
	onTick func(c *Colluder) bool
}

// allTactics maps the strategies of the scenario format to this protocol.
var allTactics = []*tactic{
	{strategy: "drop", name: "drop_reply", onReply: dropReply},
	{strategy: "delay", name: "delay_reply", onReply: delayReply},
	{strategy: "selective_response", name: "ignore_client", onReply: combineHooks(ignoreClient, withholdAttestation)},
	{strategy: "misroute", name: "wrong_route", onReply: replyWrongRoute},
	{strategy: "misroute", name: "false_redirect", onReply: redirectClient},
	{strategy: "forge", name: "forged_vote", onReply: forgeVote},
	{strategy: "forge", name: "forged_batch", onReply: combineHooks(forgeBatch, forgeAttestation)},
	{strategy: "forge", name: "forged_route", onReply: forgeRoute},
	{strategy: "record_substitution", name: "substituted_record", onReply: substituteRecord},
	{strategy: "rollback", name: "old_version", onReply: combineHooks(voteOldVersion, rollBackHotKey)},
	{strategy: "rollback", name: "filtered_batch", onReply: omitNewestVotes},
	{strategy: "rollback", name: "retired_vote", onReply: voteAfterRetirement},
	{strategy: "deny_existence", name: "absence_vote", onReply: voteAbsent},
	{strategy: "ack_then_discard", name: "discarded_write", onRequest: discardWrite},
	{strategy: "corrupt_transfer", name: "omitted_records", onReply: omitRecords},
	{strategy: "corrupt_transfer", name: "mirrored_digest", onRequest: mirrorDigest, onSend: suppressOwnDigest},
	{strategy: "corrupt_transfer", name: "injected_records", onRequest: injectRecords, onSend: suppressOwnDigest},
	{strategy: "corrupt_transfer", name: "downgraded_records", onReply: downgradeRecords},
	{strategy: "equivocate", name: "mirrored_vote", onRequest: mirrorVotes, onSend: suppressOwnVote},
	{strategy: "equivocate", name: "conflicting_proposal", onSend: proposeConflictingValues},
	{strategy: "equivocate", name: "split_read_vote", onReply: splitReadVotes},
	{strategy: "replay", name: "replayed_reply", onReply: replayReply},
	{strategy: "replay", name: "replayed_message", onTick: replayMessage},
	{strategy: "false_accusation", name: "false_report", onTick: accuseMembers, onSend: suppressOwnReport},
	{strategy: "false_accusation", name: "false_stall", onRequest: supportStall},
	{strategy: "false_accusation", name: "unjustified_proposal", onSend: proposeEviction},
	{strategy: "false_time", name: "future_list", onTick: reportFutureList},
	{strategy: "false_time", name: "false_expiry", onReply: claimExpiry},
	{strategy: "stall_coordination", name: "withheld_statement", onSend: withholdStatements, onReply: withholdFacts},
	{strategy: "stall_coordination", name: "hidden_decision", onSend: hideDecision, onReply: hideSuccessor},
	{strategy: "targeted_rejoin", name: "timed_resignation", onTick: resignForColluder},
	{strategy: "targeted_rejoin", name: "biased_proposal", onSend: proposeBiasedValue},
	{strategy: "identity_grinding", name: "ground_owner_key", onTick: fillTargetGroup},
}

// ListTactics returns the names of all tactics.
func ListTactics() (names []string) {
	for _, t := range allTactics {
		names = append(names, t.name)
	}
	return names
}

func selectTactics(names []string) []*tactic {
	return slices.DeleteFunc(slices.Clone(allTactics), func(t *tactic) bool {
		return !slices.Contains(names, t.strategy) && !slices.Contains(names, t.name)
	})
}
