# N21: a watch stayed outdated for 72 s without "unavailable"

**Found by** a model tester of the clients. Watchers were offline for 6 s, and ten of 64 members missed the writes of that time. 14 of 1,920 watches then delivered nothing for over 60 s.

**Cause.** The members that had the write dropped the subscription after one failed notification of 3 s. The watcher notices only outages of over 30 s. So its state depended on the next check, which asks one member, and one that had missed the write confirmed the old state.

**Fix.** A member repeats a failed notification once, after 30 s. Every outage then involves all three members: a shorter one through that retry, and a longer one through the renewal of all three subscriptions.

**Options that I rejected, by calculation.**

| Option | Why not |
|---|---|
| Count the age from the older of two members' answers | It doubles the idle traffic, and fails if two members lag |
| Notify of records that arrive by repair | A repair takes two sessions of 30 s, and longer with bad luck |
| A quorum read in each period | It is the only strict bound, but takes 43 votes instead of one for each address |

**Cost.** A notification has three transmissions instead of five, so that a silent address still gets at most six datagrams. My first version sent nine, which `TestSilentSubscriberGetsFewNotifications` refused. The idle traffic is unchanged.

**What remains.** A check still trusts one member. The bound can be missed if that member has missed the write, and each of the two others has missed it too or has restarted: `TestKnownBugWatchTrustsALaggingMemberAfterTheOthersRestart`.

**Test.** `TestWatchFindsTheUpdateOfAnOutageBesideALaggingMember` failed before. A first version with 100 writes at an arbitrary time passed without the fix: the outage must follow a check.

A listing that has timed out is now also read again with a backoff, instead of after a minute: `TestCompleteListingFollowsAPartialOneWithTheSameItems`.
