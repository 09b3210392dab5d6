//go:build mutation

package faultinjection_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// certifiedMutations each remove one rule of certified reads. Paths are below internal.
var certifiedMutations = []struct{ name, path, original, replacement, testName string }{
	{"wait_without_drift", "ring/certification.go", "driftDivisor = 4999", "driftDivisor = 9999", "TestCommitWaitOutlasts"},
	{"bounds_without_drift", "certified/timebound/bounds.go", "ring.AddDrift(maxElapsed)", "maxElapsed", "TestBoundsEncloseTheAge"},
	{"supervisor_without_drift", "certified/timebound/ledger.go", "ring.SubtractDrift(r.NonceLead)", "r.NonceLead", "TestBoundsEncloseTheAge"},
	{"origin_id_without_nonces", "certified/timebound/ledger.go", "l.extendHistory(nonce[:], now)", "", "TestRestoredSupervisor"},
	{"nonce_after_the_origin", "certified/timebound/ledger.go", "a.arrivedAt < o.createdAt", "a.arrivedAt <= o.createdAt", "TestNonceAfterAnOrigin"},
	{"suspension_ignored", "certified/timebound/clock.go", "500 * time.Millisecond", "time.Hour", "TestSuspendedReader"},
	{"survey_rank_above_f", "certified/timesync/survey.go", "Combine(readings, v.config.Majority())", "Combine(readings, v.config.FaultLimit()+1)", "TestSurveyEnclosesTheAge"},
	{"survey_without_its_duration", "certified/timesync/survey.go", "now-v.startedAt)", "now-reply.arrivedAt)", "TestSurveyEnclosesTheAge"},
	{"unlimited_lifetime", "certified/certifier/checkpoint.go", "+config.CertificateLifetime()", "+2*config.CertificateLifetime()", "TestSignerLimitsTheLifetime"},
	{"deadline_from_the_upper_bound", "certified/certifier/checkpoint.go", "bounds.Earliest+", "bounds.Latest+", "TestSignerOmitsAVersion"},
	{"root_not_checked", "certified/certifier/sign.go", "isTimely && len(missing) == 0", "isTimely", "TestSignerOmitsAVersion"},
	{"deadline_in_any_configuration", "certified/certifier/checkpoint.go", " && slices.Contains(p.configs, config)", "", "TestDeadlineBelongsToOneConfiguration"},
	{"deadline_for_any_origin", "certified/certifier/checkpoint.go", "return found &&", "return (found || true) &&", "TestDeadlineBelongsToTheOrigins"},
	{"signature_after_retirement", "certified/certifier/sign.go", "StateVote), c.findConfig(claim.Ref)", "StateVote), g.config", "TestRetiredMember"},
	{"joint_write_omitted", "group/certified.go", " && !m.joint.Keys[entry.Key]", "", "TestFrozenMemberOmitsOnly"},
	{"no_audits", "certified/certifier/serve.go", " || c.hasFailedAudits(request.From)", "", "TestAuditsReplaceACollector"},
	{"uncertified_state_inherited", "certified/certifier/records.go", "(stored, g.baseState", "(stored, g.states.findLast(identity.ID{})", "TestUncertifiedProposals"},
	{"no_inherited_wait", "ring/certification.go", "max(x.commitWaitMilliseconds, predecessor", "min(x.commitWaitMilliseconds, predecessor", "TestCommitWaitOutlasts"},
	{"wait_lowered_with_the_lifetime", "ring/certification.go", "max(milliseconds, c.getCertification().lifetimeMilliseconds)", "milliseconds", "TestCommitWaitOutlasts"},
	{"wait_lowered_at_once", "group/certified.go", "return remaining <= 0", "return true", "TestSupervisorTurnsCertifiedReadsOff"},
	{"key_outside_the_range", "store/proof.go", "!prefix.Contains(key) || ", "", "TestProofYieldsOnlyTheStoredVersion"},
	{"record_below_the_leaf", "certified/reader/verify.go", "case version.Compare(certified) < 0:", "case false:", "TestReaderRejectsEveryAlteredPart"},
	{"unsigned_record", "certified/reader/verify.go", "return r.Verify(network.ID)", "return nil", "TestReaderRejectsEveryAlteredPart"},
	{"unproven_absent_keys", "certified/certificate/multisignature.go", "!m.Absent.matchesHeader(header) || ", "", "TestCertificateNeedsAQuorum"},
	{"threshold_of_the_old_header", "certified/certificate/statement.go", "if header.Ref != s.Ref {", "if false {", "TestOldHeaderNeedsMoreSigners"},
	{"former_members_keep_their_keys", "certified/certificate/update.go", " || !u.keepsOnlyMembers(previous, config)", "", "TestUpdateAdmitsOnlyKeysOfMembers"},
	{"no_proof_of_possession", "certified/certificate/update.go", " && bls.VerifyPossession(d.Key, d.Possession)", "", "TestUpdateAdmitsOnlyKeysOfMembers"},
	{"no_own_time_check", "certified/reader/read.go", ".Latest < statement.ExpiresAt:", ".Latest < timebound.Unbounded:", "TestOwnBoundsReject"},
	{"no_witnesses", "certified/reader/read.go", "if !isConfirmed {", "if false {", "TestWitnessesProtectAReader"},
	{"small_witness_margin", "certified/timesync/witness.go", "w.config.FaultLimit() + 1", "w.config.FaultLimit()", "TestColludingWitnessesAlone"},
	{"objections_ignored", "certified/timesync/check.go", "balance--", "", "TestObjectionsOutweighConfirmations"},
	{"nonce_ignored", "certified/timesync/check.go", " && reply.Nonce == c.request.Nonce", "", "TestReplayedWitnessReplies"},
	{"minimum_version_ignored", "lookup/certified.go", "case version.Compare(cache.getMinVersion(g.key)) < 0:", "case false:", "TestCertifiedAnswersThatNeedAQuorum"},
	{"era_ignored", "lookup/certified.go", "case !r.IsValidInEra(", "case false && !r.IsValidInEra(", "TestCertifiedAnswersThatNeedAQuorum"},
	{"wall_time_not_checked", "certified/certifier/sign.go", "if !claim.MatchesWallTime(c.Time.GetWallTime()) {", "if false {", "TestSignerChecksTheWallTime"},
	{"expiry_without_the_lifetime", "certified/certificate/statement.go", "+uint64(ring.AddDrift(s.Lifetime)/time.Second)", "", "TestExpiryAgreesWithEverySigner"},
	{"expiry_without_the_tolerance", "certified/certificate/statement.go", "unixSeconds+wallToleranceSeconds <=", "unixSeconds <=", "TestExpiryAgreesWithEverySigner"},
}

func TestScriptsFindCertifiedMutations(t *testing.T) {
	for _, bug := range certifiedMutations {
		t.Run(bug.name, func(t *testing.T) {
			topDirectory, _, _ := strings.Cut(bug.path, "/")
			arguments := []string{"-vet=off", "-run", bug.testName, "./internal/" + topDirectory + "/..."}
			if topDirectory == "group" {
				arguments = append(arguments, "./internal/node")
			}
			applied := mutation{path: "internal/" + bug.path, replacements: []string{bug.original, bug.replacement}}
			require.Contains(t, runMutated(t, applied, "test", arguments...), "--- FAIL: "+bug.testName)
		})
	}
}

func init() {
	campaignMutations = append(campaignMutations, mutation{
		"no_commit_wait", "internal/ring/certification.go", []string{"return AddDrift(time", "return 0 * AddDrift(time"}, "stale read",
	}, mutation{
		"no_time_check", "internal/certified/reader/read.go",
		[]string{".Latest < statement.ExpiresAt:", ".Latest < timebound.Unbounded:", "if !isConfirmed {", "if false {"}, "stale read",
	})
}
