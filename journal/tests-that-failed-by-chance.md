# Tests that failed on other seeds (K41)

**Found by** model developers whose changes moved the random draws, and by running `internal/node` and `internal/coordinator` on other seeds. To do that, overlay `virtual.New` with one that changes the generator's second seed word.

At 113616d, about two tests failed on each seed. No seed was changed.

## Bugs of the product

| Test | Cause | Outcome |
|---|---|---|
| `TestOperatorReopensLostRange` | A reopening reused the last 10 s of answers, sampled dead peers, and was refused with "too few peers are registered" | Fixed: it challenges each peer. `TestReopeningSamplesNoPeerThatHasDiedSinceTheLastList`. We first blamed the test and added a wait, which the independent check rejected |
| `TestDelayedDuplicatesOfCertifiedRequestsChangeNothing` | The supervisor keeps two nonces of each peer, and cannot tell a replayed one from a new one. Peers then lack tight bounds for new origins | [Fixed](replayed-nonces.md) |
| `TestFormerMemberThatAloneHoldsTheActivationPassesItOn` | A former member told one member of the activation in each heartbeat, and the others pulled from random ones | Fixed: it tells four. The test has its original 30 s again, and passes on 61 seeds; one of 31 failed before. Cost: three more datagrams a heartbeat while a successor does not serve |
| `TestGroupShrinksOnceItsFormerCandidatesHaveLeft` | A departed candidate got a slot | Fixed with the [supervisor's lists](isolated-supervisor-lists.md) |

## Wrong tests

| Cause | Tests | Repair |
|---|---|---|
| The first list comes at a random time from 225 s on, and ends terms | `TestRepliesSlowerThanTheProbeTimeoutEvictNobody`, `TestKnownBugOneSurvivorAddsAnyNumberOfRecordsInARecovery`, `TestRestoredPeersDoNotVouchForAGroupThatTheyHaveForgotten`, the certified duplicates, `TestFailuresShareAnEpoch` | No rotation; the last starts after that list. So the slow network evicted nobody in the seed that we traced |
| A distributor forwards statements that it has not signed | `TestBackupOfAMinorityIsRefused`, `TestRestoredMembersCompleteNoRecovery` | They check the signer |
| Restarted peers had no route cache and no bootstrap peer | `TestRestoredMembersCompleteNoRecovery` | It has a bootstrap peer |
| The setup met another handoff | `TestStalledMergeWithAnUpperHalfThatHasJustMergedIsRecovered`, `TestMergeDoesNotOutrankTheRecoveryOfTheUpperHalf` | It lets that end |
| The first round with a precommit had no quorum of them | The tests of `yield_test.go` | They take the first with one |
| A member had not contacted the supervisor when the firewalls closed | `TestHealthShowsThatFirewallsKeepNewClientsOut` | It waits for a lease |
| Five crashed members of one group included three of the other | `TestReadersLeaveTheWitnessesOfAFailedRange` | Twice the peers, so that groups seldom share so many |
| A limit on a random time | `TestRingFollowsPopulation` | The median of 13 seeds instead of 5, with the same limit, and a mean under 175 s. Of 52 runs, the mean was 152 s and 8 took over 3 minutes. So it fails half the time at a slowdown of 15%, and the original at 18% |
| The read began at an honest member, and ended without the liar's vote (21 of 40 seeds) | `TestTraceShowsRejectedAnswers` | It begins at the liar. 201 seeds pass |
| Readers hedged a forwarder that was far from the members by chance (4 of 40) | `TestConcurrentReadsOfManyClientsShareDatagrams` | Equal delays, with the same limit. 51 seeds pass. With 30 ms instead of 15, the votes race the first hedge |
| A window of one read meets a refusal in each round trip, so near monitors gave up to 166 against a limit of 160 (4 of 40) | `TestRefusedClientHoldsItsReadsBackAndThenFinishesThem` | Every delay is the mean, with the same limit: 120 to 125 |
| A recovery plan needs only a quorum of running members, and named one or two crashed candidates (2 of 30). All ranges were active within 35 s, but replacing those took 50 to 85 s more | `TestSupervisorRecoversARingInWhichEveryGroupIsStalled` | Within the same minute, every running member of each range is active. The dead ones must be replaced within two more |
| Mirrored votes counted as occasions for a rival tactic | `TestSeedReproducesScenarioWithAllStrategies` | Each of the two must act in a run without rivals |
| Sampled colluders and old disks exceed f in one seed of 30 | The same | Only that assumption may break, and it excuses nothing |

## Not resolved

- The overload scenario passed seeds 4 to 12 with both kinds of read, seed 5 included, so we could not trace its old failure. The product has changed since.
- The bug of `TestGroupGrowsWithOnePublicPeerAndOthersBehindFirewalls` did not show on one seed of 13.
- The five node tests of the [network updates](network-updates.md) were never named, so we cannot say whether they are among these.
- A candidate that began to copy a stalled group, and got no slot in its recovery, took 30 to 60 s to finish once the successor had invited it. That only delays a replacement. We suspect the backoff of its first attempt.

## Tests on real processes

`TestRunOnSeveralMachines` failed in about 1% of its runs: genesis seated none of its 3 colluders in four groups of 10, so their required actions were missing. Its 32 peers are now all in both of two groups, with 10 colluders, the fault limit. Six runs passed.
The other scenarios with colluders on real processes seat them by construction (`colluders.toml`) or by `target_group_colluders` (the demo).
