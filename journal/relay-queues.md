# A group whose datagrams cross a few relays

**Problem.** Since [sampling ignores reachability](addresses-as-hints.md#cost), a group of 7 among 12 peers can have none of the three public ones. If the others are behind symmetric NAT, up to 17% of the lookups timed out.
The test had been changed to NATs that can be punched, which hid that. Its original scenario is back: 36 lookups and 18 writes of 1,300 bytes a second. All figures are simulated.

**Cause.** The relays sent 366 kB/s, of the 375 that they may. A write crosses them with about 19 kB, so the load exceeds their uplinks, and the overload policy did not apply:
a leader behind a relay has an idle uplink and refuses nothing, and relayed round trips are no samples of the load signal.
My first guess was the choice of leaders. Pooled reads already prefer reachable ones, and a group without any has no choice.

| Change | Rule |
|---|---|
| Class | A relay queues a client's write with the writes. It had been in the class of the reads |
| Rounds | A client does not ask members behind relays itself |
| Entries | It uses two, or in some rows one, instead of four |
| Leader | A writer replaces no leader within a round |
| Window | A failed round halves its window of writes |

The last four apply if a monitor has no address, which needs a group with fewer than eight reachable members.

| Percent of lookups / writes that succeed | Seed 10: 2 reachable members | Seed 9: 1 | Seed 13: none |
|---|--:|--:|--:|
| Before | 93 / 96 | 96 / 76 | 83 / 60 |
| Class alone | 100 / 38 | 100 / 27 | 100 / 8 |
| Rounds alone | 98 / 100 | 95 / 83 | 82 / 62 |
| All with one entry | 100 / 100 | 100 / 100 | 100 / 83 |
| The same without the class | 100 / 100 | 100 / 100 | 95 / 85 |
| Without rounds | 100 / 100 | 100 / 96 | 100 / 65 |
| Without the leader rule | 100 / 100 | 100 / 39 | 100 / 16 |
| Without the window | 100 / 100 | 100 / 43 | 100 / 38 |
| All with four entries | 100 / 100 | 100 / 100 | 92 / 57 |
| **All with two entries** | 100 / 100 | 100 / 100 | 100 / 65 |

The class alone made writes collapse, because failed reads had been their only limit. One entry saves more writes, but each dead or colluding entry would cost a timeout.

**Cost.** The median lookup rose from about 230 to 440 ms in a group with two reachable members that had no failures before (seed 5). The rules also apply where punched paths make them needless.

**Open.** A third of the writes still time out without a reachable member, as a third did when reachable members were preferred (one seed each).
