# Staged faults for the last changes of handoffs, partitions and reads

**Problem.** No tester had seen several late changes, and more were landing. A model that had written none of them read each one, and then staged a fault against it.

**Method.** Real, unchanged processes, each in a network namespace of its own, up to four fifths of them behind the kernel's NAT. Rules in a router made the partitions, and a token bucket the slow uplinks.
The kernel could add no delay, data was on tmpfs, and the machine was mostly saturated, so the times show outages and not latency. There were no colluders. The scripts were not kept.

Clients wrote counters to unevenly chosen names over HTTP. Each read had to return at least the last saved counter, no conditional increment could succeed twice, and a new client read all names at the end.
The check reported a planted stale read. **In over 57,000 operations it found no lost write and no wrong answer.** Each figure is from one run, unless it says otherwise.

## Findings

| Change | Fault | Before it | With it | Outcome |
|---|---|---|---|---|
| First reads of watches yield to lookups (f011c285) | 10 watches start beside 400 concurrent lookups | First states after 2.6 s | "Unavailable" until the lookups end, after 47 s | 1290b1a6 gives them a share: 1.3 s |
| No epoch at the end of a partition (3347c824) | Default heartbeat. 5 of 13 members crash as a one-way partition heals | Serves after 10 and 24 s | After 67 s, twice | The arbiter ordered nothing for a minute, which the empty epoch used to end. 5b8bd245 shortens that, and its author measured 23 s |
| The same | A partition into three parts | 64 s | 66 s | The same cause, and older. Not repeated with the default heartbeat after the fix |
| The spread over relays (fe0fded3) | Of five public peers, two crash, one pauses and one has 64 kbit/s | | 40% and 53% of the writes fail in the last 20 s of that, in two runs | **Open.** All succeed again within 10 s of the end of the fault |
| The uplink probe (a4c86c22) | All members drop to 400 kbit/s, and 2 of 10 crash with 5 MB to copy | | 7 of 74 reads fail in the first 20 s, and none later | Not traced |

Wrong guess: three batches of 500 addresses starved no watch, so the first attempt at that finding passed. Only single lookups did.

## Without a finding

| Changes | Fault | Result |
|---|---|---|
| Delayed retirement, pruning of promises; in a second run also 155a2e50, 67a37502, 5e7a7446 | About 20 faults in or just after handoffs of a group of 13: restarts, pauses, empty disks, a crash of all members or of the supervisor. Writers reached half of the peers, and were then killed and lost files | Nothing lost. Four faults came between the ready quorum and the retirement |
| Those three, 3b2744a9, 45d903b7, f09dd211 | A group of 64 loses 8, 6, 6 and then 24 members, 22 s apart | 10 of 1,142 operations fail, all around the last crash. The recovery serves reads after about 10 s |
| 7d3f7576 | Members crash during and after partitions | Groups are full again as soon as without a partition |
| 8ed5b187, fdcaa779, 3347c824, 62422309, dbd1722e, ddae83b1, 5c49a0a1, 5b8bd245 | 28 random combinations of a partition (halves, thirds, one-way, bridged, repeated) or a mass pause with up to 6 crashes among 13. Heartbeat of 5 s | No operation fails or takes over 3 s from 21 s after the fault. The last nine ran on 269db075 |
| The uplink probe | A client uploads while its link changes between unlimited, 256 and 96 kbit/s, with large and small buffers | No upload fails. It uses 75% of 256 kbit/s with a large buffer, and a third with one of 30 ms |
| ea0ea7cd | A group is replaced while the bootstrap peers are paused and no supervisor runs | New clients read at once, instead of after 11 s |
| 269db075 | A supervisor starts on a copy, and crashes at once and again while it relearns | It restores no lease of the copy, and all 30 that it has saved itself. No list was exhausted |
| The operator's procedures | Four supervisors with two down, a removal, a restore, a stolen key that was retired too early, an export, a repair and a reset | All work as written |

## Only read

These ran in the builds above, but no fault was aimed at them: 6b7fe31d, ef94356b, 8b316a46 and 44f489ea, and the older 179ff0a2, 57980a56 and 89ab9c19.
The reading left two notes. Requests that a source refuses can fill its 256 snapshots (67a37502), which only restores the former cost. Three colluding monitors that accuse themselves keep a slow honest leader from stepping down for its processor (44f489ea).

The other read changes before c45f0dd7 also ran, but were not read.
