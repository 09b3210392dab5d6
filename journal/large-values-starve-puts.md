# A client's large values make its small puts time out (U47)

A model tester of clients found it: in one group of 64, three uploads of 150 kB made 4 or 5 puts of 6 bytes in a row fail.

The write window counted 4 kB for a blob that costs the writer 8 copies, so seven ran at once. They filled the writer's uplink, and kept its forwarders busy, who then refuse a
source that has used up its budget. Simulated with 64 members on loopback delays and a put every 2 s:

| Full blobs at a time | Failed puts beside 3 uploads | Beside 8 | Duration of the 3 uploads |
|---|--:|--:|--:|
| 7 | 8 of 17 | 37 of 45 | 34 s |
| 2 | 1 of 17 | 2 of 45 | 34 s |
| **1** | 0 | 0 | 34 s |

I expected two to be enough, as one upload uses two. But even that delayed a put by 8.7 s. Blobs claim six times their size.

Test: `TestLargeValuesDoNotFailSmallPuts`. Cost: a client uploads one full blob for each round trip. That is no loss at the default upload limit with these delays, but a
higher limit no longer speeds a large value up.

A model tester of this fix found that 7 of 20 concurrent blobs with a lifetime timed out at a round trip of 300 ms: each held its claim during its time query. A blob asks for the time
before it joins the queue (`TestConcurrentBlobsWithALifetimeTakeOneRoundTripEach`).

Since a writer uploads [one copy](bulk-writes.md), blobs claim twice their size, and only in the window of their range.
