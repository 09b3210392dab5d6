# Full groups in public networks

**Problem.** A [partition that hides all other peers](shrink-in-a-partition.md) shrank a group of 7 with two colluders to 6 slots, which tolerate one. No rule can tell that partition from the departure
of those peers, so a network has to choose between following its population and keeping its fault limit. It always followed.

**Decision.** A group that has reached `min_group_size` keeps that many slots, in epochs and in recoveries. Without the key, that is the full size if the supervisor or a bootstrap peer has a public address, and otherwise 1.
Anyone can join a public network, so its colluders are real, and a decline below 43 peers is the rarer event. The operator ends that outage by starting peers.

| How a member knows that its network is public | Verdict |
|---|---|
| A key that `network init` writes | Files of earlier releases lack it, and they ship inside applications |
| The addresses of the members in the configuration | All members agree, but colluders that are the only reachable members of their side could withdraw theirs |
| The text of the addresses in the file | `supervisor.lan` would count as public, and a network that an update moves to public addresses would not |
| A field in the supervisor's list | One place to change, but a single group recovers without a list, and stored lists lack the field, so the local rule would be needed too |
| The current, resolved addresses of the supervisor and the bootstrap peers | Chosen. A name that has not resolved counts as public |

Members can disagree, for example behind split-horizon DNS. They then derive different successors only where one of them would shrink, and a shrink needs a quorum, or in a recovery a majority, that derives it.

**"Once it has reached it" needs no history.** A group that never shrinks from the minimum has reached it exactly if it has it now. A group that an earlier release has shrunk follows its population until it is full again.

**No quorum rule changes.** A successor only keeps more slots than `threshold.pml` requires, and a member signs a recovery only if a quorum of the successor runs, as before. So no model changed.

**Results,** simulated, five seeds each. With one, two or three members of 7 and all spares cut off for 20 minutes, every proven configuration keeps 7 slots. Writes continue in the first two cases, and the
third serves again after the partition. With only the rule for epochs, the third case still fell to 4 slots in its recovery. A group of 16 with 9 survivors stays unavailable for 30 minutes, and has all records about 4 minutes after two new peers start (one run timed).

**We missed merges.** Campaign seed 2500 merged a half of 5 members with a full one of 7, and the result had the 5. A half now takes part only if its sibling has its own minimum size, which once true stays true,
and the supervisor orders no other merge (`TestFullGroupDoesNotMergeWithASmallerOne`).
In seed 3200, a group of 5 was recovered with 5 members although its decided successor had 10. Such a plan now grows too, as far as its list has candidates. Without those it stayed smaller, until
[another seed](seeds-after-the-redesign.md) showed that.

**Limits.** Vacancies are still filled from the peers that the supervisor reaches, so a side on which a third of the candidates collude can still weaken a group, as it can in a larger network.
The campaign's addresses are on loopback, so it sets the minimum itself, on half of its seeds.

**A wrong guess.** The second test first failed with 10 of 11 votes after the recovery, which looked like a fault of bare quorums. The test's own address function had given the reader the address of a member.
