# Failures without a test (U52, K35, K23, K34)

A model developer tried to reduce these to tests on virtual time. They have no test, no known cause and no fix.

**U52.** A model tester saw 4% of the lookups and 19% of the writes of a few often written keys fail at unaffected clients, in one run of 500 processes with colluders and stalling links.
The simulations had 40 or 80 peers, one group of 32 or 64, 5% colluders, four keys that are written every 2 to 3 s, and 20 or 30% of the links stalling for 5 or 8 s at a time.
Unaffected clients kept their limits with both kinds of read. They did with build 770dcd6 too, so these runs say nothing about whether the fixes of quorum reads have removed the cause.

**K35.** Single runs of three scenarios had a few failed lookups. None failed in these runs, of which two are smaller than the originals:

| Scenario | Run | Lookups |
|---|---|--:|
| `clock_faults` | 200 peers, seed 2, certified reads. 99.8% of the writes were saved, where the failing run had 97.9% | 14,828 |
| `growth` | 16 to 160 to 40 peers, groups of 16, seed 1, quorum reads | 14,445 |
| `supervisor_outage_8h` | 128 peers, seed 1, quorum reads, stopped after 7 hours | 44,607 |

**One stuck client.** A model reviewer ran two networks of the promise check on two cores. With certified reads and at most f faults, one daemon failed 40 gets in 48 s, and the others none. Nobody traced it.

**K23 and K34** were not run. A supervisor with a million peers exceeds what a test in CI can have, and the 1,000 machines for 50,000 peers were not available.

## Later attempts at known issues without a test

**A slow relay** now has `TestKnownBugOneSlowRelayOfTwoFailsWrites`. Two of three seeds fail 6 to 7% of the writes of 12 peers, far fewer than the real run. With two fast relays, all three save every write.

**`load_surge_home`** was cut down to 72 peers, one group of 64, and 20 s at 20 times the load. 1.4% and 7% of the lookups failed in two runs. But 6% failed with uplinks of 100 Mbit/s too, so that is another overload, and it is no test of this issue.
