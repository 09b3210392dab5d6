# Watches: one batched message, and 8,192 addresses

## Problem

300 idle watches in 300 groups cost 17 datagrams a second for their checks alone (computed), and 3 more for their subscriptions. One exchange with each group in 57 s is 10.5.
A client held 1,024 watches, because its queues were scanned for each read and each check, and it sent three subscriptions for each key at once. In an outage, every key retried by itself.

All figures are simulated, on the static test cluster unless a scenario is named. The tests in `internal/watch/scale_test.go` print them, and a seed repeats them exactly.

## Options for the checks

| Option | Assessment |
|---|---|
| **A check renews a subscription** | Chosen. It deletes two messages and the long leases. Each request carries the three relays, about 130 bytes more |
| **The interval follows the number of groups, up to 52 s** | Chosen. Only 5 s remain for a second member and a quorum read, so clients with up to 200 groups keep 35 s, and the load signal shortens it |
| Checks as keys of a shared round | A round is about 90 datagrams, and a check 2. With one watch in each group there is nothing to share. Not built |
| Members send heartbeats to the client's relay, which batches them | About 6 a second (computed), but without the client's nonce a relay could delay them, and the 57 s would not be a bound. Not built |
| On a mismatch, fetch the record from that member before a quorum read | A liar can already cause one read with a false notification, and then loses the subscription. Not built |

| Measure | Before | After |
|---|--:|--:|
| Checks, subscriptions and relay pings of 300 keys in 300 groups, datagrams a second of all peers | 20 (computed) | 11.9 |
| `roster.toml`, seed 1: datagrams a second for each peer | 42.0 | 31.2 |
| The same, only subscriptions and checks | 11.7 | 4.6 |
| The same, p99 of updates, ms | 1,340 | 1,470 |

Other commits arrived between the two scenario runs, and both pass. We did not measure the merge and the longer interval separately; by computation they save 3 and 5.6 datagrams a second.

**The 11.9 leaves out the periodic quorum reads**, as the 17 did. Each key is read every 75 minutes, which adds about 7 datagrams a second (computed from 110 for a read). They bound the delay when all
notifiers lie, which the documents promise, so they stay.

## First states

| Change | 1,000 first states in one group, s |
|---|--:|
| Queues for each range, 48 reads at first, subscriptions behind reads | 7.7 |
| Also a read window of 192 for each range, instead of 40 | 2.2 |
| Also no slow start of the watch's own, which repeated the window's | 1.96 |

We expected the watch's own limit of 32 reads to be the cause. It was the window: a lookup there takes 230 ms, and 24 keys share one round, so 40 reads were less than two rounds. A watch uses three quarters
of the window, to leave room for the application. 8,192 first states take 14 s.

**Open.** In `roster_idle.toml`, cut to 600 s, 100 peers start 300 watches each at the same instant in two groups. The run passes with a mean upload of 1,192 B/s, but 41 first reads of four peers timed out. We did not trace them;
the larger first burst is the suspect. A roster in thousands of groups is not measured: the router keeps 1,024 routes, and the static cluster cannot search for the others. Reading the code for that case showed that checks would wait behind
second and third subscriptions, which is fixed without a test.

## When nothing answers

After six timeouts without any answer, requests wait in their queues. Only the relays are pinged, at an eighth of the silence so far, and one read starts every two minutes. With one a minute, a single watch sent more than when calm.

| Keys, each in its own group | Client's datagrams a second: calm | First minute of the outage | Next ten minutes |
|--:|--:|--:|--:|
| 1 | 0.36 | 1.6 | 0.35 |
| 30 | 1.2 | 3.2 | 0.40 |
| 300 | 7.0 | 2.7 | 0.41 |

So a small watch still sends more in the first minute: it has to try other members before it can know that the cause is not one of them.

## The strict promise check

The check [excused](promise-check-in-ci.md#watch-events-on-saturated-processors) an "unavailable" beside a slow get, because it gives a get 30 s, and a watch's read had 10. Nobody can choose that timeout, and its failure withdraws a state,
so it is now 30 s, and the excuse is deleted. The cost is that a watch that starts offline reports it after 30 s.

## Changing a running watch

Over HTTP, the client names its stream, and posts changes to that name. A name from the server would need a response header or a first event, which every client must parse. A change can overtake the request for the stream, or meet a restarted
peer. It then gets 404, and the JavaScript client opens a new stream with all its addresses, which it must be able to do anyway.
