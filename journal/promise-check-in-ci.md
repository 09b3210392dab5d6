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

## Watch events on saturated processors

Two model developers saw it fail P6 beside other test suites: watches, mostly of busy keys, were "unavailable" with 6 votes of 7, while f members were missing. It repeated at the first try with two networks on two shared cores.

**Cause.** With a bare quorum, a read needs every running member. On saturated processors a round trip took seconds, and the [overload policy](overload-policy.md) put up to 9 s between two rounds. The checker gives a get 30 s for that reason,
but one read of a watch has a fixed 10 s. We found no fault that is specific to watches:

| Networks on two cores | Slowest get outside an outage | Violations |
|---|--:|---|
| One | 0.7 s | None |
| Two | 9.1 s | None; one watch event in another run |
| Three, beside other tests | 30 s | Dozens in each network, of gets too |

**Fix.** Such an event is a violation unless a get of the same daemon took over 2 s during the failed read, and the daemon delivers the state again within 30 s of that read's start. The workload and its timing are unchanged.
A model reviewer added the first condition, because the second alone excused every brief interruption on an idle machine too. It also ran the original rule: that passed on four cores, and failed three networks on two cores, one of them only by a watch event.
Each of those 13 events overlapped a get of at least 7.6 s.
`TestWatchOfABusyKeyStaysAvailableWhileFaultLimitMembersAreReplaced` allows no such event on virtual time. **The check still needs about one core for each network;** with less, the product really fails lookups.

## The production check

Its load and watches ended after 10 minutes, which is about the length of its faults. So its last fault could run without load, and one run failed because its watches had stopped. The bound is 20 minutes now.

With that, one run passed with quorum reads and one with certified reads, each in 12 minutes on five shared cores. Their outages lasted up to 42 s, against a limit of 60; the failed run had one of 47 s.
A run that was starved of processor time did not heal in its turnover.

**It is not in CI.** Beside the other steps it can be starved, and after them CI would take 20 minutes. Two passes also say little about how often it fails by chance, and one such failure refuses a correct change.
