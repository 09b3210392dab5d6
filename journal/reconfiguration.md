# Reconfiguration: how a group agrees and hands over

## Problem

A group of 64 changes about 14 members an hour, over lossy links, with two thirds of its members behind NAT, inside
a budget of roughly 18 datagrams per peer-second of which votes take 14. The starting design named the phases but not
how their messages travel. The figures in this entry are estimates made before coding unless they say otherwise.

## Options

**Carrying agreement messages.**

| Option | Cost per member and epoch | Verdict |
|---|---|---|
| Collector per phase (HotStuff style) | About 20 datagrams; the collector uploads 64 x 2.8 kB per phase | One colluding or thin-uplink collector costs a timeout in every phase, and the handoff has no natural leader |
| All-to-all with per-message retransmission | About 1,100 datagrams with acknowledgements | Restarted and late members need a second mechanism anyway |
| Push once, pull what is missing | About 550 datagrams, 1.5 a second at 10 epochs an hour | Chosen. Loss, restarts and late members all use the pull |

**Reports inside the proposal.** The starting design has the proposal carry a majority of signed reports: 33 x 130
bytes to 64 members is 275 kB from the proposer, 6 s on a 384 kbit/s uplink. Members already hold the reports, so a
proposal carries only its inputs (vacant slots, skipped candidates, list number), about 30 bytes, and each member checks
them against its own pool. The safety argument is unchanged: an honest prevoter has seen a majority of signed reports.
The cost is that a colluder who signs two reports can make a borderline proposal fail for one round.

We also considered having members sign a whole plan and taking a majority on one plan. It needs 33 members to have
exactly the same suspects, which a storm or a flapping colluder prevents. Recovery does use it, on a plan derived from the
shared reports, because the arbiter should check one certificate and not rerun the planning.

**Heartbeats.** All-to-all every 20 s is 3.2 datagrams a second, and pairs behind NAT need a relay, which doubles that.
Heartbeats go to 20 anchors only (at most 1 a second) and double as NAT keepalives. Others probe on accusation.

**Addresses.** The starting design keeps addresses beside the configuration as hints. A lying router could then pair a
valid proof with dead addresses, and the client would need a second kind of retry. Addresses are inside the signed
configuration instead, and a member's signed report updates its own in the next epoch.

**One store for all epochs.** A frozen snapshot per epoch is unnecessary. Records are owner-signed and a key is a
max-register, so a source that serves something newer than its frozen state is still correct.

## Wrong guesses, found by the random-fault campaign

None of the three broke safety; each left a range stalled for good (3 deadlock causes in 851 seeds).

- We kept the last four signed recovery plans. A slow arbiter and a flapping colluder pushed the ordered plan out before
  the order arrived. Plans that a majority signed are now evicted last.
- The arbiter of a lower half is its sibling, which cannot decide once it has yielded. The lower half now recovers the
  parent range, whose arbiter is another group.
- We ignored a second order of the same generation. The operator and the arbiter can each issue one, and the promises then
  split. Members now remember both, and the next plan replaces both.

## Wrong guesses, caught while writing the code

- Stall signatures first had their own counter so that a member could change its plan. Signatures with different
  counters cannot form one certificate. They now travel inside the report, which has the counter.
- A merge first matched halves by prefix. After a merge and a second split, the old yield could be replayed to the
  new lower half, which would then wait for sources that no longer exist. Configurations now carry their split epochs.
- An order was first valid as soon as the arbiter decided it. A decision that only colluders have seen can be lost when
  the arbiter is itself recovered, and the arbiter could then order a second successor. An order now needs a ready quorum.
- The starting design allows one order per generation. If some survivors promise and the others have already frozen for
  a decided epoch, neither successor can complete. A second order is allowed if it replaces the first one's successor too.
- A merge in which the upper half yields first leaves it frozen for ever if the lower half splits meanwhile. The lower
  half commits first.
- A fourth, in 1 of 10,000 seeds: the arbiter compared the stalled lower half's epoch with its earlier order for the upper half, and
  so refused to recover the parent. It now compares with the upper half's configuration.

## Wrong guesses, found with real processes

- **Routes were published at the decision.** A group of 25 that doubled needed minutes for its handoff. Members handed out
  the new configuration at once, new clients knew nothing else, and success fell to 39% although the old members still
  answered. A configuration is now a route only once a quorum is ready. The same growth then had no failed lookup in
  simulation.
- **We blamed the congestion window** for that slow handoff: learners fetched 310 MB where 140 MB would do. A larger minimum
  window (321 MB) and one shared copy per prefix (356 MB) changed nothing. The cause was the supervisor: a small network got a
  new list every few seconds, each named other candidates, and no learner ever finished. It now waits up to 3 minutes for a
  list to be used. The group then reached 64 members and split within the 190 s run. We kept both other changes, but have
  no measurement of their own gain.
- **Batching single vacancies for 60 s** rarely found a second one (0.16 expected), and left a group short at the 3-minute
  mark after a storm. Agreement now starts when three quarters of the learners are done.
- **Retries fed on themselves.** With 640 processes on 8 cores, a full restart or a 50/50 partition took the CPU from 35% to
  100%, and success stayed at 0% for minutes after the fault. Three changes went in together: cheap failing lookups, at most one
  report per 5 s, and one probe instead of five for a known suspect. With 512 processes both then healed within 60 s.
- **Stale reports outlived a partition.** After a one-way 50/50 partition of 500 processes healed, groups agreed at once and
  evicted live members on the reports from before: 329 MB of copies, a saturated machine, and 14 lookups that got no reply in
  time. A proposer that sees a quorum and more than f vacancies now proposes no evictions.
  That alone left 3 such lookups: stalled members still reported every 5 s as they walked through the candidate list. With an
  interval that grows to 20 s there were none, and mean upload fell from 10,140 to 7,278 bytes/s (one run each).
- **Waiting for learners under heavy churn.** The growth scenario, scaled to 25, 500 and 125 processes, ends with 43% of the peers
  leaving per minute. Three of four groups lost their quorum and did not recover; 942 keys stayed unreadable. Groups now decide at once
  when half of their slack is gone, and invite the next candidate after 1 s of silence instead of 5 s. On the last 200 s of that
  ramp alone, the old build still failed 26% of lookups a minute after the ramp (one run), and the new one none (three runs).
  All four runs passed 2 s at p99 in some minute. We did not measure the two changes separately.
- **Address changes always waited 60 s.** A new network's first groups list many peers behind NAT as reachable, because they register
  before NAT detection ends. In a simulated minute after genesis with 256 peers, 93.5% of lookups succeeded. With an immediate epoch for
  more than n/8 new addresses, all did.
- **A saturated machine does not recover.** Two networks of 2,000 processes in a storm, and a linter, shared 32 cores. Latency passed the
  probe timeouts, success fell to 0% and stayed there for 5 minutes, until we stopped the runs. The same happens with 2,000 processes on 8
  cores. Peers have no signal for their own lack of CPU, so they suspect each other and add load. See [Overload](overload.md).

## Found by an independent review

- One unauthenticated recovery request without predecessors crashed any member.
- The proposer came from the configuration hash, which the previous proposer could grind through its own address. It now
  comes from the epoch.
- A recovery order replayed after its handoff had completed sealed a healthy group for 3 minutes.
- An order that nobody fetched before a slow handoff ended blocked the next epoch's recovery. Members now inherit such plans.
- Fixed later, see below: a yield that only colluders have seen, shown to the lower half after the upper half was recovered and before the
  lower half has heard of that, stalls the lower half's writes until an operator reopens the range.

## A late member could not complete the quorum

The promise check failed P6 in two of five runs, with 6 usable votes of 7 after f crashes. A random search on virtual time with the same
faults failed in 24 of 200 seeds, and a real run with debug logs showed the first of these causes.

| Cause | Change | Seeds with a read unavailable |
|---|---|---|
| A member that missed the handoff needed a quorum of ready members. After f crashes, quorum − 1 are left | It needs f + 1: one honest ready member holds the predecessors' state | 11 of 120, for 5 s |
| Nobody told a member about its slot after the activation, if its one request for the description went to a crashed peer | Members notify those that are not ready, for 60 s | 6 of 120, for 10 s |

The remaining seeds that we read waited for a copy from a crashed source, which ends by a timeout. With both changes one of five real runs still
failed, although the group healed in 15 s: three reads held 6 votes of the old epoch, never asked those voters again, and ignored the
route that their own process had learned. With that fixed, 8 of 8 two-round runs passed.

## Finding a storm in one timeout

Anchors noticed silence after 30 s, then swept, then reported, and only then did the others probe. Three probe timeouts in a row made the
first decision take 39 s after a 20% loss. Now an overdue probe widens to 8 members and then to all, and an unsigned alarm starts
everybody's sweep at once. A colluder's alarm costs each member three pings in 20 s. All figures are simulated, one seed each.

| | Before | After |
|---|---|---|
| Recovery of a group that lost 23 of 64, until it is active | 62 s | 28 s; 33 to 37 s in three seeds of a later build |
| `storm_instant`, 512 peers: first decisions after the loss | 38 to 58 s | 19 to 31 s |
| The same: every group has been full (limit 210 s) | 220 s | 120 s |

Faster detection exposed three more delays. A group decided on the first three vacancies, a second before the other 13 were reported; it
now waits for the sweep. Learners copied from crashed members; they now prefer those that have just sent something. A candidate that had
already crashed waited out the batch interval; it is now probed and replaced at once. In the reference scenario pings are 1.2% of the datagrams.

## The race between a merge and a recovery

| Option | Verdict |
|---|---|
| The lower half abandons a merge once it sees the upper half's recovery | By reading, the decided merge can outrank that recovery, whose members would then drop it |
| A member that is locked on a yield refuses a recovery of its half alone | Safe, but a crash between lock and decision would leave no way to recover |
| Members that signed no recovery confirm the yield, and the merge needs a quorum of them | Chosen. Without the quorum, the arbiter already chooses between the two recoveries |

We guessed that the last needed no new path for liveness. A campaign seed showed otherwise: the arbiter had ordered the upper half's
recovery, the upper half learned its yield and stopped asking, and the parent's recovery could not follow that order. The lower half now
passes the order on.

A test in which all 20 anchors withhold had passed by luck: they are consecutive proposers, and a locked value waited for an honest one.
A lock from the previous round is now prevoted at once.

## Growth

A split keeps its members, so after fast growth the first 130 peers held most slots of 16 groups. Eight splits at once then delayed their
replies by seconds. The table has simulated runs of `growth`, one each; those at full size were stopped at 2,000 peers or earlier, for lack of time.

| Build | 100 to 2,000 peers: worst 30 s | 25, 500, 125 peers: worst minute |
|---|---|---|
| Eight open orders | 83% succeed (an earlier build); p99 6,640 ms by 1,500 peers | 98.3% succeed |
| A quarter of the slots rotates after a split | The copies never finished, and handoffs stalled | |
| No invitations before a split, two open orders | p99 5,890 ms by 1,650 peers | |
| The same with one open order (chosen) | All succeed, p99 2,030 ms | 99.97% succeed, p99 918 ms |

The cost: below 64 groups, a group that ignores its order delays other resizes for four list intervals.

## Upload in a gradual storm

`storm_gradual` allows twice the normal upload. With 256 simulated peers it is 3.0 times, and 905 MB of about 1,500 MB are the records
that replacements copy. 20% of 64 members in 600 s, at 10 MB each, are 3.5 kB/s per peer, and normal upload is 3.5 kB/s: the copies
alone reach the limit. Batches of 120 s instead of 60 s would save about 0.5 kB/s (an estimate), and would break the 3-minute refill.
We left the batch interval as it is.

## A yield after an order that came too late

Seed 6518 of a 10,000-seed campaign at 577291d never converged. An upper half finished a slow handoff just before the arbiter's order for it
arrived, so its members held an order that they could not promise to. They then yielded, but could not confirm the yield. The lower half
stalled, and the arbiter refused to recover both halves, because that request did not cover its earlier order.

A member that holds an order now does not vote for a yield in that epoch, and the seed converges. An order that arrives between the vote and
the confirmation could still do this. Letting such members confirm would help only while a quorum confirms. The lower half can see for itself that the order is
outdated, because it shares a predecessor with the configuration that yielded. It now adds that order to its plan, which the arbiter then accepts.

## A merge and a recovery that both succeed

With 12 faulty members of 64, a quorum can confirm the yield while a majority requests the upper half's recovery. The merge then never finds its sources.

| Option | Verdict |
|---|---|
| 53 confirmations, which exclude the recovery with 21 faulty members | 12 silent members could then force a recovery of both halves, whose safety depends on timing |
| The lower half recovers both halves from the upper half's current configuration | That one keeps changing epochs, and a plan that misses one cannot be proven |
| The lower half recovers its own range, with the merge among the predecessors | Built, and failed its test: members drop the merge when they learn the upper half's recovery, and so cannot promise there |
| The same without the merge, once the member has dropped it and unless it has retired | Chosen. `spec/superseded.pml` checks it |

The test also showed that the recovered upper half yields again at once, because the lower half is still committed to absorb it. The lower half then recovers both.

The merge takes the higher generation of the two halves, so it could outrank the upper half's recovery. That recovery now takes a generation above the lower
half's. This rests on the upper half's route to its sibling: if the lower half is recovered in between, the merge can still outrank it. No test covers that part.

## A late order for the parent of a split

Seed 7877 of 10,000 did not converge at 1b03613. A parent requested its recovery during a split, and the order came after both halves were active. Both
halves then stalled, and their plans replaced that order too, so they covered the whole parent. The lower half promised to such a plan. The upper half had meanwhile
decided a successor, and did not. The lower half could neither take its promise back nor cover a sibling that kept changing.

| Option | Verdict |
|---|---|
| A member drops its promise once the sibling has a later active configuration | Not built: it needs a model, like `spec/superseded.pml` |
| The arbiter accepts a half's request that leaves the parent's order out | Not built: it weakens the rule that only one ordered successor survives |
| An active half ignores an order that replaces its parent | Chosen. It is the same as losing that message, so it adds no behaviour |

The upper half has the parent's arbiter, which still wants that order replaced. If it stalls in its first epoch after such an order, it needs the operator, and if the
operator gave the order, it needs its members back. That case is from reading the code.

All 10,000 seeds were then repeated, and pass. Seed 7877 now converges by a recovery with 2 faulty members of 7, so it counts as outside the assumptions.
