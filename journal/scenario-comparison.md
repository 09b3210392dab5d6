# Whole scenarios against fa62737

## Problem

Writes, the write fence, recovery orders and the choice of candidates were redesigned after fa62737, and each was measured only by itself. A model tester compared
whole scenarios, and staged faults against the [write lease](write-lease.md) on both builds.

## Scenarios

Simulated with `pollen-testnet simulate --seed 1 --peers 128`, unless a row says otherwise: one run each, with two groups of 64. Each cell is fa62737 with quorum reads → the new build,
which is f1528a7 in rows with †, and else 4c007e0. Equal seeds do not give equal groups or operations, so small differences mean nothing. No run gave a wrong answer or lost a write.

| Scenario | Lookups served, % | Lookup p50/p99, ms | Writes saved, % | Write p50/p99, ms | Datagrams/s a peer | Upload, B/s | Missed expectations |
|---|---|---|---|---|---|---|---|
| storm_gradual_no_supervisor † | 100 → 100 | 154/227 → 153/246 | 100 → 100 | 370/553 → 444/725 | 23.1 → 24.4 | 7,063 → 7,273 | 1 → 1 |
| The same, 20 records a peer | 100 → 100 | 151/229 → 152/254 | 100 → 100 | 369/589 → 440/636 | 20.1 → 20.7 | 3,629 → 3,634 | 0 → 0 |
| storm_instant, 160 peers | 100 → 100 | 149/455 → 146/390 | 100 → 100 | 355/1,250 → 401/846 | 21.4 → 21.9 | 4,969 → 4,662 | 0 → 0 |
| peak_and_storm, 10 records a peer † | 100 → 100 | 206/533 → 213/582 | 100 → 100 | 659/1,960 → 542/1,660 | 29.5 → 27.6 | 9,896 → 8,116 | 4 → 5 |
| restart_in_storm, 20 records a peer † | 100 → 100 | 228/1,660 → 227/1,150 | 100 → 100 | 812/1,990 → 569/1,570 | 37.3 → 33.9 | 12,887 → 10,240 | 0 → 0 |
| supervisor_restore | 100 → 100 | 146/198 → 144/195 | 100 → 100 | 351/448 → 414/519 | 18.5 → 19.1 | 2,535 → 2,850 | 1 → 1 |
| full_restart | 99.1 → 98.9 | 153/8,590 → 150/∞ | 18.0 → 20.4 | ∞/∞ → ∞/∞ | 72.2 → 59.6 | 10,510 → 8,593 | 1 → 1 |
| partition_30_70 | 83.3 → 82.3 | 87/∞ → 115/∞ | 83.2 → 80.8 | 322/∞ → 396/∞ | 31.1 → 32.8 | 7,264 → 7,344 | 0 → 0 |
| partition_50_50 | 66.7 → 67.3 | 163/∞ → 164/∞ | 64.3 → 66.5 | 396/∞ → 476/∞ | 39.4 → 38.6 | 7,692 → 8,004 | 0 → 0 |
| open_network_no_supervisor, 20 records a peer | 100 → 100 | 149/195 → 146/195 | 100 → 100 | 361/466 → 416/543 | 18.1 → 19.0 | 2,524 → 2,687 | 0 → 1 |
| supervisor_outage_2h, cut to 40 minutes, with four times the churn † | 100 → 100 | 151/261 → 150/240 | 100 → 100 | 379/686 → 441/707 | 3.9 → 4.1 | 697 → 664 | 0 → 0 |
| all_strategies † | 100 → 100 | 150/236 → 148/240 | 100 → 100 | 464/1,110 → 529/1,590 | 172.9 → 195.6 | 27,213 → 28,418 | 0 → 0 |
| popular_key | 100 → 100 | 240/733 → 237/622 | 65.3 → 100 | 8,440/∞ → 629/1,110 | 57.4 → 51.8 | 10,484 → 9,417 | 1 → 0 |
| home_networks, 100 peers, 13 minutes without the supervisor, 100% churn an hour, a seventh of the lookups, 3 records a peer † | 100 → 100 | 232/883 → 236/942 | 99.5 → 99.6 | 614/3,440 → 608/3,530 | 9.1 → 11.1 | 2,107 → 2,776 | 0 → 0 |

| Missed expectation | fa62737 | New | Limit |
|---|--:|--:|--:|
| `storm_gradual_no_supervisor`: mean upload in the storm, B/s. It is no regression | 7,965 | 8,199 | 5,482 |
| `peak_and_storm`: three upload limits, such as the steady mean in B/s | 8,354 | 6,605 | 4,000 |
| `peak_and_storm`: steady lookup p99, ms | 464 | 448 | 400 |
| `peak_and_storm`: lookup p99 in the storm, ms. Not repeated, so it may be noise | Holds | 629 | 600 |
| `full_restart`: writes saved without the supervisor, a known outage | 7% | 7% | 99% |
| `popular_key`: writes saved | 65% | Holds | 98% |
| `supervisor_restore`, `open_network_no_supervisor`: reconfigurations. The limits are for far more groups than two | 0, 1 | 2, 0 | 10, 1 |

Two costs recur:

- On unlimited uplinks, the write p50 is 13 to 23% higher. Our guess is that a prepare passes forwarders, where the read that it replaces went directly. In `peak_and_storm` and `restart_in_storm`, writes are faster.
- Under the steady load of `open_network_no_supervisor`, the upload is 6% higher. Of 393 MB, writes and their votes add 24 MB, the summaries of anti-entropy 11 MB and leases 7 MB, and reads save 8 MB.
  With few lookups on home links it is 32% higher, and a fifth of that increase is relayed traffic. At a tenth of the write rate, anti-entropy costs no more than before, so the stores do converge.

Not compared: `growth` and the one-way partitions, whose runs were stopped for lack of time, and the other scenarios that the table omits.

## Can all leases lapse where fa62737 kept writing?

Virtual time, one seed. The supervisor is down for 6 minutes, the fault lasts 8 or 10 more, and the group then has 8 minutes to save a write.

| Fault | Group sizes | fa62737 | 4c007e0 | With the fix |
|---|---|---|---|---|
| Round trips of 5 s | 7, 16 | Writes | **Read-only** | Writes |
| Round trips of 8 and 10 s | 7, 16 | Writes | | Writes |
| Round trips of 12 s, or 70% loss | 7, 16 | Read-only | Read-only | Read-only |
| 60% loss, or links that work for 2 s in 12 | 7, 16 | Writes | Writes | Writes |
| 68% loss | 7, 16 | Read-only | | Writes |
| All but one more than the fault limit are down | 4, 5, 7, 16 | Writes | Writes | Writes |
| All but one are down | 2, 3 | Writes | **Read-only** | **Read-only** |

**Long round trips, fixed in 11a8797.** A member waited 4 s for its grants, while the failure detector tolerates over 10 s. So nobody was suspected, no renewal succeeded, and the group stayed read-only after the links had recovered.
The load signal does not extend the timeout when every round trip is that long. Members now wait for a heartbeat. That is safe, because a lease runs from its request. They cancel the remaining calls
once they have enough grants, so that dead members cause no more retransmissions. `TestGroupWithLongRoundTripsKeepsItsWriteLeasesWithoutTheSupervisor` fails without the change.

**The lone survivor, not fixed.** It cannot tell that case from its own isolation. If it renewed alone, it could hold a lease through a reset, and grant it to the others when they return.
`TestKnownBugLoneSurvivorOfASmallGroupLosesItsWriteLease` bounds the outage.

With the fix, these found nothing. All ran without the supervisor, in groups of 7 or 16:

- 2 or 6 public peers and 50 behind NAT for 25 minutes: idle, with crashes, with restarts, and with all relays restarted or paused every 135 s. Both builds saved all 100 writes of each case.
- A merge of disjoint halves, and crashes of up to 7 of 16 members, 0 to 10 minutes into the outage. Both saved all 60 writes of each case.
- Seven minutes of 20 or 30 times the load, on limited uplinks, with and without NAT. Both saved all writes afterwards. During the surge with NAT, the new build served 10 to 12% of the lookups against 12 to 15%.
- Seven minutes of uplinks that others fill to 99%, with queues of 3 s. The new build then saved all writes, and fa62737 none until the supervisor returned.
