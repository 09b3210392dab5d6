# An independent test of the lookup's path

The tester is a model that wrote none of this code. It read the changes to leaders, routing, logins and the transport against the promises of freshness and of a p99 under 2 s, and reviewed every changed test.
No attack gave a stale or forged answer, a crash, or growing memory. Five made lookups slow or unavailable, and three of those were found through a test that had become weaker.

## What broke

| Attack or fault | Effect | Cause | Fix |
|---|---|---|---|
| Three colluders of 64, and a client that writes its key to 21 members | Every pooled read took 2.87 s, for good (simulated) | The colluders gave the last useful votes after 2.7 s. Each entry kept that as the time of a round, without limit or expiry, and so excused the leader. One colluder became that leader by accusing all others | The time ends with the 43rd answer and expires. Moving a leader needs two accusers |
| The same colluders after that fix, and a client that skips 21 members | 1.80 s at a round trip of 60 ms (simulated) | The 43rd answer was a colluder's again | Such rounds do not count, and the time has a limit |
| Any client offers the ring's first route to each peer | See below | A route counted as superseded only if both its halves were cached | See below |
| A stall of members whose processors are 55% busy afterwards | 351 of 480 reads failed after the stalls (simulated) | Pauses ended early only below 50%. The test's members reported 0% | The limit is 80%, and the test runs at 70% |
| All members are replaced while the supervisor is down and the bootstrap peers are paused | New clients failed for 277 s after the resume, against 21 s before (real processes, one run each) | A bootstrap peer pulled from the dead members for 30 minutes. A first fix added seed peers, but only every 3 minutes | See below |

## Retired ancestors

The proof of a route stays valid after its range has split. A fetched route counts as confirmed, and a confirmed one takes precedence over the directory, also in referrals. So one proof from the start of the ring sent every lookup to members that had left.
Simulated, with 256 groups and 400 peers:

| Case | Peers, median | Peers, p99 | New clients, p99 |
|---|--:|--:|--:|
| No attack | 0.22 s | 0.35 s | 0.60 s |
| One offer to each peer | 0.84 s | 1.45 s | 2.87 s |
| 5% of the peers list it for 20 minutes | 0.31 s | 1.49 s | 0.61 s |
| The offers, after the fix | 0.20 s | 0.34 s | 0.59 s |
| The lists, after the fix | 0.22 s | 0.35 s | 0.59 s |

A route is now dropped once a newer one lies two splits below it. A peer accepts offers only for the pages whose routes it holds, and only the route that it has requested.
The rule "a descendant is two epochs newer" would also drop the direct parent, but was rejected unmeasured: the parent is the only route to a half whose own route is unknown.

**Open:** a colluder that a peer asks for a route can still supply a retired one of a range in which that peer caches none. The answer is never stale, because a retired group has at most 42 votes.
But a new client's first read then takes 3.1 to 5.0 s if 21 former members vote, and 5.3 to 6.0 s if 42 do (simulated, four seeds). The next one takes under 0.5 s.
A fetched route could count as unconfirmed if its list is over an hour old, as a saved one does. We did not build that: in a long supervisor outage, every fetch would then start a search.

## Bootstrap peers that miss a replaced group

In a ring of up to 64 groups, a peer without a slot pulls routes every 3 minutes, from one source. Two remedies ran on real processes with local timing, and neither was kept:

| Remedy | Resume right after the replacement | Resume 170 s later |
|---|---|---|
| A search for the successor of its route makes the peer pull at once | Still failing after 85 s | 1 s and 29 s; no run without it |
| It then also asks all its seed peers | Still failing after 58 s, in two runs | Not run |

The seed peers probably held the same obsolete route, because they also pull every 3 minutes. The first remedy also changed which violation the seeds of `TestViolationWithTooManyColludersIsNotAFailure` meet first, so that test failed.
One interval of 45 s for all peers was not tried.

No pull can be enough. In a simulation whose bootstrap peer's seed peers had left too, new clients still failed after 30 minutes, on three seeds of three.
The group must push, and its [offers](route-offers.md) were meant for that. But they compared a configuration only with its predecessor, so a replacement of one member at a time caused none.
A group now also offers its route while its proof has over one step without a countersignature. New clients then read 0.35 s after a resume that follows the replacement, and 5 to 21 s after one
that comes 10 minutes later (simulated, five seeds). Each monitor sends up to 12 small datagrams a minute for it, only while no supervisor signs.
A peer that has missed a replacement which the supervisor had countersigned to the end before it failed still depends on its seed peers.

## What held

Real processes, one machine, tmpfs, one run each:

| Test | Result |
|---|---|
| 8,192 watches over HTTP, of which 60 change every 2 s, and 500 each through JavaScript and the command; 48 peers in groups of 16. Restarts of a quarter and of all in turn, a paused and an isolated watcher, all peers paused, a fifth replaced | 68,500 events. None went back, came after a removal, or began with a stale state. No state was stale for over 49 s. The watcher used under 100 MB. The checker rejects a planted rollback |
| A group of 64 with 44 behind firewalls. Eight leaders paused in turn, leaders paused for 2 s and restarted, 21 members paused, eight monitors with a round trip of 1.3 s | No read failed or was stale, and the slowest took 1.8 s |
| All 64 paused for 12 s | The slowest read after the resume took 1.05 s |
| A group of 64 with three public members, one of them paused and then congested | No read failed or was stale. The slowest took 0.66 s, but 2.7 s before the faults, while builds shared the cores |
| 200 s of random faults in two groups of 16, with disks erased or restored, partitions and supervisor outages | 5,921 reads, no violation. 417 were unavailable, around a partition and the loss of 40% of the peers |

In simulation, 21 members altered random fields of 64,000 messages and replayed them to honest monitors, during a handoff and with each version on only 22 members. All 2,878 reads returned the newest version.

With eight congested monitors, the supervisor once reported the range as `unavailable` although no read failed. The cause was not found.

## Wrong guesses

- A leader that stays just within the entries' tolerance seemed enough for 2 s. It reached a p99 of 0.88 s in `scale`, against 0.77 s. The tolerance itself had to be raised first.
- Late replies of one faulty peer can raise the delay floor, but the next fast reply resets it. That was dropped after reading the code.

The reference figures contain neither attack on the time of a round: with several strategies, the colluders change their tactic so often that they are accused at once. `scale` also omits the tactics that act on datagrams.
