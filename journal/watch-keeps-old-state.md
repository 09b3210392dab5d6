# A watch vouched for an old state for minutes (U18)

**Found by** five model testers, of histories, clients, stress, field use and clocks.

**Symptom.** After an outage of 6 s, a rolling restart, the loss of its relays or a new NAT port, a watch of 300 addresses delivered neither updates nor "unavailable" for up to
6 minutes. After a suspend it kept expired values.

**Cause.** The watch took silence for "no change". A member drops a subscriber after 3 s without an acknowledgement, and forgets all in a restart. The client suspected that only after
30 s without any answer. The expiry timer ran on a clock that stops in a suspend.

**Fix.** Each state has an age, counted from the request of its latest verification. At about 35 s the watch sends a `WatchCheck` to one of its three members, at 46 s it reads a quorum, and at
57 s it delivers "unavailable". The deadline depends on no cause, so it also covers triggers that nobody has listed. A member verifies nothing while it suspects more than f others.

| Alternative | Why not |
|---|---|
| Renew after each shorter silence, new relay or new port | It misses restarted members, which the client cannot see |
| A quorum read of each key every minute | About 70 kB/s for 300 keys, at 14 kB a read (computed) |
| Renew one lease of each key every 40 s | No new message, but about 3.3 kB/s for 300 keys (computed) |
| Replicate subscriptions within the group | Only this keeps the client's traffic constant, but a restart of the holders loses them all the same |

**Failed attempts.** At first every check that timed out moved its subscriptions. In a 40 s outage that sent 2,900 requests, the upload fell to its minimum, and the watch needed 26 s instead of 8 to
recover. Moving them only if another member had answered since the check left members of 770dcd6, which answer no check, to quorum reads. A failed check now starts one subscription a second as a
test, and the others follow when that is answered.

**Tests.** `TestRosterFindsUpdatesAfterLossOfSubscriptions`, `TestRosterReportsExpiryAfterSuspend`, `TestRosterDoesNotRelyOnIsolatedMembers` and `TestWatchOnMinoritySideBecomesUnavailable`.

**Cost.** Idle traffic grows with the number of addresses, which breaks an earlier promise (see [idle traffic](watch-idle-traffic.md)). Bytes a second over 100 simulated minutes, without churn; a seed gives
the same figure in every run:

| Ring | Addresses | Client's upload, before | After | All peers, before | After |
|---|--:|--:|--:|--:|--:|
| One group of 64 | 30 | 627 | 668 | 1,062 | 1,128 |
| | 300 | 538 | 1,089 | 911 | 1,698 |
| | 1,000 | 1,756 | 3,168 | 2,746 | 4,511 |
| 64 groups of 16 | 300 | 376 | 1,175 | 1,690 | 2,992 |
| | 1,000 | 1,139 | 3,537 | 2,732 | 6,554 |

The two messages are new kinds, and the reply to a subscription has an appended flag, so the change rolls out beside 770dcd6. Until its members are upgraded, a key is verified by a subscription instead, and
they report neither expiry nor isolation. A model tester of the fix measured 16 kB/s for 1,000 addresses then, against 1.3 with new members; under a limit of 8 kB/s, most addresses stayed
unavailable after an outage. We added no cheaper path just for old members.

## Three more triggers

A model tester of clients found these at 770dcd6, without knowing the fix. The age of a state covers each.

| Trigger | Cause | Test |
|---|---|---|
| All three notifiers get a write by repair | Only a client's write notifies. That remains, so such an update waits for a check | `TestRosterFindsUpdatesThatArriveByRepair` |
| The watcher is on the minority side of a partition | Any peer's answer counted as a connection | `TestWatchOnMinoritySideBecomesUnavailable` |
| A peer starts offline with 1,000 addresses | Only 32 first reads failed in each 10 s | `TestRosterThatStartsOfflineReportsEveryKey` |
