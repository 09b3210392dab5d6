//go:build mutation

package faultinjection_test

import (
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"pollen.example/pollen/internal/testnet/overlay"
)

const (
	moduleRoot = "../../.."
	// maxSeedCount is the number of seeds within which the campaign must find each bug.
	maxSeedCount = "3000"

	agreementPath = "internal/agreement/agreement.go"
	lostWrite     = "saved write lost|stale read|incomplete takeover"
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
		"joint_and_ordinary_votes_add_up", "internal/quorum/write.go",
		[]string{"	return ordinary\n", "	return ordinary | largest\n", "		return largest\n", "		return ordinary | largest\n"}, expectedFailure,
	}
}

// campaignMutations are found by random faults.
var campaignMutations = []mutation{
	{
		"skipped_freeze", "internal/group/partial.go",
		[]string{"m.isOpen()", "m.isActive()"}, lostWrite + "|frozen acknowledgement",
	},
	{
		"acknowledgement_before_fsync", "internal/replica/write.go",
		[]string{"v.store.Sync(", "v.store.Sync(func() {}); v.env.After(0, "},
		lostWrite + "|early acknowledgement",
	},
	{
		"majority_as_quorum", "internal/ring/config.go",
		[]string{"return 2*c.Size()/3 + 1", "return c.Size()/2 + 1"}, lostWrite + "|two successors",
	},
	{
		"lock_ignored", agreementPath,
		[]string{"case lock != nil:", "case false:", "if m.state.Lock != nil {", "if false {"}, "two successors",
	},
	{
		"no_catch_up_after_restart", "internal/group/state.go",
		[]string{"m.ready = saved.ready", "if m.ready = saved.ready; m.ready { m.markCaughtUp() }"}, lostWrite + "|early vote",
	},
	{
		"reads_after_retirement", "internal/group/lifecycle.go",
		[]string{"m.state <= stateFrozen", "m.promised == nil"}, lostWrite,
	},
	buildVoteSumMutation(lostWrite),
	{
		"partial_votes_count_as_complete", "internal/group/manager.go",
		[]string{"IsPartial: !best.caughtUp", "IsPartial: false"}, lostWrite,
	},
	{
		"late_takeover_from_f_sources", "internal/group/takeover.go",
		[]string{"Threshold: m.config.FaultLimit() + 1, Grace", "Threshold: m.config.FaultLimit(), Grace"}, lostWrite,
	},
}

// scriptedMutations need schedules that random faults seldom produce.
var scriptedMutations = []struct {
	mutation
	testName string
}{
	{mutation{
		"unverified_lock", agreementPath,
		[]string{" && lock.Prevotes.Verify(m.config, ring.ClaimPrevote, lock.Config.Hash(), m.config.Quorum()) == nil", ""}, unexpectedPrecommit,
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
		"state_forgotten_on_restart", "internal/group/state.go",
		[]string{"m.slot, saved.agreement)", "m.slot, agreement.State{})"}, "the restart forgot the round",
	}, "TestVotesAndLockSurviveACrashAsThePrecommitLeaves"},
	{mutation{
		"vote_before_fsync", "internal/group/gossip.go",
		[]string{"m.store.Sync(func() {", "m.store.Sync(func() {}); m.env.After(0, func() {"}, "the precommit left before it was durable",
	}, "TestVotesAndLockSurviveACrashAsThePrecommitLeaves"},
	{buildVoteSumMutation("joint_and_ordinary_ones_do_not_add_up"), "TestWriteRule"},
	{mutation{
		"joint_vote_of_a_departing_member", "internal/quorum/write.go",
		[]string{"largest = equal & continuing", "largest = equal"}, "joint_ones_of_departing_members_do_not_count",
	}, "TestWriteRule"},
	{mutation{
		"joint_key_discarded", "internal/group/handoff.go", []string{" && !m.joint.Keys[key]", ""}, "Should be false",
	}, "TestUnsavedRecordsAreKeptOnceALaterConfigurationUsesTheStore"},
	{mutation{
		"joint_vote_after_the_next_freeze", "internal/group/joint.go", []string{" || v.member.state >= stateFrozen", ""}, "in the successor",
	}, "TestJointAcknowledgementsEndWhenEitherMembershipMovesOn"},
}

// writeOverlay returns the path of a `go build -overlay` file that applies bug.
func writeOverlay(t *testing.T, bug mutation) string {
	t.Helper()
	return overlay.Write(t, filepath.Join(moduleRoot, bug.path), bug.replacements...)
}

// runMutated runs a subcommand of go with bug applied, requires that it fails, and returns its output.
func runMutated(t *testing.T, bug mutation, subcommand string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), "go", append([]string{subcommand, "-overlay", writeOverlay(t, bug)}, arguments...)...)
	command.Dir = moduleRoot
	output, err := command.CombinedOutput()
	require.Error(t, err, "%s", output)
	return string(output)
}

func TestCampaignFindsMutations(t *testing.T) {
	for _, bug := range campaignMutations {
		t.Run(bug.name, func(t *testing.T) {
			output := runMutated(t, bug, "run", "./cmd/pollen-testnet", "campaign", "--fail-fast", "--seeds", maxSeedCount)
			finding := regexp.MustCompile(`violation at .*(` + bug.expectedFailure + `).*\n.*--seed \d+`).FindString(output)
			require.NotEmpty(t, finding, output)
			t.Log(finding)
		})
	}
}

func TestScriptsFindMutations(t *testing.T) {
	for _, bug := range scriptedMutations {
		t.Run(bug.name, func(t *testing.T) {
			output := runMutated(t, bug.mutation, "test", "-run", bug.testName, "./"+path.Dir(bug.path))
			require.Regexp(t, `(?s)--- FAIL: `+bug.testName+`.*`+bug.expectedFailure, output)
		})
	}
}
