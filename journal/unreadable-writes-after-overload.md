# Saved writes are unreadable after an overload (K3)

Three overloaded runs on real processes ended with 317, 1,142 and 3,084 unreadable keys, and nobody checked whether they came back. A model developer tried it in simulation, with 40 or 48 peers
on one slow core, groups of 16, a surge and a storm. Those three runs were not repeated, so which of the two cases below they met is unknown.

**Where each group keeps a majority, every key returns.** The audit is itself a load: it retries all keys at once. On a core 40 times as slow, it read none of 960 keys in 20 minutes. With
computation made free at the start of the audit, it read all 960 within 40 s (seeds 1 to 3, 20% crashed), as it did with certified reads and 30% crashed (seeds 1 to 3, 16 times as slow).
Test: `TestSavedWritesReturnAfterAnOverloadWithChurn`, which leaves a bare majority.

**Open: a group whose processors are saturated replaces nobody.** Crashes that it would otherwise absorb then add up. When 9 of 16 members crashed within 150 s, the group made no epoch and
all 120 keys stayed unreadable (seeds 1 to 3). With a core 30 times as fast it made 8 epochs and lost nothing. In a run with 40% crashed, the two ranges that stayed unavailable had 6 and 8 members left.
Such a range needs its missing peers or the operator. Test: `TestKnownBugSaturatedGroupReplacesNobodyAndLosesItsMajority`.

No fix was tried. In the simulation all peers share the core, and a datagram costs time before any policy can refuse it. Home peers share no processor.
