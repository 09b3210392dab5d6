# N47 to N50, N52, N54, N58, N66: open bugs of long copies, links and health

**Found by** model testers of 078f0318, on real processes. No fix was tried in this round. A model developer added the expected failures, and changed no product code.

The tests run on virtual time. Those of copies use an upload limit of 8,000 B/s in place of a large range. Test values are for `POLLEN_TEST_SEED` 0 to 3, and each control ran once, with seed 0.

| ID | Test | Real processes | Test value | Control |
|---|---|---|---|---|
| N47 | `TestKnownBugLongCopyOfARecoveryIsRestarted` | After 31 minutes, newcomers with 68 to 91% of 127 MB were replaced | 2 recoveries in 2 minutes, with a heartbeat of 1 s | 1 in 8 minutes, with 20 s |
| N48 | `TestKnownBugMajorityWithNewcomersIsUnreadableUntilACopyEnds` | No read for 136 to 666 s | 119 to 216 s | 11 s without newcomers |
| N49 | `TestKnownBugResignationBesideNewcomersStopsWritesUntilACopyEnds` | No write for 200 s | 137 to 175 s | 2 s without newcomers |
| N50 | `TestKnownBugOutdatedSurvivorDelaysARecovery` | No read for 88 s | 126 to 139 s | 42 s without rewrites |
| N52 | `TestKnownBugPeerWithBlockedOutgoingUDPNeverTriesTCP` | 163 of 163 reads failed | 0 of 24 pings answered | Passes if both directions are blocked |
| N52 | `TestKnownBugClientBehindAnMTUOf576NeverTriesTCP` | Almost every write of 1,500 bytes failed; seen once | 0 of 60 requests answered | 60 if payloads of 800 bytes pass |
| N52 | `TestKnownBugDeadBootstrapEntriesDelayANewClient` | 13 entries cost 4 s, and 60 made the client fail; seen once | 4.2 to 4.5 s with 13 | 0.08 s with none |
| N54 | None | Popular keys had half of the failures with 25,000 peers, over 1% of their lookups for two minutes | | |
| N58 | `TestKnownBugBatchOfFullBlobsWaitsForATimeout` | 1 MiB took 4 to 13 s | 1.0 to 1.2 s for 24 blobs at once; 0.3 to 0.6 s for three batches of 8 in turn | 0.18 s with the fix below |
| N66, second half | `TestKnownBugRangeWithoutASpareWriterIsReportedAsOK` | `ok` in 16 of 16 samples | `ok` after 2 minutes | `degraded` with the fix below |

N54 has no test: the tester's simulation of 800 peers did not reproduce it, and its cause is unknown. N58 was not measured again on real processes after the [window of downloads](download-timed-out.md) changed.

## Causes and suggested fixes

These are the testers', mostly from reading. The last two fixes ran only against their tests here.

| ID | Cause | Suggested fix |
|---|---|---|
| N47 | `isProgressing` ignores progress after `maxProgressHeartbeats`, and `draftRecovery` draws other newcomers | Keep the answering members of the proven successor, and scale the limit with the range |
| N48 | A read needs more complete votes than the fault limit, and the few complete survivors share their upload among all copies | Serve the most advanced copies first |
| N49 | A resignation or rotation starts without a ready quorum, and only complete members give joint acknowledgements | Postpone it until a quorum of the remaining members is ready |
| N50 | Every survivor downloads the index of the outdated one, through its one uplink | Let a lagging source list only its newer entries |
| N52 | Any incoming datagram counts as proof that UDP works. Bootstrap entries with IDs go before those without | Count only replies and echoes; none for the other two cases |
| N58 | A batch has up to 24 blobs, an entry returns 8 (`maxReplyValues`), and it starts no round for the others | Batch 8 blobs. On real processes, 1 MiB then took 1.1 to 1.3 s |
| N66 | `diagnoseGroup` computes the margin from `readerCount` only | Use the lower of that and `writerCount`, outside handoffs |

**A wrong first test.** Without `MinGroupSize`, the test of N66 also saw `ok`, but a third full disk stopped no write: a closed network may shrink its group. The test now forbids that, and requires the outage.

## Problems that only the journal knew

A model tester listed these from the journal. The README now names them, without tests. Nobody ran them again, so later changes may have fixed some.

| ID | Source |
|---|---|
| J9 | [embedded-frames.md](embedded-frames.md) |
| J13 | [stopped-range.md](stopped-range.md), [handoff-overhead.md](handoff-overhead.md), [write-debt.md](write-debt.md) |
| J14, J15 | [attacks-on-rounds.md](attacks-on-rounds.md), [shared-rounds.md](shared-rounds.md), [read-tail.md](read-tail.md), [write-leader.md](write-leader.md) |
| J17 | [stolen-key-lost-ranges.md](stolen-key-lost-ranges.md) |
| J19 | [named-orderer.md](named-orderer.md), [handoff-between-supervisors.md](handoff-between-supervisors.md) |
| J20, J21 | [attacks-on-lookups.md](attacks-on-lookups.md), [addresses-as-hints.md](addresses-as-hints.md) |
| J23 | [survivor-leaves-during-copies.md](survivor-leaves-during-copies.md), [growth.md](growth.md) |
| J24, J25 | [where-the-time-goes.md](where-the-time-goes.md), [reads-beside-commits.md](reads-beside-commits.md) |
| J26 | [merge-with-a-degraded-half.md](merge-with-a-degraded-half.md) |
| J27, J33 | [attacks-on-supervisors.md](attacks-on-supervisors.md), [attacks-on-lookups.md](attacks-on-lookups.md) |
| J29 | [resets.md](resets.md) |
| J30 to J32 | [updates-of-a-hot-key.md](updates-of-a-hot-key.md), [attacks-on-writes.md](attacks-on-writes.md), [promises.md](promises.md) |
| J34, J35 | [writes-displace-lookups.md](writes-displace-lookups.md), [read-tail.md](read-tail.md), [load-shedding.md](load-shedding.md) |
| J36 | [attacks-on-recoveries.md](attacks-on-recoveries.md), [bulk-writes.md](bulk-writes.md). Its timeout of a limit change is [fixed](create-inbox-with-a-backlog.md) |
