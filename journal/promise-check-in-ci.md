# CI checked the promises only with quorum reads and without partitions (K39)

**Found by** a model reviewer of the tests.

**Cause.** The short check used `pollen-testnet up`, which has quorum reads and no way to drop datagrams. The production check is skipped by default.

**Fix.** `TestPromisesHoldInPartitionsAndWithCertifiedReads` runs three networks of 20 real peers side by side, in about three minutes. A relay gives each process a public address, so it needs no privileges.

| Network | Faults |
|---|---|
| Quorum reads; certified reads | f members that receive nothing, or send nothing; a ring cut in half; a recovery, after which the supervisor is restored from an older copy beside the replaced members; f members cut off with the supervisor |
| Certified reads | The crashes, pauses, old disks and restores of the check with quorum reads |

Only a daemon that is cut off may fail a lookup beside f lost members, and it must save and answer nothing. Commands reach both sides.

**Wrong guess.** The checker first forbade every answer of such a daemon. It may return a blob that it holds, since a blob never changes.

**Result.** No promise broke in four runs on five shared cores. An earlier run shared those with a production network and a starving job, and failed lookups in all three networks.

## The production check

Its load and watches ended after 10 minutes, which is about the length of its faults. So its last fault could run without load, and one run failed because its watches had stopped. The bound is 20 minutes now.

With that, one run passed with quorum reads and one with certified reads, each in 12 minutes on five shared cores. Their outages lasted up to 42 s, against a limit of 60; the failed run had one of 47 s.
A run that was starved of processor time did not heal in its turnover.

**It is not in CI.** Beside the other steps it can be starved, and after them CI would take 20 minutes. Two passes also say little about how often it fails by chance, and one such failure refuses a correct change.
