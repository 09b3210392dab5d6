# Why certified reads were removed

**fa62737 is the last commit that has them.** 43031ee deletes them.

**Problem.** A certified answer is fresh only if the reader knows that its certificate has not expired. A host that pauses a reader together with 22 members
stops all their clocks, and they then accept an old certificate (`TestPausedWitnessesBeyondTheFaultLimitCannotConfirm`). No message can tell a process how long it was paused,
except one from a quorum, and that is a quorum read. Three earlier stale answers had each been patched with a higher threshold:
[witnesses](witness-threshold.md), [signers](certificate-threshold.md) and [former members](former-members-certify.md). The witnesses raised an isolated lookup
from 31 to 71 datagrams, against 98 for a quorum read, so most of the saving was gone.

| Option | Result |
|---|---|
| Keep them, [off by default](default-read.md) | The state at fa62737. An option that can answer wrongly, and every scenario and promise check runs twice |
| More witnesses | At 43 it is a quorum read that also makes writes wait 3.5 s |
| Delete them | Chosen |

**Removed** by 43031ee: 6,051 lines of the product, 710 of test tools and 2,881 of tests (net). Two models and two cryptographic modules went too, and the program
shrank from 30.1 to 27.5 MB. With them went the commit wait, the supervisor's role as a time source, and a traffic class.

**Lost**, from [twelve real runs](certified-against-quorum.md) with 500 processes:

| | Certified | Quorum |
|---|--:|--:|
| Lookup p50 in `peak_and_storm`, ms | 177–179 | 254–259 |
| p99 of unaffected clients in `congested_uplinks`, ms | 840–2,700 | 6,280 or more |
| Seeds of 3 that pass `congested_uplinks` | 2 | 0 |
| Steady write p99, ms | 4,570–4,680 | 1,040–1,370 |

Quorum reads have to win the first three rows back.

**Stored data.** Signers kept their state only in memory, so no store holds any. But hashes and signatures cover two fields:

- A configuration has the lifetime in extension 1. It is now an unknown extension, which successors copy: 6 bytes. Stripping it in the next epoch was rejected,
  because a member that had locked on a proposal before the upgrade would derive another successor from it afterwards.
- A candidate list has the lifetime above the bits of its resize order. The codec keeps those bits, and nothing reads them.

The root key does not sign `[timing]`, and a data directory holds the signed update and no copy of the file. So removing the line is the whole upgrade.
The line is rejected instead of ignored, because its operator expects faster lookups than the network now gives.
