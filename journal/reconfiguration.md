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
  cores. Peers have no signal for their own lack of CPU, so they suspect each other and add load. This is open.

## Found by an independent review

- One unauthenticated recovery request without predecessors crashed any member.
- The proposer came from the configuration hash, which the previous proposer could grind through its own address. It now
  comes from the epoch.
- A recovery order replayed after its handoff had completed sealed a healthy group for 3 minutes.
- An order that nobody fetched before a slow handoff ended blocked the next epoch's recovery. Members now inherit such plans.
- Left open: a yield that only colluders have seen, shown to the lower half after the upper half was recovered and before the
  lower half has heard of that, stalls the lower half's writes until an operator reopens the range.
