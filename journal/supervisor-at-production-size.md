# The supervisor at 600,000 peers

**Problem.** A real supervisor hung at 8,192 groups, and stopped its lists after an outage and a storm. The load test ran on virtual time, where
nothing queues, and had shown neither. It now drives a real process. Every figure below is from a single run on a heavily shared machine, so the gain of each
change is known only from profiles.

| Finding | Evidence | Change |
|---|---|---|
| The resize review was quadratic | 428 ms for each tick of 1 s | Binary search; no search for merges unless one is prepared |
| A window on challenges shrank to 128, and departed peers filled it | 607 of 2,048 lists in 2.3 list intervals (150,000 peers, intervals divided by 4) | A rate that follows the size of the ring |
| Sampling seed peers missed the cache about 50 times for each renewal | 31% of the event loop | A large registry reuses each sample briefly |
| Lists copied their contacts | 425 MiB with 4,096 groups | They share those of the registry |
| Each status counted everything | 140 ms | Figures are refreshed in the background |

System calls moved to two goroutines; they take about a quarter of the CPU time. Sharing one challenged sample among several lists would cut
most of the load. It was not built, because after a long outage those groups would converge on the same peers.

## Wrong guesses

- **Shed puzzle requests first.** After a restart, almost nobody registered for 90 s: the supervisor derived each sender's keys and then refused it, and the
  peers retried after 1, 2 and 4 s. With slow retries, and unknown senders dropped before the derivation, 173,000 had registered by then, against 5,000.
- **Allow 512 builds at once.** Each further round of a build waited behind up to 240,000 challenges: 66 lists in the first 90 s. With a short queue there
  were 1,300, though on a less busy machine.
- **Trust the generator.** When it lagged, it timed out calls whose replies it had not read, and collapsed by itself. It also cannot solve the puzzles of more
  than about 4,000 registrations a second, so real peers would return faster than in this test.

The event loop is still saturated after a restart in a storm, mostly by the cost of each datagram. A relayed challenge takes six. A million peers need fewer, or several loops.

## Tombstones

Ranges now split by their record count too. By calculation, at 128 new keys a second and 300,000 peers, that moves the refusal of new keys from day 92 to about day 390.
Only forgetting tombstones removes it. That is not built: a vote for "absent" counts for every version, so one colluder could then return a deleted
value. Readers would need a certified lower bound on the sequence numbers of the keys that a range no longer holds.
