# A partition that hides all other peers shrinks a group

**Found by** the campaign, with seed 40575 at 6d0f02f. A model developer traced it. Public networks now [keep full groups](full-groups.md).

**Symptom.** Ten peers held groups of 7, with two colluders. A partition left six peers with the supervisor for longer than a lease. One group replaced one of its two cut-off members and removed the other's slot.
Six slots tolerate one colluder. No answer was wrong, but two colluders are then the f + 1 sources of a late takeover.

**Cause.** The supervisor counted six peers. Its list [named the former candidates](isolated-supervisor-lists.md), and each honest member that decided had invited the two cut-off spares in the last 6 s, in vain.

**Wrong guess.** We expected reports that had outlasted the partition, which a fresh round of invitations would have cured. The trace shows that the group decided before the partition ended.

**Why no rule avoids it.** The supervisor and the six peers receive the same datagrams as if the other four had crashed for good. In that run the group [must follow its population](shrinking-ring.md), or it
is lost with a majority of its members running. Any rule that shrinks there shrinks here.

**Failed attempts.** We built two rules, and ran each on virtual time: a group of 7 with two colluders that loses its spares and one to three members for 20 minutes, and 16 honest peers of which one leaves every 5 minutes.

| Rule | Size after 1, 2 and 3 lost members; two colluders need 7 | The 16 peers |
|---|---|---|
| The product's | 6, 5, 4 | Serve down to 6, the end of the run |
| Remove slots only in a recovery | 7, 7, 4, so the bug remains | Serve at each check, but have at most one member more than a quorum from 12 peers down |
| Remove no slot | 7, 7, 7; unavailable in the last case | Unavailable from 10 peers on, although those are a majority and hold every write. With 8, the majority is gone |

The second rule thus loses a range in plain use, without any attacker, which is worse than the bug. It also fails six tests of shrinking networks, and the first fails three. Leaving the shrink to the operator has the same result whenever nobody acts in time,
and the operator cannot tell the two runs apart either.

| Option, on paper | Why it does not help |
|---|---|
| Wait longer | A longer partition has the same result |
| Keep the old fault limit b, with quorums of (n + b + 1) / 2 | A group of 64 that falls to 33 needs 28 members, and one of 22 needs all. A ring that has really shrunk would lose its quorum at almost every crash |

The colluders must be a third of all peers that the supervisor and the group can still reach, and those must be fewer than one group. The group grows again when the partition ends.

**Test.** `TestKnownBugPartitionThatHidesAllOtherPeersShrinksAGroupBelowItsColluders` is an expected failure.

**The campaign** counts exactly this state as an open bug: partitions separate every other running peer from the supervisor and from at least half of the honest members. A shrink with only one of the two still fails
(`TestShortListExcusesOnlyTheLossOfPeers`).
