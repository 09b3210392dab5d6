# The default read depends on no clock (U8, U9, K7)

**Problem.** The brief says that a lookup never returns a rolled-back record. Certified reads were [the default](certified-reads.md#the-default), and model testers
got stale values from them in two ways without any colluder: [after growth and a recovery](certificate-threshold.md), and [after a host pause](witness-threshold.md).
Both are fixed. But a certificate proves a state only until a time, so its freshness always assumes something about clocks. A quorum read assumes only that quorums intersect.

**Decision.** `network init` and `CreateNetwork` write no `certificate_lifetime`. Existing networks keep their file, and
can turn certified reads off.

**Cost**, from [twelve real runs](certified-against-quorum.md) at 5d4676c, with 500 processes and three seeds. They were not repeated for this change.

| | Quorum reads | Certified reads |
|---|--:|--:|
| Lookup p50 in `peak_and_storm`, ms | 257 | 178 |
| Datagrams per peer and second | 30 | 22 |
| Saved write p99, s | 1.2 | 4.6 |
| `congested_uplinks` | Fails with all three seeds | Holds with two |

**Tests.** `TestNewNetworksUseQuorumReads`. The files in `scenarios/` follow the default, and `--certificate-lifetime 3.5s` runs any of them with certified reads.
The scenarios in `testdata/` directories name the lifetime that they had, so their workloads are the same. The production promise check keeps both modes.
