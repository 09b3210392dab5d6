# The idle traffic of a watch grows (U49)

**Found by** model testers of clients and of stress.

**Symptom.** 1,000 addresses cost three times as much as 300. With full subscription tables, they cost 38 kB/s.

**Causes.** The intervals stop growing at 300 addresses. A refused subscription was repeated every 20 s, three times for each key.

**Fixed.** A refused subscription waits as long as an accepted one, and the [checks](watch-keeps-old-state.md) find its updates. `TestRefusedSubscriptionsAreNotRepeatedSooner` shows that. The cost is that
such a watcher of many addresses sees an update after up to 38 s, instead of 20.

**Open.** Traffic still grows with the addresses. In a large ring each has its own group, and the client can notice within a minute that this group has forgotten it only by exchanging a
message with it every minute. We chose that bound over constant traffic. `TestIdleTrafficOfWatchesDoesNotGrow` is the expected failure.

**With home links.** `roster.toml` at its own 200 peers, simulated once for each build with quorum reads, costs more than the idle figures suggest. We did not trace how much of that is checks that time out.

| Build | Mean upload, kB/s | p99 of updates, s | "Unavailable" events in the whole run |
|---|--:|--:|--:|
| 770dcd6 | 4.9 | 2.1 | 2 |
| cc8ce10 | 10.2 | 2.9 | 780 |

With 256 peers at ea47abd there were 19,000 such events, and the p99 of lookups was 2.3 s, falling to 0.5 s four minutes after the watches had started.

With shared rounds `roster.toml` passes, and [batched checks](watch-checks.md) lower its traffic by a quarter.
