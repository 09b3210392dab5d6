# Public members throttled each other to 8 kB/s in a recovery

**Found by** model testers of NAT and of the core, on real processes. In a group of 64 with five public members, 24 others crashed. The five relayed the recovery at their upload limit,
then fell to 8 kB/s together, and lookups resumed after up to 75 s instead of 35.

**Cause.** They were each other's references for congestion probes. A pong took turns with the relayed flows of 60 peers in its sender's upload queue, so every reference was late, which means congestion of the local link.
Each decrease made the pongs to the others later still.

**Fix.** A pong to a verified address that would wait for the upload rate leaves at once. It still counts against that rate, and at most a quarter of the rate bypasses the queue.

| Option | Why not |
|---|---|
| Report the wait in the pong | The wait can exceed the probe's timeout, and a lost probe reports nothing |
| A class of its own for pongs | At 8 kB/s, one datagram ahead of it takes 160 ms, and the limit is 35 |
| Bypass only for pings that are marked as probes | Built: 0 of 3 runs throttled. It changes a message, and does nothing for probers of 770dcd6 |

**Tests.** `TestSaturatedReferencesDoNotThrottleEachOther` ends at 8 kB/s without the fix. It needs many sources in the class of the pongs; with a few, or with reads, a pong's turn comes soon.
`TestFloodOfPingsLeavesTheUploadToOthers` covers the share. The tester's script throttled for 51 s in one of two runs before, and in none of three after, with both kinds of read. Lookups resumed after 35 to 37 s.

**Cost.** The round trip of a ping does not show a full upload queue of its receiver. Those of other calls do.
