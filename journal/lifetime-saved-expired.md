# A put with a lifetime is saved already expired (U14)

Model testers of field conditions and of clocks found it. After a suspend, a slow time query, a slew or a pause of the writer's machine, puts with a lifetime of
15 or 40 s were saved with a negative one, for up to 10 minutes, and replaced the live value.

## Cause

The client cached its offset to the network time. It trusted a measurement however long that had taken, also across a suspend, and later
noticed only faults that move its two clocks apart.

## Fix

- Each put with a lifetime measures the time itself. Only watches, for which an error moves a poll, use the cached measurement.
- The age of the votes is the larger of the monotonic and the wall-clock difference. A put repeats the query if that exceeds 2 s and an eighth of the
  lifetime. `GetNetworkTime` repeats it above 2 s.
- Before each send, the put fails if its record has expired by that measurement.
- No local clock shows a pause of the whole machine between the votes and the send. So the write has a flag that asks members to refuse an expired record.
- A signed record with `?if_expired=fail`, which JavaScript sends for a lifetime, and the blobs of a large value get the same checks. I first tied them to `?if_newer=succeed`. The production
  promise check showed that this failed puts whose absolute expiry had passed during an outage.
- The expiry is rounded to the nearest second. Rounding down could leave a lifetime of 1 s with 1 ms.

I first planned to let the members' refusal decide. Then each member with a fast clock would count against the quorum of every short-lived value. So a refusal
only makes the writer measure again, and it then gives up or sends without the flag.

Tests: internal/lookup/lifetime_test.go. `TestInterruptedPutStoresNoExpiredValue` stops, suspends and pauses the writer at 60 points of a put.

## What remains, and the cost

One member that accepts the record suffices, because repair spreads it, and most groups of 64 have a slow clock. So a member also refuses by the network time that it measures for its erasures
(`TestMemberWithASlowClockRefusesTheExpiredValueOfAPausedPut`). Its votes still follow its own clock.

Two [further gaps](expired-value-after-a-refusal.md) were closed later. An older build or a colluder still accepts it (`TestFaultyMemberSpreadsNoExpiredValueOfAPausedPut`), and the put reports an unknown outcome. No fix is possible against a colluder. The writer
cannot check and send in one step, so the signed record leaves it. A new member that is then offered the expired record by one source cannot tell this run from one in which it was saved in time, and that source is the only honest
holder among those that it reaches. There it must take the record, or the older value returns.

Each write with an expiry makes one more query beside its read, which concurrent writes share. A member whose clock is fast by more than the lifetime gets the record only by repair.
The flag uses a bit that older builds ignore.
