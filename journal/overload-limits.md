# Overload and the 2 s promise: what stays open (K14, K15, K16, K33)

These come from the project's own scenario runs. A model developer reduced each to a small simulation in internal/testnet/simulate/testdata/overload, with quorum reads, and tried no fix:
tuning was out of scope. Each scenario holds its limits without its trigger (seed 1).

| Bug | Trigger | Seeds 1 to 3 | Test |
|---|---|---|---|
| K14 | 12 times the load on members that may upload 16 kB/s, while 30% crash | 2%, 4% and 18% of the lookups succeed in the worst 20 s; the target is 20% | `TestKnownBugOverloadWithChurnServesFewLookups` |
| K15 | A fifth of 48 peers on one slow core resume and log in | 17%, 34% and 36% succeed in the next 30 s | `TestKnownBugBusyProcessorFailsLookupsAfterAMassResume` |
| K33 | 200 lookups at a login, on 384 kbit/s | p99 of 3.8, 8.2 and 6.8 s | `TestKnownBugLoginOnASlowUplinkExceedsTheLatencyLimit` |
| K33 | 30% of the uplinks are 93% full | p99 of 4.7, 3.5 and 4.3 s, over all clients | `TestKnownBugCongestedUplinksExceedTheLatencyLimit` |

After a partition of a fifth of the peers on that core, 64% and 17% of the lookups succeeded from 15 to 45 s after its end (seeds 1 and 2), and seed 3 held. Seed 1 served all lookups again 90 s after it. The
lasting collapse of `machine_faults` did not show at this size. The case depends on the seed, so it is no test.

The [pauses of overloaded clients](unreadable-writes-after-overload.md) did not fix K14 or K15. With those of reads, 2%, 9% and 25% succeeded in K14's worst 20 s, against 1%, 3% and 20% just before, and 25 to 32% in K15's
window, against 21 to 27%. K15's logins ask for more lookups than that core can answer within their timeout. With 256 real processes on one core (`one_core_overload.py`, one run each), over 99% of the
operations succeeded from 20 s after the resume, with and without the pauses. Both runs still failed the script: 313 and 1,432 lookups had no result in time, and one window had a p99 over 2 s. In the second, three groups had lost their quorum.

The onset of a hot key did not reproduce with 128 peers, groups of 16 and 512 lookups a second (p99 0.5 s). The slow minutes after the supervisor's return were not tried.

K16, lookups without a result by their timeout, did not reproduce: no simulation above had one. A starved event loop does run its timers late, but the Go API ends a call without it.
`TestCallsEndAtTheirDeadlineWhileTheEventLoopIsBlocked` checks that for gets, batches, puts, publishes, blobs, large values, sequences, the network time and pings, and passes. A process that gets no processor time at all cannot answer. The script with 256 processes on one core was not rerun.
