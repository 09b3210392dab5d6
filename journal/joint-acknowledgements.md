# Writes during a handoff and under congestion

Figures are simulated unless they say otherwise. [Performance](../docs/performance.md#other-figures) has the current ones.

## Problem

A handoff froze writes for 2.5 s in a calm group and for 6 to 47 s on congested uplinks, while the commit wait leaves a write 6.5 s.
[Three attempts at tuning](checkpoint.md#large-differences) had gained nothing. We traced cd34f40 with 256 peers; cells are seconds after the 22nd member froze.

| Handoff | First proposal | Checkpoint | 43 ready | 43 active |
|---|--:|--:|--:|--:|
| Calm, equal stores | | 0.1 to 0.4 | 0.4 to 0.7 | 0.9 to 1.1 |
| Calm, different stores | 0.5 to 1.2 | 0.9 to 1.6 | 1.9 to 3.0 | 2.5 to 3.7 |
| Congested | 2.1 to 2.9 | 3.7 to 4.5 | 5.0 to 6.3 | 6.6 to 7.5 |

Equal stores need 8 one-way trips. A difference adds 6 round trips, and colluders can always arrange one. With 30% of the uplinks congested, each of the
7 steps that wait for 43 members pays 650 ms. That floor of 4.5 s leaves no room, so the freeze had to go instead of shrinking.

## Joint acknowledgements

| Option, all but the last on paper | Outcome |
|---|---|
| Converge before the freeze, or start from the certified state | Writes and colluders add differences until the freeze, and the 8 trips remain |
| Activate the successor before its transfer | The predecessor must stop answering reads first, so reads would pause |
| Overlap the commit wait with the freeze | The wait starts at the 43rd acknowledgement, which the freeze delays |
| **A quorum of both configurations** | Chosen. 56 of 64 members usually continue, and they have one store for both |

A frozen member that keeps its slot stores writes as before, and its vote names the continuing slots. 43 equal votes from those slots save the
write. The client needs no proof of the successor, because one of the voters is honest. Writes now pause only from retirement to activation.

- **Without the slots in the vote** reads are safe too, since 22 honest voters continue. But departing colluders would then weaken a recovery of the successor.
- **Ordinary and joint votes must not add up.** We first thought that they could. A member discards a key that 43 frozen snapshots lack, and its ordinary vote may
  still be on its way. `spec/joint.pml` has that counterexample. For the same reason a member keeps the keys of its joint votes, and discards nothing after a restart.
- **Joint votes after retirement** would remove the last pause. They need a second kind of vote that does add up with ordinary ones; not built.

In one calm run each, the pause fell from 2.5 / 4.0 s at p50 / p99 to 0.4 / 0.9 s, and the p99 of saved writes from 4.64 to 4.41 s. The handoff itself
became longer on congested uplinks, 6 to 20 s, probably because stores keep changing and writes compete with it.

## The read before a put

It is now a certified read. A put then outranks every saved write, but no longer another device's write that is only stored; the two count as concurrent.
A client's own order is unchanged: it remembers its sequences until they are saved, and asks a quorum in its first 6 s, for the sake of earlier runs.
Signing before the read, and again after a conflict, remains [unsafe](write-order.md#signing-once).

**Reverted.** The production promise check then failed once in 76,725 operations: a put began 0.75 s after another daemon had stored its own, and got the lower sequence.
An application that shows "sent" for a stored write would see a later deletion lose to it. The read asks a quorum again, and the gain in the next table is lost. 6d45f69 has the certified variant.

## What saved the writes

**Wrong guess: that the freeze caused most failures under congestion.** Removing it gained nothing there. The traces showed about 11 uncongested
monitors at their upload limit, which forwarded every write and also supplied most copies, while 44 members behind NAT were idle.

`congested_uplinks` compressed to 160 s, with 256 peers and 80% hourly churn. Cells are the saved writes of all clients, in percent, for three seeds:

| Change, cumulative | Saved |
|---|---|
| None | 95.5, 92.8, 88.5 |
| Joint acknowledgements | 93.8, 87.6, 90.8 |
| Certified read for the sequence | 96.7, 93.6, 95.2 |
| Writes with weight 3 instead of 1 (not carried into the next table) | 98.6, 87.3, 99.4 |

A harder variant has 128 peers, a hot key and about five copies of 12 MB in each group. Cells are the saved writes of unaffected clients, for four seeds.
Any change makes two runs diverge, so single cells are mostly noise.

| Change, cumulative | Saved | Mean |
|---|---|--:|
| None | 86.3, 97.0, 100, 100 | 95.8 |
| Copies avoid monitors | 98.4, 96.5, 100, 98.6 | 98.4 |
| The rate search below, and no second share for a forwarder that holds one | 99.6, 100, 90.7, 97.6 | 97.0 |
| Weight 3, and busy forwarders are replaced in the first round (b41f0e2) | 95.7, 100, 98.6, 100 | 98.6 |

On other seeds, weight 3 alone raised the mean from 95.2 to 98.6, and the rate search alone from 93.5 to 95.2, with three or four runs each.

- **Rate search.** One lost ping kept the pacer from restoring its rate after a household's queue appeared. A peer with 52 kB/s left fell to 8 kB/s, and had
  22 kB/s after 70 s. Now the rate rises by a quarter for each probe once a delay has become the new base.
- **Rejected: a lowest rate of 3 instead of 8 kB/s.** Affected clients' lookups fell from 98.1 to 99.0% to between 96.1 and 98.5%.
- **Rejected: replacing a busy forwarder while the others have not answered.** At five times the capacity, 27 writes were saved instead of 224, and 734 failed ones
  were left on a member. A write now waits until enough forwarders have taken their shares, and saves 201.
