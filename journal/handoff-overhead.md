# What an epoch costs beyond its copies

Figures are simulated on tmpfs unless they say otherwise. Rates are datagrams for each peer and second, with 90 peers for each group.

## Problem

With 25,000 real peers, membership, pings and summaries took 1.6 when calm and 4.5 in the storm, and relays 0.5 and 1.5. The goal was half of the storm's figures.
We labelled each datagram of `peak_and_storm` with the function that sent it (180 peers, two groups, full ranges, a fifth of the lookups, four seeds). No single cause had a sixth.

| Cause | Calm | Storm | Floor in the storm, computed |
|---|--:|--:|--:|
| Fetches of partial writes, and their requests | 0.38 | 0.95 | 0.9: 42 copies of each record |
| Summaries, a quarter of them the lists of copies | 0.27 | 0.87 | 0.35 |
| Heartbeats and keepalives | 0.50 | 0.41 | 0.4, for NAT timeouts of 30 s |
| Statements and pulls | 0.05 | 0.49 | 0.15 |
| Pings | 0.11 | 0.51 | 0.1 |
| Checkpoints, key filters and progress | | 0.30 | 0.05 |
| Invitations and write leases | | 0.28 | 0.2 |
| Relays and tunnels | 0.29 | 0.91 | 0.4 |

**So half is about the floor, and we missed it.** Membership, pings and summaries fell from 3.2 to 2.8 and 3.0 in two builds, and relays did not measurably fall (two seeds each, whose epochs vary by a third). The gains are in the bursts below.

## The attacker now pays

`partial_writes` [had been capped](write-debt.md#the-rule). It sends at its former rate again, always with 24 bits of work, which take one core 2 s of each 5. So the debt's price stops no real attacker.
Real hashing would use the core of the honest peers, so the colluder waits for that time, and test peers accept a token. A member then lacks 100 to 250 records at each freeze, and a handoff takes 10 to 15 s.

## Changes

One handoff of 64 members, of which six are silent. Each differing record of 1 kB is at 1 to 30 members. Cells are thousands of datagrams, as means of three seeds.

| Cumulative | 30 differences | 100 | 300 | 500 |
|---|--:|--:|--:|--:|
| Before | 8.7 | 13.5 | 35.4 | 91.1 |
| Proposers 2.4 s apart; no merge, poll or pruning while a proposal or fetch can succeed | 7.9 | 12.8 | 27.7 | 46.2 |
| 512 hints instead of 96 | 7.9 | 12.3 | 25.3 | 42.6 |
| 32 keys in a request, and backoff between downloads | 6.0 | 11.6 | 24.1 | 39.3 |
| The records alone | 1.4 | 4.6 | 14 | 23 |

- **A quarter of the epochs followed another by 30 s, for one member.** Monitors that were late in a handoff counted as busy, and a busy member reports each suspect at once. With small ranges, 3 of 11 epochs were such; with full ones after the change, none of 14.
- **Reads had a gap.** Members retired at the 43rd ready statement. Those 43 include colluders, and the others cannot vote in the successor until it is active, 0.7 to 1.9 s later. Retirement now waits for a third of the takeover's duration, up to 5 s.
  On loaded machines, lookups over 1.2 s around the switch fell from 36 of 491 to 17 of 390 (two seeds). Outside handoffs it is 0.1%, so a cause remains.
- Pruning started when two of three sampled members lacked keys, and two colluders answer that. It now needs all three.

**The slower pace caused recoveries**, which a model tester found. A group with 11 vacancies reports a stall after 5 s, so two dead proposers, or one that claimed 512 hints, sufficed. A group that misses over seven members now keeps the former pace.

## Slow networks and partitions

| Change | Scenario | Its gain, two seeds |
|---|---|---|
| No search for further failures while 12 members answer late | `slow_network` | Pings in its second and third slow minute: 6.6–7.0 to 3.9–4.5 |
| Fewer batches of reports, invitations and relay pings; no eviction in the next epoch | An even partition of 45 s, 250 peers on rented cores | Membership in the minute of the heal: 10.5 and 8.9 to 9.8 and 6.4 |
| One return probes all suspects; slower reports | The same | Not separable from noise |
| No new agreement for a minute after the heal | The same | p99 from 35 s after it: 2,230 and 1,170 ms to 1,610 and 887. Two of eight groups postponed their epoch |

**A partition still costs 48 to 54 datagrams**, of which reads are 18 and relays 6. A group that began an agreement during it finishes that about 35 s after the heal, keeps its members, and replaces its dead a minute later.

## Rejected

| Option | Result |
|---|---|
| Only newcomers take over, each for its own slot, and no checkpoint | On paper. A saved write keeps 43 slots, so it is safe. But partial votes would be unsafe, and nothing would remove rare records, so the differences would outgrow a sketch |
| Signatures that exclude rare records | On paper. It saves three quarters of a handoff against this tactic, and nothing against one that writes to 17 members |
| Refuse a debtor whatever its work | On paper. The attacker has 15,000 addresses, and an ordinary put costs the members more than a partial write |
| Pushes despite a debtor, so that handoffs find few differences | Handoffs of 7 s instead of 11, the same storm total, and 0.6 more when calm |
| Anti-entropy every 60 s, and no faster before a handoff | 0.1 less when calm; handoffs of up to 31 s, with pruning |
| One fetch at a time in a takeover | Slow lookups during a freeze rose from 3% to 6% |
| A sample instead of the probe of all members before a report | About 0.1 less, but it misses the second victim of an outage |
| Batches of six failures | Not built: it spends slack |

A put still takes about 260 datagrams. With the scenario's sizes its floor is 216 (computed), and the rest is spares and late votes, worth 0.2.
A loader that sends 16 kB writes to each member itself, without a prepare, preloaded 64 real peers in 36 processor-seconds instead of 110, genesis included. Seeding the stores replaced it.

A group of 7 without reachable members needs about 380 kB/s from three relays that may send 375, so its failed writes are a limit of capacity.
