# Each epoch ended the pauses of an overloaded group's clients

**Found by** `TestSaturatedGroupRarelyLosesItsMajorityInASlowerStorm`, which lost saved writes on 3 of 12 seeds after the speed work. It passed again at b79c8201, but by chance. A model developer traced it.
All figures are simulated: a group of 16 on one saturated core, in which a member crashes every 17 s.

**Causes.**

1. [A new configuration ended the pauses of read windows](read-window-pauses-outlast-their-cause.md) (b42759eb). All clients learn an ordinary epoch together, so their rounds hit the group during its activation.
   Load signals reached 3 s, and pulls wait 32 times that: 3.9% instead of 0.6% of the members became active over 8 s late. The second epoch then rarely finished.
2. An older one: after a long takeover, members wait up to 5 s for further ready members before they retire. The retirement needs a quorum of the predecessor. In both failing seeds of the test,
   exactly a quorum was left, the successor was ready, and the next crash came during that wait.

**Fix.** Only a recovery, or a configuration that lacks more than f of the previous members, ends the pauses. Members retire at once if over two thirds of the predecessor's slack are unresponsive: 15 of 64, or 4 of 16.

The margin is the fewest running members of the active configuration, as a mean over the seeds. A quorum is 11.

| Build | Seeds | With unreadable saved writes | Margin | Successful lookups |
|---|--:|--:|--:|--:|
| ee4d0d63, before the speed work | 48 | 0 | 10.5 | 12.0% |
| b79c8201 | 48 | 7 | 9.7 | 8.9% |
| With the first fix | 24 | 2 | 10.1 | 11.5% |
| **With both** | 48 | 2 | 10.7 | 12.1% |

The fixes were chosen on the first 24 of these seeds. On 96 further seeds, ee4d0d63 and b2d7e036 each lost writes on 2, with margins of 10.6 and 10.7.

**Wrong guesses,** each on 24 seeds of b79c8201, where 2 lose writes and the margin is 9.7:

| Variant | With unreadable saved writes | Margin | Successful lookups |
|---|--:|--:|--:|
| The earlier threshold of an urgent handoff | 2 | 9.7 | 8.8% |
| No suppression of requests to silent peers | 1 | 10.0 | 9.5% |

Detection and the first decision took as long as at ee4d0d63. The share of successful lookups, which varies little between seeds, located the commit; counts of losses could not.

**Not kept.** Slack counts as low from 3 missing members of 16, although a third of it is 2. Rounding down starts the first agreement 13 s earlier and gave a margin of 10.9, with 1 loss in 47 seeds. It changes nothing in a group of 64.

**Cost.** After an ordinary epoch, a client's pause again ends only with successes or the pong of an idle monitor. A group near the loss of its quorum may leave reads without a quorum for a second or two, if colluders are among its first ready members.

**Tests.** `TestOnlyAConfigurationThatEndsAnOutageEndsThePause` and `TestMembersRetireAtOnceIfTheirQuorumIsAtRisk` fail without the fixes.

**Open.** In both remaining losses, a crash took the bare quorum of a predecessor before its successor was ready. The stall was reported about 30 s later, and two further crashes left too few members for the recovery.
