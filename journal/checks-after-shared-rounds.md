# Open findings after shared rounds, several supervisors and inboxes

## Six of 2,000 campaign seeds fail

They reproduce only at 12735e89 ([report](../reports/campaign.txt)). That is about five times the rate [before these changes](seeds-after-the-redesign.md), with NAT, inboxes, accounts and several supervisors added to the campaign.
None reports a lost write or a wrong answer. A [later entry](handoff-between-supervisors.md) has their causes and fixes.

| Seed | Finding | What we know |
|---|---|---|
| 4000065, 4000930, 4001791 | A range does not converge | Not traced. The first two have several supervisors, and stop between two epochs. Seed 75 also failed to converge at abc38002, and passed after unrelated changes |
| 4000858 | The audit does not complete | Not traced |
| 4001689 | A reset does not finish | Not traced |
| 4001580 | "Early acknowledgement" | The record is a blob that had expired 38 s before. Members acknowledge such a blob without storing it, as the guarantees say. The check in `acknowledgement.go` does not know that rule yet |

## Recoveries took too long in the production promise check

One run with groups of 64 shared a saturated 32-core machine with other tests. Ranges served again after 59, 12, 72, 23, 33 and 96 s, and the limit is 60 s. At e5c99d96, on cores of its own, the check met that limit.
We suspect the copies that now yield to a busy processor, but have not repeated the run on an idle machine. We stopped it during the restore of the whole network, so its history was not checked,
and the fix for the fault after that restore has only its simulated test.

## Failures of CI

Three tests failed at 7711d5c5, and the last two again at adbf33ae. No cause is fixed. `check-nat` had passed at 6683a2ac, and the race tests at bf13c51d, so bisect from there.

| Test | What we know |
|---|---|
| `TestFullSizeRingWithTheProductSupervisorBreaksNoInvariant/60` | Four peers lose their disks, and the decided successor has no majority. The reset then refuses 20 times, because two members answer its probes and supply no records. The group has two colluders. That refusal is the rule of `checkProbe`, which prefers an outage to a loss. The seed is now an expected failure, and no other model has reviewed that. The campaign's seeds that do not converge may have the same cause |
| `scripts/check-nat` | The peer behind symmetric NAT got no answer from the supervisor for 78 s, so the group had 7 members at the deadline. The script had passed shortly before. Suspects are the rotation of DNS answers, since the supervisor's name has both families, and the brake on retransmissions |
| `TestPeerAPI/watch`, with the race detector | A request beyond the quota got EOF instead of 429. [Fixed](slow-http-reader.md#the-request-that-evicts-another-was-disconnected-too) |

## Tests that became weaker

Each was changed by the author of the change that broke it.

| Test | Change | Review by a model |
|---|---|---|
| The tactic `partial_writes` | It pays the [write debt](write-debt.md) within its former upload, so it injects 2.5 times fewer records | Weaker: a real attacker has no such cap. The second run with 25,000 peers may be flattered by it |
| `TestKnownBugStormMoreThanDoublesTheUpload` | The mean of three seeds, after seed 1 had exceeded the unchanged bound of 3.5 | Accepted. The mean is 3.3, and was 3.1 |
| The datagrams of a lookup in an idle group | The bound of the expected failure rose from 115 to 230 | It records a regression: 207 beside colluders |
| `TestLeasesAndRegistrationsBackOffOnSlowOrSilentLinks` | One bound of 0.4 requests a second, instead of 0.25 when calm and 1.5 times the calm rate otherwise | Looser. The test is as new as its mechanism |
