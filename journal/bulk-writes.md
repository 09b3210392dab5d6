# Bulk writes of one client

**Problem.** A writer uploaded eight copies of each record, one blob at a time. A retry sent everything again, and a long batch of reads timed out while it made progress.

Real processes: 800 peers in 16 groups on loopback, 32 cores, default upload limits. The three benchmarks of `test/bulk` ran at the same time, from separate clients. The old build ran once and the new one three times.

| | cad29df1 | c9fb332f |
|---|--:|--:|
| Put of 1 MiB: seconds; upload, MB | 82.4; 9.88 | 13.4, 13.4, 13.7; 1.57, 1.50, 1.57 |
| Its repetition by a new client | | 3.1, 3.5, 5.1; 0.15, 0.15, 0.17 |
| Puts of 1 kB a second: 32 in progress | 8.1 | 42.7, 42.5, 42.8 |
| 320 in progress | 7.9, and 770 failed | 54.5, 54.6, 53.4, and none failed |
| Answers in a batch of 10,000 | 4,948 | 10,000, in 18 to 20 s |

One copy of 256 blobs is 1.18 MB, or 9.4 s at the upload limit. Headers add 0.12 MB, and routes and repeated copies the rest. On home links with colluders, `BenchmarkUpload` takes 11.2 s and 1.38 MB (simulated, routes cached, one seed).
The [leader](write-leader.md) gives the factor of eight. The write window grew from 32 to 96 kB to fill the uplink at that latency; those two gains were not measured apart.

## Finding out what is missing

| Option | Result |
|---|---|
| The client remembers saved blobs | Does nothing for a new process |
| Read each blob first | A blob needs no quorum to be found, and a read vote precedes the commit. So found is not saved |
| **Write the header alone.** A member that holds the blob votes as for the complete record | The same rule as any write. A leader that lacks the blob answers at once, so a miss costs two datagrams |

**Limit.** The expiry is part of a blob's key. A retry with a lifetime gets a new expiry, and so uploads everything. One with an absolute expiry, or none, resumes.

## Why 200 puts a second fell to 8

A model tester saw 179, 14, 8, 12 and 207 puts a second in successive 5 s, and guessed at the adaptive upload rate. That never probes at such a limit. The dip lasted as long as a sample of the load signal.
Votes wait for a commit, and their round trips entered that signal. Forwarders refuse a source that is over its budget while the signal is raised, and without writes they took no new samples.

On tmpfs, real processes showed no dip with either build. `TestWriteRateRecoversAtOnceAfterADiskStall` simulates commits of 80 ms for 2 s: the old build fell from 174 puts a second to none, until they timed out. Replies that await a commit
now give no sample, and the rate goes from 186 to 168.

## Batches on saturated machines

64 real peers on one core preloaded 10,688 records in 207 s with eight forwarders, and in 189 s with one leader (one run each, tmpfs, a busy host). Signatures are 37% of that: 18% for the keys of the proofs, and 18% for two batch verifications.
Two later changes were not measured in that run. Promises of a batch go to 48 members instead of 64, and the key of a proof takes 40 µs instead of 62.

Not built: 64 promises in one query would save about 4% of the datagrams, and verifying a record by the key of its promise about 5% of the time (estimates). The second needs a verification equation of our own.

## The same calls through each interface

`scripts/measure-apis` now times inboxes, accounts and large values (`reports/api-latency.md` at c45f0dd7). Real processes on tmpfs, three calls each.

| Gap | Cause | Change | Before; after |
|---|---|---|---|
| Listing 10 names of an account | It read each name again, each with the control record. That probably made the control key hot, and its aggregator holds reads | The listing's own records answer, unless one expires or the client knows a newer version | 312; 16 ms |
| Put of 1 MiB in JavaScript | Two blobs at a time, and a retry sent all of them | The peer saves the value. With its own key, the client has the window of Go | 20.2; 15.5 s, the second with its own key |
| Concurrent puts of 1 MiB into one group of 8 | The timeout of one blob failed the value | A blob is repeated while others succeed | With six writers and a reader, all five that have a timeout for each blob failed at least once. With six such writers, 1 call of 18 failed. The machine was busier in the first run |
| A batch of the command | One fixed timeout, and addresses only as arguments | The timeout of Go, and `--batch FILE` | 10,000 reads take 5.3 s on 4 peers |

**Open.** A batch of names in one account still reads the control record for each. Once, among 64 peers on three cores, a put in an account got no vote for 10 s while 16 ran at a time; the next run saved 1,000, and it is not traced.
