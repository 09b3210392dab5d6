# A group ran out of candidates beside spare peers (N16)

**Found by** a model tester of membership, on real processes.

**Symptom.** 16 new peers started beside 16 old ones, which then stopped one by one. No new peer got a slot, and the group of 8 lost all its members. A group of 64 stayed unavailable beside 70 spare peers.

**Cause.** Whether a list was short was decided once, when it was signed. A list of two full groups was then renewed only by its schedule or after 24 replacements, and dead candidates cause no replacement.

**Fix.** One rule replaces the three for short, long and oversized lists (`coordinator/renewal.go`). A list is short if fewer than two groups' worth, or fewer than half, of its peers still run. It is renewed if a new sample has more running peers, by over a quarter of the spare ones.
The registry shows exits at once, but keeps a crashed peer for 10 minutes, and lacks other shards. So the signer probes 2 listed peers in each heartbeat, then 8, 24 and all while the answers suggest a short list. A small network whose list names every peer is not probed.
A supervisor that takes over fetches the list from a member, in place of the special case that drew a new one in small networks.

**No fresh samples for colluders.** No request causes a draw. Colluders that leave or fall silent are too few to halve a long list, and a short one names nearly all peers, whose slots the [quota](one-address-takes-a-group.md) limits.
Silence counts only if a majority of the members answers at the same time, or a supervisor that is cut off would replace a good list.

| Rejected | Why |
|---|---|
| Count only the registry, as the tester suggested | It misses crashes for a lease, and most peers of a sharded network |
| Renew when members report that they lack candidates | They know only after they have invited all 448, and one colluder's report would draw a sample |
| Challenge the whole list in each heartbeat | 92,000 challenges a second for 4,096 groups (computed), and a failure restarts a peer's probation |

**What failed.** With 52 of 76 peers crashed, the first version noticed, but took its own sample for a loss of connectivity and paused all lists. A sample now counts as a collapse only if no quorum of the members has answered the same check.
Our first test of a cut-off supervisor dropped only direct datagrams, and the probes arrived through relays.

**Cost.** Two more probes for each group and heartbeat: 410 a second for 4,096 groups (computed). A short list is probed whole while it lacks a registered peer.

**Limit.** A supervisor whose registry refills, after a restart or the loss of most peers, still signs only urgent lists.

**Rerun** on real processes, once: the longest gap in reads was 0.6 s for the group of 8, and 1.0 s for that of 64.

**Tests.** `TestRollingReplacementOfAllPeersKeepsTheGroup` and `TestListOfAnotherSupervisorIsRenewedWhenItsPeersLeave` fail without the fix. `TestMinorityOfTheCandidatesCausesNoRenewal` and `TestSupervisorThatReachesNoMajorityOfTheMembersRenewsNoList` guard the other direction.
