# Larger batches made some bulk writes fail

**Found by** a model tester, on real processes. Both are regressions of the [shared prepares and large queries](write-cost.md#the-preload).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Beside members with raised limits, a default client saved 0 to 87 of 100 records at 256 kbit/s | The default upload limit passed for a fast uplink, so queries of 16 KiB timed out | Only a writer with a raised limit sends them | `TestBulkWriteSharesQueriesAsFarAsTheUplinksOfAQuorumAllow` |
| With 270 superseded records of 300, `Publish` timed out before it had saved the others | A vote names one contested record, so a large prepare was repeated for each | After a contest, the other records continue in batches of the former size | `TestSupersededRecordsDoNotStopTheOthersOfABulkWrite` |

**Cost.** A writer with the default limit sends about 76 queries for 240 records of 950 bytes again, not 28.
A writer whose raised limit far exceeds its uplink, such as an operator's tool on a slow link, can still send large queries. We did not measure that case.

## Over a long path

A second model tester found this and the next bug on real processes, at a round trip of 300 ms.

**Superseded records still stopped the others.** `Publish` saved 5 to 22 of the 30 valid records in eight runs. At ee4d0d63 it saved all in seven runs of eight, so this is a regression. At 100 and 200 ms it saves all.
A rejection was no progress for the 10 s deadline, and a queued batch kept the deadline from when it was queued. A contested round now counts as progress, and a batch that has not started queues again if the deadline has moved.
`TestSupersededRecordsDoNotStopTheOthersOfABulkWrite` saves 7 of 30 without that, and all with it. It now uses the default timeout: its first form set one minute, which 270 rejections at a round trip of 1 s exceed in any case.
In one rerun of the tester's script, 28 of the 30 were readable. We did not trace the other two; a round that has started still keeps its deadline.
A third model tester confirmed that cause, and saw as few as 12 saved beside two paused members. It also showed that this fix runs for minutes without a quorum, because one member's vote splits a batch.
That is open. Counting only the rejection of a single record is the likely fix, but two tests that we wrote for it passed without it too.

## Open

**A second bulk process from one address is refused.** With TCP blocked, the first process published and read 300 records of one byte. In the second, 176 to 249 of 300 reads timed out, and from the third on `Publish` failed too, in 3 of 3 runs.
The same program passed from another address, and no answer was wrong. Members send `busy`, so the tester suspects a budget for each source. The cause is not traced, and there is no test.
