# N58: a batch of full blobs waited for a timeout

**Found by** a model tester of 078f0318, who traced why reading 1 MiB from one group took 4 to 20 s.

**Cause.** A client put up to 24 reads into one delegation. An entry returns at most 32 KiB of values, which is 8 full blobs, and starts no round for blobs that it holds. The other 16 waited for a timeout, in each window of the download.

**Fix.** The tester's: blobs go in batches of 8. The size now derives from `message.MaxReplyValueBytes`, which the entry uses too. Many small blobs cost up to three times as many requests.

| Reading 1 MiB, median / maximum of 3 calls, ms | Go | HTTP | JavaScript | Command line |
|---|--:|--:|--:|--:|
| 269db075 | 19,953 / 20,085 | 20,017 / 20,024 | 19,790 / 20,174 | 20,687 / 20,808 |
| 4f69f98f | 212 / 242 | 323 / 684 | 858 / 906 | 583 / 617 |

Both rows are from `scripts/measure-apis`, with 64 real peers on loopback and raised upload limits, but on different machines. The second includes the new [window of downloads](download-timed-out.md).

**Test.** `TestConcurrentReadsOfFullBlobsWaitForNoTimeout` takes 1,046 ms without the fix, against its limit of 600.
