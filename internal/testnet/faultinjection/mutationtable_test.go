package faultinjection_test

import (
	"path/filepath"
	"testing"

	"pollen.example/pollen/internal/testnet/overlay"
)

const (
	moduleRoot     = "../../.."
	agreementPath  = "internal/membership/agreement/agreement.go"
	permissionPath = "internal/membership/lifecycle/permission.go"
	registersPath  = "internal/serving/replica/registers.go"
	lostWrite      = "saved write lost|promise lost|fence lost|stale read|incomplete takeover"
	// These match a scripted test of agreement that expected no vote.
	unexpectedPrevote   = `Claim\(nil\)\s+actual +: \S+Kind:0x2,`
	unexpectedPrecommit = `Claim\(nil\)\s+actual +: \S+Kind:0x3,`
)

// mutation changes one product file, for one build only.
type mutation struct {
	name, path string
	// replacements holds pairs of an original text and its replacement.
	replacements []string
	// expectedFailure is a regular expression.
	expectedFailure string
}

func buildVoteSumMutation(expectedFailure string) mutation {
	return mutation{
		"joint_and_ordinary_votes_add_up", "internal/format/quorum/write.go",
		[]string{"	return ordinary\n", "	return ordinary | largest\n", "		return largest\n", "		return ordinary | largest\n"}, expectedFailure,
	}
}

// campaignMutations are found by random faults.
var campaignMutations = []mutation{
	{"reader_ignores_revocations", "internal/client/lookup/account.go", []string{"c.isRevoked(found.Record, control.Record)", "false"}, "revoked device"},
	{
		"member_ignores_revocations", "internal/serving/replica/account.go",
		[]string{"r.IsRevokedBy(control) || control != nil && r.GetGeneration() < control.DecodeAccountControl().MinGeneration", "false"}, "revoked device",
	},
	{"device_signs_under_an_unsaved_control", "internal/client/lookup/accountcontrol.go", []string{"if value.IsSaved {", "if true {"}, "false revocation"},
	{"dropped_name_is_absent", "internal/serving/replica/listing.go", []string{"control.Version.IsRevocation() {", "false {"}, "during the deletion"},
	{"creation_ignores_announcements", "internal/client/inbox/create.go", []string{"(isFirst || announced.IsRotation)", "isFirst && false"}, "replaced limits"},
	{
		"long_list_is_not_renewed", "internal/control/coordinator/renewal.go",
		[]string{"if g.sample == nil || s.hasFull", "if g.sample == nil || len(g.sample) >= 2*s.network.GroupSize || s.hasFull"}, "no replacement",
	},
	{
		"get_joins_a_read_with_votes", "internal/client/collection/progress.go",
		[]string{"return c.hasQueried", "return c.delegate.totalCount > 0 || len(c.exchanges) > 0"}, "stale read",
	},
	{"rotation_carries_nothing", "internal/client/inbox/owner.go", []string{"o.write(control, carried,", "o.write(control, carried[:0],"}, "omitted entry"},
	{
		"listing_trusts_any_vote", "internal/client/lookup/listingfetch.go",
		[]string{" && (set.isListed || f.covered[set.version]) {", " {"}, "omitted entry|revived entry",
	},
	{
		"skipped_freeze", permissionPath,
		[]string{"case stage == StageActive ||", "case stage == StageActive || stage == StageFrozen ||"}, lostWrite + "|frozen acknowledgement",
	},
	{
		"acknowledgement_before_fsync", "internal/serving/replica/write.go",
		[]string{"v.store.Sync(", "v.store.Sync(func() {}); v.env.After(0, "},
		lostWrite + "|early acknowledgement",
	},
	{
		"majority_as_quorum", "internal/format/ring/config.go",
		[]string{"return 2*c.Size()/3 + 1", "return c.Size()/2 + 1"}, lostWrite + "|two successors",
	},
	{
		"lock_ignored", agreementPath,
		[]string{"case lock != nil:", "case false:", "if m.state.Lock != nil {", "if false {"}, "two successors",
	},
	{
		"no_catch_up_after_restart", "internal/membership/group/state.go",
		[]string{"m.state.Add(lifecycle.TookOver)", "m.state.Add(lifecycle.TookOver | lifecycle.CaughtUp)"}, lostWrite + "|early vote",
	},
	{
		"reads_after_retirement", permissionPath,
		[]string{"case stage <= StageFrozen &&", "case !s.Has(Promised) &&"}, lostWrite,
	},
	buildVoteSumMutation(lostWrite),
	{
		"partial_votes_count_as_complete", "internal/membership/group/vote.go",
		[]string{"IsPartial: permission.Read == lifecycle.ReadPartial", "IsPartial: false"}, lostWrite,
	},
	{
		"late_takeover_from_f_sources", "internal/membership/group/handoff_takeover.go",
		[]string{"Threshold: m.config.FaultLimit() + 1, Grace", "Threshold: m.config.FaultLimit(), Grace"}, lostWrite,
	},
	{
		"put_without_a_promise", "internal/client/lookup/keywrite.go",
		[]string{"default:\n\t\t\tw.prepare()", "case w.sign(0):\n\t\t\tw.send()"}, "promise lost|misordered write",
	},
	{
		"higher_promise_not_reported", registersPath,
		[]string{"case highest.Version != version:", "case false:"}, "misordered write",
	},
	{
		"next_sequence_ignores_promises", "internal/client/lookup/sequence.go",
		[]string{"IncludesPromises: true", "IncludesPromises: false"}, "misordered write",
	},
	{
		"put_ignores_a_fence", registersPath,
		[]string{"case terms.AllowsNewer && fence.Version.Compare(version) > 0:", "case false:"}, "skipped write",
	},
	{
		"newer_base_not_tested", "internal/client/lookup/conditional.go",
		[]string{"case newer == nil:", "case true:"}, "skipped write",
	},
	{
		"equal_records_share_a_fence", registersPath,
		[]string{"stored != nil && stored.Signature == proof", "stored != nil"}, "skipped write: two conditional writes",
	},
	{
		"contested_put_signs_again", "internal/client/lookup/keywrite.go",
		[]string{"r.onDone = func(result roundResult) {", "r.onDone = func(result roundResult) { if errors.Is(result.err, errContested) { w.isSent = false; w.prepare(); return }"},
		"second effect",
	},
	{
		"sent_write_reports_no_effect", "internal/client/lookup/write.go",
		[]string{"if err == nil || !isSent {", "if true {"}, "denied effect",
	},
	{
		"reset_drops_promises", "internal/operator/loader/upload.go",
		[]string{"return !r.IsValidIn(u.route.Config().GetEras())", "return r.Role != record.RoleRecord"}, "a promise from before|a fence from before|promise lost|fence lost",
	},
	{
		"sealed_member_keeps_voting", "internal/membership/group/reset_seal.go",
		[]string{"if g.network.Resets.IsReplaced(m.config.Ref) {", "if false {"}, lostWrite + "|reset unfinished",
	},
	{
		"loading_group_answers_reads", permissionPath,
		[]string{"Permission{Write: WriteLoad}", "Permission{read, WriteLoad}"}, lostWrite,
	},
	{
		"anyone_opens_a_group", "internal/membership/group/reset_loading.go",
		[]string{"g.network.Resets.IsLoader(request.From, m.config.Prefix) && ", "", " && m.network.Resets.VerifyOpen(m.config, *signature)", ""},
		lostWrite + "|the state of the reset is intact",
	},
	{"no_write_fence", permissionPath, []string{"case c.IsFenced || ", "case "}, lostWrite},
	{
		"write_lease_from_f_members", "internal/membership/fence/round.go",
		[]string{"requiredCount := r.config.FaultLimit() + 1", "requiredCount := r.config.FaultLimit()"}, lostWrite,
	},
}

// scriptedMutations need schedules that random faults seldom produce.
var scriptedMutations = []struct {
	mutation
	testName string
}{
	{mutation{
		"unverified_lock", agreementPath,
		[]string{" && lock.Prevotes.Verify(config, ring.ClaimPrevote, lock.Config.Hash(), config.Quorum()) == nil", ""}, unexpectedPrecommit,
	}, "TestLockWithAnInvalidCertificateIsIgnored"},
	{mutation{
		"lock_from_a_lower_round", agreementPath,
		[]string{"lock.Prevotes.Round > m.state", "lock.Prevotes.Round != m.state"}, "the lock moved to a lower round",
	}, "TestLockMovesOnlyToAHigherRound"},
	{mutation{
		"unjustified_prevote", agreementPath,
		[]string{"input.Values.IsJustified(m.proposal) && ", ""}, unexpectedPrevote,
	}, "TestUnjustifiedProposalGetsNoPrevote"},
	{mutation{
		"second_prevote", agreementPath,
		[]string{"case m.hasPrevoted(input.Statements, m.state.Round):", ""}, unexpectedPrevote,
	}, "TestMemberPrevotesOncePerRound"},
	{mutation{
		"late_precommit", agreementPath,
		[]string{"; m.state.GetLockRound() == round", "; m.state.Lock != nil"}, `actual +: [^\n]+Kind:0x3, Round:0x1,`,
	}, "TestLockFromAnEarlierRoundGetsNoPrecommit"},
	{mutation{
		"state_forgotten_on_restart", "internal/membership/group/state.go",
		[]string{"m.slot, saved.Agreement)", "m.slot, agreement.State{})"}, "the restart forgot the round",
	}, "TestVotesAndLockSurviveACrashAsThePrecommitLeaves"},
	{mutation{
		"vote_before_fsync", "internal/membership/group/gossip.go",
		[]string{"m.store.Sync(func() {", "m.store.Sync(func() {}); m.env.After(0, func() {"}, "the precommit left before it was durable",
	}, "TestVotesAndLockSurviveACrashAsThePrecommitLeaves"},
	{buildVoteSumMutation("joint_and_ordinary_ones_do_not_add_up"), "TestWriteRule"},
	{mutation{
		"joint_vote_of_a_departing_member", "internal/format/quorum/write.go",
		[]string{"largest = equal & continuing", "largest = equal"}, "joint_ones_of_departing_members_do_not_count",
	}, "TestWriteRule"},
	{mutation{
		"joint_key_discarded", "internal/membership/group/handoff.go", []string{" && !m.joint.Keys[key]", ""}, "Should be false",
	}, "TestUnsavedRecordsAreKeptOnceALaterConfigurationUsesTheStore"},
	{mutation{
		"joint_vote_after_the_next_freeze", "internal/membership/group/vote_joint.go", []string{" || v.member.state.GetStage() >= lifecycle.StageFrozen", " || v.member.state.GetStage() > lifecycle.StageRetired"}, "in the successor",
	}, "TestJointAcknowledgementsEndWhenEitherMembershipMovesOn"},
	{mutation{
		"successors_of_sealed_members_ignored", "internal/control/reset/seal.go", []string{"reply.Successors,", "nil,"}, "elements differ",
	}, "TestResetSealsARecoveryThatOnlyOneMemberHasPromised"},
}

// writeOverlay returns the path of a `go build -overlay` file that applies bug.
func writeOverlay(t *testing.T, bug mutation) string {
	t.Helper()
	return overlay.Write(t, filepath.Join(moduleRoot, bug.path), bug.replacements...)
}

// The tests that run the mutations need the build tag, and would not show that a change of the product has outdated one.
func TestMutationsMatchTheProduct(t *testing.T) {
	for _, bug := range campaignMutations {
		t.Run(bug.name, func(t *testing.T) { writeOverlay(t, bug) })
	}
	for _, bug := range scriptedMutations {
		t.Run(bug.name, func(t *testing.T) { writeOverlay(t, bug.mutation) })
	}
}
