# Larger batches made some bulk writes fail

**Found by** a model tester, on real processes. Both are regressions of the [shared prepares and large queries](write-cost.md#the-preload).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Beside members with raised limits, a default client saved 0 to 87 of 100 records at 256 kbit/s | The default upload limit passed for a fast uplink, so queries of 16 KiB timed out | Only a writer with a raised limit sends them | `TestBulkWriteSharesQueriesAsFarAsTheUplinksOfAQuorumAllow` |
| With 270 superseded records of 300, `Publish` timed out before it had saved the others | A vote names one contested record, so a large prepare was repeated for each | After a contest, the other records continue in batches of the former size | `TestSupersededRecordsDoNotStopTheOthersOfABulkWrite` |

**Cost.** A writer with the default limit sends about 76 queries for 240 records of 950 bytes again, not 28.
A writer whose raised limit far exceeds its uplink, such as an operator's tool on a slow link, can still send large queries. We did not measure that case.
