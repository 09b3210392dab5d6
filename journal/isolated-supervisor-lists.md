# A supervisor that reached few peers shrank a healthy group

**Found by** model testers of the recovery fixes, on real processes.

**Symptom.** The supervisor reached 1 to 7 of 22 or 36 peers, which all reached each other. As members left, a group of 10 fell to as few as 2, with health `ok`, and their exit lost the range.

**Cause.** Once the other leases had ended, the supervisor signed a list of those few peers, which replaced the group's good one. At 770dcd6 the group then replaced nobody. Since [groups shrink](shrinking-ring.md) to the
size of their list, it shrank. The rule against a collapsing registry misses leases that end over several censuses.

**Failed attempts.** Three patches let the supervisor judge from its health probe whether it was cut off. A margin of f failed with 6 of 10 members reached and one crash. A margin of f/2 failed with 7 reached,
because a passing sample ends the probe, and after the reached members had restarted, because they answer without voting. One wrong verdict sufficed, since the good list was then gone. No probe can work if the supervisor reaches all members and no spare peer.

**Fix.** The supervisor does not judge. A list below the group's size also names, at the end of its reserve, up to 320 peers of earlier samples. The group removes a slot only if nobody in its list can fill it, so its own invitations
decide. The supervisor stores those peers, and forgets the ones that a group has shrunk without. Before its first short list it also asks the members for theirs, which covers a restore from the key.
Lists keep their format. Members invite one further candidate for each that has failed, so they pass 320 departed peers in about eight steps.

It still signs no short list for a group of which at most f members answer. Safety does not rest on that, but such lists would rotate a large ring onto the few peers that it reaches.

| Rejected | Why |
|---|---|
| A minimum size | A ring that has really shrunk, or whose members have become clients, must follow its population |
| No shrinking while a running member is missing from the list | The list would still replace the good one, so nobody would be replaced |
| Members refuse a short list until their own is exhausted | They would disagree on the list, and so on every proposal |
| Former candidates in every list | Each rotation in a network without spare peers would first invite all that have left |

**A bug that the fix exposed**, found by another model developer on other seeds: after a minute, an epoch took whichever candidate the search had reached, and so rotated a running member out for a departed peer.
Any list with many departed peers could do that. The epoch waits while the search advances, unless many slots are vacant and a candidate has answered (`TestLongSearchForARunningCandidateGivesNoSlotToADepartedOne`).

**A regression**, found by a model tester: members of 770dcd6 gave a vacant slot to one departed peer after another, until their group lost its quorum. Peers advertise the capability `shrink`, and a group in which over f lack it
gets no former candidates, and so no protection from a cut-off supervisor (`TestShortListNamesDepartedPeersOnlyToMembersThatCanPassThem`).

**Tests.** All of `internal/node/isolated_supervisor_test.go`. Before the fix, it fails with 7, 9 and 10 members reached, and with both restarts of the supervisor.

**Cost.** After a real decline, the first shrinking epoch or recovery waits until the departed peers have failed their invitations.

**Limits.** Peers that have never reached the supervisor are not admitted, so a cut-off that outlasts the former candidates shrinks the group, as in [an outage](turnover-without-supervisor.md) it would lose it.
While the supervisor reaches at least a group's worth of peers, it lists only those. A restore from the key at that time forgets the others.
