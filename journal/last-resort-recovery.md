# Recovery without an operator

## Problem

Four cases with real processes stayed down for the 180 s of their runs, although every group kept a majority: a ring of one
group, a ring in which all groups stalled, a stall after 40% of the peers had left, and 24 members of each group restarting on
other ports. In simulation, 36 survivors of which 4 withheld their statements never recovered.

## Who orders

| Option | Verdict |
|---|---|
| The supervisor polls all groups | 262,000 requests a round in production. Stalled members send their request to it instead |
| It uses the arbiter's test: 40 promises if a third of the peers is missing | A ring with 39 members left in each group would stay down |
| It orders if it reaches more than half of the sampled slots | Chosen. That holds whenever every group has a majority, and fails on the smaller side of a partition |
| The registry as that test | It forgets the other side after one lease, and the smaller side then looks complete. Slots stay vacant |

Two orderers are a new risk: two sets of 33 promises overlap in 2 members. We looked for a way to fence the arbiter, but the fence
would have to survive the arbiter's own recovery, which in a fully stalled ring is circular. The supervisor instead asks for all but
f of the members that answer it (`spec/threshold.pml`). Members that it cannot reach remain an assumption.

## The minimum

[Operations](../docs/operations.md#repair-a-range) has the table. We first built 28, where the fault limit is exceeded in 4% to 11% of the groups. 30 gives
0.4% to 2%, but 32 honest survivors lose three more during a lease in about 4% of the cases, at 15% hourly churn. 29 fails that way in 0.7%. All these figures are computed.
The condition is that more than f leases have ended, not those of all silent members: a colluder would keep its lease.

## The other causes

- The arbiter sampled its cached route of the stalled group, whose former members had left. It now skips that range, and refreshes the others before a second sample.
- Members that had both moved could not catch up from each other. With the supervisor's recovery alone, that case took 72 s. They now ask a third party for addresses.
- A single group without spare peers had no valid plan until the leases ended. It now shrinks in the recovery.

## Results

Seconds until every range reads and writes. Real processes on a busy machine, one run each.

| Case | Supervisor orders | Also: address exchange, no wait for evicted sources, new state transfer and gossip |
|---|---|---|
| One group, 42 left | 33 | 30 |
| Four groups, 39 left in each | 46 | 30 |
| After turnover, 38 left | 40 | 34 |
| New addresses | 72 | 16 |

The 15 s target is missed for crashes. Of the first 33 s, noticing the silence took 14, probing 4, the wait for a short pause to end 5, the
order 3, and the wait for more sources 5. Only the last was removed.

In simulation with 500 peers, the group with 4 colluders among 36 survivors was ordered to recover 500 to 550 s after the loss, from 31 or 32
promises (two builds). With real processes and local timing, 29 survivors healed in 33 s, and 22 on the operator's order.

## Slow handoffs

| Rule | Verdict |
|---|---|
| Each ready statement restarts the timeout | Every colluder could add one timeout |
| Ready and advancing members must form a quorum | Built. It failed its test once a handoff waited for a checkpoint: members that wait for a slow one do not advance |
| More than 11 members advance, so one is honest | Chosen. Announcing to all members cost 4,000 datagrams a round, so each goes to 16 |
