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

## An idle relay beside two saturated ones

**Problem.** Seed 10 came to save 76% of its writes. We looked for a regression, and found none: a commit after 5c9f32ca, up to 415019d7, changed the sample of that seed from two reachable members to one.
Seed 17 saved 85% before and after, but the test had never reached it. The bytes by sender showed the cause: two public peers sent 120 kB/s, and the third 51.

- Leaders of reads and writes used only the certified relays. The standby relays served membership traffic and clients.
- A pair of peers stayed on its relay. The penalty for a queue relied on round trips to the relay, whose pongs bypass that queue.

| Percent of the writes saved | Seed 10 | Seed 17 |
|---|--:|--:|
| Before | 76 | 85 |
| One entry for each read | 77 | 85 |
| A prepare asks only one spare member | 76 | 79 |
| At most one retransmission by the leader | 77 | 87 |
| 2 s more for a leader | 76 | 92 |
| A caller leaves a relay after a reply that is 300 ms late | 76 | 93 |
| A relay reports its queue in one bit | 82 | 100 |
| It reports the delay, in one byte | 79 | 93 |
| Leaders use standby relays | 90 | 100 |
| **The last two** | 100 | 100 |

My wrong guess was that the load exceeded all three uplinks, so that only fewer bytes could help. The first four variants follow from it.

A relay reports the wait of the datagram's own flow, so a flood by another sender moves no caller. The report reaches only the receiver, so traffic in one direction does not move.
A dead relay reports no queue, and would attract all calls; it gets one trial a second. With three slow relays and a dead one, 355 of 400 calls succeed, against 172 before.

**Open.** Without a reachable member, 18% of the writes time out (seed 94, the first such seed that completes).

## A new group without any relay

On seed 80, the preload got no vote for over 10 minutes. The supervisor took a new group's relays only from the contacts of its members, and it created the ring 0.6 to 1.3 s before they found theirs.
So the first route had no address at all. A missing relay causes no epoch, and a client cannot fetch hints from members that it cannot reach.
Such a draft now takes its relays from the supervisor's seed peers, also in a reset. Seed 80 then serves at least 99% of its lookups.
