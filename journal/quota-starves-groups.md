# The quota of an address let groups die beside running peers

**Found by** a model tester of the fix of N24, on real processes. 078f0318 passes all cases but the fourth.

| Symptom | Cause |
|---|---|
| A rolling replacement on two servers ended with 0 of 16 members | An address above its quota could not replace its own members |
| Without a supervisor, 16 addresses with two peers each replaced nobody | A list ended once it had a peer for each slot |
| After the loss of two of five servers, 42 members remained beside 66 running peers | Dead members kept the share of the others at 14 |
| A supervisor that resolved the file's names to private addresses had no quota, and one unresolved name gave a closed network one | `Network.IsPublic` switched the quota |
| Three servers formed a group of 2, 1 and 1 slots, which the loss of the first stopped | The size from genesis was kept with one second slot |
| By reading: a reset could not replace a full group on up to three addresses | The same quota |

**The common cause.** The planner used every listed peer to end terms too, so the supervisor could not offer a peer for emergencies without giving it a slot.

**Fix.** A short list now ends in *spares*, which the planner takes only for a vacancy that no other candidate can fill. The format is unchanged: if the slots
share candidates, they hold the whole sample, and any other peer of the reserve is a spare. `Quota.SelectSpares` lists up to two peers for each slot, in equal shares.
An address may also list as many as it holds slots. A reset fills its group from the spares.

The quota applies to each peer that is registered from a public address, and to no other. A group of four in which an address would hold two slots gets a fifth.

## What we rejected

All on paper.

| Option | Why not |
|---|---|
| Second peers as ordinary candidates while a list has few spares, as the tester suggested | Rotation seats them: 4 of 84 addresses would hold about 9% of the slots |
| Count only the addresses that answer | A supervisor that is cut off with one colluder would list only its peers |
| Any running peer once the quorum is at risk | One address takes the group when honest peers leave |
| Each address up to the fault limit, silent members included. Our first version | Two addresses that hide their members exceed the limit together, and two servers at exactly the limit replace nobody |

The supervisor cannot tell a dead member from one that ignores it. So the addresses at or above twice an equal share get spares only while they together stay
within the fault limit, or if they are already beyond it, as servers after an upgrade are.

**Cost.** Members derive successors differently from 078f0318, which the datagram version already separates. The former candidates of a short list end no term any more.
A list of a network with under 128 addresses is longer, and takes more challenges.

**Limits.** Where honest servers with such shares hold more than the fault limit, an address that hides its members can collect the vacancies that nobody else can fill.
It passes the fault limit only once fewer than 43 other peers hold slots. Vacancies also remain if only few addresses have further peers: 47 members beside 21 peers of one carrier address.

**Tests.** `coordinator/spares_test.go` and `TestSpareGetsOnlyAVacancyThatNoOtherCandidateFills` fail without the fix. `admission/quota_test.go` has the two failures of our first version.

## Replaced in part

The budget for hidden members, and the limits above, gave way to [substitutes](substitutes.md), after a further model tester had lost a group that moved to five servers.
