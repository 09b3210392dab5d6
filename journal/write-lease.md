# The write fence as a lease

## Problem

A reset that cannot seal the old members must not open its range while they could still acknowledge a write. The [earlier fence](writes-of-a-returning-quorum.md)
stopped a member when it *noticed* an interruption, and `ring reopen` inferred from its own probes that the members had been silent for long enough.
A model tester broke that on real processes: the members ran for 2 s between two probes, were confirmed by the supervisor, and were isolated for the last 10 s.
They noticed nothing, and saved writes that were lost. The fence also needed separate rules for invitations, learners, predecessors and members that watch nobody,
and a merged group was confirmed by either of its halves.

## Options

| Option | Result |
|---|---|
| Delete the fence, and let the operator assert that the members never return | Refused: writes may wait for the supervisor, but may not be lost |
| Keep it, and wait for the longest time that noticing takes | No such time exists. The detector extends its timeouts under load, counts any datagram as a sign of life, replayed ones too, and does not watch an inactive configuration |
| Call 21 members in every heartbeat | A bound of about a minute, for 42 datagrams in 20 s: about 170 B/s (computed), which doubles the idle upload |
| A lease that each registration renews (chosen) | A bound of 330 s. No new datagram in most renewals |

The lease counts from its request, so delays and replays of a grant need no further rule. Leases belong to the peer and name a prefix. Successors and both halves of a split
are then covered without any inheritance, a newcomer usually holds the supervisor's lease already, and a merge needs both halves by construction.

A grant names the granter's last reset, and counts only if the requester's list *contains* that number. Comparing the numbers would accept a higher one from a conflicting history.
The number is needed among members too: a sealed member can hold a lease for the new group, and would complete the 21 grants of the colluders.

**The early revocations stay.** A pause of a heartbeat, or suspecting all but 21 members, still ends a lease at once. The bound does not need them. Without them, a group that
is cut off for a minute during a supervisor outage would go on writing, which removes a known outage. But members that meet for two seconds in the middle of the wait,
without reaching the supervisor, could then renew each other's leases. We preferred the outage.

**First configurations are fenced too.** They used to start unfenced, but a member can hear of a genesis long after a reset. It costs one round trip.

**A reset of all keys ends the supervisor's wait.** Otherwise a restored or new network would be read-only for 5 minutes after the command had succeeded. Such a reset replaces
every one that the store can lack.

## Measurements

One group of 64, virtual time, default timing, one seed unless stated.

| | Value |
|---|--:|
| Lease traffic of a member while the supervisor runs, of 156 B/s in all | 0.13 B/s |
| The same while it is down, of 181 B/s | 47 B/s |
| Time until a clean isolation is noticed by 22, 43 and all 64 members, three seeds | 25 s, 32 to 33 s, 41 to 45 s |
| `spec/fence.pml` | 2.0 million states. Nine mutants and three dropped assumptions each give a counterexample |

The tester's sequence was repeated on 34 real peers with the default timing. Members that ran for 2 s during the command were sealed, and nothing was lost. Members that ran just before it,
and returned afterwards without contact to anyone else, served their old value and saved none of five writes.

Each of these mutants of the code fails at least one test: no fence, no expiry, no revocation, f grants, no reset number, no relearning, no exception for a reset of all keys,
one half suffices, no renewal by registrations.

## Wrong guesses

- I expected members that are no monitors to need minutes to notice an isolation, since they call only one random member in 10 s. They need at most 45 s. The case for
  the lease is the missing bound, and it makes the operator wait 330 s where about 70 s would usually do.
- I expected registrations to renew every lease. Their jitter reaches 250 s, and renewal starts at 220 s, so about one in four costs a small request. A later start would leave
  too little time for the members' grants under load.
- The first test of merges saved a write, and seemed to show a hole. The lower half still held leases from the supervisor, which are valid for both halves, and rightly so.

A later [comparison with fa62737](scenario-comparison.md) staged faults against the renewals, and lengthened their timeout.

A side effect: members that still copy their range now grant leases, so the restarted survivors of a recovery write without the supervisor. That was a known outage.

## What remains

This is the state at 078f0318. The later attempts are in [an outdated list of resets](outdated-list-of-resets.md) and [the writes of a replaced group](writes-of-a-replaced-group.md).

A supervisor cannot know that it has relearned everything: if its file is outdated and every informed process is down, it sees an ordinary power cut. Requiring the word of
22 members with a lease would close that, but would leave a network of one group read-only for ever after a power cut that costs the supervisor's disk.
The guarantees state this and three other assumptions, and `fence_limits_test.go` shows each boundary.

| Assumption | Why no protocol can do without it |
|---|---|
| During the wait, no 22 old members run and reach each other while cut off from all who know the reset | They see the same as in a supervisor outage, in which they go on writing |
| A paused member has a clock that goes on, and clock rates are close | A virtual machine that is frozen with all its clocks sees no pause |
| A supervisor with a new store starts from the newest network file, or hears of the reset within 5 minutes | It otherwise sees the same as after a power cut that has also cost its disk |
| So does one on a disk image or on a directory that it has left for a copy, without the second option | Such a store passes for the current one |
| A removed supervisor is stopped, and each added one is known | The command waits only for the supervisors that it knows |
