# A blob with a lifetime asked an unavailable range for the time

**Found by** a model tester of clients, by reading.

**Cause.** The address of a blob includes its expiry, so the writer needs the network time before it knows the blob's range. It asked one arbitrary range, and for a large value always the same one.

**Fix.** After 1, 2 and 4 s without a result, Go also asks the other quarters of the ring. JavaScript adds another random range after 1.5 s, and a third one 3 s later.

**Tests.** `TestBlobWithALifetimeAsksAnotherRangeForTheTime`, and "asks another range for the time of a blob if the first one is unavailable" in clients/js/test/client.test.js. Both fail without the fix.

**Cost.** Up to three more time queries during an outage.

A model tester of this fix found two faults:

| Fault | Fix | Test |
|---|---|---|
| JavaScript cancelled the first query, so a slow link lost 1.5 s | The queries run side by side | "takes the time of a blob from a slow range that answers first" |
| A blob claimed the write window in the range of its key without the expiry. Those of an unavailable range thus delayed puts of a healthy one by up to 9 s | The claim follows the expiry | `TestBlobsWithALifetimeInAnUnavailableRangeBlockNoOtherRange` |

My first repair of the second fault fixed the expiry before the queue, and another model tester showed that short-lived blobs of a burst then expired there. It is set again after the wait (`TestLifetimeOfABlobExcludesItsWaitInTheQueue`).
