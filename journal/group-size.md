# Group size

## Problem

A read is correct only while its group has at most f = ⌊(n − 1)/3⌋ colluders. A larger n makes that more
likely, and costs votes and copies in proportion. The choice is the smallest n at which no group of a
300,000-peer network is expected to exceed f.

## Options

The figures in this table are computed, not measured: binomial tails for 262,144 slots. Colluders are 5% of
the samples but hold 6.5% of the slots, because they stay for the whole 4-hour term while 15% of honest peers
leave each hour.

| n | Quorum | f | Expected groups over f | The same if peers behind NAT hold no slots | Groups without a quorum after an instant 20% loss |
|---|---|---|---|---|---|
| 16 | 11 | 5 | 5.7 | 370 | 19.6% |
| 22 | 15 | 7 | 0.55 | 130 | 16.8% |
| 31 | 21 | 10 | 0.019 | 31 | 13.5% |
| 49 | 33 | 16 | 3.2e-5 | 2.5 | 8.9% |
| 64 | 43 | 21 | 1.9e-7 | 0.35 | 6.5% |
| 82 | 55 | 27 | 4.2e-10 | 0.036 | 4.5% |

These are expectations at one moment. We first multiplied them by the 2,200 terms of a year, and got 0.04% for n = 64. That was wrong: a group
stays over the limit for minutes, not for a term, so it crosses far more often. **The yearly risk is about 1%.** `pollen-testnet risk` counts the crossings
exactly for four slots that rotate every 15 minutes, and gets 0.62%. With the 6.5% above and crossings of 9 minutes, as when slots rotate one by one, it is 1.1 to 1.2%.

## Decision

n = 64. Size 49 saves a quarter of the votes but fails about once a year with exactly 5% colluders.
Size 82 costs 28% more votes, and a set of slots no longer fits one `uint64`.

The [placement simulation](placement.md) agrees with the formula's slot share, and no group in it exceeded 21.

## What size does not fix

- **NAT.** If only the reachable 40% of honest peers could hold slots, colluders would hold 14.9% of them, and
  even n = 82 would be unsafe. That is why sampling ignores reachability and members behind NAT use relays.
- **Storms.** With silent colluders, an instant 20% loss leaves 4.5% to 20% of the groups without a quorum at
  every size in the table. Recovery is needed whatever n is.
- **Supervisor outages.** Rotation stops and the colluders' slot share grows, as below for n = 64. Groups
  therefore refuse writes after 32 replacements from one list; a rollback then needs 43 colluders.

| Hours | Slot share | Expected groups with 22 colluders or more | With 43 or more |
|---|---|---|---|
| 0 | 6.5% | 1.9e-7 | 4.6e-32 |
| 4 | 10.6% | 1.4e-3 | 2.2e-23 |
| 8 | 17.5% | 3.7 | 1.0e-14 |
| 12 | 28.2% | 690 | 4.4e-7 |
| 16 | 42.4% | 3,800 | 0.23 |

A simulation with the product's rules agrees: 3 groups after 8 hours, and 651 after 12. A population that halves meanwhile [roughly halves those times](../docs/guarantees.md#while-no-supervisor-runs).
We did not extend them. Rotating from the old list would not help, because its honest candidates leave as fast as the members do. Only fresh samples would.

## The attacker's share of addresses

Computed from binomial tails, for 300,000 peers in 4,096 groups with 15% hourly churn. The share of slots is higher than that of addresses, because colluders never leave early.
If half of the honest peers go offline at night, 5% becomes 9.5%.

| Share of addresses | IPv4 addresses, in at least this many /24s | Share of slots | Expected groups with 22 colluders or more | With 43 or more |
|--:|--:|--:|--:|--:|
| 5% | 15,000 in 469 | 6.5% | 2e-7 | 5e-32 |
| 10% | 30,000 in 938 | 12.9% | 0.035 | 5e-20 |
| 15% | 45,000 in 1,407 | 19.0% | 11 | 2e-13 |
| 30% | 90,000 in 2,813 | 36.4% | 2,800 | 0.002 |

In a [supervisor outage](../reports/risk.txt), slots stop rotating and colluders accumulate. Refusing writes once the list is exhausted is the defence: when every honest member holds the latest version, a rollback needs 43 colluders.
