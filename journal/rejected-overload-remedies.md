# Overload remedies that did not work

d1df40b stayed collapsed after an overload. These single changes were tried on it before the [overload policy](overload-policy.md) and the
[checkpoint](checkpoint.md) were designed. None of them is enough, because five feedback loops each sustained the collapse.

## A saturated core

128 real processes on one core, in a storm. Each figure is one run, and repeats differ by about 20 points.

| Change | Lookups that succeed, % |
|---|--:|
| None | 37, 56, 41 |
| Only membership timers follow the queueing delay | 42 |
| Only merge timers do | 39 |
| Only call timeouts do | 63 |
| Only hedges and route searches do | 33 |
| Only a deadline in the receive queue | 60 |
| Fewer probes | 50 |
| Paced copies | 19 |
| All timers follow one signal, with the queue deadline | 100, 99 |

Refusing 90% of the lookups at their clients did not free the core either: repair traffic alone kept it busy. Anti-entropy that trusts a single
holder lowered the last row to between 88 and 95%, because it spreads the colluders' records.

## Congested uplinks

256 simulated peers during a flood, on the two worst of four seeds.

| Change | Lookups that succeed, % |
|---|--:|
| None, three runs | 91 to 96, and 75 to 86 |
| Pacing at the true rate of the uplink | 97 and 86 |
| Members with a delayed uplink refuse to forward | 90 and 89 |
| Relays ranked by round-trip time | 94 and 69 |
| Priority for a peer's own requests | 93 and 89 |
| Faster anti-entropy | 95 and 86 |
| Hedges that follow the measured collection time | 99.9 and 98.6 |
| A mock of certified reads | 100 and 100 |

Over the full length of the scenario, the mock alone fell to 85 and 67%: handoffs took minutes and became recoveries. With a handoff
in one round trip it reached 99.9%. That is why the checkpoint was built before certified reads were judged.
