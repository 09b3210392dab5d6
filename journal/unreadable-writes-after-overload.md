# Saved writes are unreadable after an overload (K3)

**Found by** three overloaded runs on real processes, which ended with 317, 1,142 and 3,084 unreadable keys. A model developer reduced them to a simulation: 40 peers on one slow core, a group of 16,
and 15 times the load while 9 members crash in 150 s. The group made no epoch, lost its majority, and all 120 keys stayed unreadable. The three real runs were not repeated.

**Where each group keeps a majority, every key returns.** The audit is itself a load: it retries all keys at once. On a core 40 times as slow, it read none of 960 keys in 20 minutes. With
computation made free at the start of the audit, it read all 960 within 40 s. Test: `TestSavedWritesReturnAfterAnOverloadWithChurn`, which leaves a bare majority.

**Cause.** The clients never slowed down enough. A read window cannot fall below one, and 40 clients with one read each sent 350 queries a second. Receiving and dropping
them took all the time of the members, whose receive queues grew to 19 s, and pings and reports waited in the same queues. The time queries of puts, and all writes, had no congestion window at all.

**Fix.** Load is shed in the client, where it costs nothing.

- At a window of one, each further failed round doubles a pause before the next, from 32 to 128 times the load signal and up to about 8 s. A success halves it.
  There is no pause unless the members [report a saturated processor](lossy-link-and-bare-quorum.md).
- Time queries wait in the read window, ahead of the reads: behind them, a batch of reads held up every write with an expiry (`TestWriteWithAnExpiryDoesNotWaitBehindQueuedReads`). Their age counts from their first request, or else the wait would make each sample too old.
- Writes have a window of their own in each range, which shrinks only then.

| Surge, with 9 crashes in 150 s | Runs that lost the majority, before | After |
|---|---|---|
| Lookups | 3 of 3 | 2 of 20 |
| Puts | 4 of 4, with only the first change | 5 of 20 |

Lookups that succeed in that surge rose from 0.1% to 13%, which is about the capacity. With 18 writes a second and no crashes, saved puts rose from 0.3% to between 5 and 7% (3.9 to 5.1% at aab9cd2), and blobs from 0.8% to between 15 and 24% (4 and 10 seeds).
At twice that rate, blobs still fell under 1% on 2 of 9 seeds of an intermediate build. The test first used that rate, and so depended on its seed.

A model developer traced that later fall of the saved puts, with 8 seeds for each figure. The one clear step is the [ephemeral key](stolen-transport-key.md), from 6.1% to 5.0%. The scenario's surge starts 10 s into the load, when few of that key's links exist.
With 200 s of load before the surge, the shares are 6.6% before that commit and 6.1% at ea47abd, or 6.2% without the key. Without the key and with the early surge, ea47abd saves 5.1% instead of 4.8%, so later commits add a cost
of the start too, which was not traced. Nothing points to a livelock or a lasting state, and nothing was changed.

**Tests.** `TestSaturatedGroupReplacesItsDeadMembers` and `TestSaturatedGroupKeepsSavingWrites` fail without the fix. `TestCongestedRoundsArePausedOnlyWhileTheLoadSignalIsRaised` covers the rule.

**Cost.** After an overload, a client's pauses take up to about 15 s to end (computed). The first version, which trusted the load signal alone, lost the majority in 0 of 12 surges of lookups, but failed clients with lossy links.
The first test above [failed on some seeds](probe-timeout-at-a-load-peak.md).

**Wrong guesses.**

- Maintenance only needs priority at the member. Exempting its messages from the limit on the wait for the processor saved none of 5 runs by itself, and none more of 15 with the fix. The queue is in the kernel, before any policy.
- A pause that grows with failed rounds, up to 2 s, and ends at the first success. The queues shrank, but under 1% of the lookups succeeded, and the group was still lost.
- Pausing only while several reads wait would spare clients with congested links. It changed nothing for them, and cost the majority in 2 of 12 runs with a threshold of four.

**Open.** Probes wait longer under load, so that slow members are not evicted, and the first replacement starts about 30 s later. With the 9 crashes within 90 s, 6 of 6 runs lose the majority, and none with
free computation. Test: `TestKnownBugSaturatedGroupDetectsAFastStormTooLate`. Clients of 770dcd6 do not pause, and nor does a crowd in which each client reads only once.
