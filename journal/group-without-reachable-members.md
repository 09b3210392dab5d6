# A group without reachable members was lost for good

**Found by** a model tester of the core, on real processes behind kernel NAT.

**Symptom.** The 11 to 14 reachable members of a group of 64 left. The others ran, but replaced nobody, and both `ring recover` and `ring reopen` were refused. In a network with three public servers,
rotation or genesis made such a group without any fault. With two or three monitors left, nobody was replaced for minutes.

**Causes.** A member behind NAT had no relays but four monitors of its own configuration, dead or alive. No rule kept a reachable member in a group. And a copy took its lists only from reachable members, so it never ended without one.

**Fix.**

- While most monitors are suspects, or fewer than four run, every member pings the first 12 reachable candidates of its list, and the members relay through those. All hold that list, so this needs no supervisor.
- A member reports candidates behind NAT as failed until the successor has four reachable members, or fewer in a small group. If no reachable candidate is left, that keeps a reachable member beyond its term.
- After two failures, any member may list a part of a copy.

| Option | Why not |
|---|---|
| Prefer reachable candidates in the derivation of the successor | Old and new members would derive different configurations. Skipped candidates mean the same to both |
| Let the supervisor order its lists that way | It does not know which slots will be vacant, and may be down |
| Use each member's registered relays | Only the supervisor knows them |

**Wrong guess.** With the first two rules the group decided a successor within 40 s, but its new members never became ready. We suspected the checkpoint; it was the copy.

**A regression**, found by a model tester of the fix: candidates that were skipped in favour of a reachable one stayed skipped when that one had left, so vacancies stayed open for minutes.
Members derive the skipped ones anew at each review (`TestDepartedReachableCandidateDoesNotBlockThoseBehindNAT`).

**Tests.** `TestRotationKeepsReachableMembers` and `TestGroupSurvivesTheLossOfAllReachableMembers`. The tester's group of 64 served again about 50 s after the loss, in one run.

**Cost.** Up to four slots of a group come from the reachable peers alone, among which colluders have a larger share. With a quarter of the peers reachable, that applies to about one group in 50,000 (computed).
The rules need over a third of the members to be upgraded, and the relays a quorum.

**Open.** Colluders that are a group's only reachable members can still make it unavailable. Clients find the successor through [offers of its route](route-offers.md).
